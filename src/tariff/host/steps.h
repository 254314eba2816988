#pragma once

#include <optional>
#include <span>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "tariff/economy/hull.h"

namespace tariff {

// What one request's depths are worth, and the hull of those that it can still reach. The knapsack asks for
// that far more often than it changes, so it is kept until Invalidate.
class Steps {
 public:
  // What a depth still costs, or nothing if it is out of reach.
  using CostOf = absl::FunctionRef<std::optional<Compute>(int depth)>;

  explicit Steps(int depths) : worth_(depths), costs_(depths) {}

  std::span<const Worth> worths() const { return worth_; }
  Worth worth(int depth) const { return worth_[depth]; }
  void set_worth(int depth, Worth worth) { worth_[depth] = worth; }
  void AddDepth(Worth worth);

  // After any change of costs, progress or the allowed depths.
  void Invalidate() { costed_ = false; }
  // The steps beyond the `best` depth so far, among the `allowed` that cost at most `room`.
  const Hull& Within(Compute room, DepthSet allowed, int best, CostOf cost_of);
  // Where so many of the steps that were last given lead.
  int DepthAfter(int steps, int best) const { return steps > 0 && hull_ ? (*hull_)[steps - 1].depth : best; }

 private:
  void Recost(DepthSet allowed, int best, CostOf cost_of);

  absl::InlinedVector<Worth, 32> worth_;
  // Of the `reachable_` depths, while `costed_`.
  absl::InlinedVector<Compute, 32> costs_;
  DepthSet reachable_ = 0;
  bool costed_ = false;
  std::optional<Hull> hull_;
  // The hull stays right while the room is at least the first and below the second.
  std::pair<Compute, Compute> hull_rooms_;
};

}  // namespace tariff
