// Outcomes that are reported in an order that depends on them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <map>

#include "learn/three_depths.h"

namespace tariff {
namespace {

constexpr int kBase = ThreeDepths::kBase;
constexpr int kDeep = ThreeDepths::kDeep;
using Batch = std::vector<wire::Sample>;

// By seed. The baseline is clicked 10% of the time, and the deep depth 40%.
class ReportOrder : public testing::TestWithParam<int> {
 protected:
  Batch Answer(int seconds) {
    Batch batch;
    for (; seconds > 0; --seconds) {
      std::ranges::move(fleet_.Answer(800, {kBase, kDeep}, clicks_), std::back_inserter(batch));
    }
    return batch;
  }
  // Returns the least that the deep depth was thought to gain meanwhile.
  float Report(const Batch& batch) {
    float least = fleet_.Gain(kDeep);
    for (size_t first = 0; first < batch.size(); first += 500) {
      fleet_.Report(std::span(batch).subspan(first, std::min<size_t>(500, batch.size() - first)));
      fleet_.Learn();
      least = std::min(least, fleet_.Gain(kDeep));
    }
    return least;
  }
  static Batch Sorted(Batch batch, float sign) {
    std::ranges::stable_sort(batch, {}, [&](const wire::Sample& sample) { return sign * sample.quality(); });
    return batch;
  }
  void ExpectTheTruth() {
    EXPECT_NEAR(fleet_.Gain(kDeep), 0.3, 0.05);
    const wire::LearningStatus::Holdout holdout = fleet_.learner->Guide(fleet_.now).status().holdout();
    EXPECT_NEAR(holdout.quality(), 0.1, 0.015);
    EXPECT_NEAR(holdout.lift(), 0.3, 0.03);
  }

  ThreeDepths fleet_{static_cast<uint64_t>(GetParam())};
  double deep_rate_ = 0.4;
  const ThreeDepths::Outcome clicks_ = [this](int depth, double) {
    return fleet_.random.Uniform() < (depth == kDeep ? deep_rate_ : 0.1) ? 1 : 0;
  };
};

TEST_P(ReportOrder, BatchesSortedByOutcomeNeverEndDepth) {
  for (const float sign : {-1.F, 1.F}) {
    for (int batch = 0; batch < 2; ++batch) {
      EXPECT_GT(Report(Sorted(Answer(10), sign)), 0.08);
      ExpectTheTruth();
    }
  }
}

TEST_P(ReportOrder, NorDoesTheFirstSuchBatchAfterOthers) {
  Report(Answer(10));
  EXPECT_GT(Report(Sorted(Answer(10), -1)), 0.1);
  ExpectTheTruth();
}

TEST_P(ReportOrder, ReceiptsWithoutATimeOrFromAnotherPlannerCount) {
  Batch batch = Sorted(Answer(10), -1);
  for (wire::Sample& sample : batch) {
    if (sample.id() % 3 == 0) sample.clear_answered_at();
  }
  fleet_.Restart();
  Report(batch);
  ExpectTheTruth();
}

TEST_P(ReportOrder, ZerosMayAlwaysComeLaterThanClicks) {
  std::deque<Batch> zeros;
  for (int second = 0; second < 40; ++second) {
    Batch clicks;
    std::ranges::partition_copy(Answer(1), std::back_inserter(clicks),
                                std::back_inserter(zeros.emplace_back()), &wire::Sample::quality);
    fleet_.Report(clicks);
    if (second >= 15) fleet_.Report(zeros[second - 15]);
    fleet_.Learn();
    EXPECT_GT(fleet_.Gain(kDeep), 0.08);
  }
  ExpectTheTruth();
}

TEST_P(ReportOrder, ATrueChangeInASortedBatchIsFollowed) {
  Report(Sorted(Answer(10), -1));
  deep_rate_ = 0.1;
  Report(Sorted(Answer(10), -1));
  EXPECT_NEAR(fleet_.Gain(kDeep), 0, 0.05);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReportOrder, testing::Range(0, 4));

// The most by which the deep depth's gain of 0.3 is misjudged, from second 25 on.
float WorstError(bool clicks, const std::function<float(float outcome)>& seconds_late, int restart_at = -1) {
  ThreeDepths fleet(1);
  const ThreeDepths::Outcome outcome = [&](int depth, double) {
    const double mean = depth == kDeep ? 0.4 : 0.1;
    if (!clicks) return -mean * std::log(1 - fleet.random.Uniform());
    return fleet.random.Uniform() < mean ? 1.0 : 0.0;
  };
  std::map<int, Batch> due;
  float worst = 0;
  for (int second = 0; second < 45; ++second) {
    if (second == restart_at) fleet.Restart();
    for (wire::Sample& sample : fleet.Answer(800, {kBase, kDeep}, outcome)) {
      const int at = second + static_cast<int>(seconds_late(sample.quality()));
      due[at].push_back(std::move(sample));
    }
    fleet.Report(due[second]);
    fleet.Learn();
    if (second >= 25) worst = std::max(worst, std::abs(fleet.Gain(kDeep) - 0.3F));
  }
  return worst;
}

// As a time spent reading is.
TEST(KnownBugOfReports, OutcomesThatComeTheLaterTheLargerTheyAreSpoilTheGain) {
  EXPECT_LT(WorstError(false, [](float) { return 3; }), 0.1);
  const float error = WorstError(false, [](float outcome) { return 10 * outcome; });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(error, 0.1), "error");
}

TEST(KnownBugOfReports, ARestartWhileClicksTrailZerosSpoilsTheGain) {
  const float error = WorstError(
      true, [](float outcome) { return 12 * outcome; }, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(error, 0.1), "error");
}

// The share of clicks among what a window of 5,000 gives, after 2,000 answers a second, a fifth of them
// clicked.
double ShareOfClicks(const std::function<int(int answered, bool clicked)>& reported_at) {
  Random random(1);
  std::multimap<std::pair<int, uint64_t>, std::pair<int, SamplePtr>> reports;
  for (int at = 0; at < 120'000; ++at) {
    wire::Sample sample;
    sample.set_id(random.Next());
    sample.set_quality(random.Uniform() < 0.2 ? 1 : 0);
    reports.insert({{reported_at(at / 2000, sample.quality() > 0), random.Next()},
                    {at, std::make_shared<const wire::Sample>(sample)}});
  }
  Window window(5000);
  Time now;
  for (const auto& [when, report] : reports) {
    if (when.first < 0) continue;
    now = Time(FromSeconds(when.first + 1));
    window.Add(now, Time(FromMillis(report.first / 2.0)), report.second);
  }
  const std::vector<SamplePtr> taken = window.Take(now);
  EXPECT_GT(taken.size(), 4000);
  return static_cast<double>(std::ranges::count(taken, 1.F, &wire::Sample::quality)) /
         static_cast<double>(taken.size());
}

TEST(Window, KeepsClicksAndZerosAlikeOfABatchThatIsTooLarge) {
  EXPECT_NEAR(ShareOfClicks([](int second, bool clicked) { return second + (clicked ? 60 : 120); }), 0.2,
              0.02);
}

TEST(Window, KeepsThemAlikeIfZerosAreFurtherBehindThanItIsLong) {
  const auto reported_at = [](int second, bool clicked) {
    const int at = second + (clicked ? 0 : 30);
    return at < 60 ? at : -1;
  };
  EXPECT_NEAR(ShareOfClicks(reported_at), 0.2, 0.02);
}

}  // namespace
}  // namespace tariff
