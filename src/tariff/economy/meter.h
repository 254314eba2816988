#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "tariff/economy/units.h"

namespace tariff {

// The most that a lane may spend in any window, as a multiple of its allowance. The meter stays under the
// promise, since an item may overrun.
inline constexpr double kPromisedLimit = 1.05;
inline constexpr double kWindowLimit = 1.046;
// How far a lane may run ahead of that pace. Its work is paid for this long after it ends, at the latest.
inline constexpr Duration kLongestLead = FromMillis(400);
// Each request lets its host count on its allowance for this long. All work must be paid for within such a
// lease, so the allowance of a host that has gone silent can be lent out when the last one ends.
inline constexpr Duration kLease = kLongestLead;
// Where allowances are less than hosts could spend, a silent host's lies idle for one lease, so that is
// short.
inline constexpr Duration kShortLease = FromMillis(120);
// The most that a host may ask for. No run is longer than a window.
constexpr Duration LongestLease(Duration deadline) { return std::min(deadline, kWindow) + kLongestLead; }

constexpr Duration RoundDown(double us) { return Duration(static_cast<int64_t>(std::max(us, 0.0))); }

// The longest run that a rested lane's meter allows.
Duration LongestRun(double allowance, double limit);

// One lane's exact spend over the trailing window. An allowance is a rate: a window may hold `limit` times
// what accrued during it, where `limit` is at most kWindowLimit. So lanes whose allowances fit a budget at
// every instant fit it in every window, however the allowances move. Queries assume that the lane is idle.
class WindowMeter {
 public:
  // Nothing accrues before `opens_at`.
  explicit WindowMeter(Time opens_at = kLongAgo) : opens_at_(opens_at), paid_at_(opens_at) {}

  // `allowance` is a share of the lane's time. A fall takes effect once the work so far is paid for, and by
  // `lapse` at the latest: from then on, past or future, the old allowance may be lent out unasked. It binds
  // in full the windows that start from `asked_at`, which is not after `now`.
  void SetAllowance(Time now, double allowance, Time asked_at, Time lapse);
  void SetAllowance(Time now, double allowance) { SetAllowance(now, allowance, now, kNever); }
  double allowance() const { return allowance_; }
  // From then on, no more than that accrues.
  Time settled_at() const { return std::max(opens_at_, steps_.back().from); }
  // The work may have been done up to `later` after that, so it stays in the window for as much longer.
  void Record(Time start, Duration took, Duration later = {});
  // Now and then, drops the runs that have left the window.
  void Tidy(Time now) {
    if (now >= tidy_at_) Forget(now);
  }
  // In the trailing window.
  Duration Spent(Time now) const;
  // In microseconds, during the window that ends at `end`.
  double Accrued(Time end) const;

  // When a run of `length` from `start` would be over and paid for, and the longest for which that is `by`.
  Time PaidAt(Time start, Duration length) const;
  Duration PaidBy(Time start, Time by) const {
    return RoundDown(Micros(by - std::max(paid_at_, start)) * std::min(pace(), 1.0));
  }
  // The longest run that may start now, up to `at_most`.
  Duration Longest(Time now, double limit, Duration at_most) {
    return at_most <= SureRoom(now, limit) ? std::max(at_most, Duration::zero())
                                           : FindLongest(now, limit, at_most);
  }
  // A time, not before `now`, at which a run of `length` may start.
  Time WhenFits(Time now, double limit, Duration length) {
    return Longest(now, limit, length) == length ? now : FindWhenFits(now, limit, length);
  }
  // The most that could be spent in the coming `span`, in any number of runs.
  Duration Available(Time now, double limit, Duration span);
  // A lower bound on Longest and Available, before their `at_most` and `span`, that examines no window.
  // Every window to come accrues at least the least allowance, and holds no more of the past than this one.
  Duration SureRoom(Time now, double limit) const {
    if (now < sure_from_) return {};
    return RoundDown(std::min(limit * least_accrued_ - spare_ - Micros(spent_), LeadLeft(now)) - 1);
  }
  // How many windows those three queries have examined so far, which is what they cost.
  int64_t examined() const { return examined_; }

 private:
  struct Run {
    Time start;
    Time end;
    // All that was recorded, up to its end.
    Duration total{};
  };
  struct Step {
    Time from;
    double allowance = 0;
    Time asked_at;
  };
  // In microseconds: the window that ends `after` from now has this much `room` for new work.
  struct Corner {
    double after = 0;
    double room = 0;
  };
  // Accrued is linear from one bend to the next, where it may also drop.
  struct Bend {
    Time at;
    double accrued = 0;
  };

  void Forget(Time now);
  void OnStepsChanged();
  void FindBends();
  Duration FindLongest(Time now, double limit, Duration at_most);
  // For a run that does not fit now.
  Time FindWhenFits(Time now, double limit, Duration length);
  // The windows that end from `end` until the result each accrue `least` or more. The first accrues
  // `accrued`.
  Time AccruesUntil(Time end, double accrued, double least) const;
  // Room is linear between corners. Visits them in order, each with the one before it. `visit` returns the
  // room that is enough for it, and corners that are sure to have as much are skipped, as are those between
  // the first and `skip_to`.
  template <class Visit>
  void Walk(Time now, double limit, Visit visit, Time skip_to);
  // Under a steady allowance room only grows, and no faster than the clock runs. This then finds by bisection
  // a late corner of those, all at the start, that `may_skip`.
  template <class Predicate>
  Time SkipTo(Time now, double limit, Predicate may_skip);
  double pace() const { return kWindowLimit * allowance(); }
  // In microseconds of lane time: how much further the lane may run ahead of its pace.
  double LeadLeft(Time now) const {
    return pace() * Micros(kLongestLead - std::clamp(paid_at_ - now, Duration::zero(), kLongestLead));
  }

  Time opens_at_;
  // When the work so far would have ended, had it run at the pace.
  Time paid_at_;
  std::vector<Step> steps_ = {{kLongAgo, 0, kLongAgo}};
  // Those of `steps_`, in order.
  std::vector<Bend> bends_;
  std::deque<Run> runs_;
  Duration spent_{};
  // No runs overlap after this.
  Time overlap_until_ = kLongAgo;
  Time tidy_at_ = kLongAgo;
  // These four follow from `steps_`: the last allowance; in microseconds, the least that a window accrues and
  // the room that is kept for rounding; and the end of the first window that the steps cover.
  double allowance_ = 0;
  double least_accrued_ = 0;
  double spare_ = 0;
  Time sure_from_ = kNever;
  int64_t examined_ = 0;
};

// The depth of a pacer's bucket, as milliseconds of allowance. It bounds how far optional work can take the
// mean over ten seconds past the allowance. A small allowance gets more, so that long work still fits.
constexpr float BucketMs(float allowance) { return 35 + 55 * (1 - allowance); }

// Spreads a lane's allowance evenly over time, so that its window always has room for baselines. It is a
// token bucket: the long-run mean of work that obeys it is at most the allowance.
class Pacer {
 public:
  void SetDeadline(Duration deadline);
  // Whether to keep as much debt as would take ten seconds past 1.01. Depth returns sooner after an overload
  // if that is forgiven.
  void KeepDebts(bool keep);
  void SetAllowance(Time now, double allowance);
  void Record(Time start, Duration took) {
    balance_ms_ = std::max(BalanceMs(start) - (1 - allowance_) * Micros(took) * 1e-3, lowest_ms_);
    at_ = start + took;
  }

  // Lane time in hand; negative after baselines have overdrawn it.
  Compute Balance(Time now) const { return {static_cast<float>(BalanceMs(now))}; }
  Compute capacity() const { return {static_cast<float>(capacity_ms_)}; }
  // What the balance lacks of being full. A full bucket wastes allowance. It leaves out what only KeepDebts
  // keeps: that holds up no baseline, and a host that seemed busy for it would get none.
  Compute Deficit(Time now) const;
  // From 0 to 1: the debt beyond what a few baselines cause.
  float Overdrawn(Time now) const;
  // The longest run that may start now, up to `at_most`.
  Duration Longest(Time now, Duration at_most) const;
  // When to start a run of `length`, or as much of it as is worth a wake-up.
  Time WhenReady(Time now, Duration length) const;

 private:
  double BalanceMs(Time now) const {
    return std::min(capacity_ms_, balance_ms_ + allowance_ * Micros(now - at_) * 1e-3);
  }
  double LowestMs(double allowance) const;

  double allowance_ = 0;
  double balance_ms_ = 0;
  Time at_;
  double debts_kept_ = 1;
  bool keeps_debts_ = false;
  // The balance stays between these.
  double capacity_ms_ = 0;
  double lowest_ms_ = LowestMs(0);
};

}  // namespace tariff
