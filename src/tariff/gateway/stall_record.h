#pragma once

#include "tariff/economy/units.h"

namespace tariff {

// Whether a cell keeps timing out, as on a machine whose time is stolen. One fault says little of the next.
class StallRecord {
 public:
  // `at` is the last timeout of the cell's matchers. Those within a `deadline` are one fault.
  void Note(Time at, Duration deadline) {
    if (at <= last_ + deadline) return;
    if (at < last_ + kMemory) repeated_until_ = at + kMemory;
    last_ = at;
  }
  bool KeepsStalling(Time now) const { return now < repeated_until_; }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(3);

  Time last_ = kLongAgo;
  Time repeated_until_ = kLongAgo;
};

}  // namespace tariff
