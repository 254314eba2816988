#pragma once

#include "tariff/economy/units.h"

namespace tariff {

// A call that cannot be stopped may turn ten times slower without warning, so a lane's window keeps room for
// that. The room is allowance left unspent and grows with the call, while short calls waste their fixed part.
// Calls are held to the length at which the two lose least: see journal/overruns.md.
// Until Plan is called, it keeps no room.
class Headroom {
 public:
  // At most `busiest` of the `lanes` run at once beside optional work. A call costs `fixed` beyond its items.
  void Plan(double allowance, int lanes, int busiest, Duration fixed);
  void OnOptionalCall(Time now) { optional_at_ = now; }
  void OnCallEnd(Time now, Duration expected, Duration took);

  // Baselines alone may fill a window, so they wait for the room only until then, just after optional work.
  Time BaselinesWaitUntil() const;
  Duration longest_call() const { return longest_call_; }
  // Baselines that have waited for the room must not then share a call too long for it. In lasting overload
  // there is no room anyway.
  Duration LongestShared(Time now) const { return now < optional_at_ + kWindow ? longest_call_ : kWindow; }
  // The share of its allowance at which a lane is paced, so that the room is usually there.
  double paced() const { return paced_; }
  // A call is cut to what its window could hold this many times over.
  double Slowdown(Time now, bool optional) const;
  // The run that must fit in the window before a call of `length` starts.
  Duration Room(Time now, Duration length, bool optional) const;

 private:
  double Feared(Time now, bool optional) const;

  Duration longest_call_ = kWindow;
  double paced_ = 1;
  double feared_ = 1;
  Duration most_room_ = kWindow;
  Time optional_at_ = kLongAgo;
  // Calls have run over. Until then others may too, by as many times or for as long.
  struct {
    Time until = kLongAgo;
    double times = 1;
    Duration length{};
  } seen_;
};

}  // namespace tariff
