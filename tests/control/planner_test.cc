#include "tariff/control/planner.h"

#include <gmock/gmock.h>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

enum Region { kEast, kCentral, kWest, kEurope };
enum Class { kGen1, kGen2, kGen3 };
constexpr const char* kUsual = "rate = 1250";

std::string Even(const std::string& top = "") { return FourRegions({kUsual, kUsual, kUsual, kUsual}, top); }

// What the plan wishes each of a class's hosts to spend.
double Allowance(const PaperFleet& fleet, int region, int hardware) {
  return fleet.plan().regions(region).class_wishes(hardware) /
         static_cast<double>(ExpectedHosts(fleet.snapshot().policy(), region, hardware));
}

double WishedShare(const PaperFleet& fleet) {
  double lanes = 0;
  for (const wire::Plan::Region& region : fleet.plan().regions()) lanes += region.wish();
  return lanes / Budgets(fleet.snapshot().policy()).fleet;
}

TEST(Planner, KeepsAnEvenFleetAtHomeAndDoesNotPublishNoise) {
  PaperFleet fleet(Even());
  fleet.RunUntil(8);
  const int plans = fleet.plans();
  fleet.RunUntil(38);
  EXPECT_LE(fleet.plans() - plans, 2);
  for (int region = kEast; region <= kEurope; ++region) {
    EXPECT_GT(fleet.Flow(region, region, 8, 38), 0.97 * 1250);
    const auto& prices = fleet.plan().regions(region).class_prices();
    EXPECT_GT(prices[kGen1], 0);
    EXPECT_LT(prices[kGen1], prices[kGen2]);
    EXPECT_LT(prices[kGen2], prices[kGen3]);
  }
}

TEST(Planner, SkipsPlansWhileDemandNeverSettlesButAnswersALargeSurge) {
  std::string rate = "rate = [";
  for (int half = 0; half < 40; ++half) {
    for (const double at : {half / 2.0, half / 2.0 + 0.49}) {
      rate += "[" + std::to_string(at) + (half % 2 == 0 ? ", 2600], " : ", 3200], ");
    }
  }
  const std::string usual = "rate = 2900";
  PaperFleet fleet(FourRegions({rate + "[20.1, 8000]]", usual, usual, usual}, "", 2));
  fleet.RunUntil(20);
  EXPECT_LT(fleet.plans(), 35) << "demand changed 40 times";
  fleet.RunUntil(22);
  EXPECT_LT(fleet.Flow(kEast, kEast, 21, 22), 0.75 * 8000);
}

TEST(Planner, GivesTheSameBytesForTheSameReports) {
  const std::string scenario =
      FourRegions({"rate = 2000", "rate = 300", kUsual, kUsual}, "fleet_budget = 0.7");
  PaperFleet first(scenario);
  PaperFleet second(scenario);
  first.RunUntil(5);
  second.RunUntil(5);
  EXPECT_EQ(first.snapshot().bytes(), second.snapshot().bytes());
}

TEST(Planner, FourThousandGatewaysOnOldPlansDoNotHerd) {
  const std::string busy = "rate = 6800";
  PaperFleet fleet(FourRegions({busy, "rate = [[6, 5000], [7, 1200]]", busy, "rate = 5600"}, "", 4), 1000);
  fleet.lag = std::chrono::seconds(5);
  fleet.RunUntil(30);
  const double settled = fleet.Flow(std::nullopt, kCentral, 22, 30);
  EXPECT_GT(settled, 2 * 1200) << "the others must use the cheap region";
  for (int second = 7; second < 30; ++second) {
    EXPECT_LT(fleet.Flow(std::nullopt, kCentral, second, second + 1), 1.05 * settled) << second;
  }
}

TEST(Planner, SendsDearRequestsToTheHardwareThatSuitsThem) {
  PaperFleet fleet(FourRegions(
      {"rate = 1250\nhosts = { gen3 = 25 }", "rate = 1250\nhosts = { gen2 = 25 }", kUsual, kUsual}));
  fleet.RunUntil(10);
  EXPECT_GT(fleet.Flow(kCentral, kEast, 6, 10), 150);
  EXPECT_GT(fleet.Flow(kEast, kCentral, 6, 10), 150);
}

TEST(Planner, SendsNothingBeyondTheDeadline) {
  PaperFleet fleet(
      FourRegions({"rate = 4000", "rate = 4000", "rate = 4000", "rate = 100"}, "deadline_ms = 100"));
  fleet.RunUntil(5);
  EXPECT_EQ(fleet.Flow(std::nullopt, kEurope, 0, 5), fleet.Flow(kEurope, kEurope, 0, 5));
}

TEST(Planner, SpreadsBaselinesThatDoNotFitAtHome) {
  // A region's baselines fit up to about 6,500 requests a second.
  PaperFleet fleet(FourRegions({"rate = 12000", "rate = 5000", "rate = 3000", "rate = 3000"}));
  fleet.RunUntil(6);
  for (int region = kEast; region <= kEurope; ++region) {
    EXPECT_LT(fleet.Flow(std::nullopt, region, 4, 6), 6500) << region;
  }
}

TEST(Planner, PricesLeaveIdlenessAndFallAfterOverload) {
  const std::string rate = "rate = [[4, 5], [4, 9000], [7, 9000], [7, 1250]]";
  PaperFleet fleet(FourRegions({rate, rate, rate, rate}));
  PaperFleet steady(Even());
  steady.RunUntil(5);
  const double usual = steady.plan().fleet_price();
  fleet.RunUntil(4);
  EXPECT_LT(fleet.plan().fleet_price(), usual / 20);
  fleet.RunUntil(5);
  EXPECT_GT(fleet.plan().fleet_price(), usual * 10);
  fleet.RunUntil(8);
  EXPECT_NEAR(fleet.plan().fleet_price(), usual, 0.25 * usual);
}

TEST(Planner, FollowsAJumpInValuesWithinTwoSeconds) {
  PaperFleet fleet(Even(R"(events = [{ at_s = 8, do = "value_scale", factor = 30, for_s = 4 }])"));
  fleet.RunUntil(8);
  const double usual = fleet.plan().fleet_price();
  fleet.RunUntil(10);
  EXPECT_NEAR(fleet.plan().fleet_price() / usual, 30, 7);
  fleet.RunUntil(14);
  EXPECT_NEAR(fleet.plan().fleet_price() / usual, 1, 0.25);
}

TEST(Planner, AJumpInValuesDoesNotHerdGatewaysOnOldPlans) {
  PaperFleet fleet(FourRegions(
      {"rate = 1250\nhosts = { gen3 = 25 }", "rate = 1250\nhosts = { gen2 = 25 }", kUsual, kUsual},
      R"(events = [{ at_s = 12, do = "value_scale", factor = 10 }])"));
  fleet.lag = std::chrono::seconds(5);
  fleet.RunUntil(16);
  const double before = fleet.Flow(kCentral, kEast, 9, 12);
  EXPECT_NEAR(fleet.Flow(kCentral, kEast, 12.5, 16), before, 0.2 * before);
}

TEST(Planner, HonoursTheCapOnTrafficAbroad) {
  PaperFleet fleet(FourRegions({"rate = 3000", "rate = 300", kUsual, kUsual}));
  fleet.RunUntil(4);
  EXPECT_LT(fleet.Flow(kEast, kEast, 3, 4), 0.8 * 3000);
  fleet.Change([](wire::Policy& policy) { policy.set_max_abroad_share(0.05); });
  fleet.RunUntil(12);
  EXPECT_NEAR(fleet.Flow(kEast, kEast, 4, 12), 0.95 * 3000, 0.02 * 3000);
}

TEST(Planner, KeepsPricesAboveFloorsAndSendsTrafficAwayFromThem) {
  PaperFleet fleet(Even());
  fleet.RunUntil(3);
  const double floor = 5 * fleet.plan().fleet_price();
  fleet.Change([&](wire::Policy& policy) {
    wire::Policy::PriceFloor& added = *policy.add_price_floors();
    added.set_region("east");
    added.set_price(floor);
  });
  fleet.RunUntil(8);
  EXPECT_GE(fleet.plan().regions(kEast).class_prices(kGen1), 0.999 * floor);
  EXPECT_LT(fleet.Flow(std::nullopt, kEast, 6, 8), 600);
}

TEST(Planner, EmptiesADrainedRegionAndRampsItUpAgain) {
  PaperFleet fleet(Even());
  fleet.RunUntil(4);
  fleet.Change([](wire::Policy& policy) { policy.add_drained("east"); });
  fleet.RunUntil(8);
  EXPECT_EQ(fleet.Flow(std::nullopt, kEast, 4.5, 8), 0);
  fleet.Change([](wire::Policy& policy) { policy.clear_drained(); });
  fleet.RunUntil(18);
  EXPECT_LT(fleet.Flow(std::nullopt, kEast, 8.5, 9), 0.6 * 1250);
  EXPECT_NEAR(fleet.Flow(std::nullopt, kEast, 14, 18), 1250, 125);
}

TEST(Planner, GivesACappedBudgetToTheBestHardware) {
  PaperFleet fleet(Even("fleet_budget = 0.6"));
  fleet.RunUntil(10);
  EXPECT_NEAR(WishedShare(fleet), 1, 0.005);
  for (int region = 0; region < 4; ++region) {
    EXPECT_NEAR(Allowance(fleet, region, kGen3), 0.9, 0.005);
    EXPECT_GT(Allowance(fleet, region, kGen2), 0.8);
    EXPECT_GE(Allowance(fleet, region, kGen1), 0.1);
  }
}

TEST(Planner, LeavesOldHardwareEnoughForTheBaselinesOfALostRegion) {
  PaperFleet fleet(R"(seed = 1
duration_s = 20
fleet_budget = 0.5
regions.old = { hosts = { gen1 = 30 }, rate = 1200, rtt_ms = { new = 20 } }
regions.new = { hosts = { gen3 = 30 }, rate = 1000 })");
  fleet.RunUntil(8);
  const double baseline_lanes = 2200 * 0.003 / 0.7;
  EXPECT_GT(30 * Allowance(fleet, 0, 0), 1.25 * baseline_lanes);
  EXPECT_GT(Allowance(fleet, 1, kGen3), 0.5);
}

TEST(Planner, SlowHardwareIsClosedWhileOthersCanSpendTheBudget) {
  PaperFleet fleet(R"(seed = 1
duration_s = 30
regions.east = { hosts = { gen2 = 5, gen3 = 5, gen1 = 5 }, budget = 0.4, rate = 600 })");
  fleet.RunUntil(8);
  EXPECT_EQ(Allowance(fleet, 0, kGen1), 0);
  EXPECT_NEAR(fleet.plan().regions(0).wish(), 6, 1e-3);
}

TEST(Planner, SendsNothingToASilentRegion) {
  PaperFleet fleet(Even("fleet_budget = 0.6"));
  fleet.RunUntil(10);
  fleet.mute = {"east"};
  fleet.RunUntil(20);
  EXPECT_TRUE(fleet.plan().regions(kEast).lost());
  EXPECT_EQ(fleet.Flow(kCentral, kEast, 13, 20), 0);
}

}  // namespace
}  // namespace tariff
