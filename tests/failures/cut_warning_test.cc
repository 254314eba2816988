// A cut that refuses baselines draws a warning first.
#include "failures/reshaping.h"
#include "tariff/admin/shortfall.h"

namespace tariff::lab {
namespace {

using Rates = std::map<std::string, double>;

// Runs until `time`, and returns the traffic that a command reads just before it makes a change then.
Rates ArrivingAt(Reshaping& trial, Duration time) {
  trial.Until(time - 50ms);
  wire::AdminRequest request;
  request.mutable_read()->set_with_arriving(true);
  const auto rates = std::make_shared<Rates>();
  trial.run().Ask(request, [rates](Time, const wire::AdminResponse& response) {
    rates->insert(response.arriving().begin(), response.arriving().end());
  });
  trial.Until(time);
  EXPECT_FALSE(rates->empty());
  return *rates;
}

// Returns whether it drew one.
bool Cut(Reshaping& trial, double lanes, const Rates& arriving = {}) {
  wire::Policy policy = trial.newest().policy();
  policy.set_fleet_budget_lanes(lanes);
  const bool warned = !Shortfalls(trial.newest(), policy, RunningHosts(trial), arriving).empty();
  trial.Edit([&](wire::Policy& edited) { edited = policy; });
  return warned;
}

// The baselines take 0.9 lanes, and come in bursts.
TEST(CutWarning, ComesBeforeEveryCutThatRefuses) {
  for (const double lanes : {0.7, 0.98, 1.15}) {
    Reshaping trial(Script(30s, kOneRegion));
    const bool warned = Cut(trial, lanes, ArrivingAt(trial, 6s));
    trial.run().Finish();
    EXPECT_EQ(warned, lanes < 1) << lanes;
    EXPECT_TRUE(warned || trial.Unanswered() == 0) << lanes;
  }
}

TEST(CutWarning, IsNotGivenForADrainThatTheCellMakesUpFor) {
  Reshaping trial(Script(6s, "regions.east = { hosts = { gen2 = 6 }, budget = 0.25, rate = 300 }"));
  trial.Until(4s);
  wire::Policy policy = trial.newest().policy();
  for (const uint32_t number : {0, 1, 2, 3}) policy.add_drained(HostName("east", "gen2", number));
  EXPECT_TRUE(Shortfalls(trial.newest(), policy, RunningHosts(trial)).empty());
  trial.Edit([&](wire::Policy& edited) { edited = policy; });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// The planner has yet to count any demand.
TEST(CutWarning, IsGivenBeforeTheTrafficComes) {
  Reshaping trial(Script(6s, kOneRegion));
  const bool warned = Cut(trial, 0.7);
  trial.run().Finish();
  EXPECT_GT(trial.Unanswered(3s), 0);
  EXPECT_TRUE(warned);
}

}  // namespace
}  // namespace tariff::lab
