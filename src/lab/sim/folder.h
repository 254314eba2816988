#pragma once

#include "lab/scenario.h"
#include "lab/sim/engine.h"
#include "tariff/control/coordinator.h"

namespace tariff::lab::sim {

// A coordinator's folder, which outlasts its processes.
struct Folder {
  // For a process that starts on `machine`.
  void Attach(Machine& machine, CoordinatorConfig& config);
  void Swap(Event::Disk disk);

  SnapshotPtr saved;
  // What an old disk holds.
  SnapshotPtr first;
  Duration flush = FromMillis(2);
  // It takes no writes.
  bool full = false;
  // What it holds cannot be read, until the next save.
  bool damaged = false;
  bool lasts = true;
};

}  // namespace tariff::lab::sim
