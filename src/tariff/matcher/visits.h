#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "tariff/economy/catalog.h"
#include "tariff/mesh/role.h"

namespace tariff {

// Which scorers have lately run for one affinity key, and where.
struct Visit {
  struct Run {
    // A host that restarts has a new link, and an empty cache.
    LinkId link{};
    Time at;
    uint16_t pool = 0;
    uint16_t host = 0;
    uint16_t scorers = 0;
    // It was planned at that time, and has not been answered.
    bool pending = false;
  };
  static_assert(kMaxScorers <= 16);
  // Enough for a key that keeps a tenth of a large matcher's hosts busy.
  static constexpr size_t kMostRuns = 32;

  // It replaces the host's earlier runs of those scorers. A finished one also ends the host's pending ones.
  void Add(const Run& run);

  // Oldest first.
  absl::InlinedVector<Run, 2> runs;
  Time asked_at = kLongAgo;
  // Since the key was last gone for long enough to turn cold.
  int requests = 0;
};

// The visits of the keys that a matcher has seen last, within a bound. They are hints: to lose one costs a
// cold start.
class Visits {
 public:
  // It remembers about this many keys at least, and twice as many at most.
  static constexpr size_t kKeys = 7 << 15;

  // Adds one if need be. It lasts until the next call.
  Visit& Of(uint64_t hash);
  void Clear() { shards_.clear(); }

 private:
  // So that no request waits for a large table to grow, or to be dropped.
  static constexpr size_t kShards = 256;
  struct Shard {
    absl::flat_hash_map<uint64_t, Visit> young;
    absl::flat_hash_map<uint64_t, Visit> old;
  };

  std::vector<Shard> shards_;
};

}  // namespace tariff
