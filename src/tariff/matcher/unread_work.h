#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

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
    if (size() == 0) return;
    if (works_.back().ticket <= ticket) {
      works_.clear();
      read_ = 0;
      cost_ms_ = baseline_ms_ = 0;
      return;
    }
    for (; works_[read_].ticket <= ticket; ++read_) Count(works_[read_], -1);
    if (read_ > kFewRead + size())
      works_.erase(works_.begin(), works_.begin() + static_cast<ptrdiff_t>(std::exchange(read_, 0)));
  }
  void Cancel(uint64_t ticket) {
    const std::span unread = std::span(works_).subspan(read_);
    const auto work = std::ranges::lower_bound(unread, ticket, {}, &Work::ticket);
    if (work == unread.end() || work->ticket != ticket) return;
    Count(*work, -1);
    *work = {ticket, {}, {}};
  }

  size_t size() const { return works_.size() - read_; }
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

  static constexpr size_t kFewRead = 32;

  // The first `read_` of these have been read, and are dropped once they are most.
  std::vector<Work> works_;
  size_t read_ = 0;
  // The sums over the others. They restart from 0 with the queue, so rounding does not build up.
  double cost_ms_ = 0;
  double baseline_ms_ = 0;
};

}  // namespace tariff
