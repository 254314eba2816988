#include "tariff/gateway/experiments.h"

#include <algorithm>
#include <numeric>

#include "tariff/economy/estimate.h"
#include "tariff/learn/sample.h"

namespace tariff {
namespace {

// The holdout and judged requests bid this many times the mean value, so that no price that others pay stops
// them.
constexpr float kHighBid = 100;
constexpr float kCostMemory = 100;
// Keeps the holdout apart from any other split of users by the same hash.
constexpr uint64_t kHoldoutSalt = 0x686f6c646f7574;

}  // namespace

void Experiments::Adopt(const SnapshotPtr& snapshot) {
  snapshot_ = snapshot;
  costs_ = snapshot->catalog().StatedCosts();
  holdout_depth_ = snapshot->catalog().FindDepth(snapshot->policy().learning().holdout_depth());
  judging_cost_.reset();
  const wire::Policy::Learning& settings = snapshot->policy().learning();
  if (const std::optional<int> judge = snapshot->catalog().FindScorer(settings.judge())) {
    const Compute verdict{snapshot->catalog().scorers()[*judge].item_cost_us * 1e-3F *
                          static_cast<float>(settings.judge_items())};
    judging_cost_ =
        std::accumulate(costs_.begin(), costs_.end(), verdict * static_cast<float>(costs_.size()));
  }
}

void Experiments::OnAnswer(const v1::Answer& answer) {
  if (!judging_cost_) return;
  const Compute cost = costs_[snapshot_->catalog().FindDepth(answer.depth()).value_or(kBaseline)];
  mean_cost_ += (cost - mean_cost_) / kCostMemory;
}

float Experiments::JudgedShare(const wire::Guidance& guidance) const {
  const wire::Policy::Learning& settings = snapshot_->policy().learning();
  if (settings.has_frozen_model()) return 0;
  return static_cast<float>(settings.judge_share()) * (mean_cost_ / *judging_cost_) *
         KeptShare(guidance.answer_share(), true);
}

void Experiments::Assign(const wire::Guidance& guidance, DepthSet offered, float mean_value,
                         wire::Work& work) {
  if (snapshot_->pinned_depth()) return;
  const float high_bid = std::min<float>(kHighBid * mean_value, kMaxValue);
  offered &= snapshot_->catalog().enabled();
  if (holdout_depth_ && !Has(offered, *holdout_depth_)) {
    work.mutable_study()->set_outside_holdout(true);
  } else if (holdout_depth_) {
    const uint64_t user = work.request().user_id();
    const uint64_t draw = user != 0 ? Random::Mix(user ^ kHoldoutSalt) : random_.Next();
    if (Random::ToUnit(draw) < snapshot_->policy().learning().holdout_share()) {
      work.mutable_study()->set_holdout(true);
      work.set_value(high_bid);
      return Steer(*holdout_depth_, offered, guidance.least_gain(), work);
    }
  }
  if (!Explore(guidance, offered, work)) return;
  ++explored_;
  work.mutable_study()->set_judge(judging_cost_.has_value());
  work.set_value(judging_cost_ ? high_bid : std::max(work.value(), mean_value));
  Steer(static_cast<int>(work.study().explored_depth()), offered, guidance.least_gain(), work);
}

bool Experiments::Explore(const wire::Guidance& guidance, DepthSet offered, wire::Work& work) {
  const float judged = judging_cost_ ? JudgedShare(guidance) : 0;
  const int depths = judging_cost_ ? work.gain_size() : guidance.explore_size();
  const double draw = random_.Uniform();
  double sum = 0;
  for (int depth = 0; depth < depths; ++depth) {
    if (!Has(offered, depth)) continue;
    const float share = judging_cost_ ? judged : guidance.explore(depth);
    sum += share;
    if (draw >= sum) continue;
    work.mutable_study()->set_explored_depth(depth);
    work.mutable_study()->set_propensity(share);
    return true;
  }
  if (sum > 0) work.mutable_study()->set_propensity(static_cast<float>(1 - sum));
  return false;
}

void Experiments::Steer(int depth, DepthSet offered, float least_gain, wire::Work& work) const {
  const float gain = std::max({std::ranges::max(work.gain()), least_gain, 1 / kMaxQuality});
  std::ranges::fill(*work.mutable_gain(), 0);
  const Compute whole = costs_[depth] - costs_[kBaseline];
  for (; depth != kBaseline; depth = snapshot_->catalog().depths()[depth].parent) {
    if (!Has(offered, depth)) continue;
    // Convex, so that a depth on the way is only where a cut stops.
    const float part = (costs_[depth] - costs_[kBaseline]) / whole;
    work.set_gain(depth, gain * part * part);
  }
}

}  // namespace tariff
