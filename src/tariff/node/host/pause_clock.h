#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "tariff/economy/units.h"

namespace tariff {

// Adds up the time in which the whole process stood still. A thread that does nothing else tells, by missing
// its own timer. A SIGCONT handler would miss frozen containers and virtual machines.
class PauseClock {
 public:
  PauseClock();

  // For any thread. It is up to 10 ms too much for each pause, and misses those under 20 ms.
  Duration Read();

 private:
  std::atomic<Time> seen_at_;
  std::atomic<Duration> paused_{};
  std::mutex mutex_;
  std::jthread watcher_;
};

}  // namespace tariff
