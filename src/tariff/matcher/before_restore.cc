#include "tariff/matcher/before_restore.h"

#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"

namespace tariff {

void BeforeRestore::Adopt(SnapshotPtr snapshot, bool caught_up) {
  const SnapshotPtr last = std::exchange(current_, std::move(snapshot));
  if (!IsRestoreOpen(current_->plan())) return lost_.reset();
  if (!last || last->version() >= Version{current_->plan().restored_version()}) return;
  // An earlier restore may not have given anything back yet.
  const bool stopped = IsRestoreOpen(last->plan()) && Granted(last->policy(), last->plan()).fleet == 0;
  lost_ = caught_up && !stopped && !IsGuessed(last->plan()) ? last : nullptr;
  ceilings_ = Ceilings(last->policy(), last->plan());
}

void BeforeRestore::OnHost(Version version) {
  if (lost_ && version > lost_->version() && version < Version{current_->plan().restored_version()})
    lost_.reset();
}

void BeforeRestore::Describe(Time now, const Roster& roster, wire::CellReport& report) const {
  const std::optional<int> cell = lost_ ? lost_->FindCell(cell_) : std::nullopt;
  if (!cell) return;
  const uint64_t restored = current_->plan().restored_version();
  const bool settled = report.settled_version() >= restored;
  const bool may_lend = report.bound() && report.agreed_version() < restored;
  double granted = 0;
  double returned = 0;
  const wire::Policy::Cell& home = lost_->policy().cells(*cell);
  for (int pool = 0; pool < home.pools_size(); ++pool) {
    const wire::Policy::Pool& hosts = home.pools(pool);
    const double lanes = lost_->policy().classes(lost_->FindClass(hosts.hardware()).value_or(0)).lanes();
    for (uint32_t number = hosts.first(); number < allowances::End(hosts); ++number) {
      const double share = lanes * lost_->Allowance({*cell, pool}, number);
      granted += share;
      if (settled || (!may_lend && roster.Acknowledged(now, hosts.hardware(), number) >= Version{restored}))
        returned += share;
    }
  }
  wire::CellReport::BeforeRestore& before = *report.mutable_before_restore();
  before.set_restored_version(restored);
  before.set_granted(granted);
  before.set_returned(returned);
  before.set_region(ceilings_.regions[lost_->RegionOf(*cell)]);
  before.set_fleet(ceilings_.fleet);
}

}  // namespace tariff
