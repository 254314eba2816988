#pragma once

#include <limits>

#include "tariff/economy/units.h"

namespace tariff {

// What one scorer's calls cost on one host, in milliseconds:
//
//     took = fixed + factor x work,    where work is the items' cost by the policy
//
// A Kalman filter on the logarithm of `factor` and on `fixed`. Both are steady but for rare jumps. It learns
// how much calls scatter, so a rare wild call counts for little, and frequent ones count in full in the mean.
class CallCost {
 public:
  struct Call {
    float work = 0;
    float took = 0;
    // If the figure is stale, a quick call is believed at once, as far down as this.
    float planned = 0;
    // Its lists may have turned full, so a jump upwards is the factor's alone.
    bool fuller = false;
    // It repeats what an earlier call showed of unusual requests.
    bool repeat = false;
  };
  // A call this short is half measurement error.
  static constexpr float kShortCallMs = 0.3F;
  // A call that takes under this share of its forecast overturns a stale figure.
  static constexpr float kQuick = 0.75F;

  explicit CallCost(Time since = kLongAgo) : at_(since), jumped_at_(since) {}

  // Before the first call, if calls have a fixed part: a guess, which that call may overturn.
  void GuessFixed(float fixed, const Call& first);
  void Observe(Time now, const Call& call);
  // Counts as a measurement.
  void Assume(Time now, float factor);
  // For a change of the unit of work.
  void ScaleFactor(float by) { factor_ *= by; }
  void MarkStale() { stale_ = true; }

  bool measured() const { return measured_; }
  bool stale() const { return stale_; }
  // Of the last call, and how long the figures had held by then.
  Time at() const { return at_; }
  Duration held() const { return at_ - jumped_at_; }
  float factor() const { return factor_; }
  float fixed() const { return fixed_; }
  // The shortest call so far, which no stall can have raised.
  float quickest() const { return quickest_; }

 private:
  // Both parts have changed by this factor, and the call that showed it should now take `expected`.
  void Jump(Time now, float by, float expected, float noise);

  float factor_ = 1;
  float fixed_ = 0;
  float factor_variance_ = 0.05F;
  float fixed_variance_ = 0;
  float covariance_ = 0;
  // The mean of the latest errors, in deviations.
  float surprise_ = 0;
  // How far each call's error is from the last one's, as a multiple of the usual noise. A jump adds little.
  float scatter_ = 0;
  float last_error_ = 0;
  float quickest_ = std::numeric_limits<float>::infinity();
  bool measured_ = false;
  bool stale_ = false;
  Time at_;
  Time jumped_at_;
};

}  // namespace tariff
