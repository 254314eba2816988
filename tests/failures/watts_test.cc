// Caps on classes that draw unlike power. The scenario's watts are the true ones, whatever the policy states.
#include "failures/known.h"
#include "failures/reshaping.h"
#include "lab/random_faults.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kMixed = R"(
  classes.card = { lanes = 1, watts = 400, speed = { light = 2, medium = 5, large = 8, rerank = 9 } }
  classes.cpu = { lanes = 4, watts = 10, speed = { light = 1, medium = 1, large = 0.5, rerank = 0.5 } }
  regions.east = { hosts = { card = 2, cpu = 3 }, rate = 600, rtt_ms = { west = 40, north = 30 } }
  regions.west = { hosts = { card = 2, cpu = 3 }, rate = 600, rtt_ms = { north = 50 } }
  regions.north = { hosts = { card = 2, cpu = 3 }, rate = 600 }
)";
constexpr int kCard = 0;
constexpr double kAllWatts = 3 * (2 * 400 + 3 * 4 * 10);
constexpr double kAllLanes = 3 * (2 + 3 * 4);
constexpr double kShare = 0.6;

Scenario Capped(Duration duration, double share = kShare) {
  Scenario scenario = Script(duration, kMixed);
  scenario.fleet_budget = share;
  return scenario;
}

void AsTheyAre(wire::Policy& policy) {
  for (auto& hardware : *policy.mutable_classes()) hardware.set_watts(hardware.name() == "card" ? 400 : 10);
}

void Unstated(wire::Policy& policy) {
  for (auto& hardware : *policy.mutable_classes()) hardware.clear_watts();
}

void Understated(wire::Policy& policy) { policy.mutable_classes(kCard)->set_watts(20); }

double MeanWatts(const Trial& trial, Duration from, Duration to) {
  return trial.Sum(from, to).joules / Seconds(to - from);
}

double MostWatts(const Trial& trial, Duration from, Duration to) {
  double most = 0;
  for (; from + 1s <= to; from += 250ms) most = std::max(most, MeanWatts(trial, from, from + 1s));
  return most;
}

TEST(Watts, ACapInKilowattsIsKeptAndSpent) {
  Reshaping trial(Script(14s, kMixed));
  trial.Until(4s);
  wire::ChangeRequest change;
  change.mutable_set_cap()->set_name("grid");
  change.mutable_set_cap()->set_kw(1.2);
  trial.Make(change);
  trial.Until(12s);
  const wire::FleetStatus status = trial.Status();
  trial.Finish();
  EXPECT_GT(MeanWatts(trial, 2s, 4s), 2000);
  EXPECT_LE(MostWatts(trial, 5s, 14s), 1.05 * 1200);
  EXPECT_GT(MeanWatts(trial, 8s, 14s), 0.9 * 1200);
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_NEAR(status.power().budget_kw(), 1.2, 1e-9);
  EXPECT_NEAR(status.power().spend_kw(), 1.15, 0.1);
  EXPECT_GT(status.power().joule_price(), 0);
  EXPECT_EQ(status.regions(kEast).limit(), wire::FleetStatus::FLEET_BUDGET);
}

TEST(Watts, TheCheckerFindsThatACapOnLanesOverspends) {
  Trial trial(Capped(8s), WithFirstPolicy(Unstated));
  trial.Finish();
  EXPECT_GT(trial.Figure("fleet_spend_peak"), 1.2);
}

class WattsUnderFaults : public ::testing::TestWithParam<int> {};

// The faults include cuts and raises of both kinds of budget.
TEST_P(WattsUnderFaults, NothingIsOverspent) {
  Scenario scenario = Capped(20s);
  scenario.seed = GetParam();
  AddRandomFaults(scenario, scenario.seed);
  if (GetParam() % 2 == 0) AddRandomChurn(scenario, scenario.seed);
  Trial trial(scenario);
  trial.Finish();
  for (const char* peak : {"host_spend_peak", "region_spend_peak", "fleet_spend_peak"})
    EXPECT_LE(trial.Figure(peak), 1.05) << peak;
  EXPECT_LE(trial.Figure("spend_peak_over_10s"), 1.01);
}

INSTANTIATE_TEST_SUITE_P(, WattsUnderFaults, ::testing::Range(1, 9));

// The parameter makes the first policy, under which the cards run flat out.
class WattsCorrectedUnderACap : public ::testing::TestWithParam<void (*)(wire::Policy&)> {
 protected:
  static constexpr double kCap = kShare * kAllWatts;

  WattsCorrectedUnderACap() {
    trial_.Until(6s);
    EXPECT_GT(MeanWatts(trial_, 4s, 5500ms), 1.2 * kCap);
  }

  Reshaping trial_{Capped(18s), WithFirstPolicy(GetParam())};
};

TEST_P(WattsCorrectedUnderACap, BindWithinASecond) {
  trial_.Edit(AsTheyAre);
  trial_.Finish();
  EXPECT_LE(MostWatts(trial_, 7s, 18s), 1.05 * kCap);
  EXPECT_GT(MeanWatts(trial_, 12s, 18s), 0.9 * kCap);
  EXPECT_EQ(trial_.Unanswered(2s), 0);
}

TEST_P(WattsCorrectedUnderACap, BindThoughMatchersAndThePlannerCrashAtOnce) {
  trial_.Edit(AsTheyAre);
  trial_.Until(6250ms);
  trial_.Kill(trial_.All(Kind::kCoordinator));
  trial_.engine().Kill(trial_.WorkingMatcher(kWest));
  trial_.Restart({trial_.WorkingMatcher(kEast)});
  trial_.Until(12s);
  trial_.Start(trial_.All(Kind::kCoordinator));
  trial_.Finish();
  EXPECT_LE(MostWatts(trial_, 7s, 18s), 1.05 * kCap);
  EXPECT_EQ(trial_.Unanswered(16s), 0);
}

TEST_P(WattsCorrectedUnderACap, OthersMakeUpForARegionThatMissedThem) {
  trial_.CutOff(kWest);
  trial_.Until(9s);
  trial_.Edit(AsTheyAre);
  trial_.Finish();
  EXPECT_GT(trial_.Sum(10s, 11s, kWest).joules, 1.2 * kCap / 3);
  EXPECT_LE(MostWatts(trial_, 10s, 18s), 1.05 * kCap);
}

INSTANTIATE_TEST_SUITE_P(, WattsCorrectedUnderACap, ::testing::Values(Unstated, Understated));

TEST(Watts, ACapCountsLanesOnceTheyAreRemoved) {
  Reshaping trial(Capped(14s));
  trial.Until(6s);
  trial.Edit(Unstated);
  trial.Finish();
  EXPECT_GT(trial.Lanes(4s, 6s), 1.2 * kShare * kAllLanes);
  EXPECT_LE(trial.MostLanes(7s, 14s), 1.05 * kShare * kAllLanes);
  EXPECT_GT(trial.Lanes(10s, 14s), 0.9 * kShare * kAllLanes);
  EXPECT_EQ(trial.Unanswered(2s), 0);
}

// Its 14 lanes would be over thrice the cap if all were cards.
TEST(Watts, ARegionThatMissedAFirstCapCountsForWhatItsClassesDraw) {
  Reshaping trial(Script(20s, kMixed));
  trial.Until(6s);
  trial.CutOff(kWest);
  trial.Until(7s);
  // So the next planner knows the region only from the store.
  trial.Restart(trial.All(Kind::kCoordinator));
  trial.Until(11s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(kShare); });
  trial.Finish();
  EXPECT_LE(MostWatts(trial, 12s, 20s), 1.05 * kShare * kAllWatts);
  EXPECT_GT(MeanWatts(trial, 16s, 20s), 0.85 * kShare * kAllWatts);
}

// Spreads count plain lanes, and the processors have six sevenths of those.
TEST(KnownBugOfWatts, WithoutAPlannerLostProcessorsIdleMoreOfAFloorThanTheyDrew) {
  Reshaping trial(Capped(20s));
  trial.Until(8s);
  trial.Kill(trial.All(Kind::kCoordinator));
  trial.Until(16s);
  for (const NodeId host : trial.All(Kind::kHost)) {
    if (trial.run().fleet().layout().nodes[host].hardware != kCard) trial.Kill({host});
  }
  trial.run().Finish();
  const double left = MeanWatts(trial, 15s, 16s) - 3 * 3 * 4 * 10;
  EXPECT_LE(MostWatts(trial, 2s, 20s), 1.05 * kShare * kAllWatts);
  KNOWN_TO_FAIL(EXPECT_GT(MeanWatts(trial, 18s, 20s), 0.9 * left));
}

// The cards of the west go on drawing ten times what the heaviest class that is left does.
TEST(Watts, ARegionThatMissedTheRemovalOfItsClassCountsForWhatThatDraws) {
  Reshaping trial(Script(18s, R"(
    classes.card = { lanes = 1, watts = 100, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
    classes.cpu = { lanes = 4, watts = 10, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
    regions.east = { hosts = { cpu = 4 }, rate = 600, rtt_ms = { west = 10 } }
    regions.west = { hosts = { card = 1 }, rate = 100 })"));
  trial.Until(6s);
  trial.CutOffCell(kWest);
  trial.Until(9s);
  trial.Edit([](wire::Policy& policy) {
    policy.mutable_classes()->DeleteSubrange(kCard, 1);
    policy.mutable_regions(kWest)->clear_hosts();
    policy.set_fleet_budget_kw(0.15);
  });
  trial.run().Finish();
  EXPECT_GT(trial.Sum(14s, 15s, kWest).joules, 70);
  EXPECT_LE(MostWatts(trial, 12s, 18s), 1.05 * 150);
}

// It begins at 12 s, and the store is down from 7 s on.
void RunIntoAnOverdueCap(const Scenario& scenario, double kw, const std::function<void(Trial&)>& check) {
  constexpr int64_t kNoon = 1'900'000'000;
  const auto clock = std::make_shared<sim::Simulation*>();
  sim::Options options;
  options.parts.coordinator = [clock](CoordinatorConfig config, Network& network, Store& store) {
    config.unix_ms = [clock] { return 1000 * kNoon + (*clock != nullptr ? (*clock)->now() / 1ms : 0); };
    return MakeCoordinator(std::move(config), network, store);
  };
  Reshaping trial(scenario, options);
  *clock = &trial.run();
  trial.Until(5s);
  wire::ChangeRequest change;
  change.mutable_set_cap()->set_name("grid");
  change.mutable_set_cap()->set_kw(kw);
  change.mutable_set_cap()->set_start(kNoon + 12);
  trial.Make(change);
  trial.Until(7s);
  trial.Kill(trial.All(Kind::kStore));
  trial.Finish();
  check(trial);
}

TEST(Watts, ATimedCapBeginsWithoutTheStore) {
  RunIntoAnOverdueCap(Script(18s, kMixed), 1.4, [](Trial& trial) {
    EXPECT_LE(MostWatts(trial, 12s, 18s), 1.05 * 1400);
    EXPECT_GT(MeanWatts(trial, 13s, 18s), 0.85 * 1400);
    EXPECT_EQ(trial.Unanswered(), 0);
  });
}

TEST(Watts, AnOverdueCapLendsBusyCardsOnlyTheWattsThatProcessorsLeave) {
  const Scenario scenario = Script(18s, R"(
    products.feed = { salt = 1 }
    products.ads = { salt = 2 }
    surfaces.home = { product = "feed", share = 0.1, value_median = 1, value_sigma = 0.9 }
    surfaces.ads = { product = "ads", share = 0.9, value_median = 1, value_sigma = 0.9 }
    classes.card = { lanes = 1, watts = 400, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["ads"] }
    classes.cpu = { lanes = 4, watts = 10, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
    regions.east = { hosts = { card = 3, cpu = 4 }, rate = 500 })");
  RunIntoAnOverdueCap(scenario, 0.3, [](Trial& trial) {
    EXPECT_LE(MostWatts(trial, 12s, 18s), 1.05 * 300);
    EXPECT_GT(MeanWatts(trial, 13s, 18s), 0.7 * 300);
  });
}

}  // namespace
}  // namespace tariff::lab
