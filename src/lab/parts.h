#pragma once

#include <functional>
#include <memory>

#include "lab/abilities.h"
#include "lab/series.h"
#include "tariff/client/caller.h"
#include "tariff/control/coordinator.h"
#include "tariff/gateway/gateway.h"
#include "tariff/host/host.h"
#include "tariff/matcher/matcher.h"

namespace tariff::lab {

class RunSink;

// Makes a fleet's roles: Tariff's own, unless a rival or a test replaces some. Threads may call these at
// once.
struct Parts {
  std::function<std::unique_ptr<Coordinator>(CoordinatorConfig, Network&, Store&)> coordinator =
      MakeCoordinator;
  std::function<std::unique_ptr<Role>(MatcherConfig, Network&)> matcher = MakeMatcher;
  std::function<std::unique_ptr<Role>(GatewayConfig, Network&, ValueModel*)> gateway = MakeGateway;
  std::function<std::unique_ptr<Host>(HostConfig, Network&, Ranker&, Lanes&, Ledger*)> host = MakeHost;
  std::function<std::unique_ptr<Caller>(CallerConfig, Network&)> caller = MakeCaller;
  Abilities abilities{};
  // Its gateways find the matchers only if the policy lists them.
  bool needs_cells = false;

  // An allocator without roles plays the whole scenario by itself, in the simulator alone.
  std::function<absl::StatusOr<Series>(const Scenario&, bool score, const std::vector<RunSink*>&)> play{};
};

}  // namespace tariff::lab
