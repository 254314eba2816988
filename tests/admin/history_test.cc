#include "tariff/admin/history.h"

#include <gmock/gmock.h>

#include "policy/sample_policy.h"
#include "tariff/admin/change.h"
#include "tariff/admin/response.h"

namespace tariff {
namespace {

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    EnterInHistory(state_, "c0", "the first policy");
    Store();
  }

  uint64_t SetBudget(double share) {
    wire::ChangeRequest request;
    request.mutable_budget()->set_share(share);
    return Make(request);
  }
  void ApplyUnchanged() {
    wire::ChangeRequest request;
    *request.mutable_apply()->mutable_policy() = state_.policy();
    Make(request);
  }
  uint64_t Make(wire::ChangeRequest request) {
    request.set_id(state_.version());
    const Proposal proposal = Propose(*Snapshot::Make(state_).value(), request, "ada").value();
    state_ = WithPolicy(state_, proposal.policy.value_or(wire::Policy()));
    *state_.mutable_change() = proposal.change;
    if (proposal.change.version() == state_.version()) Store();
    return state_.version();
  }
  uint64_t Plan() {
    state_.set_version(state_.version() + 1);
    return state_.version();
  }
  // The newest state is stored again over a history that has only its first `kept` entries.
  void Break(size_t kept) {
    entries_.resize(kept);
    state_ = RestoredState(state_, Version{state_.version() + 1000});
    EnterInHistory(state_, "c0", "refilled");
    Store();
  }

  // The fleet's budget in what is found, or 0.
  double Before() const { return BudgetIn(FindPolicyBefore(reader_, state_)); }
  double At(uint64_t version) const { return BudgetIn(FindPolicyAt(reader_, Version{version})); }

  std::vector<SnapshotPtr> entries_;
  wire::State state_ = FirstState(SamplePolicy());

 private:
  static double BudgetIn(const absl::StatusOr<wire::ChangeHistory::Entry>& entry) {
    EXPECT_TRUE(entry.ok() || absl::IsNotFound(entry.status())) << entry.status();
    return entry.ok() ? entry->policy().fleet_budget() : 0;
  }
  void Store() { entries_.push_back(Snapshot::Make(state_).value()); }

  HistoryReader reader_ = [this](const wire::AdminRequest::History& request) {
    std::vector<SnapshotPtr> found;
    std::copy_if(entries_.rbegin(), entries_.rend(), std::back_inserter(found),
                 [&](const SnapshotPtr& entry) { return entry->version() <= HistoryStart(request); });
    found.resize(std::min<size_t>(found.size(), HistoryLimit(request)));
    return MakeHistory(request, found);
  };
};

TEST_F(HistoryTest, AnUndoPassesOverWhatMadeNoDifference) {
  EXPECT_EQ(Before(), 0);
  SetBudget(0.8);
  for (int again = 0; again < 3; ++again) SetBudget(0.5);
  EXPECT_EQ(Before(), 0.8);
}

TEST_F(HistoryTest, AnUndoPassesOverBreaksThatLostNoChange) {
  SetBudget(0.8);
  SetBudget(0.5);
  Plan();
  Break(entries_.size());
  Break(entries_.size());
  EXPECT_EQ(Before(), 0.8);
  SetBudget(0.3);
  EXPECT_EQ(Before(), 0.5);
}

TEST_F(HistoryTest, AnIdleApplyBeforeABreakIsNotTakenForALostChange) {
  SetBudget(0.8);
  SetBudget(0.5);
  for (int again = 0; again < 2; ++again) {
    ApplyUnchanged();
    ApplyUnchanged();
    Break(entries_.size());
    EXPECT_EQ(Before(), 0.8);
  }
}

TEST_F(HistoryTest, AnUndoFailsWhereTheLastChangeIsLost) {
  SetBudget(0.8);
  SetBudget(0.5);
  SetBudget(0.4);
  for (const size_t kept : {2, 0}) {
    Break(kept);
    EXPECT_EQ(Before(), 0);
  }
}

TEST_F(HistoryTest, AnUndoFailsWhereLostChangesCancelledOut) {
  SetBudget(0.8);
  SetBudget(0.5);
  SetBudget(0.8);
  Break(2);
  EXPECT_EQ(Before(), 0);
}

TEST_F(HistoryTest, AnEntryThatWasDroppedIsNotTakenForTheOneBefore) {
  SetBudget(0.8);
  const uint64_t dropped = SetBudget(0.5);
  SetBudget(0.4);
  entries_.erase(entries_.begin() + 2);
  EXPECT_EQ(Before(), 0);
  EXPECT_EQ(At(dropped), 0);
}

TEST_F(HistoryTest, AVersionInAGapHasNoPolicy) {
  SetBudget(0.9);
  const uint64_t plan = Plan();
  const uint64_t kept = SetBudget(0.8);
  const uint64_t lost = SetBudget(0.5);
  Break(3);
  const uint64_t after = Plan();
  for (int change = 0; change < 40; ++change) SetBudget(0.3);
  EXPECT_EQ(At(plan), 0.9);
  EXPECT_EQ(At(kept), 0.8);
  EXPECT_EQ(At(lost), 0);
  EXPECT_EQ(At(after), 0.5);
  EXPECT_EQ(At(Plan()), 0.3);
}

}  // namespace
}  // namespace tariff
