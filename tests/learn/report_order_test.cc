// Outcomes that are reported in an order that depends on them.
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

// By seed. A steady stream of answers, whose deep depth gains 0.3.
class SteadyReports : public testing::TestWithParam<int> {
 protected:
  // The most by which that gain is misjudged from `learned_by_` on. Before, a learned one must be near it
  // too.
  float WorstError(const std::function<double(float outcome)>& seconds_late, int seconds = 45) {
    const float stated = fleet_.Gain(kDeep);
    const ThreeDepths::Outcome outcome = [&](int depth, double) {
      const double mean = depth == kDeep ? 0.4 : 0.1;
      if (!clicks_) return Exponential(mean);
      return fleet_.random.Uniform() < mean ? 1.0 : 0.0;
    };
    std::map<int, Batch> due;
    float worst = 0;
    for (int second = 0; second < seconds; ++second) {
      if (second == restart_at_) fleet_.Restart();
      double answered = second;
      for (wire::Sample& sample : fleet_.Answer(rate_, {kBase, kDeep}, outcome)) {
        sample.set_answered_at(sample.answered_at() - sample.answered_at() % tick_us_);
        const auto at = static_cast<int>(answered + seconds_late(sample.quality()));
        if (!whole_seconds_) answered += 1.0 / rate_;
        due[at].push_back(std::move(sample));
      }
      // Gateways send them in no order.
      if (!whole_seconds_) std::ranges::sort(due[second], {}, &wire::Sample::id);
      fleet_.Report(due[second]);
      fleet_.Learn();
      const float error = std::abs(fleet_.Gain(kDeep) - 0.3F);
      EXPECT_TRUE(whole_seconds_ || error < 0.21) << error << " at " << second;
      const bool judged = second >= judges_a_model_from_ && fleet_.Gain(kDeep) != stated;
      if (judged || second >= learned_by_) worst = std::max(worst, error);
    }
    return worst;
  }
  double Exponential(double mean) { return -mean * std::log(1 - fleet_.random.Uniform()); }

  ThreeDepths fleet_{static_cast<uint64_t>(GetParam())};
  bool clicks_ = true;
  // Delays are rounded down, so the first reports show no sign of theirs.
  bool whole_seconds_ = false;
  int learned_by_ = 25;
  // From then on, only the lack of a model is excused.
  int judges_a_model_from_ = 1000;
  int rate_ = 800;
  int restart_at_ = -1;
  uint64_t tick_us_ = 1;
};

TEST_P(SteadyReports, MayAllBeLate) {
  clicks_ = false;
  EXPECT_LT(WorstError([](float) { return 3; }), 0.1);
}

// As a time spent reading is.
TEST_P(SteadyReports, MayComeTheLaterTheLargerTheyAre) {
  clicks_ = false;
  EXPECT_LT(WorstError([](float outcome) { return 10 * outcome; }), 0.1);
}

TEST_P(SteadyReports, MayDoSoInWholeSeconds) {
  clicks_ = false;
  whole_seconds_ = true;
  EXPECT_LT(WorstError([](float outcome) { return 10 * outcome; }), 0.1);
}

TEST_P(SteadyReports, MayDoSoAcrossARestart) {
  clicks_ = false;
  restart_at_ = 30;
  EXPECT_LT(WorstError([](float outcome) { return 10 * outcome; }, 60), 0.1);
}

TEST_P(SteadyReports, MayHaveClicksThatTrailZerosAcrossARestart) {
  restart_at_ = 30;
  EXPECT_LT(WorstError([](float outcome) { return 12 * outcome; }), 0.1);
}

// Over 10,000 zeros, which would be believed, come before the new planner's first click.
TEST_P(SteadyReports, MayHaveClicksThatTrailFarAcrossARestart) {
  restart_at_ = 30;
  int answers = 0;
  const auto seconds_late = [&](float outcome) { return outcome * std::min(20, ++answers / rate_); };
  EXPECT_LT(WorstError(seconds_late, 55), 0.1);
}

// Learning lags by the longest delay, which is near 30 s.
TEST_P(SteadyReports, MayAllBeLateAndTheLargerOnesMoreSoAcrossARestart) {
  clicks_ = false;
  learned_by_ = restart_at_ = 35;
  judges_a_model_from_ = 25;
  EXPECT_LT(WorstError([](float outcome) { return 8 + 10 * outcome; }, 60), 0.1);
}

TEST_P(SteadyReports, MayAllBeLateAndClicksMoreSoAcrossARestart) {
  learned_by_ = restart_at_ = 50;
  EXPECT_LT(WorstError([&](float outcome) { return 8 + 30 * outcome * fleet_.random.Uniform(); }, 75), 0.1);
}

TEST_P(SteadyReports, MayHaveNoClickAmongTheFirstTenThousand) {
  learned_by_ = 40;
  EXPECT_LT(WorstError([](float outcome) { return 25 * outcome; }), 0.1);
}

TEST_P(SteadyReports, MayHaveClicksThatStallAcrossARestart) {
  restart_at_ = 22;
  int answers = 0;
  const auto seconds_late = [&](float outcome) {
    const int second = answers++ / rate_;
    return second >= 20 && second < 50 ? outcome * static_cast<float>(50 - second) : 0;
  };
  EXPECT_LT(WorstError(seconds_late, 55), 0.1);
}

TEST_P(SteadyReports, MayHaveClicksThatTrailZerosInOrderAcrossARestart) {
  whole_seconds_ = true;
  restart_at_ = 30;
  EXPECT_LT(WorstError([](float outcome) { return 12 * outcome; }), 0.1);
}

TEST_P(SteadyReports, MayHaveClicksThatStall) {
  int answers = 0;
  const auto seconds_late = [&](float outcome) {
    const int second = answers++ / rate_;
    return second >= 20 && second < 45 ? outcome * static_cast<float>(45 - second) : 0;
  };
  EXPECT_LT(WorstError(seconds_late, 55), 0.1);
}

TEST_P(SteadyReports, MayHaveClicksThatComeAtAnyTime) {
  EXPECT_LT(WorstError([&](float outcome) { return Exponential(3 * outcome); }), 0.1);
}

TEST_P(SteadyReports, MayHaveZerosThatTrailClicksOfTheSameStamp) {
  tick_us_ = 400'000;
  EXPECT_LT(WorstError([&](float outcome) { return 5 * (1 - outcome) + fleet_.random.Uniform() * 1.5; }),
            0.1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SteadyReports, testing::Range(0, 3));

TEST(AFirstFit, WaitsForClicksThatAreSpreadOverLongDelays) {
  int misled = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    ThreeDepths fleet(seed);
    const ThreeDepths::Outcome click = [&](int depth, double) {
      return fleet.random.Uniform() < (depth == kDeep ? 0.4 : 0.1) ? 1 : 0;
    };
    std::map<int, Batch> due;
    for (int second = 0; second < 16; ++second) {
      for (wire::Sample& sample : fleet.Answer(800, {kBase, kDeep}, click))
        due[second + 8 + static_cast<int>(30 * sample.quality() * fleet.random.Uniform())].push_back(sample);
      std::ranges::sort(due[second], {}, &wire::Sample::id);
      fleet.Report(due[second]);
      fleet.Learn();
    }
    if (fleet.Gain(kDeep) < 0.09) ++misled;
  }
  EXPECT_EQ(misled, 0);
}

TEST(EqualReports, AreBelievedOnceNoOtherHasComeForHours) {
  ThreeDepths fleet(1);
  const ThreeDepths::Outcome zero = [](int, double) { return 0; };
  fleet.Run(4, 4000, {kBase, kDeep}, zero);
  EXPECT_FALSE(fleet.model.blind().has_gain());
  EXPECT_GT(fleet.learner->Guide(fleet.now).explore(ThreeDepths::kMid), 0);
  fleet.now += std::chrono::hours(2);
  fleet.Run(1, 4000, {kBase, kDeep}, zero);
  EXPECT_NEAR(fleet.Gain(kDeep), 0, 1e-3);
}

double ShareOfClicks(const std::vector<SamplePtr>& samples) {
  return static_cast<double>(std::ranges::count(samples, 1.F, &wire::Sample::quality)) /
         static_cast<double>(samples.size());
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
  return ShareOfClicks(taken);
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

// Each stretch of answers must be whole, or else a depth that is new would be judged by its clicks alone.
TEST(Window, MatchesZerosThatAreFarBehindWithTheirOwnClicks) {
  Random random(1);
  Window window(5000);
  std::multimap<Time, std::pair<Time, SamplePtr>> due;
  for (Time now; now < Time(FromSeconds(200)); now += FromMillis(1)) {
    wire::Sample sample;
    sample.set_id(random.Next());
    sample.set_depth(now > Time(FromSeconds(150)) && random.Uniform() < 0.5 ? 1 : 0);
    sample.set_quality(random.Uniform() < 0.2 ? 1 : 0);
    due.insert(
        {now + FromSeconds(30 * (1 - sample.quality())), {now, std::make_shared<wire::Sample>(sample)}});
    for (; !due.empty() && due.begin()->first <= now; due.erase(due.begin()))
      window.Add(now, due.begin()->second.first, due.begin()->second.second);
    if (now != Time(FromSeconds(175))) continue;
    EXPECT_EQ(std::ranges::count(window.Take(now), 1U, &wire::Sample::depth), 0);
  }
  std::vector<SamplePtr> taken = window.Take(Time(FromSeconds(200)));
  std::erase_if(taken, [](const SamplePtr& sample) { return sample->depth() == 0; });
  EXPECT_GT(taken.size(), 1000);
  EXPECT_NEAR(ShareOfClicks(taken), 0.2, 0.04);
}

TEST(Window, KeepsAsFewClicksAsGatewaysKeptOfABurstOfZeros) {
  Random random(1);
  Window window(100'000);
  std::vector<std::pair<Time, SamplePtr>> zeros;
  Time now;
  for (; now < Time(FromSeconds(60)); now += FromMillis(1)) {
    const auto sample = std::make_shared<wire::Sample>();
    sample->set_id(random.Next());
    sample->set_quality(random.Uniform() < 0.2 ? 1 : 0);
    sample->set_weight(sample->quality() > 0 ? 1 : 10);
    if (sample->quality() > 0) window.Add(now, now, sample);
    if (sample->quality() == 0 && random.Uniform() < 0.1) zeros.emplace_back(now, sample);
  }
  for (const auto& [answered_at, sample] : zeros) window.Add(now, answered_at, sample);
  const std::vector<SamplePtr> taken = window.Take(now);
  EXPECT_NEAR(ShareOfClicks(taken), 0.2, 0.02);
  EXPECT_TRUE(std::ranges::all_of(taken, [](const SamplePtr& sample) { return sample->weight() == 10; }));
}

}  // namespace
}  // namespace tariff
