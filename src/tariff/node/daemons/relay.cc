#include "tariff/node/daemons/relay.h"

namespace tariff {

absl::Status RunRelay(Node& node, RelayOptions options) {
  absl::Status listening = node.Listen(options.listen, {Credential::Kind::kHost, Credential::Kind::kRouter});
  if (!listening.ok()) return listening;
  options.role.seed = node.seed();
  node.Run(*MakeRelay(std::move(options.role), node.network()));
  return absl::OkStatus();
}

}  // namespace tariff
