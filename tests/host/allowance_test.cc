// What a host takes from a matcher that lacks its version.
#include "tariff/host/planned_allowance.h"

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

class LoanTest : public SchedulerRig {
 protected:
  // The plan gives the host 0.2, and the owner lends it 0.4 more.
  void SetUp() override {
    Start(1);
    allowance_.emplace(*scheduler_, nullptr);
    Hear(/*version=*/1, /*change=*/1, 0.2);
    owner_.offered = Version{1};
    owner_.beat.set_share(0.6);
    allowance_->OnBeat(now_, owner_);
    now_ += std::chrono::hours(2);
    allowance_->OnWork(now_, owner_, now_);
    ASSERT_DOUBLE_EQ(scheduler_->lanes().allowance(), 0.6);
  }

  // Returns the allowance that it then has.
  double Hear(uint64_t version, uint64_t change, double planned) {
    wire::State state = snapshot_->state();
    state.set_version(version);
    state.mutable_policy()->set_fleet_budget(0.5);
    state.mutable_change()->set_version(change);
    state.mutable_plan()->mutable_cells(0)->mutable_pools(0)->set_allowance(planned);
    allowance_->Adopt(now_, *Snapshot::Make(state).value()->SliceFor(0), planned, 1);
    return scheduler_->lanes().allowance();
  }

  std::optional<PlannedAllowance> allowance_;
  Peer owner_;
};

TEST_F(LoanTest, OutlastsAPlanThatComesFirstFromTheOtherMatcher) {
  EXPECT_DOUBLE_EQ(Hear(2, 1, 0.2), 0.6);
  EXPECT_DOUBLE_EQ(Hear(3, 1, 0.1), 0.5);
}

TEST_F(LoanTest, OutlastsAChangeThatTakesNothingFromTheCell) { EXPECT_DOUBLE_EQ(Hear(2, 2, 0.2), 0.6); }

TEST_F(LoanTest, EndsAsACutArrives) { EXPECT_DOUBLE_EQ(Hear(2, 2, 0.1), 0.1); }

TEST_F(LoanTest, EndsAsACutArrivesThatAPlanHasMadeRoomFor) {
  Hear(2, 1, 0.1);
  EXPECT_DOUBLE_EQ(Hear(3, 3, 0.1), 0.1);
}

TEST_F(LoanTest, EndsIfAnOlderMatcherDoesNotSayWhetherItIsACut) { EXPECT_DOUBLE_EQ(Hear(2, 0, 0.1), 0.1); }

}  // namespace
}  // namespace tariff
