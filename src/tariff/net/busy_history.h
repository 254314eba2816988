#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "tariff/economy/units.h"

namespace tariff {

// Recent readings of one thread's busy time: how long it has run, or been runnable, in all. They tell a
// message that waited for a processor from one that met a stall or a slow network.
class BusyHistory {
 public:
  bool WantsReading(Time now) const { return count_ == 0 || now >= Back(0).at + kStep; }
  void Add(Time now, Duration busy) { readings_[count_++ % readings_.size()] = {now, busy}; }

  // The busy time within the last `span`, rounded up to whole readings.
  Duration Within(Time now, Duration span) const {
    if (count_ == 0) return span;
    const Time from = now - span;
    // Readings are a step apart or more, so none before this one is needed.
    size_t age = std::min<size_t>(std::min(count_, readings_.size()) - 1, span / kStep + 1);
    for (size_t newer = 0; newer < age;) {
      const size_t middle = (newer + age) / 2;
      Back(middle).at <= from ? age = middle : newer = middle + 1;
    }
    const Reading& first = Back(age);
    const Duration busy = std::max(Back(0).busy - first.busy, Duration::zero()) + (now - Back(0).at);
    if (first.at <= from || first.at == now) return std::min(busy, span);
    // Before the oldest reading, it is taken to have been as busy as since.
    return FromSeconds(Seconds(span) * std::min(Seconds(busy) / Seconds(now - first.at), 1.0));
  }

 private:
  struct Reading {
    Time at;
    Duration busy{};
  };
  // A reading costs two system calls, which is then a thousandth of the thread's time at most.
  static constexpr Duration kStep = FromMillis(2);

  const Reading& Back(size_t age) const { return readings_[(count_ - 1 - age) % readings_.size()]; }

  std::array<Reading, 64> readings_{};
  size_t count_ = 0;
};

}  // namespace tariff
