#include "tariff/gateway/experiments.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "tariff/economy/estimate.h"
#include "tariff/economy/forced_depth.h"
#include "tariff/economy/product_salt.h"
#include "tariff/learn/sample.h"

namespace tariff {
namespace {

// The holdout and judged requests bid this many times the mean value, and the floor, so that no price that
// others pay stops them.
constexpr float kHighBid = 100;
// A request of almost no value gets a little more, so that its gain stays within bounds.
constexpr float kMostGainFactor = 1000 * kHighBid;
// After this many cuts a depth's explorers bid twice the price, and twice that for each further `kDoubling`.
constexpr float kPatience = 8;
constexpr float kDoubling = 4;
constexpr float kMostCuts = kPatience + 5 * kDoubling;
// The cuts that are forgotten for each explorer that gets its depth.
constexpr float kRelief = 0.125F;
constexpr float kCostMemory = 100;
// Keeps the holdout apart from any other split of users by the same hash.
constexpr uint64_t kHoldoutSalt = 0x686f6c646f7574;

float HighBid(float mean_value) { return std::min<float>(kHighBid * mean_value, kMaxValue); }

// Comes before a bid replaces the value or the gains.
void KeepTrueWorth(frame::Work& work) {
  for (const float gain : work.bid.gain) work.bid.study.Edit().add_true_worth(work.bid.value * gain);
}

}  // namespace

void Experiments::Adopt(const Snapshot& snapshot, const PipelinePtr& pipeline) {
  floor_ = {};
  for (const wire::Policy::PriceFloor& floor : snapshot.policy().price_floors())
    floor_ = std::max(floor_, Price{static_cast<float>(floor.price())});
  price_ = floor_;
  for (const wire::Plan::Region& region : snapshot.plan().regions())
    price_ = std::max(price_, Price{static_cast<float>(region.price())});
  if (pipeline_ == pipeline) return;
  if (!pipeline_ || pipeline_->id() != pipeline->id()) cuts_.assign(pipeline->catalog().depth_count(), 0);
  pipeline_ = pipeline;
  holdout_salt_ = kHoldoutSalt ^ SaltOf(pipeline->product());
  costs_ = pipeline->catalog().StatedCosts();
  most_credit_ = std::ranges::max(costs_) * 2;
  holdout_depths_ = {HoldoutDepth(*pipeline, false), HoldoutDepth(*pipeline, true)};
  judging_cost_.reset();
  const wire::Policy::Learning& settings = pipeline->learning();
  if (const std::optional<int> judge = pipeline->catalog().FindScorer(settings.judge())) {
    const Compute verdict{pipeline->catalog().scorers()[*judge].item_cost_us * 1e-3F *
                          static_cast<float>(settings.judge_items())};
    judging_cost_ =
        std::accumulate(costs_.begin(), costs_.end(), verdict * static_cast<float>(costs_.size()));
  }
}

void Experiments::OnAnswer(const frame::Work& work, const frame::Answer& answer, uint32_t likely) {
  if (!work.bid.propensity && !judging_cost_) return;
  const Catalog& catalog = pipeline_->SeenBy(work.bid.study->candidate());
  const bool as_likely =
      likely < costs_.size() && !answer.depth.empty() && catalog.depths()[likely].name == answer.depth;
  const int served =
      as_likely ? static_cast<int>(likely) : catalog.FindDepth(answer.depth).value_or(kBaseline);
  mean_cost_ += (costs_[served] - mean_cost_) / kCostMemory;
  credit_ = std::min(credit_ + costs_[served] * exploring_, most_credit_);
  if (const uint32_t depth = work.bid.study->explored_depth(); depth != kBaseline && depth < cuts_.size())
    cuts_[depth] = std::clamp(cuts_[depth] + (std::cmp_equal(served, depth) ? -kRelief : 1), 0.F, kMostCuts);
}

Price Experiments::RaisedBid(int depth) {
  const Compute cost = costs_[depth] - costs_[kBaseline];
  if (cuts_[depth] < kPatience || credit_ < cost) return {};
  credit_ -= cost;
  return price_ * std::exp2(1 + (cuts_[depth] - kPatience) / kDoubling);
}

float Experiments::JudgedShare(const Guide& guidance) const {
  const wire::Policy::Learning& settings = pipeline_->learning();
  if (settings.has_frozen_model()) return 0;
  // The share bounds both the lane time that is judged and the requests.
  const float by_depth = std::min(mean_cost_ / *judging_cost_, 1 / static_cast<float>(costs_.size()));
  return static_cast<float>(settings.judge_share()) * by_depth * KeptShare(guidance->answer_share(), true);
}

void Experiments::Assign(const Guide& guidance, DepthSet offered, float mean_value, frame::Work& work) {
  if (pipeline_->pinned_depth()) return;
  offered &= pipeline_->catalog().enabled();
  if (pipeline_->staged() &&
      Fix(pipeline_->arm(work.bid.study->candidate()), guidance, offered, HighBid(mean_value), work))
    return;
  const std::optional<int>& holdout = holdout_depths_[work.bid.study->candidate() ? 1 : 0];
  if (holdout && HoldOut(*holdout, guidance, offered, HighBid(mean_value), work)) return;
  exploring_ = guidance.exploring();
  const double draw = random_.Uniform();
  const double share = guidance.ExploringAmong(offered);
  if (judging_cost_ || draw < share) return Explore(guidance, offered, draw, mean_value, work);
  if (share > 0) work.bid.propensity = static_cast<float>(1 - share);
}

bool Experiments::HoldOut(int depth, const Guide& guidance, DepthSet offered, float high_bid,
                          frame::Work& work) {
  if (!Has(offered, depth)) {
    work.bid.study.Edit().set_outside_holdout(true);
    return false;
  }
  if (!(PlaceOfUser(work.request.user_id, holdout_salt_, random_) < pipeline_->learning().holdout_share()))
    return false;
  work.bid.study.Edit().set_holdout(true);
  KeepTrueWorth(work);
  work.bid.value = high_bid;
  Steer(depth, offered, guidance->least_gain(), floor_ * kHighBid, work);
  return true;
}

void Experiments::Explore(const Guide& guidance, DepthSet offered, double draw, float mean_value,
                          frame::Work& work) {
  if (!DrawDepth(guidance, offered, draw, work.bid)) return;
  ++explored_;
  KeepTrueWorth(work);
  work.bid.study.Edit().set_judge(judging_cost_.has_value());
  work.bid.value = judging_cost_ ? HighBid(mean_value) : std::max(work.bid.value, mean_value);
  const auto depth = static_cast<int>(work.bid.study->explored_depth());
  Steer(depth, offered, guidance->least_gain(), judging_cost_ ? floor_ * kHighBid : RaisedBid(depth), work);
}

// The bid is in the gain, so that both arms are still refused and shed by their own values.
bool Experiments::Fix(const Arm& arm, const Guide& guidance, DepthSet offered, float high_bid,
                      frame::Work& work) const {
  if (!arm.fixed_depth) return false;
  work.bid.study.Edit().set_outside_holdout(true);
  // Only a pin overrides a caller's estimate.
  if (arm.on_trial && !Has(offered, *arm.fixed_depth)) return true;
  KeepTrueWorth(work);
  std::array<float, kMaxDepths> own{};
  if (arm.on_trial) std::ranges::copy(work.bid.gain, own.begin());
  const float bid = high_bid > 0 ? std::max(high_bid, kHighBid * work.bid.value) : kHighBid;
  work.bid.value = std::max(work.bid.value, bid / kMostGainFactor);
  work.bid.study.Edit().set_explored_depth(*arm.fixed_depth);
  Steer(*arm.fixed_depth, arm.on_trial ? offered : arm.catalog.enabled(), guidance->least_gain(), floor_,
        work);
  // Where the model on trial cannot be had, the request buys what it would have.
  for (int depth = 0; depth < std::ssize(work.bid.gain); ++depth) {
    const bool steered = !arm.on_trial || depth == arm.fixed_depth;
    work.bid.gain[depth] =
        steered ? std::min(work.bid.gain[depth] * bid / work.bid.value, kMaxQuality) : own[depth];
  }
  return true;
}

bool Experiments::DrawDepth(const Guide& guidance, DepthSet offered, double draw, frame::Bid& bid) const {
  const float judged = judging_cost_ ? JudgedShare(guidance) : 0;
  const int depths = judging_cost_ ? static_cast<int>(bid.gain.size()) : guidance->explore_size();
  double sum = 0;
  for (int depth = 0; depth < depths; ++depth) {
    if (!Has(offered, depth)) continue;
    const float share = judging_cost_ ? judged : guidance->explore(depth);
    sum += share;
    if (draw >= sum) continue;
    bid.study.Edit().set_explored_depth(depth);
    bid.propensity = share;
    return true;
  }
  if (sum > 0) bid.propensity = static_cast<float>(1 - sum);
  return false;
}

void Experiments::Steer(int depth, DepthSet offered, float least_gain, Price least_bid,
                        frame::Work& work) const {
  const Compute whole = costs_[depth] - costs_[kBaseline];
  const float bid =
      work.bid.value > 0 ? std::min((least_bid * whole).amount / work.bid.value, kMaxQuality) : 0;
  const float gain = std::max({std::ranges::max(work.bid.gain), least_gain, bid, 1 / kMaxQuality});
  std::ranges::fill(work.bid.gain, 0);
  for (; depth != kBaseline; depth = pipeline_->catalog().depths()[depth].parent) {
    if (!Has(offered, depth)) continue;
    // Convex, so that a depth on the way is only where a cut stops.
    const float part = (costs_[depth] - costs_[kBaseline]) / whole;
    work.bid.gain[depth] = gain * part * part;
  }
}

}  // namespace tariff
