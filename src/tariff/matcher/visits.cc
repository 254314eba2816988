#include "tariff/matcher/visits.h"

#include <algorithm>
#include <utility>

namespace tariff {

void Visit::Add(const Run& run) {
  for (Run& earlier : runs) {
    if (earlier.link != run.link) continue;
    if (earlier.pending == run.pending) earlier.scorers &= ~run.scorers;
    if (earlier.pending && !run.pending) earlier.scorers = 0;
  }
  const auto replaced = std::ranges::remove(runs, 0, &Run::scorers);
  runs.erase(replaced.begin(), replaced.end());
  if (run.scorers == 0) return;
  if (runs.size() == kMostRuns) runs.erase(runs.begin());
  runs.push_back(run);
}

Visit& Visits::Of(uint64_t hash) {
  shards_.resize(kShards);
  Shard& shard = shards_[hash % kShards];
  if (const auto found = shard.young.find(hash); found != shard.young.end()) return found->second;
  auto earlier = shard.old.extract(hash);
  if (shard.young.size() == kKeys / kShards) shard.old = std::exchange(shard.young, {});
  return shard.young[hash] = earlier ? std::move(earlier.mapped()) : Visit{};
}

}  // namespace tariff
