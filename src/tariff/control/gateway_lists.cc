#include "tariff/control/gateway_lists.h"

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

// After a start or a stall, gateways need this long to come back. A list without them would mislead.
constexpr Duration kComeBack = FromMillis(750);
// Each of N gateways gets N entries, so lists are further apart in a larger region.
constexpr Duration kLeastSpacing = FromMillis(250);
constexpr Duration kSpacingPerGateway = FromMillis(5);
// An unchanged list is repeated after this many, for gateways that were following another coordinator.
constexpr int kSpacingsPerRepeat = 10;

}  // namespace

void GatewayLists::OnPeerUpOrDown(const Peer& peer) {
  if (peer.Is(wire::Hello::GATEWAY)) regions_[peer.hello.region()].changed = true;
}

void GatewayLists::Tick(Time now, MeshRole& mesh) {
  if (now - std::exchange(ticked_at_, now) > kComeBack) quiet_until_ = now + kComeBack;
  if (now < quiet_until_) return;
  for (auto& [name, region] : regions_) {
    if (now < region.sent_at + region.spacing * (region.changed ? 1 : kSpacingsPerRepeat)) continue;
    std::vector<const Peer*> gateways;
    std::map<uint32_t, std::string> addresses;
    for (const Peer* peer : mesh.peers()) {
      if (!peer->Is(wire::Hello::GATEWAY) || peer->hello.region() != name) continue;
      gateways.push_back(peer);
      addresses[peer->hello.number()] = peer->hello.address();
    }
    wire::Message message;
    for (const auto& [number, address] : addresses) {
      message.mutable_gateway_list()->add_numbers(number);
      message.mutable_gateway_list()->add_addresses(address);
    }
    for (const Peer* gateway : gateways) mesh.SendCopy(*gateway, message);
    region = {.sent_at = now,
              .spacing = std::max(kLeastSpacing, kSpacingPerGateway * std::ssize(gateways)),
              .empty = gateways.empty()};
  }
  std::erase_if(regions_, [](const auto& region) { return region.second.empty && !region.second.changed; });
}

}  // namespace tariff
