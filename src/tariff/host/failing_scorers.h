#pragma once

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "tariff/host/pace.h"

namespace tariff {

// Work that fails is over at once, so a host with a broken model would look idle and draw the requests that
// want that model most. A scorer that fails is therefore withdrawn: for longer each time, until it works.
class FailingScorers {
 public:
  void OnBatch(Time now, ScorerKey scorer, bool failed) {
    if (!failed) {
      spells_.erase(scorer);
    } else if (Spell& spell = spells_[scorer]; now >= spell.until) {
      spell.length = std::clamp(2 * spell.length, kShortest, kLongest);
      spell.until = now + spell.length;
    }
  }

  // Never the baseline, for which the matcher benches the whole host. `keys` are of the catalog's scorers.
  DepthSet Withdrawn(Time now, const Catalog& catalog, std::span<const ScorerKey> keys) const {
    DepthSet withdrawn = 0;
    for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
      const auto spell = spells_.find(keys[scorer]);
      if (spell != spells_.end() && now < spell->second.until) withdrawn |= catalog.Using(scorer);
    }
    return withdrawn & ~(DepthSet{1} << kBaseline);
  }

 private:
  static constexpr Duration kShortest = FromMillis(30);
  static constexpr Duration kLongest = FromMillis(1000);

  struct Spell {
    Time until = kLongAgo;
    Duration length{};
  };

  absl::flat_hash_map<ScorerKey, Spell> spells_;
};

}  // namespace tariff
