#include "tariff/stage/step_book.h"

#include <gmock/gmock.h>

#include <cmath>

#include "tariff/admin/stage_change.h"
#include "tariff/stage/verdict.h"

namespace tariff {
namespace {

// One second of 200 requests, whose latency is skewed and alike in both arms.
wire::ArmReport Second(Random& random, double candidates_refused = 0) {
  ArmSums sums;
  for (int request = 0; request < 200; ++request) {
    const bool candidate = random.Uniform() < 0.05;
    const uint32_t bucket = BucketOfUser(0, random);
    sums.Of(candidate, ArmSums::kRefusals)
        .Add(bucket, candidate && random.Uniform() < candidates_refused ? 1 : 0);
    sums.Of(candidate, ArmSums::kLatency).Add(bucket, -50 * std::log(1 - random.Uniform()));
  }
  wire::ArmReport report;
  report.set_id(random.Next());
  sums.Write(report);
  return report;
}

TEST(StepBook, AnIntervalThatIsReadEverySecondSeldomEverMisses) {
  constexpr int kRuns = 400;
  int missed = 0;
  for (int run = 0; run < kRuns; ++run) {
    Random random(Random::Mix(run));
    ArmSums sums;
    bool ever = false;
    for (int second = 0; second < 300; ++second) {
      sums.Merge(Second(random));
      const wire::Findings::Figure latency = Compare(sums, 0.05).latency_ms();
      ever |= latency.has_margin() && std::abs(latency.candidate() - latency.rest()) > latency.margin();
    }
    missed += ever ? 1 : 0;
    ASSERT_LT(Compare(sums, 0.05).latency_ms().margin(), 5);
  }
  RecordProperty("missed", missed);
  EXPECT_LE(missed, kRuns / 20);
}

TEST(StepBook, ALongGoodRecordHidesNoNewFault) {
  const wire::Rollout terms = DefaultTerms(180, false);
  Random random(1);
  StepBook book;
  Time now;
  for (int second = 0; second < 7200; ++second)
    book.Add(now += std::chrono::seconds(1), terms, Second(random));
  EXPECT_EQ(book.Harm(terms), "");
  for (int second = 0; second < 12; ++second)
    book.Add(now += std::chrono::seconds(1), terms, Second(random, 1));
  EXPECT_THAT(book.Harm(terms), testing::HasSubstr("refusals of"));
}

TEST(StepBook, CopiesAndMalformedReportsAddNothing) {
  const wire::Rollout terms = DefaultTerms(180, false);
  Random random(1);
  std::vector<wire::ArmReport> reports = {Second(random), Second(random), Second(random), Second(random)};
  reports[1].set_rows(0, 2 * kUserBuckets);
  reports[2].mutable_sums()->RemoveLast();
  reports[3].set_sums(0, NAN);
  reports.push_back(reports[0]);
  reports.emplace_back(Second(random)).clear_more_sums();
  StepBook book;
  for (const wire::ArmReport& report : reports) book.Add(Time(), terms, report);
  EXPECT_EQ(book.Findings(terms).candidate_requests() + book.Findings(terms).rest_requests(), 200U);
}

// One request in 200 is worth 200 times the others. The candidate keeps `kept` of those requests' worth.
ArmSums WithRareValues(Random& random, ArmSums sums, double kept) {
  for (int request = 0; request < 1000; ++request) {
    const bool candidate = random.Uniform() < 0.05;
    const uint32_t bucket = BucketOfUser(0, random);
    const double value = random.Uniform() < 0.005 ? 200 : 1;
    sums.Of(candidate, ArmSums::kRefusals).Add(bucket, 0);
    sums.Of(candidate, ArmSums::kPossibleWorth).Add(bucket, value);
    sums.Of(candidate, ArmSums::kWorth).Add(bucket, candidate && value > 1 ? kept * value : value);
  }
  return sums;
}

TEST(StepBook, RareValuableRequestsNeitherRollBackAHarmlessChangeNorHideAHarmfulOne) {
  const wire::Rollout::Limits limits = DefaultTerms(180, false).limits();
  for (const double kept : {1.0, 0.2}) {
    int rolled_back = 0;
    int promoted = 0;
    for (int run = 0; run < 100; ++run) {
      Random random(Random::Mix(run));
      ArmSums sums;
      for (int look = 0; look < 200 && rolled_back + promoted <= run; ++look) {
        sums = WithRareValues(random, sums, kept);
        if (!FindHarm(Compare(sums, 0.01), limits).empty()) {
          ++rolled_back;
        } else if (FindDoubt(Compare(sums, 0.05), limits).empty()) {
          ++promoted;
        }
      }
    }
    EXPECT_GE(kept == 1 ? promoted : rolled_back, 98) << kept;
  }
}

TEST(StepBook, WorthThatIsBoughtAboveItsPriceIsHarm) {
  Random random(1);
  ArmSums sums;
  for (int request = 0; request < 10'000; ++request) {
    const bool candidate = random.Uniform() < 0.05;
    const uint32_t bucket = BucketOfUser(0, random);
    const double worth = random.Uniform() * (candidate ? 1.2 : 1);
    sums.Of(candidate, ArmSums::kRefusals).Add(bucket, 0);
    sums.Of(candidate, ArmSums::kWorth).Add(bucket, worth);
    sums.Of(candidate, ArmSums::kNetWorth).Add(bucket, worth - (candidate ? 0.5 : 0.2));
  }
  EXPECT_THAT(FindHarm(Compare(sums, 0.01), DefaultTerms(180, false).limits()),
              testing::HasSubstr("net worth"));
}

TEST(StepBook, AChangeToAProductThatGetsOnlyBaselinesCanPass) {
  Random random(1);
  ArmSums sums;
  for (int request = 0; request < 20'000; ++request) {
    const bool candidate = random.Uniform() < 0.05;
    const uint32_t bucket = BucketOfUser(0, random);
    for (const auto measure : {ArmSums::kRefusals, ArmSums::kWorth})
      sums.Of(candidate, measure).Add(bucket, 0);
    sums.Of(candidate, ArmSums::kNetWorth).Add(bucket, -1 - random.Uniform());
  }
  EXPECT_EQ(FindDoubt(Compare(sums, 0.05), DefaultTerms(180, false).limits()), "");
}

TEST(StepBook, NoChangePassesWhileNobodyIsAnswered) {
  Random random(1);
  ArmSums sums;
  for (int request = 0; request < 20'000; ++request) {
    const bool candidate = random.Uniform() < 0.05;
    const uint32_t bucket = BucketOfUser(0, random);
    sums.Of(candidate, ArmSums::kRefusals).Add(bucket, 1);
    sums.Of(candidate, ArmSums::kWorth).Add(bucket, 0);
  }
  EXPECT_THAT(FindDoubt(Compare(sums, 0.05), DefaultTerms(180, false).limits()),
              testing::HasSubstr("answers"));
}

TEST(StepBook, AChangeThatEndsAnOutageCanPass) {
  Random random(1);
  ArmSums sums;
  for (int request = 0; request < 20'000; ++request) {
    const bool candidate = random.Uniform() < 0.05;
    sums.Of(candidate, ArmSums::kRefusals).Add(BucketOfUser(0, random), candidate ? 0 : 1);
  }
  EXPECT_EQ(FindDoubt(Compare(sums, 0.05), DefaultTerms(180, false).limits()), "");
}

TEST(StepBook, ErrorsThatBothSidesGetRollNothingBack) {
  const wire::Rollout terms = DefaultTerms(180, false);
  Random random(1);
  StepBook book;
  for (Time now; now < Time(std::chrono::minutes(1)); now += std::chrono::seconds(1)) {
    ArmSums sums;
    for (int request = 0; request < 500; ++request) {
      const bool candidate = random.Uniform() < 0.05;
      const uint32_t bucket = BucketOfUser(0, random);
      for (const auto measure : {ArmSums::kRefusals, ArmSums::kErrors})
        sums.Of(candidate, measure).Add(bucket, request % 25 == 0 ? 1 : 0);
    }
    wire::ArmReport report;
    report.set_id(random.Next());
    sums.Write(report);
    book.Add(now, terms, report);
  }
  EXPECT_EQ(book.Harm(terms), "");
}

}  // namespace
}  // namespace tariff
