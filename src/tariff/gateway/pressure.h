#pragma once

#include "tariff/economy/units.h"

namespace tariff {

// The price of Tariff's own processor time on the way to one region's hosts and back.
//
// It follows the *standing* delay: the least time that any recent request and its first answer lay unread,
// summed over the hops. A stall does not raise that, and a queue that never empties does. The price is a
// level, and requests pay it by the rank of their value. Up to 1 it is the share that gets no depth, which
// saves a reply and several wake-ups each. Only beyond that are any refused.
class Pressure {
 public:
  void Add(Time now, Duration transit, Duration deadline);

  // It is 0 once it has had no news for a second.
  float Level(Time now) const { return now - updated_at_ < kWindow ? level_ : 0; }
  // The share of requests to refuse. Some always pass, to show when the shortage is over.
  float Shed(Time now) const;

 private:
  float level_ = 0;
  Time updated_at_ = kLongAgo;
  // As shares of the deadline: the least transit of this interval and of the last, and the standing delay.
  float least_ = 0;
  float least_before_ = 0;
  float standing_ = 0;
};

}  // namespace tariff
