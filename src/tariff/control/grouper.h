#pragma once

#include <map>
#include <string>
#include <vector>

#include "tariff/control/draft.h"
#include "tariff/control/groups.h"

namespace tariff {

// Adds groups to a planner's drafts. Hosts that move are missed or counted twice for a moment, which moves
// the next solution, and groups that followed every solution would never rest. So a region's groups are made
// from the means of a period, and stay for the next.
class Grouper {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(10);
  // Where a pool has no group yet, or the groups were made before any demand was known.
  static constexpr Duration kShortPeriod = std::chrono::seconds(3);

  // `draft` was made of the other two.
  void Amend(Time now, const Snapshot& snapshot, const Headcount& count, Draft& draft);

 private:
  struct Seen {
    // Its hosts are a mean, and what is bought is a sum, both over `seconds`.
    PoolUse use;
    double seconds = 0;
  };
  // Since its groups were last made.
  struct Region {
    Time since = kNever;
    std::map<PoolKey, Seen> pools;
    int matchers = 0;
    // For how long demand has been known.
    double demand_seconds = 0;
    // Its groups were made without any.
    bool guessed = false;

    void Add(const Seller& seller, std::span<const double> bought, double seconds);
    bool IsDue(Time now, const wire::Plan::Region& before) const;
  };

  // Returns, by product, the place in the plan of the pool that names its group, or -1.
  static std::vector<int> Amend(Time now, const Snapshot& snapshot, int index, Region& region, Draft& draft);

  // By name.
  std::map<std::string, Region> regions_;
  // By which the regions' figures are numbered.
  std::vector<ProductId> products_;
  Time amended_at_ = kLongAgo;
};

}  // namespace tariff
