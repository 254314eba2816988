#include "lab/sim/folder.h"

namespace tariff::lab::sim {

void Folder::Attach(Machine& machine, CoordinatorConfig& config) {
  if (!lasts) saved = nullptr;
  config.folder_fails = full;
  // Whoever empties a folder here is the operator, and says so.
  config.accepts_loss = true;
  // As from a file: no signature comes back with it.
  config.load = [this](std::optional<uint64_t> fleet) -> absl::StatusOr<SnapshotPtr> {
    if (damaged) return absl::DataLossError("the folder is damaged");
    if (!saved || saved->state().fleet() != fleet.value_or(saved->state().fleet())) return nullptr;
    return Snapshot::Make(saved->state()).value();
  };
  config.save = [this, &machine](const SnapshotPtr& version, const Store::Callback<bool>& done) {
    machine.After(flush, [this, version, done](Time now) {
      if (!full) saved = version;
      damaged = damaged && full;
      if (!first) first = saved;
      done(now, !full);
    });
  };
}

void Folder::Swap(Event::Disk disk) {
  if (disk != Event::Disk::kKept) saved = disk == Event::Disk::kOld ? first : nullptr;
}

}  // namespace tariff::lab::sim
