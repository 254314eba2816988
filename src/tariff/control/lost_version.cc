#include "tariff/control/lost_version.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "tariff/policy/former_budgets.h"
#include "tariff/policy/handovers.h"
#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"

namespace tariff {
namespace {

using Account = wire::Plan::Restore::Account;

void RecallAllowances(const wire::State& lost, wire::State& state) {
  std::map<std::string, double> lanes;
  for (const allowances::Place& place : allowances::Places(lost.policy()))
    lanes[place.home->name()] += place.GrantedLanes(lost.plan());
  // An earlier restore may have yet to give a cell back what it had, and nobody may know what that was.
  std::map<std::string, const Account*> earlier;
  if (IsRestoreOpen(lost.plan())) {
    for (const Account& account : lost.plan().restore().accounts()) earlier[account.region()] = &account;
  }
  for (Account& account : *state.mutable_plan()->mutable_restore()->mutable_accounts()) {
    const std::string& cell = account.region();
    if (allowances::IndexOf(state.policy().cells(), cell) == state.policy().cells_size()) continue;
    const Account* before = earlier[cell];
    const bool unpaid = before != nullptr && before->usable() == 0;
    if (!unpaid || before->has_recalled())
      account.set_recalled(lanes[cell] + (unpaid ? before->recalled() : 0));
  }
}

// The restore holds all for a cell that the backup gave nothing, in case it had started since.
void ReleaseUnstartedCells(const wire::State& lost, const wire::State& restored, wire::State& state) {
  std::set<std::string_view> started =
      allowances::FundedCells(allowances::Places(lost.policy()), lost.plan());
  for (const wire::Plan::Hold& hold : lost.plan().holds()) started.insert(hold.cell());
  std::set<std::string_view> unstarted;
  for (const wire::Plan::Hold& hold : restored.plan().holds()) {
    if (hold.until() > restored.version() && !started.contains(hold.cell())) unstarted.insert(hold.cell());
  }
  auto& holds = *state.mutable_plan()->mutable_holds();
  const auto is_void = [&](const wire::Plan::Hold& hold) { return unstarted.contains(hold.cell()); };
  holds.erase(std::remove_if(holds.begin(), holds.end(), is_void), holds.end());
}

// A cell under no divided budget has no account. What the restore took from it is held as if an operator had
// taken it, so that a later cut counts that too.
void RecallHolds(wire::State lost, wire::State& state) {
  std::set<std::string> cells(state.unaware_cells().begin(), state.unaware_cells().end());
  for (const Account& account : state.plan().restore().accounts()) cells.erase(account.region());
  if (cells.empty()) return;
  const int before = state.plan().holds_size();
  wire::State taken = WithPolicy(lost, state.policy());
  const std::vector<allowances::Place> places = allowances::Places(state.policy());
  const std::set<std::string_view> funded = allowances::FundedCells(places, state.plan());
  for (const allowances::Place& place : places) {
    if (!funded.contains(place.home->name())) allowances::Lower(place, {}, taken);
  }
  for (wire::Plan::Hold& hold : *taken.mutable_plan()->mutable_holds()) {
    hold.set_until(state.version());
    if (cells.contains(hold.cell())) *state.mutable_plan()->add_holds() = std::move(hold);
  }
  if (state.plan().holds_size() == before) return;
  allowances::MergeHolds(*state.mutable_plan());
  lost.mutable_plan()->clear_former_budgets();
  NoteFormerBudgets(lost, state);
}

}  // namespace

void LostVersion::Adopt(SnapshotPtr snapshot, bool was_current) {
  const SnapshotPtr last = std::exchange(newest_, std::move(snapshot));
  if (newest_->state().unaware_cells().empty() && !IsRestoreOpen(newest_->plan())) return lost_.reset();
  if (!last || last->version() >= Version{newest_->plan().restored_version()}) return;
  wire::State lost = last->state();
  // Holds that end with the restored version itself would pass for its own.
  lost.set_version(lost.version() + 1);
  EnterIn(lost);
  lost.set_version(Number(last->version()));
  was_last_ = was_current && !lost.plan().restore().unrecalled();
  lost_ = std::move(lost);
}

void LostVersion::EnterIn(wire::State& state) const {
  // A cell may have given up since what any earlier version gave it.
  if (was_last_ && IsNews(state)) {
    state.mutable_plan()->mutable_restore()->clear_unrecalled();
    RecallAllowances(*lost_, state);
  }
  if (!lost_ || !IsNewsTo(state)) return;
  state.mutable_plan()->mutable_restore()->set_recalled_version(lost_->version());
  LimitReturns(*lost_, state);
  ReleaseUnstartedCells(*lost_, newest_->state(), state);
  RecallHolds(*lost_, state);
  RecallStrays(*lost_, state);
}

}  // namespace tariff
