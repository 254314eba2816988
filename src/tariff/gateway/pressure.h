#pragma once

#include <algorithm>
#include <array>

#include "tariff/economy/units.h"

namespace tariff {

// The price of Tariff's own processor time on the way to one region's hosts and back.
//
// It follows *transit*: how long requests and their first answers lie unread, summed over the hops. The price
// is a level, which requests pay by the rank of their value. Up to 1 it is the share that gets no depth,
// which saves a reply and most wake-ups. Only beyond that are any refused.
//
// Each interval's transit gives a target. The level is that target or its recent mean, whichever is higher.
// Nothing adds up, so gateways that see the same delay agree.
//
// Stalls cause transit too, and shedding does not cure them. So only delay that stands for three intervals
// counts, and much is tolerated. But once it has reached half the deadline, the processors are known to be
// short. There delay leaps within a tenth of a second, so until depth has been back for a second, every
// interval counts and a little delay takes all depth. Refusals always wait for a long delay.
class Pressure {
 public:
  void Add(Time now, Duration transit, Duration deadline);

  // It is 0 once it has had no news for a second.
  float Level(Time now) const { return now - updated_at_ < kWindow ? level_ : 0; }
  // The share of requests to refuse. The client library keeps back as many before they come. Some always
  // pass, to show when the shortage is over.
  float Shed(Time now) const { return std::clamp((Level(now) - 1) / 2, 0.F, 0.95F); }

 private:
  // `mean` is an interval's transit, as a share of the deadline. Below 0 in a calm, which hastens the fall.
  float Target(Time now, float mean, Duration deadline);
  bool Wary(Time now) const;
  // The next `recent_`.
  float Remember(Time now, float target, Duration elapsed) const;

  float level_ = 0;
  // The mean target, lately. While a collapse refuses requests, nearer its peaks.
  float recent_ = 0;
  float usual_ = 0;
  // How many it is the mean of.
  float usual_intervals_ = 0;
  Time updated_at_ = kLongAgo;
  Time collapsed_at_ = kLongAgo;
  Time raised_at_ = kLongAgo;
  float sum_ = 0;
  float count_ = 0;
  std::array<float, 3> means_{};
  size_t intervals_ = 0;
};

}  // namespace tariff
