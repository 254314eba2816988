#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "tariff/economy/units.h"

namespace tariff {

// The work that a host has been sent and has not yet read, which its stated load therefore leaves out.
class UnreadWork {
 public:
  // Tickets rise.
  void Add(uint64_t ticket, Compute cost, Compute baseline_cost) {
    Count(works_.emplace_back(Work{ticket, cost, baseline_cost}), 1);
  }
  // The host has read every ticket up to this one.
  void OnRead(uint64_t ticket) {
    for (; !works_.empty() && works_.front().ticket <= ticket; works_.pop_front()) Count(works_.front(), -1);
    if (works_.empty()) cost_ms_ = baseline_ms_ = 0;
  }
  void Cancel(uint64_t ticket) {
    const auto work = std::ranges::lower_bound(works_, ticket, {}, &Work::ticket);
    if (work == works_.end() || work->ticket != ticket) return;
    Count(*work, -1);
    *work = {ticket, {}, {}};
  }

  size_t size() const { return works_.size(); }
  Compute cost() const { return {static_cast<float>(std::max(cost_ms_, 0.0))}; }
  Compute baseline_cost() const { return {static_cast<float>(std::max(baseline_ms_, 0.0))}; }

 private:
  struct Work {
    uint64_t ticket = 0;
    Compute cost;
    Compute baseline_cost;
  };

  void Count(const Work& work, double sign) {
    cost_ms_ += sign * work.cost.amount;
    baseline_ms_ += sign * work.baseline_cost.amount;
  }

  std::deque<Work> works_;
  // The sums over those. They restart from 0 with the queue, so rounding does not build up.
  double cost_ms_ = 0;
  double baseline_ms_ = 0;
};

}  // namespace tariff
