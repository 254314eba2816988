#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "tariff/gateway/aperture.h"
#include "tariff/gateway/widening.h"
#include "tariff/membership/placement.h"
#include "tariff/mesh/matcher_directory.h"
#include "tariff/mesh/subset.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// Which cells a gateway links to: those of its aperture in each region, and spares for those that are lost,
// drained or crowded. Each matcher is a cell, as large as the hosts that are placed
// there. One that has none is linked beside those whose hosts would move to it.
// With several products, or one that is routed by key, it links to all the others within the deadline too,
// but for those of the regions that the plan calls far.
class CellLinks {
 public:
  struct Link {
    std::string name;
    int region = 0;
    std::vector<std::string> addresses;
    float part = 0;  // of that cell, which this gateway feeds
    // It is of the aperture, or a spare. The others are linked only for products that those lack.
    bool fed = true;
    // Hosts are placed there.
    bool expected = true;
  };

  // `own` is as `GatewayConfig::own_matcher`.
  explicit CellLinks(uint64_t seed, std::string own = "") : seed_(seed), own_(std::move(own)) {}

  void Adopt(const SnapshotPtr& snapshot, const MatcherDirectory& directory, int home, RingPlace place);
  // Call it after Adopt, and a few times a second. Returns whether links() may have changed.
  bool Update(Time now, Subset::Works cell_works,
              absl::FunctionRef<Crowding(const std::string& cell)> crowding, Subset::Works has_own_hosts,
              Subset::Works answers);
  void GiveUp(Subset::Works is_lost) {
    for (auto& [name, region] : regions_) region.subset.GiveUp(is_lost);
  }
  // Whether some product is routed by key. Returns whether that is news, and Update must then follow.
  bool SetKeyed(bool keyed) {
    const bool news = std::exchange(keyed_, keyed) != keyed;
    adopted_ = adopted_ || news;
    return news;
  }
  std::vector<Link> links() const;

 private:
  struct Cell {
    std::vector<std::string> addresses;
    float hosts = 0;
    // With its region.
    bool drained = false;
    std::vector<uint64_t> shards{};
    // For each of those: the other matchers, by their index, in the order that its hosts would try them. It
    // is worked out only for a cell that this gateway feeds.
    std::vector<std::vector<size_t>> successors{};
  };
  struct Heir {
    float part = 0;
    Time kept_until;
  };
  struct Region {
    std::vector<membership::Member> matchers;
    std::vector<membership::Group> groups;
    membership::Placement placement{{}, {}};
    std::map<std::string, Cell> cells;
    Aperture aperture;
    Subset subset;
    Widening widening;
    std::map<std::string, Heir> heirs;
    bool far = false;
    // Whether all its matchers may be linked. Once it is far, that lasts until the work there has ended.
    bool whole = false;
    Time whole_until = kLongAgo;
  };

  // Returns whether its cells have changed.
  static bool PlaceMatchers(const Snapshot& snapshot, int index, const MatcherDirectory& directory,
                            Region& region);
  // Returns whether any has changed.
  bool FindHeirs(Time now, Subset::Works has_own_hosts, Subset::Works answers, Region& region) const;

  uint64_t seed_;
  std::string own_;
  SnapshotPtr snapshot_;
  int home_ = 0;
  RingPlace place_;
  std::map<std::string, Region> regions_;
  bool adopted_ = false;
  bool keyed_ = false;
};

}  // namespace tariff
