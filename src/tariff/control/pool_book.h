#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/inventory.h"
#include "tariff/economy/pipeline.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// What matchers say of their pools only in some reports: inventories, and each product's paces.
class PoolBook {
 public:
  struct Pool {
    std::string hardware;
    Inventory inventory;
    Time heard_at;
    // When a matcher last said that it can take part in a handoff.
    Time resumes_at = kLongAgo;

    bool resumes() const { return resumes_at + std::chrono::seconds(2) > heard_at; }
  };
  // One matcher's latest, as in `Wares`. A pace is the mean over warm and cold items, or 0 if none was
  // measured.
  struct Pace {
    size_t matcher = 0;
    Time at;
    float weight = 0;
    std::array<float, kMaxScorers> pace{};
    std::array<Compute, kMaxScorers> call{};
    // The matcher's answers since it last knew of a saving.
    uint64_t cold_answers = 0;
  };

  void Add(Time now, const wire::CellReport& report);

  // Null until a matcher has said what the pool holds.
  const Pool* Find(PoolKey pool) const;
  std::vector<const Pace*> Paces(Time now, const std::string& region, PoolKey pool,
                                 const Pipeline& pipeline) const;

 private:
  // By scorer: fading sums of the savings that matchers state, and of their lanes.
  struct Savings {
    Time at = kLongAgo;
    std::array<float, kMaxScorers> saved{};
    std::array<float, kMaxScorers> lanes{};
  };

  // Lowers the pace by the mean saving of that pool's hosts in all regions. Users bring their warmth to any
  // region that keeps them, so one that was planned by its own saving would stay cold for want of them.
  void Discount(Time now, const wire::ProductReport& product, const wire::ProductReport::Pace& said,
                Pace& pace);
  void Prune(Time now);

  absl::flat_hash_map<PoolKey, Pool> pools_;
  // By region, and then by pool and layout.
  absl::flat_hash_map<std::string, absl::flat_hash_map<std::pair<PoolKey, uint64_t>, std::vector<Pace>>>
      paces_;
  // By pool and layout.
  absl::flat_hash_map<std::pair<PoolKey, uint64_t>, Savings> savings_;
  Time pruned_at_ = kLongAgo;
};

}  // namespace tariff
