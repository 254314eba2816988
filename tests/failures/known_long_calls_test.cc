// Baselines that are one long call, which cannot be stopped.
#include "absl/strings/str_format.h"
#include "failures/known.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

struct LongCalls {
  Duration call;
  // What the baselines need.
  double busy_lanes = 0;
  int hosts = 1;
  // From 10 s on.
  bool capped = false;
};

// From 20 s on.
struct Shown {
  double refused = 0;  // a share
  double busy_lanes = 0;
};

// Hosts have 16 lanes, and the policy states the call's true cost.
Shown Play(const LongCalls& load) {
  // At a speed of 1 a baseline takes 3 ms.
  const double speed = Seconds(3ms) / Seconds(load.call);
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) {
    policy.mutable_scorers()->DeleteSubrange(1, policy.scorers_size() - 1);
    policy.mutable_scorers(0)->set_one_call(true);
    policy.mutable_depths()->DeleteSubrange(1, policy.depths_size() - 1);
    for (wire::Policy::HardwareClass& hardware : *policy.mutable_classes()) {
      for (const char* scorer : {"medium", "large", "rerank"}) hardware.mutable_speed()->erase(scorer);
    }
  };
  const std::string fleet = absl::StrFormat(R"(
      deadline_ms = 5000
      cost_jitter = 0
      disabled = ["medium", "large", "rerank"]
      classes.replica = { lanes = 16, speed = { light = %f, medium = 1, large = 1, rerank = 1 }, call_us = 100 }
      surfaces.feed = { share = 1, value_median = 1, value_sigma = 0.9, history_sigma = 0 }
      regions.east = { hosts = { replica = %d }, rate = %f })",
                                            speed, load.hosts, load.busy_lanes / Seconds(load.call));
  const char* cap = load.capped ? R"({ at_s = 10, do = "budget", value = 0.75 })" : "";
  Trial trial(Script(40s, fleet, cap), options);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(0s, 5s), 0);
  const Series::Point sum = trial.Sum(20s, 40s);
  return {static_cast<double>(trial.Unanswered(20s)) / static_cast<double>(sum.offered),
          Seconds(sum.spend) / 20};
}

// The cap is twelve times the need.
TEST(KnownBugOfLongCalls, AnyCapRefusesCallsOfASecond) {
  EXPECT_EQ(Play({.call = 1s, .busy_lanes = 2, .hosts = 2}).refused, 0);
  EXPECT_EQ(Play({.call = 700ms, .busy_lanes = 2, .hosts = 2, .capped = true}).refused, 0);
  const Shown shown = Play({.call = 1s, .busy_lanes = 2, .hosts = 2, .capped = true});
  KNOWN_TO_FAIL(EXPECT_LT(shown.refused, 0.01));
}

// The host's budget is 14.4 lanes. It goes on making calls, which end too late.
TEST(KnownBugOfLongCalls, AHostAtThreeQuartersOfItsBudgetRefuses) {
  EXPECT_EQ(Play({.call = 100ms, .busy_lanes = 11.2}).refused, 0);
  const Shown shown = Play({.call = 700ms, .busy_lanes = 11.2});
  EXPECT_GT(shown.busy_lanes, 7);
  KNOWN_TO_FAIL(EXPECT_LT(shown.refused, 0.01));
}

}  // namespace
}  // namespace tariff::lab
