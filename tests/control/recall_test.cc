#include "tariff/policy/recall.h"

#include <gmock/gmock.h>

#include <limits>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

using testing::IsEmpty;

enum Region { kEast, kCentral, kWest, kEurope };

// A plan under which the others send much to the central region.
class CheapRegion : public testing::Test {
 protected:
  CheapRegion() : fleet_(FourRegions({"rate = 3400", "rate = 600", "rate = 3400", "rate = 2800"}, "", 2)) {
    fleet_.observer = [&](const frame::Work& work) { work_ = work; };
    fleet_.RunUntil(4);
    for (const wire::Plan::Region& region : fleet_.plan().regions()) {
      const wire::Quantities& planned = region.routes().quantities();
      turnouts_.push_back({planned.turnout(), planned.capacity()});
    }
  }

  std::vector<Recall> RecallsOf(int home) const { return Recalls(fleet_.snapshot(), home, turnouts_); }
  double FromCentral(int home) const {
    double part = 0;
    for (const Recall& recall : RecallsOf(home)) part += recall.to == kCentral ? recall.part : 0;
    return part;
  }

  PaperFleet fleet_;
  frame::Work work_;
  std::vector<Turnout> turnouts_;
};

TEST_F(CheapRegion, ThePlanExpectsEveryRegionToBeFullAndItsOwnUsersToStay) {
  for (int to = kEast; to <= kEurope; ++to) {
    double load = 0;
    for (const auto& region : fleet_.plan().regions()) load += region.routes().quantities().loads(to);
    EXPECT_NEAR(load, 1, 0.06) << to;
    EXPECT_NEAR(turnouts_[to].rate, fleet_.Flow(to, to, 2, 4), 4 * std::sqrt(turnouts_[to].rate)) << to;
    EXPECT_THAT(RecallsOf(to), IsEmpty());
  }
}

TEST_F(CheapRegion, MoreIsRecalledAsMoreOfItsUsersReturn) {
  double before = 0;
  for (const double rate : {1200, 1600, 2000}) {
    turnouts_[kCentral].rate = rate;
    EXPECT_GT(FromCentral(kEast), before + 0.1) << rate;
    before = FromCentral(kEast);
  }
  EXPECT_LT(before, 0.9);
  turnouts_[kCentral].rate = 6000;
  EXPECT_NEAR(FromCentral(kEast), 1, 1e-9);
}

TEST_F(CheapRegion, AThirdRegionHelpsOnlyIfItIsNearAndHeard) {
  const auto helps = [&](int home) {
    return std::ranges::count(RecallsOf(home), kEurope, &Recall::instead) > 0;
  };
  turnouts_[kCentral].rate = 3000;
  EXPECT_TRUE(helps(kEast));
  EXPECT_FALSE(helps(kWest));
  turnouts_[kEurope] = {};
  EXPECT_FALSE(helps(kEast));
}

TEST_F(CheapRegion, OneCellSpeaksForItsRegion) {
  turnouts_[kCentral].rate = 2000;
  const double whole = FromCentral(kWest);
  turnouts_[kCentral] = {2000 / 2.0, turnouts_[kCentral].capacity / 2};
  EXPECT_NEAR(FromCentral(kWest), whole, 1e-6);
}

TEST_F(CheapRegion, NothingIsRecalledForChanceOrForARiseEverywhere) {
  const std::vector<Turnout> planned = turnouts_;
  turnouts_[kCentral].rate += 3 * std::sqrt(turnouts_[kCentral].rate / (2 * TurnoutMeter::kSeconds));
  EXPECT_THAT(RecallsOf(kEast), IsEmpty());
  turnouts_ = planned;
  for (Turnout& turnout : turnouts_) turnout.rate *= 2;
  EXPECT_THAT(RecallsOf(kEast), IsEmpty());
}

TEST_F(CheapRegion, NonsenseFromACellRecallsNothing) {
  const Turnout planned = turnouts_[kCentral];
  for (const double odd :
       {-1.0, std::numeric_limits<double>::quiet_NaN(), std::numeric_limits<double>::infinity()}) {
    turnouts_[kCentral] = {odd, planned.capacity};
    EXPECT_THAT(RecallsOf(kEast), IsEmpty());
    turnouts_[kCentral] = {planned.rate, odd};
    EXPECT_THAT(RecallsOf(kEast), IsEmpty());
  }
}

TEST_F(CheapRegion, APlanWithMisshapenQuantitiesIsRejected) {
  wire::State state = fleet_.snapshot().state();
  wire::Quantities& quantities =
      *state.mutable_plan()->mutable_regions(0)->mutable_routes()->mutable_quantities();
  quantities.mutable_loads()->RemoveLast();
  EXPECT_FALSE(Snapshot::Make(state).ok());
  quantities.add_loads(-1);
  EXPECT_FALSE(Snapshot::Make(state).ok());
}

// Otherwise a recall would feed back on itself.
TEST_F(CheapRegion, RecalledWorkCountsInNoTurnout) {
  wire::State state = fleet_.snapshot().state();
  state.mutable_plan()->clear_products();
  AddRun(DemandKey::Of(kEast, kAnySegment), {500, 500, 0, 0}, *state.mutable_plan());
  const std::unique_ptr<RegionRouter> router = MakeShareRouter(1);
  router->Adopt(Time{}, Snapshot::Make(state).value(), kEast);
  turnouts_[kCentral].rate = 6000;
  router->Observe(Time{}, turnouts_);
  int turnout = 0;
  for (int request = 0; request < 1000; ++request) {
    EXPECT_NE(router->Route(Time{}, work_, 0xF, 0), kCentral);
    turnout += work_.entry.turnout ? 1 : 0;
  }
  EXPECT_NEAR(turnout, 500, 10);
}

TEST(TurnoutMeter, FollowsAJumpWithinAThirdOfASecondAndForgetsInSilence) {
  TurnoutMeter meter;
  Time now;
  for (int request = 0; request < 500; ++request) meter.Add(now += FromMillis(2));
  EXPECT_NEAR(meter.Rate(now), 500, 10);
  for (int request = 0; request < 1650; ++request) meter.Add(now += Duration(200));
  EXPECT_NEAR(meter.Rate(now), 5000, 350);
  EXPECT_EQ(meter.Rate(now + FromMillis(500)), 0);
}

}  // namespace
}  // namespace tariff
