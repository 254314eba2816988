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
  for (const wire::Plan::Handover& stray : newest_->state().strays()) {
    if (stray.from() != cell_ && Includes(stray, host.region(), host.hardware(), host.number()))
      return &stray.from();
  }
  const bool untold = !before_ && newest_->version() == Version{newest_->plan().restored_version()};
  if (!untold && (!before_ || Had(*before_, host) || !Had(*after_, host))) return nullptr;
  const Snapshot& restored = untold ? *newest_ : *after_;
  for (const std::string& name : newest_->state().unaware_cells()) {
    const std::optional<int> cell = restored.FindCell(name);
    if (name != cell_ && (!cell || restored.policy().cells(*cell).region() == host.region())) return &name;
  }
  return nullptr;
}

}  // namespace tariff
