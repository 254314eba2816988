#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "fennel/products.h"
#include "tariff/economy/units.h"

namespace fennel {

// A host that has finished a whole stage of a model for a user runs that model in `warm` of the time for that
// user, until `keep` has passed.
struct CacheRule {
  double warm = 1;
  tariff::Duration keep{};
};

// One host's memory of users, by product and scorer. Any thread may call it. Without a rule it remembers
// nobody.
class UserCache {
 public:
  // One request's stage of one scorer on this host.
  struct Stage {
    int calls = 0;      // that have begun
    int scored = 0;     // by those that have ended
    bool warm = false;  // fixed by the first call
  };

  explicit UserCache(std::optional<CacheRule> rule) : rule_(rule) {}

  bool Caches(ScorerId scorer) const { return rule_ && scorer != kLight; }
  bool Remembers(tariff::Time now, const Subject& subject, ScorerId scorer) const;
  // A call of the stage begins. Returns what the time of its items is multiplied by.
  double Begin(tariff::Time now, const Subject& subject, ScorerId scorer, Stage& stage);
  // That call has ended. One that scored nothing never began.
  void End(tariff::Time now, const Subject& subject, ScorerId scorer, int scored, Stage& stage);

 private:
  using Key = std::tuple<uint64_t, ScorerId, uint64_t>;
  static Key KeyOf(const Subject& subject, ScorerId scorer) {
    return {subject.product.salt, scorer, subject.user_id};
  }
  bool Holds(tariff::Time now, const Key& key) const;

  std::optional<CacheRule> rule_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Key, tariff::Time> until_;
  // Each time that was put into `until_`, oldest first, so that memory is bounded by one `keep` of traffic.
  std::deque<std::pair<tariff::Time, Key>> expiries_;
};

}  // namespace fennel
