#include "tariff/node/daemons/router.h"

#include "tariff/net/near_links.h"

namespace tariff {

absl::Status RunRouter(Node& node, GatewayOptions gateway, MatcherOptions matcher, ValueModel* model) {
  const std::unique_ptr<Switchboard> board = node.NetworkOn(node.loop());
  const absl::StatusOr<OpenedMatcher> opened = OpenMatcher(node, *board, std::move(matcher));
  if (!opened.ok()) return opened.status();
  LinkNear(node.network(), *board, opened->address, {Credential::Kind::kRouter, node.tls()->name()});
  gateway.role.own_matcher = opened->address;
  node.second = {board.get(), opened->role.get(), "matcher", opened->collect};
  absl::Status status = RunGateway(node, std::move(gateway), model);
  node.second.reset();
  return status;
}

}  // namespace tariff
