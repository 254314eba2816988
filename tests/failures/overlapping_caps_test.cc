// Caps that begin and end while others hold.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// The east has a cap, and is too far from the west for either to serve the other's users.
constexpr std::string_view kFarApart = R"(
  regions.east = { hosts = { gen2 = 6 }, rate = 700, budget = 0.5, rtt_ms = { west = 200 } }
  regions.west = { hosts = { gen2 = 6 }, rate = 700 }
)";

void CapFleet(wire::Policy& policy) { policy.set_fleet_budget_lanes(6.5); }

TEST(OverlappingCaps, TheFleetsFirstTakesNothingFromRegionsThatHaveTheirOwn) {
  Reshaping trial(Script(12s, kFarApart));
  trial.Until(4s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_regions(kWest)->set_budget_lanes(3); });
  trial.Until(8s);
  trial.Edit(CapFleet);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(7s), 0);
  EXPECT_LE(trial.MostLanes(7s, 12s), 1.05 * 6);
}

TEST(OverlappingCaps, OneThatIsLiftedAndSoonSetAgainIsLeasedOut) {
  Reshaping trial(Script(18s, kFarApart));
  trial.Until(4s);
  trial.Edit(CapFleet);
  trial.Until(12s);
  trial.Edit([](wire::Policy& policy) { policy.clear_fleet_budget_lanes(); });
  trial.Until(13s);
  trial.Edit(CapFleet);
  trial.Until(15s);
  // Only a grant can admit the hosts of a matcher that has restarted.
  for (const NodeId matcher : trial.cell(kWest).matchers) trial.engine().Kill(matcher);
  for (const NodeId host : trial.cell(kWest).hosts) trial.engine().Kill(host);
  for (const NodeId matcher : trial.cell(kWest).matchers) trial.engine().Start(matcher);
  for (const NodeId host : trial.cell(kWest).hosts) trial.engine().Start(host);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(11s, 14500ms), 0);
  EXPECT_EQ(trial.Unanswered(17s), 0);
  EXPECT_LE(trial.MostLanes(15s, 18s), 1.05 * 6.5);
}

}  // namespace
}  // namespace tariff::lab
