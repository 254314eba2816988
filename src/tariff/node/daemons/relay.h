#pragma once

#include <string>

#include "tariff/control/relay.h"
#include "tariff/node/node.h"

namespace tariff {

struct RelayOptions {
  RelayConfig role;
  // HOST:PORT for routers.
  std::string listen;
};

// Runs a relay until it has drained. `node` has a coordinator's credential.
absl::Status RunRelay(Node& node, RelayOptions options);

}  // namespace tariff
