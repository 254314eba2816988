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
  StepBook book;
  for (const wire::ArmReport& report : reports) book.Add(Time(), terms, report);
  EXPECT_EQ(book.Findings(terms).candidate_requests() + book.Findings(terms).rest_requests(), 200U);
}

}  // namespace
}  // namespace tariff
