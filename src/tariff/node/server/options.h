#pragma once

#include <filesystem>
#include <string>

#include "tariff/join/options.h"
#include "tariff/node/gateway/run_gateway.h"
#include "tariff/node/node.h"

namespace tariff::server {

struct ServerOptions {
  // The first policy of a new fleet.
  std::filesystem::path new_policy;
  join::JoinOptions join;
  // These two are fixed once the server has a folder. Either may be empty.
  std::string name;
  std::string listen;
  // For each role, but the server supplies the credentials. The pages take two ports in a row: the
  // coordinator's and the router's. The probes are the router's.
  NodeOptions node;
  // The server supplies its region and addresses.
  GatewayOptions gateway;
};

}  // namespace tariff::server
