#include "tariff/matcher/strays.h"

#include "tariff/policy/handovers.h"

namespace tariff {

void Strays::Adopt(const SnapshotPtr& snapshot) {
  if (newest_ && newest_->version() < Version{snapshot->plan().restored_version()}) {
    if (!before_) before_ = newest_;
    after_ = snapshot;
  }
  if (snapshot->state().unaware_cells().empty()) before_ = after_ = nullptr;
  newest_ = snapshot;
}

bool Strays::Had(const Snapshot& snapshot, const wire::Hello& host) const {
  if (HandoverOf(snapshot.plan(), host.region(), host.hardware(), host.number()) != nullptr) return false;
  const std::optional<Snapshot::Seat> seat = snapshot.FindHost(host.region(), host.hardware(), host.number());
  return seat && snapshot.policy().cells(seat->cell).name() == cell_;
}

const std::string* Strays::AwaitedFor(const wire::Hello& host) const {
  if (!before_ || Had(*before_, host) || !Had(*after_, host)) return nullptr;
  for (const std::string& name : newest_->state().unaware_cells()) {
    const std::optional<int> cell = after_->FindCell(name);
    if (name != cell_ && (!cell || after_->policy().cells(*cell).region() == host.region())) return &name;
  }
  return nullptr;
}

}  // namespace tariff
