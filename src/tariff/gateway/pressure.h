#pragma once

#include <array>

#include "tariff/economy/units.h"

namespace tariff {

// The price of Tariff's own processor time on the way to one region's hosts and back.
//
// It follows *transit*: how long requests and their first answers lie unread, summed over the hops. The price
// is a level, which requests pay by the rank of their value. Up to 1 it is the share that gets no depth,
// which saves a reply and most wake-ups. Only beyond that are any refused.
//
// Stalls cause transit too, and shedding does not cure them. So only delay that stands for three intervals
// counts, and much is tolerated. But once it has reached half the deadline, the processors are known to be
// short. There delay leaps within a tenth of a second, so for a while every interval counts, and little is
// tolerated.
class Pressure {
 public:
  void Add(Time now, Duration transit, Duration deadline);

  // It is 0 once it has had no news for a second.
  float Level(Time now) const { return now - updated_at_ < kWindow ? level_ : 0; }
  // The share of requests to refuse. The client library keeps back as many before they come. Some always
  // pass, to show when the shortage is over.
  float Shed(Time now) const;

 private:
  // `mean` is an interval's transit, as a share of the deadline. Returns how far that is above what is
  // tolerated.
  float Excess(Time now, float mean, Duration deadline);

  // The level is `settled_`, and more while there is an excess.
  float level_ = 0;
  float settled_ = 0;
  float usual_ = 0;
  Time updated_at_ = kLongAgo;
  Time calm_since_ = kLongAgo;
  Time collapsed_at_ = kLongAgo;
  float sum_ = 0;
  float count_ = 0;
  std::array<float, 3> means_{};
  size_t intervals_ = 0;
};

}  // namespace tariff
