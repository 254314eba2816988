// Open bugs that take one drained, sick or unreachable part of a fleet.
#include <algorithm>
#include <array>

#include "absl/strings/str_format.h"
#include "failures/clinic.h"
#include "failures/known.h"
#include "failures/reshaping.h"
#include "failures/ward.h"

namespace tariff::lab {
namespace {

// The host has had a name of its own since 2 s. It is drained at 6 s, and is down from 8 s to 9 s.
int CallsOfADrainedHostAfterARestart(bool new_name) {
  Reshaping trial(Script(15s, kOneRegion,
                         absl::StrFormat(R"(
      { at_s = 1, do = "kill", fraction = 0.1, replace = true, for_s = 1 },
      { at_s = 8, do = "kill", fraction = 0.1, replace = %s, for_s = 1 })",
                                         new_name ? "true" : "false")));
  const Node& host = trial.run().fleet().layout().nodes[trial.Find(Kind::kHost)];
  std::vector<Duration> calls;
  trial.on_grant = [&](const GrantRow& grant) {
    if (grant.host == HostOf(host)) calls.push_back(grant.start);
  };
  const auto calls_in = [&](Duration from, Duration to) {
    return static_cast<int>(std::ranges::count_if(calls, [=](Duration at) { return from <= at && at < to; }));
  };
  trial.Until(6s);
  trial.Edit([&](wire::Policy& policy) { policy.add_drained("east/gen2/" + host.OwnName()); });
  trial.run().Finish();
  EXPECT_GT(calls_in(5s, 6s), 0);
  EXPECT_EQ(calls_in(7s, 9s), 0);
  EXPECT_EQ(trial.newest().policy().drained_size(), 1);
  return calls_in(9s, 15s);
}

TEST(KnownBugOfDrains, AHostServesAgainUnderAnotherName) {
  EXPECT_EQ(CallsOfADrainedHostAfterARestart(/*new_name=*/false), 0);
  const int calls = CallsOfADrainedHostAfterARestart(/*new_name=*/true);
  KNOWN_TO_FAIL(EXPECT_EQ(calls, 0));
}

// The errors and empty lists that callers get, when one host of six falls sick at its 200th request.
int WrongResponses(Symptom symptom) {
  int requests = 0;
  int wrong = 0;
  sim::Options options;
  options.wrap_ranker = [&](const Node& host, Ranker& ranker) {
    return std::make_unique<SickRanker>(ranker, [&, sick = host.number == 0](const v1::RankRequest&) {
      return sick && ++requests >= 200 ? symptom : Symptom::kNone;
    });
  };
  options.on_response = [&](const Request&, Duration, const v1::RankResponse& response) {
    wrong += response.answer().has_quality() ? 0 : 1;
    EXPECT_FALSE(response.has_refusal());
  };
  Trial(Script(10s, kOneRegion), options).run().Finish();
  EXPECT_GT(requests, 200);
  return wrong;
}

TEST(KnownBugOfSickReplicas, TheirFirstFaultsReachCallers) {
  EXPECT_EQ(WrongResponses(Symptom::kFails), 0);
  for (const Symptom symptom : {Symptom::kRejects, Symptom::kEmpty}) {
    const int wrong = WrongResponses(symptom);
    EXPECT_LE(wrong, 3);
    KNOWN_TO_FAIL(EXPECT_EQ(wrong, 0));
  }
}

// The most hosts that status names as ejected, when this one has the symptom.
uint32_t Ejected(const std::string& name, Symptom symptom) {
  int faults = 0;
  Clinic clinic(R"(
      handoffs = true
      classes.first = { lanes = 1, speed = { light = 1, medium = 0, large = 0, rerank = 0 } }
      classes.second = { lanes = 1, speed = { light = 0, medium = 4, large = 4, rerank = 4 } }
      regions.east = { hosts = { first = 4, second = 3 }, rate = 100 }
    )",
                [&](const Node& host, uint64_t) {
                  if (host.name != name) return Symptom::kNone;
                  ++faults;
                  return symptom;
                });
  EXPECT_GT(faults, 3);
  EXPECT_EQ(clinic.Spoilt(), 0);
  return clinic.most_ejected();
}

TEST(KnownBugOfStatus, AHostWhoseEmptyListsEndHandoffsIsNotNamed) {
  EXPECT_EQ(Ejected("east/first/0", Symptom::kEmpty), 1);
  const uint32_t ejected = Ejected("east/second/0", Symptom::kEmptyWhenDeep);
  KNOWN_TO_FAIL(EXPECT_EQ(ejected, 1));
}

// A lone replica fails every call of one request.
int CallsOfAFailedRequest(bool standby) {
  std::array<std::unique_ptr<Patient>, 1> patients;
  sim::Options options = Ward(patients);
  options.edit_policy = [](wire::Policy& policy) {
    policy.mutable_scorers()->DeleteSubrange(1, policy.scorers_size() - 1);
    policy.mutable_scorers(0)->set_one_call(true);
    auto& depths = *policy.mutable_depths();
    depths.erase(
        std::remove_if(depths.begin(), depths.end(), [](auto& one) { return one.stages_size() > 1; }),
        depths.end());
    for (wire::Policy::HardwareClass& hardware : *policy.mutable_classes()) hardware.clear_speed();
  };
  Trial trial(Script(12s, R"(
      disabled = ["medium", "large", "rerank"]
      classes.replica = { lanes = 2, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, call_us = 2000 }
      regions.east = { hosts = { replica = 1 }, rate = 2 })"),
              options);
  Patient& replica = *patients[0];
  replica.machine = &trial.engine().machine(trial.Find(Kind::kHost));
  replica.remote = true;
  const NodeId first = trial.Find(Kind::kMatcher);
  if (!standby) trial.engine().Kill(trial.WorkingMatcher() == first ? trial.Find(Kind::kMatcher, 1) : first);
  trial.run().RunUntil(6s);
  replica.ailment = Ailment::kFails;
  while (replica.failures == 0 && trial.run().now() < 11s) trial.run().RunUntil(trial.run().now() + 1ms);
  trial.run().RunUntil(trial.run().now() + 180ms);
  replica.ailment = Ailment::kNone;
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(), 1);
  return replica.failures;
}

// One call and its fallback are promised.
TEST(KnownBugOfOneCall, AFailedRequestIsCalledAgainThroughAnotherMatcher) {
  EXPECT_LE(CallsOfAFailedRequest(/*standby=*/false), 2);
  const int calls = CallsOfAFailedRequest(/*standby=*/true);
  KNOWN_TO_FAIL(EXPECT_LE(calls, 2));
}

// The fleet's spend, as a share of a cap that comes at 5 s. All baselines fit that cap.
double SpendAfterACut(bool cut_off) {
  Reshaping trial(Script(12s, kThreeRegions, R"({ at_s = 5, do = "budget", value = 0.2 })"));
  trial.Until(3s);
  if (cut_off) trial.CutOff(kWest);
  trial.run().Finish();
  EXPECT_EQ(trial.newest().policy().fleet_budget(), 0.2);
  const double cap = 0.2 * static_cast<double>(trial.run().scenario().Lanes(std::nullopt));
  return trial.Lanes(7s, 12s) / cap;
}

TEST(KnownBugOfCutOffRegions, TheirOldBudgetPassesANewCut) {
  EXPECT_LE(SpendAfterACut(/*cut_off=*/false), 1.01);
  const double spend = SpendAfterACut(/*cut_off=*/true);
  KNOWN_TO_FAIL(EXPECT_LE(spend, 1.05));
}

}  // namespace
}  // namespace tariff::lab
