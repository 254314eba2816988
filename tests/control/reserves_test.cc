#include "tariff/control/reserves.h"

#include <gtest/gtest.h>

#include "control/paper_fleet.h"
#include "tariff/control/budget_division.h"
#include "tariff/control/sellers.h"

namespace tariff {
namespace {

// East's baselines take 6 of the fleet's 12 lanes, and nobody else has any.
double EastsReserve(double time_left_ms, std::optional<double> max_abroad_share = std::nullopt) {
  const std::string hosts = "rate = 1\nhosts = { gen2 = 10 }";
  const lab::Scenario scenario =
      lab::ParseScenario(FourRegions({hosts, hosts, hosts, hosts}, "fleet_budget = 0.3")).value();
  wire::Policy policy = lab::FirstPolicy(scenario, lab::Layout(scenario));
  if (max_abroad_share) policy.set_max_abroad_share(*max_abroad_share);
  const SnapshotPtr snapshot = Snapshot::Make(FirstState(policy)).value();
  Supply supply{.budgets = Budgets(policy)};
  for (int region = 0; region < 4; ++region) {
    supply.sellers.push_back({.region = region, .hardware = scenario.FindClass("gen2").value()});
    AddLanes(*snapshot, nullptr, 10, supply.sellers.back());
    supply.lots.push_back({.seller = region, .live_lanes = 10, .allowance = 0.3, .most = 0.9});
  }
  Bid bid{.rate = 1000, .time_left_ms = time_left_ms};
  const Stage& stage = snapshot->pipelines().first().catalog().depths()[kBaseline].stages.front();
  bid.item_cost_us[stage.scorer] = 6000.F / static_cast<float>(stage.items);
  SetMinimums(*snapshot, std::span(&bid, 1), supply);
  return supply.reserves[0];
}

TEST(Reserves, CoverAllOfARegionsBaselinesIfThoseCannotGoAbroad) {
  EXPECT_LT(EastsReserve(175), 4);
  EXPECT_NEAR(EastsReserve(70), kLeastHeadroom * 6, 0.01);
  EXPECT_NEAR(EastsReserve(175, 0), kLeastHeadroom * 6, 0.01);
}

}  // namespace
}  // namespace tariff
