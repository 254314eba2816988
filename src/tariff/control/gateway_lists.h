#pragma once

#include <map>
#include <string>

#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Tells the gateways that are linked to a coordinator which others of their region are.
class GatewayLists {
 public:
  void OnPeerUpOrDown(const Peer& peer);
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
  Time ticked_at_ = kLongAgo;
  Time quiet_until_;
};

}  // namespace tariff
