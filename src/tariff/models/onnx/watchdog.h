#pragma once

#include <functional>
#include <map>

#include "tariff/economy/units.h"

namespace tariff::models {

// Calls `stop`, on another thread, if this still lives at `when`. No call is under way once it is destroyed.
class Watchdog {
 public:
  using Entries = std::multimap<Time, std::function<void()>>;

  Watchdog(Time when, std::function<void()> stop);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

 private:
  Entries::iterator entry_;
};

}  // namespace tariff::models
