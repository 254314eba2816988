#include "tariff/control/lost_version.h"

#include <algorithm>
#include <map>
#include <utility>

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

}  // namespace

void LostVersion::Adopt(SnapshotPtr snapshot) {
  const SnapshotPtr last = std::exchange(newest_, std::move(snapshot));
  if (newest_->state().unaware_cells().empty() && !IsRestoreOpen(newest_->plan())) return lost_.reset();
  if (!last || last->version() >= Version{newest_->plan().restored_version()}) return;
  wire::State lost = last->state();
  EnterIn(lost);
  lost_ = std::move(lost);
}

void LostVersion::EnterIn(wire::State& state) const {
  if (!lost_ || !IsNewsTo(state)) return;
  state.mutable_plan()->mutable_restore()->set_recalled_version(lost_->version());
  RecallAllowances(*lost_, state);
  RecallStrays(*lost_, state);
}

}  // namespace tariff
