#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tariff/mesh/role.h"

namespace tariff {

struct RelayConfig {
  std::string name;
  std::string region;
  // HOST:PORT of its region's coordinators.
  std::vector<std::string> coordinators;
  uint64_t seed = 0;
};

// Stands in for the coordinators towards some of a large region's routers, so that no node has very many
// links. It passes versions and reads on as any router does, and sends reports up in batches. It holds no
// vote, and never sees a version that is not released.
std::unique_ptr<Role> MakeRelay(RelayConfig config, Network& network);

}  // namespace tariff
