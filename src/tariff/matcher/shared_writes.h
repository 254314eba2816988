#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "tariff/matcher/market.h"

namespace tariff {

// The hosts that were given work in this turn of a busy matcher. One more request for any of them shares
// the write, the host's wake-up and often its reply, which is worth a slightly longer backlog.
class SharedWrites {
 public:
  // Starts afresh. Matches within `window` of a turn's first count as that turn's.
  void Reset(Duration window) {
    window_ = window;
    turn_until_ = kLongAgo;
  }

  void Add(Time now, const Match& match) {
    if (now >= turn_until_) {
      turn_until_ = now + window_;
      hosts_.clear();
      mean_matches_ += kMemory * (std::exchange(matches_, 0.F) - mean_matches_);
    }
    ++matches_;
    const std::pair place(match.pool, match.host);
    if (std::ranges::count(hosts_, place) == 0) hosts_.push_back(place);
    mean_cost_ms_ += kMemory * (match.cost.amount - mean_cost_ms_);
  }

  // The least busy of them in `pool`, whose index is `index`.
  std::optional<int> LeastBusy(Time now, int index, const PoolView& pool) const {
    if (now >= turn_until_) return std::nullopt;
    std::optional<int> found;
    for (const auto& [its_pool, host] : hosts_) {
      if (its_pool == index && (!found || pool.hosts[host].free_at < pool.hosts[*found].free_at))
        found = host;
    }
    return found;
  }

  // The lane time that sharing counts for. Where requests are cheap, it must not outweigh their own cost,
  // and a lightly loaded cell has too little to save.
  Compute saving() const {
    const float load = std::clamp((mean_matches_ - kFewMatches) / kFewMatches, 0.F, 1.F);
    return {load * std::min(kMostSavingMs, kMostShareOfCost * mean_cost_ms_)};
  }

 private:
  static constexpr float kMostSavingMs = 1;
  static constexpr float kMostShareOfCost = 0.06F;
  static constexpr float kFewMatches = 3;  // in a turn
  static constexpr float kMemory = 0.01F;

  Duration window_{};
  Time turn_until_ = kLongAgo;
  std::vector<std::pair<int, int>> hosts_;
  float matches_ = 0;
  float mean_matches_ = 0;
  float mean_cost_ms_ = 0;
};

}  // namespace tariff
