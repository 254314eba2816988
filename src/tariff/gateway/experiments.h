#pragma once

#include <array>

#include "tariff/economy/random.h"
#include "tariff/frame/types.h"
#include "tariff/gateway/guide.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// Takes a few requests' depth out of the market's hands: the holdout's, a trial's, those that explore and
// those to be judged. It does so by rewriting their estimate, so prices still count their cost, and budgets
// and deadlines bind them as any other. A dearer product can outbid them, so matchers also force the depths
// of economy/forced_depth.h.
class Experiments {
 public:
  explicit Experiments(uint64_t seed) : random_(seed) {}

  void Adopt(const Snapshot& snapshot, const PipelinePtr& pipeline);
  // `offered` are the depths that the caller's estimate allows.
  void Assign(const Guide& guidance, DepthSet offered, float mean_value, frame::Work& work);
  // `likely` is the depth that the answer probably names.
  void OnAnswer(const frame::Work& work, const frame::Answer& answer, uint32_t likely = kBaseline);
  uint64_t explored() const { return explored_; }

 private:
  // Each returns whether it has picked the request.
  bool Fix(const Arm& arm, const Guide& guidance, DepthSet offered, float high_bid, frame::Work& work) const;
  bool HoldOut(int depth, const Guide& guidance, DepthSet offered, float high_bid, frame::Work& work);
  // `draw` is from 0 to 1.
  void Explore(const Guide& guidance, DepthSet offered, double draw, float mean_value, frame::Work& work);
  // Chooses the depth, if any, and notes the chance of that choice.
  bool DrawDepth(const Guide& guidance, DepthSet offered, double draw, frame::Bid& bid) const;
  // By depth.
  float JudgedShare(const Guide& guidance) const;
  // What an explorer of `depth` bids at least. An underrated depth would otherwise never be tried.
  Price RaisedBid(int depth);
  // Makes the way to `depth` one step, which gains as much as the best depth would have, or else what
  // `least_bid` takes.
  void Steer(int depth, DepthSet offered, float least_gain, Price least_bid, frame::Work& work) const;

  Random random_;
  PipelinePtr pipeline_;
  std::vector<Compute> costs_;
  // The highest of the policy's floors, and of those and the plan's prices.
  Price floor_;
  Price price_;
  // By depth: how many explorers have lately failed to get it.
  std::vector<float> cuts_;
  // The share of requests that explore. Raised bids may buy as much of the lane time, and this is what is
  // left.
  float exploring_ = 0;
  Compute credit_;
  Compute most_credit_;
  // For the stable arm, and for the candidate's.
  std::array<std::optional<int>, 2> holdout_depths_;
  uint64_t holdout_salt_ = 0;
  // Under a judge, at the policy's figures: what judging each depth once would cost, and an answer's mean
  // cost.
  std::optional<Compute> judging_cost_;
  Compute mean_cost_;
  uint64_t explored_ = 0;
};

}  // namespace tariff
