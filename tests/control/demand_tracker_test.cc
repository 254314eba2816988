#include "tariff/control/demand_tracker.h"

#include <gtest/gtest.h>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

// The first region's users are served half at home, in segment 1, and half next door, in segment 2.
class Tracker : public testing::Test {
 protected:
  Tracker() : fleet_(FourRegions({"rate = 10", "rate = 0", "rate = 0", "rate = 0"})) {
    fleet_.observer = [&](const frame::Work& work) { work_ = work; };
    fleet_.RunUntil(1);
    Run(10, 500, 0);
  }

  // Half seconds in which the matchers next door report so many requests, or nothing.
  void Run(int steps, std::optional<int> owner, std::optional<int> standby) {
    for (int step = 0; step < steps; ++step) {
      now_ += PaperFleet::kStep;
      Report(0, 0, 500);
      if (owner) Report(1, 0, *owner);
      if (standby) Report(1, 1, *standby);
      tracker_.Update(now_, fleet_.snapshot(), reports_);
    }
  }

  void Report(int index, int seat, int requests) {
    const std::string& region = fleet_.snapshot().policy().regions(index).name();
    DemandRecorder recorder;
    recorder.Adopt(fleet_.snapshot());
    work_.entry.segment = (age_ << 14) + 1 + index;
    for (int request = 0; request < requests; ++request) recorder.Add(fleet_.pipeline(), work_);
    wire::CellReport report;
    report.set_matcher(region + std::to_string(seat));
    report.set_region(region);
    report.set_serving(true);
    report.set_sent_us(Stamp(now_));
    report.set_period_us(PaperFleet::kStep.count());
    // The host is with the matcher that has most of the work.
    if (requests > 250) {
      report.add_pools()->set_hardware("gen2");
      report.mutable_pools(0)->set_live_hosts(1);
      report.mutable_pools(0)->set_usable_hosts(1);
      report.add_hosts()->set_name(HostName(region, "gen2", 0));
    }
    recorder.Flush(PaperFleet::kStep, report);
    reports_.Add(now_, report);
    tracker_.AddCurves(fleet_.snapshot(), DemandOf(region, report));
  }

  PaperFleet fleet_;
  frame::Work work_;
  uint32_t age_ = 0;
  Time now_;
  ReportBook reports_;
  DemandTracker tracker_;
};

TEST_F(Tracker, LostReportsChangeNeitherTheRateNorTheMix) {
  Run(3, std::nullopt, 0);
  const std::vector<Bid> bids = tracker_.Bids(fleet_.snapshot());
  ASSERT_EQ(bids.size(), 2);
  for (const Bid& bid : bids) EXPECT_NEAR(bid.rate, 1000, 10);
}

TEST_F(Tracker, RequestsThatComeLaterForAMomentAreNoMoreRequests) {
  for (int step = 0; step < 4; ++step) {
    now_ += PaperFleet::kStep;
    age_ = 0;
    Report(0, 0, 500);
    Report(1, 0, 450);
    age_ = step % 2;
    Report(1, 1, 50);
    tracker_.Update(now_, fleet_.snapshot(), reports_);
    EXPECT_NEAR(tracker_.Rates()[0], 2000, 10);
  }
}

TEST_F(Tracker, AStandbyThatHasTakenOverIsNotCountedBesideItsOwner) {
  Run(3, std::nullopt, 500);
  EXPECT_NEAR(tracker_.Rates()[0], 2000, 20);
}

TEST_F(Tracker, ACellThatIsWhollySilentHasNoDemand) {
  Run(3, std::nullopt, std::nullopt);
  EXPECT_NEAR(tracker_.Rates()[0], 1000, 10);
}

TEST_F(Tracker, NorHasAMatcherThatStaysSilent) {
  Run(6, std::nullopt, 0);
  EXPECT_NEAR(tracker_.Rates()[0], 1000, 10);
}

SnapshotPtr Edited(const Snapshot& before, const std::function<void(wire::Policy&)>& edit) {
  wire::Policy policy = before.policy();
  edit(policy);
  return Snapshot::Make(WithPolicy(before.state(), policy)).value();
}

TEST_F(Tracker, DemandStaysWithItsRegionWhenRegionsChangePlaces) {
  const SnapshotPtr next =
      Edited(fleet_.snapshot(), [](wire::Policy& policy) { policy.mutable_regions()->SwapElements(0, 3); });
  const wire::Plan plan = Planner().Replan(now_, next, reports_, tracker_, true).value().plan();
  EXPECT_EQ(plan.regions(0).demand(), 0);
  EXPECT_NEAR(plan.regions(3).demand(), 2000, 20);
  // The reports are still those of matchers on the older version.
  tracker_.Update(now_ + PaperFleet::kStep, *next, reports_);
  EXPECT_EQ(tracker_.Rates()[0], 0);
  EXPECT_NEAR(tracker_.Rates()[3], 2000, 20);
}

TEST_F(Tracker, APlanJustAfterARegionIsRemovedKnowsNoDemandThere) {
  work_.entry.region = 3;
  Run(10, 500, 0);
  work_.entry.region = 0;
  Report(2, 0, 10);
  tracker_.Update(now_ + PaperFleet::kStep, fleet_.snapshot(), reports_);
  const SnapshotPtr next = Edited(fleet_.snapshot(), [](wire::Policy& policy) {
    const std::string gone = policy.regions(3).name();
    policy.mutable_regions()->RemoveLast();
    for (wire::Policy::Region& region : *policy.mutable_regions()) region.mutable_rtt_ms()->erase(gone);
  });
  const wire::Plan plan = Planner().Replan(now_, next, reports_, tracker_, true).value().plan();
  for (const wire::Plan::Region& region : plan.regions()) EXPECT_LT(region.demand(), 30);
  EXPECT_GT(plan.regions(0).demand(), 0);
}

}  // namespace
}  // namespace tariff
