#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "tariff/control/coordinator.h"
#include "tariff/node/node.h"
#include "tariff/store/access.h"

namespace tariff {

struct CoordinatorOptions {
  CoordinatorConfig role;
  // HOST:PORT for routers, operators and other coordinators.
  std::string listen;
  StoreAccess store;
  // Becomes version 1 if the store is empty.
  std::filesystem::path policy;
  // Where it keeps its last change. Empty for the default.
  std::filesystem::path data;
  std::function<decltype(MakeCoordinator)> make = MakeCoordinator;
};

// Runs a coordinator until it has drained. `node` has a coordinator's credential.
absl::Status RunCoordinator(Node& node, CoordinatorOptions options);

}  // namespace tariff
