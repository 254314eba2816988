#include "tariff/admin/history.h"

#include <gmock/gmock.h>

#include "admin/paper_store.h"
#include "tariff/admin/rollback.h"

namespace tariff {
namespace {

class HistoryTest : public testing::Test, protected PaperStore {
 protected:
  uint64_t SetBudget(double share) {
    wire::ChangeRequest request;
    request.mutable_budget()->set_share(share);
    return Make(request);
  }
  void ApplyUnchanged() {
    wire::ChangeRequest request;
    *request.mutable_apply()->mutable_policy() = state.policy();
    Make(request);
  }
  uint64_t Make(wire::ChangeRequest request) {
    request.set_id(state.version());
    return Submit(request).value().version();
  }

  // The fleet's budget in what is found, or 0.
  double Before() const { return BudgetIn(MakeUndo(Reader(), state, "", Clock())); }
  double At(uint64_t version) const {
    return BudgetIn(MakeRollback(Reader(), state, "", Version{version}, /*exact=*/true));
  }

 private:
  static double BudgetIn(const absl::StatusOr<wire::ChangeRequest>& rollback) {
    EXPECT_TRUE(rollback.ok() || absl::IsNotFound(rollback.status())) << rollback.status();
    return rollback.ok() ? rollback->apply().policy().fleet_budget() : 0;
  }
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
  Refill(entries.size());
  Refill(entries.size());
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
    Refill(entries.size());
    EXPECT_EQ(Before(), 0.8);
  }
}

TEST_F(HistoryTest, AnUndoFailsWhereTheLastChangeIsLost) {
  SetBudget(0.8);
  SetBudget(0.5);
  SetBudget(0.4);
  for (const size_t kept : {2, 0}) {
    Refill(kept);
    EXPECT_EQ(Before(), 0);
  }
}

TEST_F(HistoryTest, AnUndoFailsWhereLostChangesCancelledOut) {
  SetBudget(0.8);
  SetBudget(0.5);
  SetBudget(0.8);
  Refill(2);
  EXPECT_EQ(Before(), 0);
}

TEST_F(HistoryTest, AnEntryThatWasDroppedIsNotTakenForTheOneBefore) {
  SetBudget(0.8);
  const uint64_t dropped = SetBudget(0.5);
  SetBudget(0.4);
  entries.erase(entries.begin() + 2);
  EXPECT_EQ(Before(), 0);
  EXPECT_EQ(At(dropped), 0);
}

TEST_F(HistoryTest, AVersionInAGapHasNoPolicy) {
  SetBudget(0.9);
  const uint64_t plan = Plan();
  const uint64_t kept = SetBudget(0.8);
  const uint64_t lost = SetBudget(0.5);
  Refill(3);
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
