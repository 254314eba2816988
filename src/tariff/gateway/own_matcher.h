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
  };

  bool Keeps() {
    ++offered_;
    const bool keeps = picks_.Next() < share_;
    kept_ += keeps ? 1 : 0;
    return keeps;
  }
  uint64_t kept() const { return kept_; }

  void Follow(Time now, const Load& load) {
    if (now < since_ + kStep) return;
    const double offered = std::exchange(offered_, 0) / Seconds(now - std::exchange(since_, now));
    if (offered <= 0 || load.fair <= 0) return;
    quota_ = std::clamp(quota_ + kGain * (kTolerance - load.rate / load.fair), 0.0, kMostQuota);
    const double wanted = quota_ * load.fair / offered;
    share_ = wanted >= 1 ? 1 : wanted > load.drawn ? (wanted - load.drawn) / (1 - load.drawn) : 0;
  }

 private:
  // The loads come with heartbeats, so a step sees most of the effect of the last.
  static constexpr Duration kStep = FromMillis(250);
  static constexpr double kGain = 0.4;
  // So small an excess costs next to no depth.
  static constexpr double kTolerance = 1.04;
  static constexpr double kMostQuota = 1.2;

  EvenSequence picks_{0};
  // What this gateway may send it, as a multiple of its fair load. Other gateways send it some too.
  double quota_ = 1;
  double share_ = 0;
  Time since_ = kLongAgo;
  int offered_ = 0;
  uint64_t kept_ = 0;
};

}  // namespace tariff
