// A product whose depth is one call in place of the baseline, on replicas whose calls cannot be stopped.
#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "absl/strings/str_cat.h"
#include "failures/known.h"
#include "failures/other_seeds.h"
#include "failures/trial.h"
#include "lab/random_faults.h"

namespace tariff::lab {
namespace {

enum class Calls { kTwo, kOne, kNeverTwo };

// Its depths take from 5 to 50 ms.
constexpr const char* kReplicas = R"(
  disabled = ["medium", "large", "rerank"]
  classes.replica = { lanes = 2, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, call_us = 2000 }
)";

// Baselines alone fill these 12 lanes at 2,400 requests a second.
std::string Replicas(int rate) {
  return absl::StrCat(kReplicas, "regions.east = { hosts = { replica = 6 }, rate = ", rate, " }");
}

sim::Options With(Calls calls) {
  sim::Options options;
  options.edit_policy = [calls](wire::Policy& policy) {
    policy.mutable_scorers()->DeleteSubrange(1, policy.scorers_size() - 1);
    policy.mutable_scorers(0)->set_one_call(calls != Calls::kTwo);
    policy.mutable_scorers(0)->set_no_second_calls(calls == Calls::kNeverTwo);
    auto& depths = *policy.mutable_depths();
    depths.erase(
        std::remove_if(depths.begin(), depths.end(), [](auto& one) { return one.stages_size() > 1; }),
        depths.end());
    for (wire::Policy::HardwareClass& hardware : *policy.mutable_classes()) hardware.clear_speed();
  };
  return options;
}

// Counts each request's calls, from the hosts' grants.
class CountedTrial : public Trial {
 public:
  CountedTrial(Scenario scenario, Calls calls) : Trial(std::move(scenario), With(calls)) {
    on_grant = [this](const GrantRow& grant) { ++calls_[grant.request_id]; };
  }

  double CallsARequest() const {
    double sum = 0;
    for (const auto& [request, calls] : calls_) sum += calls;
    return sum / static_cast<double>(records().size());
  }
  int MostCalls() const {
    return std::ranges::max_element(calls_, {}, [](const auto& entry) { return entry.second; })->second;
  }

 private:
  std::map<uint64_t, int> calls_;
};

constexpr const char* kTenfold = R"({ at_s = 5, do = "slow", fraction = 0.15, factor = 0.1, for_s = 3 })";
constexpr const char* kTwentyfold = R"({ at_s = 5, do = "slow", fraction = 0.15, factor = 0.05, for_s = 3 })";
constexpr const char* kAllSlow = R"({ at_s = 5, do = "slow", factor = 0.33, for_s = 3 })";
constexpr std::array kFaults = {R"({ at_s = 5, do = "kill", fraction = 0.15, for_s = 3 })",
                                R"({ at_s = 5, do = "pause", fraction = 0.15, for_s = 3 })",
                                kTenfold,
                                kTwentyfold,
                                R"({ at_s = 5, do = "kill", role = "router", fraction = 0.5, for_s = 3 })",
                                R"({ at_s = 5, do = "pause", role = "router", fraction = 0.5, for_s = 3 })",
                                R"({ at_s = 5, do = "budget", value = 0.4 })"};

TEST(OneCall, InCalmARequestIsOneCallAndGainsAsMuchAsByStages) {
  for (const int rate : {100, 600, 1800}) {
    CountedTrial staged(Script(8s, Replicas(rate)), Calls::kTwo);
    CountedTrial one(Script(8s, Replicas(rate)), Calls::kOne);
    staged.Finish();
    one.FinishAndCheck();
    EXPECT_EQ(one.Unanswered(), 0) << rate;
    EXPECT_LE(one.CallsARequest(), 1.03) << rate;
    EXPECT_GT(staged.CallsARequest(), 1.03) << rate;
    EXPECT_GT(one.Lift(2s, 8s), 0.97 * staged.Lift(2s, 8s)) << rate;
  }
}

TEST(OneCall, TheFallbackAnswersThroughAFault) {
  for (const char* fault : kFaults) {
    SCOPED_TRACE(fault);
    CountedTrial trial(Script(12s, Replicas(600), fault), Calls::kOne);
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0);
    EXPECT_LE(trial.CallsARequest(), 1.03);
  }
}

// Every lane may then be held by an overdue call, with none left for its fallback.
TEST(OneCall, WhenAllReplicasSlowAtOnceFewAreRefusedAndOnlyAtFirst) {
  CountedTrial trial(Script(12s, Replicas(600), kAllSlow), Calls::kOne);
  trial.FinishAndCheck({"refused_by_worst_fault"});
  EXPECT_LE(trial.Unanswered(), 12);
  EXPECT_EQ(trial.Unanswered(5500ms), 0);
  EXPECT_LE(trial.CallsARequest(), 1.03);
}

TEST(OneCall, WithoutSecondCallsAFaultRefusesWhatItCatchesAndRepeatsNothing) {
  for (const char* fault : kFaults) {
    SCOPED_TRACE(fault);
    CountedTrial trial(Script(12s, Replicas(600), fault), Calls::kNeverTwo);
    trial.FinishAndCheck({"refused_by_worst_fault", "refused_without_cause"});
    EXPECT_EQ(trial.MostCalls(), 1);
    EXPECT_EQ(trial.Unanswered({}, 4750ms) + trial.Unanswered(9s), 0);
    // That goes by quarters of a second, and the next one holds requests that the fault catches.
    EXPECT_TRUE(std::ranges::all_of(trial.records(), [](const RecordRow& row) {
      return row.request.due >= 4800ms || row.outcome == RecordRow::Outcome::kAnswered;
    }));
    EXPECT_LT(trial.Unanswered(), 0.01 * static_cast<double>(trial.records().size()));
  }
}

Scenario Faulty(int seed) {
  Scenario scenario = Script(20s, absl::StrCat(kReplicas, R"(
      regions.east = { hosts = { replica = 6 }, rate = 400, rtt_ms = { west = 40, north = 30 } }
      regions.west = { hosts = { replica = 6 }, rate = 400, rtt_ms = { north = 50 } }
      regions.north = { hosts = { replica = 6 }, rate = 400 })"));
  scenario.seed = seed;
  AddRandomFaults(scenario, scenario.seed);
  // These name scorers that this product lacks.
  std::erase_if(scenario.events, [](const Event& event) { return event.kind == Event::Kind::kPolicy; });
  return scenario;
}

using OneCallUnderRandomFaults = ::testing::TestWithParam<int>;

TEST_P(OneCallUnderRandomFaults, BreaksNoPromise) {
  CountedTrial trial(Faulty(GetParam()), Calls::kOne);
  trial.FinishAndCheck();
  EXPECT_LT(trial.Unanswered(), std::ssize(trial.records()) / 1000);
  EXPECT_EQ(trial.Unanswered(18s), 0);
  EXPECT_LE(trial.CallsARequest(), 1.03);
}

TEST_P(OneCallUnderRandomFaults, RepeatsNothingIfThatIsForbidden) {
  CountedTrial trial(Faulty(GetParam()), Calls::kNeverTwo);
  trial.FinishAndCheck({"refused_by_worst_fault", "refused_by_worst_loss", "refused_without_cause"});
  EXPECT_EQ(trial.MostCalls(), 1);
  EXPECT_EQ(trial.Unanswered(18s), 0);
}

INSTANTIATE_TEST_SUITE_P(, OneCallUnderRandomFaults, ::testing::Range(1, 5));

Scenario WithFault(const char* fault, int seed, int rate = 600) {
  Scenario scenario = Script(12s, Replicas(rate), fault);
  scenario.seed = seed;
  return scenario;
}

// Budgets are promised to hold only through a tenfold slowdown, but two calls a request keep them here.
TEST(KnownBugOfOneCall, ATwentyfoldSlowdownOverspendsItsHost) {
  for (const auto& [calls, seed] : {std::pair(Calls::kOne, 8), std::pair(Calls::kNeverTwo, 0)}) {
    const auto peak = [calls = calls](const Scenario& scenario) {
      CountedTrial trial(scenario, calls);
      trial.Finish();
      EXPECT_EQ(trial.Figure("late"), 0);
      EXPECT_LT(trial.Figure("host_spend_peak"), 1.12);
      return trial.Figure("host_spend_peak");
    };
    // With fewer requests the calls are deeper, and most seeds show it.
    const double worst = std::max(peak(WithFault(kTwentyfold, seed)),
                                  FirstAbove(1.05, WithFault(kTwentyfold, seed, /*rate=*/250), 20, peak));
    KNOWN_TO_FAIL(EXPECT_LE(worst, 1.05));
  }
}

TEST(KnownBugOfOneCall, ASlowdownOfAllReplicasRefusesOverOneInTenThousand) {
  CountedTrial trial(WithFault(kAllSlow, 2), Calls::kOne);
  trial.FinishAndCheck({"refused_by_worst_fault"});
  KNOWN_TO_FAIL(EXPECT_LE(trial.Unanswered(), std::ssize(trial.records()) / 10'000));
}

TEST(KnownBugOfOneCall, OverlappingFaultsRefuseOverOneInAThousand) {
  const double refused = FirstAbove(0.001, Faulty(7), 10, [](const Scenario& scenario) {
    CountedTrial trial(scenario, Calls::kOne);
    trial.FinishAndCheck({"refused_by_worst_fault"});
    EXPECT_EQ(trial.Unanswered(18s), 0);
    return static_cast<double>(trial.Unanswered()) / static_cast<double>(trial.records().size());
  });
  KNOWN_TO_FAIL(EXPECT_LT(refused, 0.001));
}

// Every fault is undone by 15 s.
TEST(KnownBugOfOneCall, WithoutSecondCallsRefusalsOutlastTheFaults) {
  const double afterwards = FirstAbove(0, Faulty(0), 20, [](const Scenario& scenario) {
    CountedTrial trial(scenario, Calls::kNeverTwo);
    trial.FinishAndCheck({"refused_by_worst_fault", "refused_without_cause"});
    EXPECT_EQ(trial.MostCalls(), 1);
    return static_cast<double>(trial.Unanswered(18s));
  });
  KNOWN_TO_FAIL(EXPECT_EQ(afterwards, 0));
}

TEST(KnownBugOfOneCall, ASlowHostRefusesABaselineThatItHasRoomFor) {
  CountedTrial tenfold(WithFault(kTenfold, 6), Calls::kNeverTwo);
  tenfold.FinishAndCheck({"refused_by_worst_fault", "refusals_under_hard_limit"});
  // A twentyfold slowdown shows it far more often, on about one seed in four.
  const double twentyfold = FirstAbove(0, WithFault(kTwentyfold, 6), 40, [](const Scenario& scenario) {
    CountedTrial trial(scenario, Calls::kNeverTwo);
    trial.Finish();
    EXPECT_EQ(trial.Figure("late"), 0);
    return trial.Figure("refusals_under_hard_limit");
  });
  KNOWN_TO_FAIL(EXPECT_EQ(tenfold.Figure("refusals_under_hard_limit") + twentyfold, 0));
}

TEST(OneCall, TheCheckerTakesNoDriftingClockForAnOverfullCall) {
  CountedTrial trial(Faulty(4), Calls::kOne);
  trial.FinishAndCheck();
  EXPECT_LE(trial.Figure("answers_in_overfull_calls"), 0.005 * trial.Figure("answers_tied_to_grants"));
  Scenario steady = Faulty(4);
  steady.clock_drift = 0;
  CountedTrial(steady, Calls::kOne).FinishAndCheck();
}

}  // namespace
}  // namespace tariff::lab
