#pragma once

#include <algorithm>
#include <utility>

#include "tariff/economy/random.h"
#include "tariff/economy/units.h"

namespace tariff {

// How much of its work for its own region a gateway keeps for the matcher in its thread, which saves a hop.
// The rest goes by capacity, to that matcher too. So keeping nothing always evens the load out, and it keeps
// as much as leaves that matcher no busier than its neighbours.
class OwnMatcher {
 public:
  struct Load {
    // That matcher's requests a second, and what they would be if all went by capacity.
    double rate = 0;
    double fair = 0;
    // Its share of what this gateway sends by capacity.
    double drawn = 0;
    // The region's matchers that take work.
    int matchers = 1;
  };

  bool Keeps() {
    if (++offered_ == kMany && !measured_) share_ = guess_;
    const bool keeps = picks_.Next() < share_;
    kept_ += keeps ? 1 : 0;
    return keeps;
  }
  uint64_t kept() const { return kept_; }

  void Follow(Time now, const Load& load) {
    guess_ = ShareFor(load.drawn * load.matchers, load);
    if (now < since_ + kStep) return;
    const bool many = offered_ >= kMany;
    const double offered = std::exchange(offered_, 0) / Seconds(now - std::exchange(since_, now));
    const bool leapt = offered > kLeap * std::exchange(last_offered_, offered) && many;
    // A load that keeps leaping must still be followed.
    if (leapt && now >= stale_until_ + kLoadsLag) stale_until_ = now + kLoadsLag;
    if (offered <= 0 || load.fair <= 0 || now < stale_until_) return;
    measured_ = true;
    quota_ = std::clamp(quota_ + kGain * (kTolerance - load.rate / load.fair), 0.0, kMostQuota);
    share_ = ShareFor(quota_ * load.fair / offered, load);
  }

 private:
  // The loads come with heartbeats, so a step sees most of the effect of the last.
  static constexpr Duration kStep = FromMillis(250);
  static constexpr double kGain = 0.4;
  // So small an excess costs next to no depth.
  static constexpr double kTolerance = 1.04;
  static constexpr double kMostQuota = 1.2;

  // With fewer requests in a step, a hop costs too little to guess for.
  static constexpr int kMany = 256;
  // After its own rate has risen so many times in a step, the matchers' loads are too low for this long.
  // Going by them would send most work the costly way, just when the thread has least to spare.
  static constexpr double kLeap = 1.5;
  static constexpr Duration kLoadsLag = FromMillis(600);

  // So that `wanted` of its work goes to that matcher in all.
  static double ShareFor(double wanted, const Load& load) {
    return wanted >= 1 ? 1 : wanted > load.drawn ? (wanted - load.drawn) / (1 - load.drawn) : 0;
  }

  EvenSequence picks_{0};
  // What this gateway may send it, as a multiple of its fair load. Other gateways send it some too.
  double quota_ = 1;
  double share_ = 0;
  // The share that is right if each matcher has a gateway as busy as this one.
  double guess_ = 0;
  Time since_ = kLongAgo;
  int offered_ = 0;
  double last_offered_ = 0;
  Time stale_until_ = kLongAgo;
  bool measured_ = false;
  uint64_t kept_ = 0;
};

}  // namespace tariff
