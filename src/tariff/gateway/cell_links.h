#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "tariff/gateway/aperture.h"
#include "tariff/gateway/widening.h"
#include "tariff/mesh/subset.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// Which cells a gateway links to: those of its aperture in each region, and spares for those that are lost,
// drained or crowded. With several products, it links to all the others within the deadline too.
class CellLinks {
 public:
  struct Link {
    int cell = 0;    // in the policy
    float part = 0;  // of that cell, which this gateway feeds
    // It is of the aperture, or a spare. The others are linked only for products that those lack.
    bool fed = true;
  };

  explicit CellLinks(uint64_t seed) : seed_(seed) {}

  void Adopt(const SnapshotPtr& snapshot, int home, RingPlace place);
  // Call it after Adopt, and a few times a second. Returns whether links() may have changed.
  bool Update(Time now, Subset::Works cell_works,
              absl::FunctionRef<Crowding(const std::string& cell)> crowding);
  void GiveUp(Subset::Works is_lost) {
    for (auto& [name, region] : regions_) region.subset.GiveUp(is_lost);
  }
  std::vector<Link> links() const;

 private:
  struct Region {
    Aperture aperture;
    Subset subset;
    Widening widening;
  };

  uint64_t seed_;
  SnapshotPtr snapshot_;
  int home_ = 0;
  RingPlace place_;
  std::map<std::string, Region> regions_;
  // By itself, with its region, or host by host.
  std::set<std::string> drained_;
  bool adopted_ = false;
};

}  // namespace tariff
