#pragma once

#include "failures/trial.h"

namespace tariff::lab {

// From now on, every coordinator that starts has an empty folder.
inline void LoseFolders(Trial& trial) {
  sim::Fleet& fleet = trial.run().fleet();
  for (const NodeId coordinator : fleet.layout().Find(Kind::kCoordinator))
    fleet.folder(coordinator).lasts = false;
}

}  // namespace tariff::lab
