#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "tariff/membership/registry.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Each region's matchers, as one node has been told. Lists go down from coordinators to relays and routers,
// and from all but gateways to hosts, when a link opens. After that only their changes do, so a calm fleet
// sends none.
//
// A matcher is forgotten only while some source has a complete list, no source lists it, and it has no link
// here. A node that is cut off thus keeps its last list, and a source that has just restarted removes nobody.
class MatcherDirectory {
 public:
  explicit MatcherDirectory(MeshRole& mesh) : mesh_(mesh) {}

  void OnPeerUp(const Peer& peer);
  void OnPeerDown(const Peer& peer);
  void OnLists(const Peer& peer, const wire::MatcherLists& lists);
  // What a coordinator has heard itself.
  void OnOwnList(const std::string& region, const std::vector<membership::Member>& members, bool complete);

  // In the order of their names.
  std::vector<membership::Member> Of(const std::string& region) const;
  // Empty if it is not listed.
  std::string RegionOf(const std::string& matcher) const;
  // Rises with each change of a list.
  uint64_t revision() const { return revision_; }

 private:
  struct Source {
    std::set<std::string> names;
    bool complete = false;
  };
  struct Region {
    std::map<std::string, membership::Member> members;
    std::map<LinkId, Source> sources;
    // Some source is.
    bool complete = false;
    // Since it was last passed on: whether anything has changed, and which members.
    bool changed = false;
    std::set<std::string> amended;
  };

  static void Add(Region& region, Source& source, const membership::Member& member);
  void Prune(Region& region);
  void PassOn();
  void Tell(const Peer& peer, bool only_changed);

  MeshRole& mesh_;
  std::map<std::string, Region> regions_;
  uint64_t revision_ = 0;
  // A coordinator or a neighbour has told it of the fleet.
  bool told_ = false;
};

}  // namespace tariff
