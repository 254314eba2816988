#include "tariff/control/planner.h"

#include <gmock/gmock.h>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

enum Region { kEast, kCentral, kWest, kEurope };
enum Class { kGen1, kGen2, kGen3 };
constexpr const char* kUsual = "rate = 1250";

std::string Even(const std::string& top = "") { return FourRegions({kUsual, kUsual, kUsual, kUsual}, top); }

double Allowance(const PaperFleet& fleet, int cell, int pool) {
  return fleet.plan().cells(cell).pools(pool).allowance();
}

double GrantedShare(const PaperFleet& fleet) {
  return Granted(fleet.snapshot().policy(), fleet.plan()).fleet / Budgets(fleet.snapshot().policy()).fleet;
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
  EXPECT_NEAR(GrantedShare(fleet), 1, 0.005);
  for (int cell = 0; cell < 4; ++cell) {
    EXPECT_NEAR(Allowance(fleet, cell, kGen3), 0.9, 0.005);
    EXPECT_GT(Allowance(fleet, cell, kGen2), 0.8);
    EXPECT_GE(Allowance(fleet, cell, kGen1), 0.1);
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
  EXPECT_GT(Allowance(fleet, 1, 0), 0.5);
}

TEST(Planner, LeavesSilentHostsAllowanceToTheirMatchers) {
  PaperFleet fleet(FourRegions({"rate = 1250\nbudget = 0.6\nhosts = { gen2 = 20 }", kUsual, kUsual, kUsual}));
  fleet.RunUntil(6);
  const std::string before = fleet.plan().cells(0).SerializeAsString();
  for (const std::vector<uint32_t>& silent : {std::vector<uint32_t>{0, 1, 2}, {}, {7, 8, 9, 10, 11}}) {
    fleet.silent[fleet.snapshot().policy().cells(0).name()] = silent;
    fleet.RunUntil(Seconds(fleet.now().time_since_epoch()) + 2);
    EXPECT_EQ(fleet.plan().cells(0).SerializeAsString(), before);
    EXPECT_EQ(fleet.plan().regions(kEast).stranded(), 0);
  }
}

TEST(Planner, MovesWhatACellsLiveHostsCannotSpendAndGivesItBack) {
  PaperFleet fleet(R"(seed = 1
duration_s = 30
cell_hosts = 10
regions.east = { hosts = { gen2 = 20 }, budget = 0.5, rate = 1000 })");
  fleet.RunUntil(3);
  std::vector<uint32_t>& silent = fleet.silent[fleet.snapshot().policy().cells(0).name()];
  silent = {0, 1, 2, 3, 4, 5, 6, 7};
  fleet.RunUntil(7);
  const auto lanes = [&](int cell) {
    return Allowance(fleet, cell, 0) * (10 - fleet.plan().cells(cell).pools(0).excluded_size());
  };
  EXPECT_NEAR(lanes(0), 2 * 0.9, 0.01);
  EXPECT_NEAR(lanes(1), 10 - 2 * 0.9, 0.01);
  silent.clear();
  for (int step = 15; step <= 30; ++step) {
    fleet.RunUntil(step * 0.5);
    EXPECT_GT(lanes(0) + lanes(1), 0.65 * 10) << step;
  }
  EXPECT_NEAR(lanes(0), 5, 0.2);
}

TEST(Planner, SlowHardwareIsClosedWhileOthersCanSpendTheBudget) {
  PaperFleet fleet(R"(seed = 1
duration_s = 30
regions.east = { hosts = { gen2 = 5, gen3 = 5, gen1 = 5 }, budget = 0.4, rate = 600 })");
  fleet.RunUntil(8);
  EXPECT_EQ(Allowance(fleet, 0, kGen1), 0);
  EXPECT_NEAR(Granted(fleet.snapshot().policy(), fleet.plan()).fleet, 6, 1e-3);
}

TEST(Planner, ACellsLastPoolGivesUpItsMinimumOnlyWhileTheBaselinesDoNotFit) {
  PaperFleet fleet(R"(seed = 1
duration_s = 30
cell_hosts = 1
regions.east = { hosts = { gen1 = 5, gen2 = 5 }, budget = 0.3, rate = [[5, 300], [6, 1500], [12, 1500], [13, 300]] })");
  fleet.RunUntil(5);
  EXPECT_GE(Allowance(fleet, 0, 0), 0.1);
  fleet.RunUntil(12);
  EXPECT_LT(Allowance(fleet, 0, 0), 0.02);
  EXPECT_GT(Allowance(fleet, 0, 0), 0.008) << "enough to be measured";
  fleet.RunUntil(20);
  EXPECT_GE(Allowance(fleet, 0, 0), 0.1);
}

TEST(Planner, OneMatchersWordFreesNothing) {
  PaperFleet fleet(FourRegions({"rate = 1250\nbudget = 0.6\nhosts = { gen2 = 20 }", kUsual, kUsual, kUsual}));
  const std::string cell = fleet.snapshot().policy().cells(0).name();
  fleet.mute = {cell + "/1"};
  fleet.silent[cell] = {0, 1, 2, 3};
  fleet.RunUntil(5);
  EXPECT_NEAR(Allowance(fleet, 0, 0), 0.6, 1e-6);
  EXPECT_NEAR(fleet.plan().regions(kEast).stranded(), 4 * 0.6, 1e-6);
}

TEST(Planner, RestingHostsStrandNothing) {
  PaperFleet fleet(FourRegions({"rate = 200\nbudget = 0.1\nhosts = { gen2 = 40 }", kUsual, kUsual, kUsual}));
  fleet.RunUntil(10);
  ASSERT_GT(fleet.plan().cells(0).pools(0).excluded_size(), 10);
  const std::string cell = fleet.snapshot().policy().cells(0).name();
  fleet.mute = {cell + "/1"};
  fleet.RunUntil(13);
  fleet.silent[cell] = {0};
  fleet.closed = {cell};
  fleet.RunUntil(16);
  EXPECT_NEAR(fleet.plan().regions(kEast).stranded(), 40 * 0.1, 0.01);
}

TEST(Planner, ASilentRegionKeepsItsBudgetAndIsReportedAsStranded) {
  PaperFleet fleet(Even("fleet_budget = 0.6"));
  fleet.RunUntil(10);
  const double held = Granted(fleet.snapshot().policy(), fleet.plan()).regions[kEast];
  fleet.mute = {fleet.snapshot().policy().cells(0).name()};
  fleet.RunUntil(20);
  EXPECT_GE(Ceilings(fleet.snapshot().policy(), fleet.plan()).regions[kEast], held - 0.5);
  EXPECT_NEAR(fleet.plan().regions(kEast).stranded(), held, 0.5);
  EXPECT_TRUE(fleet.plan().regions(kEast).lost());
  EXPECT_EQ(fleet.Flow(kCentral, kEast, 13, 20), 0);
}

TEST(Planner, OthersMakeUpForASmallCutThatMissesARegionButNotForALargeOne) {
  for (const double budget : {0.85, 0.5}) {
    PaperFleet fleet(Even());
    fleet.RunUntil(2);
    fleet.mute = {fleet.snapshot().policy().cells(0).name()};
    fleet.RunUntil(4);
    fleet.Change([&](wire::Policy& policy) { policy.set_fleet_budget(budget); });
    const LaneTotals cut = Granted(fleet.snapshot().policy(), fleet.plan());
    fleet.RunUntil(12);
    const wire::Policy& policy = fleet.snapshot().policy();
    if (budget > 0.8) {
      EXPECT_LE(Ceilings(policy, fleet.plan()).fleet, 1.001 * Budgets(policy).fleet);
    } else {
      const LaneTotals granted = Granted(policy, fleet.plan());
      EXPECT_NEAR(granted.fleet, cut.fleet, 1e-6);
      EXPECT_NEAR(granted.regions[kEast], cut.regions[kEast], 1e-6);
      EXPECT_NEAR(granted.regions[kWest], cut.regions[kWest], 0.2 * cut.regions[kWest]);
      EXPECT_GT(fleet.plan().regions(kWest).withheld(), 0);
    }
  }
}

TEST(Planner, GivesBackWhatItTookFromACellThatCanNoLongerConfirmIt) {
  PaperFleet fleet(R"(
      seed = 1
      duration_s = 600
      regions.east = { hosts = { gen1 = 6, gen2 = 6 }, budget = 0.5, rate = 300 })");
  fleet.silent["east-0"] = {0};
  while (fleet.plan().holds().empty() && fleet.now() < Time(FromSeconds(10)))
    fleet.RunUntil(Seconds(fleet.now().time_since_epoch() + PaperFleet::kStep));
  fleet.mute = {"east-0/0"};
  const wire::Plan::Hold hold = fleet.plan().holds().at(0);
  ASSERT_LT(Allowance(fleet, 0, kGen1), hold.granted().allowance());
  fleet.RunUntil(20);
  EXPECT_GE(Allowance(fleet, 0, kGen1), hold.granted().allowance());
  EXPECT_LE(Ceilings(fleet.snapshot().policy(), fleet.plan()).fleet, 6 + 1e-6);
}

TEST(Planner, SharesARegionsBudgetEvenlyAmongItsCellsDuringAnUpgrade) {
  PaperFleet fleet(R"(
      seed = 1
      duration_s = 600
      regions.east = { hosts = { gen1 = 3, gen2 = 3 }, budget = 0.5, rate = 150 })");
  fleet.Change([](wire::Policy& policy) {
    wire::Policy::Cell& other = *policy.add_cells() = policy.cells(0);
    other.set_name("east-1");
    for (std::string& address : *other.mutable_matchers()) address.insert(0, "other-");
    other.mutable_pools()->DeleteSubrange(0, 1);
    policy.mutable_cells(0)->mutable_pools()->RemoveLast();
  });
  const auto lanes = [&](int cell) {
    return Allowance(fleet, cell, 0) * (3 - fleet.plan().cells(cell).pools(0).excluded_size());
  };
  fleet.RunUntil(20);
  ASSERT_GT(lanes(1), 2.5);
  fleet.former = {"east-1"};
  fleet.RunUntil(40);
  EXPECT_NEAR(lanes(0), 1.5, 0.05);
  EXPECT_NEAR(lanes(1), 1.5, 0.05);
  const int plans = fleet.plans();
  fleet.RunUntil(60);
  EXPECT_LE(fleet.plans() - plans, 4);
  fleet.former = {};
  fleet.RunUntil(80);
  EXPECT_GT(lanes(1), 2.5);
}

TEST(Planner, ARemovedSilentCellTakesItsPartOfAShareWithIt) {
  PaperFleet fleet(FourRegions({kUsual, kUsual, kUsual, "rate = 0"}, "fleet_budget = 0.6", 8));
  const double before = Budgets(fleet.snapshot().policy()).fleet;
  fleet.mute = {fleet.snapshot().policy().cells().rbegin()->name()};
  fleet.Change([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  for (int step = 1; step <= 20; ++step) {
    fleet.RunUntil(step * 0.5);
    EXPECT_LE(Ceilings(fleet.snapshot().policy(), fleet.plan()).fleet, before + 1e-6);
  }
  EXPECT_NEAR(GrantedShare(fleet), 1, 0.005);
  EXPECT_NEAR(Allowance(fleet, 0, kGen3), 0.9, 0.005) << "allowances still move";
}

TEST(Planner, ARemovedSilentCellHoldsItsAllowanceUntilItIsRetired) {
  PaperFleet fleet(FourRegions({kUsual, kUsual, kUsual, "rate = 0"}, "fleet_budget = 0.6", 8));
  const std::string cell = fleet.snapshot().policy().cells().rbegin()->name();
  const double lanes = Budgets(fleet.snapshot().policy()).fleet;
  fleet.mute = {cell};
  fleet.Change([&](wire::Policy& policy) {
    policy.mutable_cells()->RemoveLast();
    policy.set_fleet_budget(1);
    policy.set_fleet_budget_lanes(lanes);
  });
  fleet.RunUntil(5);
  EXPECT_LT(GrantedShare(fleet), 0.9);
  fleet.Change([&](wire::Policy& policy) { policy.add_retired(cell); });
  fleet.RunUntil(9);
  EXPECT_NEAR(GrantedShare(fleet), 1, 0.005);
}

}  // namespace
}  // namespace tariff
