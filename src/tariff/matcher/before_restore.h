#pragma once

#include <string>
#include <utility>

#include "tariff/matcher/roster.h"

namespace tariff {

// What the matcher knows of the versions that a restore has lost. The planner grants no more than cells
// return, so it says nothing unless the newest of those versions is sure to have counted its figures.
class BeforeRestore {
 public:
  explicit BeforeRestore(std::string cell) : cell_(std::move(cell)) {}

  // `caught_up` is about the version before.
  void Adopt(SnapshotPtr snapshot, bool caught_up);
  // A host that had a later one of the lost versions may have confirmed a cut that this matcher missed.
  void OnHost(Version version);
  // `report` has the matcher's versions and flags.
  void Describe(Time now, const Roster& roster, wire::CellReport& report) const;

 private:
  std::string cell_;
  SnapshotPtr current_;
  // The last before the restore, or null.
  SnapshotPtr lost_;
  LaneTotals ceilings_;
};

}  // namespace tariff
