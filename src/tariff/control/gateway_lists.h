#pragma once

#include <map>
#include <string>

#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Tells the gateways that are linked to a coordinator, or to its relays, which others of their region are. A
// relay sends its own list up, and the coordinator's down.
class GatewayLists {
 public:
  void OnPeerUpOrDown(const Peer& peer);
  // At a coordinator.
  void OnRelayList(const Peer& relay, const wire::GatewayList& list);
  // At a relay.
  void PassDown(MeshRole& mesh, const Peer& coordinator, const wire::Message& message);
  // Several times a second.
  void Tick(Time now, MeshRole& mesh);

 private:
  struct Region {
    bool changed = false;
    Time sent_at = kLongAgo;
    Duration spacing{};
    bool empty = false;
  };

  std::map<std::string, Region> regions_;
  std::map<LinkId, std::map<uint32_t, std::string>> relayed_;
  // The coordinator that a relay follows, and its last list's length.
  LinkId followed_{};
  int listed_ = 0;
  Time ticked_at_ = kLongAgo;
  Time quiet_until_;
};

}  // namespace tariff
