#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/control/report_book.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Hosts that hold a change which the store has lost. They cannot hand it back, and forget it if they restart.
// So the store keeps their names, and matchers give such a name no version until a restore. A host's key may
// be stolen, so its word holds up no other node. But once the names fill the list, every host that starts
// waits, as for a change that routers held.
class LostHosts {
 public:
  LostHosts(const MeshRole& mesh, const ReportBook& reports) : mesh_(mesh), reports_(reports) {}

  // The changes that hosts are known to hold or to have held, and that the coordinator's version lacks.
  std::vector<wire::LineageTip> Tips() const;
  // The next version, if it has names to add, or a number to pass. If that can be stored, the hosts were not
  // just ahead of the coordinator.
  std::optional<wire::State> Propose(Time now) const;
  // In words for an operator. Empty if no host is listed.
  std::string Awaited() const;

 private:
  const MeshRole& mesh_;
  const ReportBook& reports_;
};

}  // namespace tariff
