#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tariff/economy/value_model.h"
#include "tariff/mesh/role.h"
#include "tariff/policy/routing.h"

namespace tariff {

inline constexpr size_t kMaxPayloadBytes = 256 << 10;

class GatewayProcess;

struct GatewayConfig {
  std::string region;
  // Its number among the region's gateways, which decides the cells that it links to.
  uint32_t number = 0;
  // HOST:PORT at which its siblings tell callers to reach it. If empty, it takes no part in that.
  std::string advertise;
  // HOST:PORT of its region's coordinators.
  std::vector<std::string> coordinators;
  // HOST:PORT of a few matchers, to learn a first version from if no coordinator answers.
  std::vector<std::string> seeds;
  size_t max_in_flight = 50'000;
  uint64_t seed = 0;
  std::function<std::unique_ptr<RegionRouter>(uint64_t seed)> make_router = MakeShareRouter;
  // Where a process runs one such role on each of its threads: what they share, and this one's number.
  std::shared_ptr<GatewayProcess> process{};
  uint32_t thread = 0;
  // If set, it is called now and then, and says whether it has changed `coordinators`.
  std::function<bool(std::vector<std::string>& coordinators)> update_coordinators{};
  // HOST:PORT of a matcher in its own thread, to which work is cheaper to send. May be empty.
  std::string own_matcher{};
};

// Takes requests on links with a client's credential, estimates them, and routes them to a cell. Each gets
// exactly one final response in time. `model` outlives the gateway; if null, callers send the estimates.
std::unique_ptr<Role> MakeGateway(GatewayConfig config, Network& network, ValueModel* model);

}  // namespace tariff
