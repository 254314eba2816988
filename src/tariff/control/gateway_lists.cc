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
  if (relayed_.erase(peer.link) > 0) regions_[peer.hello.region()].changed = true;
}

void GatewayLists::OnRelayList(const Peer& relay, const wire::GatewayList& list) {
  std::map<uint32_t, std::string> addresses;
  for (int index = 0; index < std::min(list.numbers_size(), list.addresses_size()); ++index)
    addresses[list.numbers(index)] = list.addresses(index);
  if (std::exchange(relayed_[relay.link], addresses) != addresses)
    regions_[relay.hello.region()].changed = true;
}

// It chooses between coordinators as a gateway does.
void GatewayLists::PassDown(MeshRole& mesh, const Peer& coordinator, const wire::Message& message) {
  const bool follows_another = coordinator.link != followed_ && mesh.FindPeer(followed_) != nullptr;
  if (follows_another && message.gateway_list().numbers_size() <= listed_) return;
  followed_ = coordinator.link;
  listed_ = message.gateway_list().numbers_size();
  for (const Peer* peer : mesh.peers()) {
    if (peer->Is(wire::Hello::GATEWAY) && peer->hello.region() == mesh.self().region())
      mesh.SendCopy(*peer, message);
  }
}

void GatewayLists::Tick(Time now, MeshRole& mesh) {
  if (now - std::exchange(ticked_at_, now) > kComeBack) quiet_until_ = now + kComeBack;
  const bool is_relay = mesh.self().kind() == wire::Hello::RELAY;
  // A relay repeats its list often, so that a coordinator has all of them by the end of its own wait.
  if (is_relay) regions_[mesh.self().region()].changed = true;
  if (now < quiet_until_ && !is_relay) return;
  for (auto& [name, region] : regions_) {
    if (now < region.sent_at + region.spacing * (region.changed ? 1 : kSpacingsPerRepeat)) continue;
    std::vector<const Peer*> told;
    std::map<uint32_t, std::string> addresses;
    for (const Peer* peer : mesh.peers()) {
      if (peer->hello.region() != name) continue;
      const auto relayed = relayed_.find(peer->link);
      if (relayed != relayed_.end()) addresses.insert(relayed->second.begin(), relayed->second.end());
      if (peer->Is(wire::Hello::GATEWAY)) addresses[peer->hello.number()] = peer->hello.address();
      if (peer->Is(wire::Hello::GATEWAY) || relayed != relayed_.end()) told.push_back(peer);
    }
    if (is_relay) told.clear();
    if (is_relay && name == mesh.self().region())
      told.assign(mesh.coordinators().begin(), mesh.coordinators().end());
    wire::Message message;
    message.mutable_gateway_list();
    for (const auto& [number, address] : addresses) {
      message.mutable_gateway_list()->add_numbers(number);
      message.mutable_gateway_list()->add_addresses(address);
    }
    for (const Peer* peer : told) mesh.SendCopy(*peer, message);
    region = {.sent_at = now,
              .spacing = std::max(kLeastSpacing, kSpacingPerGateway * std::ssize(addresses)),
              .empty = addresses.empty()};
  }
  std::erase_if(regions_, [](const auto& region) { return region.second.empty && !region.second.changed; });
}

}  // namespace tariff
