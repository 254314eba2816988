#pragma once

#include "tariff/node/daemons/matcher.h"
#include "tariff/node/gateway/run_gateway.h"

namespace tariff {

// Runs a gateway and a matcher on the node's thread until both have drained. The gateway reaches that matcher
// by plain calls, and prefers it. The arguments are as for RunGateway and RunMatcher.
absl::Status RunRouter(Node& node, GatewayOptions gateway, MatcherOptions matcher, ValueModel* model);

}  // namespace tariff
