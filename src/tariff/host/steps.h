#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "tariff/economy/hull.h"
#include "tariff/host/progress.h"

namespace tariff {

// What one request's depths are worth, and the hull of those that it can still reach. The hull is built only
// as far down as the price, and is kept until Invalidate.
class Steps {
 public:
  // What the knapsack can use: depths that cost at most `room`, in steps that yield `down_to` or more.
  struct Limits {
    Compute room;
    Price down_to;
  };

  explicit Steps(int depths) : count_(depths) {}

  std::span<const Worth> worths() const { return std::span(worth_).first(count_); }
  Worth worth(int depth) const { return worth_[depth]; }
  void set_worth(int depth, Worth worth) { worth_[depth] = worth; }
  // Of all but the baseline, which is worth nothing.
  void SetWorths(float value, std::span<const float> gains);
  void AddDepth(Worth worth) { worth_[count_++] = worth; }

  // After any change of costs, progress or the allowed depths.
  void Invalidate() { rooms_below_ = {}; }
  // Whether the hull is right for these limits.
  bool HoldsFor(Limits limits) const {
    const Compute room = std::max(limits.room, kLeastCost);
    return room < rooms_below_ && room >= rooms_from_ &&
           (whole_ || IsClearlyBelow(hull_.back(), limits.down_to));
  }
  // The steps beyond the `best` depth so far, among the `allowed`. They leave out the cost of the `baseline`.
  void Build(const Progress::DepthCosts& remaining, Compute baseline, DepthSet allowed, int best,
             Limits limits);
  const Hull& hull() const { return hull_; }
  // Where so many of the hull's steps lead.
  int DepthAfter(int steps, int best) const { return steps > 0 ? hull_[steps - 1].depth : best; }

 private:
  // A depth whose last items are on a lane costs nothing more, but a hull needs a cost to divide by.
  static constexpr Compute kLeastCost{1e-4F};

  // The hull stays right while the room is at least the first and below the second.
  Compute rooms_from_;
  Compute rooms_below_;
  // The hull goes on to its last step, whatever that yields.
  bool whole_ = true;
  int count_;
  Hull hull_;
  std::array<Worth, kMaxDepths> worth_{};
};

}  // namespace tariff
