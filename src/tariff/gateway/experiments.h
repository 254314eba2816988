#pragma once

#include "tariff/economy/random.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/learning.pb.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Takes a few requests' depth out of the market's hands: the holdout's, and those that explore. It does so by
// rewriting their estimate, so prices still count their cost, and budgets and deadlines bind them as any
// other.
class Experiments {
 public:
  explicit Experiments(uint64_t seed) : random_(seed) {}

  void Adopt(const SnapshotPtr& snapshot);
  // `offered` are the depths that the caller's estimate allows.
  void Assign(const wire::Guidance& guidance, DepthSet offered, float mean_value, wire::Work& work);
  uint64_t explored() const { return explored_; }

 private:
  // Makes the way to `depth` one step, which gains as much as the best depth would have.
  void Steer(int depth, float least_gain, wire::Work& work) const;

  Random random_;
  SnapshotPtr snapshot_;
  std::vector<Compute> costs_;
  std::optional<int> holdout_depth_;
  uint64_t explored_ = 0;
};

}  // namespace tariff
