// A ranker that fails or hangs.
#include <array>

#include "failures/ward.h"

namespace tariff::lab {
namespace {

TEST(RemoteRanker, ARequestThatHangsAScorerHoldsOneLane) {
  std::array<std::unique_ptr<Patient>, 1> patients;
  Trial trial(Script(6s, R"(
    classes.wide = { lanes = 4, speed = { light = 1, medium = 0.3, large = 0.3, rerank = 1 } }
    regions.east = { hosts = { wide = 1 }, rate = 10 }
  )"),
              Ward(patients));
  trial.run().RunUntil(1s);
  patients[0]->remote = true;
  patients[0]->ailment = Ailment::kOneRequestHangs;
  trial.run().Finish();
  EXPECT_EQ(patients[0]->hung(), 1);
  EXPECT_EQ(trial.Unanswered(), 0);
}

// The other host is too full to lend any of its allowance for trying the ranker.
TEST(RemoteRanker, OneThatIsGoneIsGivenNoAllowanceUntilItIsBack) {
  std::array<std::unique_ptr<Patient>, 2> patients;
  Trial trial(Script(20s, "regions.east = { hosts = { gen2 = 2 }, budget = 0.45, rate = 190 }"),
              Ward(patients));
  trial.run().RunUntil(4s);
  const NodeId sick = trial.Find(Kind::kHost, 1);
  patients[1]->machine = &trial.engine().machine(sick);
  patients[1]->ailment = Ailment::kGone;
  trial.run().RunUntil(5s);
  const int failures = patients[1]->failures;
  trial.run().RunUntil(16s);
  EXPECT_EQ(patients[1]->failures, failures);
  trial.engine().Call(sick, [&](Time now) { patients[1]->Heal(now); });
  trial.run().RunUntil(18s);
  trial.engine().Kill(trial.Find(Kind::kHost, 0));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(5s, 18s), 0);
  EXPECT_EQ(trial.Unanswered(19s), 0);
}

// The first `sick` hosts of six are ill from 3 s to 7 s.
class BadRanker : public ::testing::TestWithParam<Ailment> {
 protected:
  void Run(int sick) {
    trial_.run().RunUntil(3s);
    for (int number = 0; number < sick; ++number) {
      patients_[number]->machine = &trial_.engine().machine(trial_.Find(Kind::kHost, number));
      patients_[number]->ailment = GetParam();
    }
    trial_.run().RunUntil(7s);
    for (int number = 0; number < sick; ++number) {
      trial_.engine().Call(trial_.Find(Kind::kHost, number),
                           [this, number](Time now) { patients_[number]->Heal(now); });
    }
  }

  std::array<std::unique_ptr<Patient>, 6> patients_;
  Trial trial_{Script(12s, kOneRegion), Ward(patients_)};
};

TEST_P(BadRanker, OnOneHostCostsNoAnswerGainsNoShareAndIsForgiven) {
  Run(1);
  trial_.FinishAndCheck();
  EXPECT_EQ(trial_.Unanswered(), 0);
  EXPECT_GT(trial_.Lift(4s, 7s), 0.85 * trial_.Lift(9s, 12s));
  // Of the 200 requests that are its share.
  EXPECT_THAT(patients_[0]->failures, ::testing::AllOf(::testing::Ge(1), ::testing::Le(20)));
  EXPECT_NEAR(trial_.Answers(trial_.Find(Kind::kHost), 9s, 12s), 3 * 50, 40);
}

TEST_P(BadRanker, OnEveryHostDelaysNoResponseAndLeavesNothingReserved) {
  Run(6);
  trial_.run().Finish();
  EXPECT_EQ(trial_.Sum(0s, 12s).late, 0);
  EXPECT_EQ(trial_.Unanswered(GetParam() == Ailment::kLargeModelFails ? 0s : 8s), 0);
  if (GetParam() == Ailment::kLargeModelFails) {
    EXPECT_GT(trial_.Lift(4s, 7s), 0.6 * trial_.Lift(1s, 3s));
  }
  EXPECT_GT(trial_.Lift(9s, 12s), 0.9 * trial_.Lift(1s, 3s));
  EXPECT_EQ(trial_.run().fleet().Scrape().Sum("tariff_open_requests"), 0);
  trial_.run().RunUntil(15s);
  EXPECT_LT(trial_.Status().regions(0).classes(0).backlog_ms(), 1);
  EXPECT_EQ(trial_.Metric(Kind::kMatcher, "tariff_matcher_usable_hosts"), 2 * 6);
}

std::string NameOf(const ::testing::TestParamInfo<Ailment>& ailment) {
  constexpr std::array kNames = {"None", "Refuses", "Fails", "LargeModelFails", "Hangs"};
  return kNames.at(static_cast<size_t>(ailment.param));
}

INSTANTIATE_TEST_SUITE_P(, BadRanker,
                         ::testing::Values(Ailment::kRefuses, Ailment::kFails, Ailment::kLargeModelFails,
                                           Ailment::kHangs),
                         NameOf);

}  // namespace
}  // namespace tariff::lab
