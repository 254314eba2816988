#pragma once

#include <cstdint>
#include <set>

#include "tariff/control/quorum.h"

namespace tariff {

// Tells, without a clock, that a history came before a blind restore (policy/lineage.h).
//
// A change is acknowledged only once a majority of the coordinators hold it, and no process that holds a
// restore takes a version without it. So while a majority has run ever since the restore and holds it, no
// other history has had a change acknowledged.
class RestoreWitness {
 public:
  RestoreWitness(const MeshRole& mesh, const Quorum& quorum) : mesh_(mesh), quorum_(quorum) {}

  // The store has that restore, and nobody has taken it up yet.
  void OnBareRestore(uint64_t id);
  // Whether the coordinator's last restore is blind, and surely came after `held`.
  bool CameBefore(Time now, const wire::LineageTip& held) const;

 private:
  const MeshRole& mesh_;
  const Quorum& quorum_;
  uint64_t restore_ = 0;
  // The tokens of the colleagues' processes that ran then.
  std::set<uint64_t> present_;
};

}  // namespace tariff
