#pragma once

#include <array>

#include "tariff/economy/catalog.h"

namespace tariff {

// Learns what a host's calls cost: a fixed part, and lane time for each unit of their items' estimated cost.
// Baselines, which every request has, measure the host as a whole; each scorer's calls measure that scorer
// against it. So a host that turns slow is known to be slow for every scorer at once. Only finished work
// counts, never waiting, so load cannot make it drift.
class Pace {
 public:
  // Unless `calls_cost`, the fixed part is known to be 0.
  explicit Pace(bool calls_cost = false) : calls_cost_(calls_cost) {}

  // Forgets the scorers. `stated` is the policy's figure for each.
  void Reset(std::span<const float> stated, int baseline_scorer);
  // A call that `requests` shared took this long, for items of this estimated cost.
  void Observe(Time now, int scorer, Compute estimated, Duration took, int requests = 1);
  // Work that is thought very slow is never run, and so could never prove otherwise. Such figures lapse.
  void Doubt(Time now);

  float Of(int scorer) const { return stated_[scorer] * host_.factor() * scorers_[scorer].factor(); }
  Compute Fixed(int scorer) const;
  // What one request pays of it, by how many have lately shared a call.
  Compute ShareOfFixed(int scorer) const { return Fixed(scorer) / (1 + companions_[scorer]); }

 private:
  // A Kalman filter on `took = factor * work + fixed`, in which both are steady but for rare jumps. Its state
  // is the factor's logarithm, and the fixed part in milliseconds.
  class Tracker {
   public:
    // Before the first Observe, if there is a fixed part: a guess, which the first call may overturn.
    void GuessFixed(float fixed, float work, float took);
    void Observe(Time now, float work, float took, float noise);
    void Doubt(Time now, float above, Duration after);
    bool fresh() const { return at_ == kLongAgo; }
    float factor() const { return factor_; }
    float fixed() const { return fixed_; }

   private:
    float factor_ = 1;
    float fixed_ = 0;
    float factor_variance_ = 0.05F;
    float fixed_variance_ = 0;
    float covariance_ = 0;
    float surprise_ = 0;
    Time at_ = kLongAgo;
  };

  bool calls_cost_;
  std::array<float, kMaxScorers> stated_{};
  std::array<Tracker, kMaxScorers> scorers_;
  std::array<float, kMaxScorers> companions_{};
  Tracker host_;
  int baseline_scorer_ = 0;
};

}  // namespace tariff
