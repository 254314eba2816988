#include "tariff/gateway/experiments.h"

#include <algorithm>

#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

// The holdout bids this many times the mean value, so that no price that others pay stops it.
constexpr float kHoldoutBid = 100;
// Keeps the holdout apart from any other split of users by the same hash.
constexpr uint64_t kHoldoutSalt = 0x686f6c646f7574;

}  // namespace

void Experiments::Adopt(const SnapshotPtr& snapshot) {
  snapshot_ = snapshot;
  costs_ = snapshot->catalog().StatedCosts();
  holdout_depth_ = snapshot->catalog().FindDepth(snapshot->policy().learning().holdout_depth());
}

void Experiments::Assign(const wire::Guidance& guidance, DepthSet offered, float mean_value,
                         wire::Work& work) {
  if (snapshot_->pinned_depth()) return;
  if (holdout_depth_) {
    const uint64_t user = work.request().user_id();
    const uint64_t draw = user != 0 ? Random::Mix(user ^ kHoldoutSalt) : random_.Next();
    if (Random::ToUnit(draw) < snapshot_->policy().learning().holdout_share()) {
      work.mutable_study()->set_holdout(true);
      work.set_value(std::min<float>(kHoldoutBid * mean_value, kMaxValue));
      return Steer(*holdout_depth_, guidance.least_gain(), work);
    }
  }
  offered &= snapshot_->catalog().enabled();
  const double draw = random_.Uniform();
  double sum = 0;
  for (int depth = 0; depth < guidance.explore_size(); ++depth) {
    sum += Has(offered, depth) ? guidance.explore(depth) : 0;
    if (draw >= sum) continue;
    ++explored_;
    work.mutable_study()->set_explored_depth(depth);
    work.mutable_study()->set_propensity(guidance.explore(depth));
    work.set_value(std::max(work.value(), mean_value));
    return Steer(depth, guidance.least_gain(), work);
  }
  if (sum > 0) work.mutable_study()->set_propensity(static_cast<float>(1 - sum));
}

void Experiments::Steer(int depth, float least_gain, wire::Work& work) const {
  const float gain = std::max({std::ranges::max(work.gain()), least_gain, 1 / kMaxQuality});
  std::ranges::fill(*work.mutable_gain(), 0);
  const Compute whole = costs_[depth] - costs_[kBaseline];
  for (; depth != kBaseline; depth = snapshot_->catalog().depths()[depth].parent) {
    // Convex, so that a depth on the way is only where a cut stops.
    const float part = (costs_[depth] - costs_[kBaseline]) / whole;
    work.set_gain(depth, gain * part * part);
  }
}

}  // namespace tariff
