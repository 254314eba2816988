#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "tariff/frame/types.h"
#include "tariff/policy/recall.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

inline constexpr int kMaxRegions = 32;

// A set of regions, a bit for each.
using RegionSet = uint32_t;

// Chooses the region that a request is first sent to.
class RegionRouter {
 public:
  virtual ~RegionRouter() = default;

  virtual void Adopt(Time now, const SnapshotPtr& snapshot, int home) = 0;
  // What the cells last said, by region. It comes before each request.
  virtual void Observe(Time /*now*/, std::span<const Turnout> /*turnouts*/) {}

  // Returns a member of `usable`, which is not empty, and sets the work's segment and turnout. `lost` holds
  // the regions where no matcher serves; the others outside `usable` are too far for this request, or lack
  // its product. The work's layout says which that is.
  virtual int Route(Time now, frame::Work& work, RegionSet usable, RegionSet lost) = 0;
};

// Follows the plan's shares, and never a price. While a region is lost and the plan does not know, the
// requests meant for it, and the arrivals above this gateway's earlier rate, follow the plan's shares for
// that loss. Requests meant for a region whose own users have outgrown the plan are recalled.
std::unique_ptr<RegionRouter> MakeShareRouter(uint64_t seed);

}  // namespace tariff
