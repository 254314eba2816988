#include "tariff/matcher/strays.h"

#include "tariff/policy/handovers.h"

namespace tariff {

void Strays::Adopt(const SnapshotPtr& snapshot, bool caught_up) {
  if (newest_ && newest_->version() < Version{snapshot->plan().restored_version()}) {
    NoteGains(*newest_, *snapshot);
    after_ = caught_up && !IsInDoubt() ? snapshot : nullptr;
  }
  if (snapshot->state().unaware_cells().empty()) {
    after_ = nullptr;
    gained_.clear();
  }
  newest_ = snapshot;
}

bool Strays::IsInDoubt() const {
  const wire::Plan& plan = newest_->plan();
  return !after_ && (plan.restore().unrecalled() || newest_->version() == Version{plan.restored_version()});
}

bool Strays::Had(const Snapshot& snapshot, const std::string& region, const std::string& hardware,
                 uint32_t number) const {
  if (HandoverOf(snapshot.plan(), region, hardware, number) != nullptr) return false;
  const std::optional<Snapshot::Seat> seat = snapshot.FindHost(region, hardware, number);
  return seat && snapshot.policy().cells(seat->cell).name() == cell_;
}

const wire::Plan::Handover* Strays::OtherHome(const wire::Hello& host) const {
  return newest_ ? OtherHomeOf(newest_->state(), cell_, host.region(), host.hardware(), host.number())
                 : nullptr;
}

void Strays::NoteGains(const Snapshot& before, const Snapshot& after) {
  const std::optional<int> index = after.FindCell(cell_);
  if (!index) return;
  const wire::Policy::Cell& cell = after.policy().cells(*index);
  for (const wire::Policy::Pool& pool : cell.pools()) {
    for (uint32_t number = pool.first(); number - pool.first() < pool.count(); ++number) {
      if (Had(after, cell.region(), pool.hardware(), number) &&
          !Had(before, cell.region(), pool.hardware(), number))
        gained_.insert(HostName(cell.region(), pool.hardware(), number));
    }
  }
}

const std::string* Strays::AwaitedFor(const wire::Hello& host, Version held) const {
  for (const wire::Plan::Handover& stray : newest_->state().strays()) {
    if (stray.from() != cell_ && Includes(stray, host.region(), host.hardware(), host.number()))
      return &stray.from();
  }
  // A host gets versions only from its cell, once admitted or while it claims a number.
  const bool was_admitted = !host.claims() && held >= Version{newest_->plan().restored_version()};
  const bool awaits_all = (IsInDoubt() && !was_admitted) ||
                          gained_.contains(HostName(host.region(), host.hardware(), host.number()));
  // Nobody can say that the lost versions did not have it there.
  const bool doubtful = newest_->plan().restore().unrecalled() &&
                        !(after_ && Had(*after_, host.region(), host.hardware(), host.number()));
  const wire::Plan::Handover* home = doubtful ? OtherHome(host) : nullptr;
  if (!awaits_all && home == nullptr) return nullptr;
  const Snapshot& restored = after_ ? *after_ : *newest_;
  for (const std::string& name : newest_->state().unaware_cells()) {
    if (!awaits_all && !home->from().empty() && home->from() != name) continue;
    const std::optional<int> cell = restored.FindCell(name);
    if (name != cell_ && (!cell || restored.policy().cells(*cell).region() == host.region())) return &name;
  }
  return nullptr;
}

}  // namespace tariff
