#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "tariff/economy/units.h"

namespace tariff {

// Calls `on_stuck`, on a thread of its own, once nobody has called Feed for `longest`. It counts its own
// wake-ups, so that a pause of the whole process is not taken for that.
class Watchdog {
 public:
  Watchdog(Duration longest, std::function<void()> on_stuck)
      : thread_([this, longest, on_stuck = std::move(on_stuck)](const std::stop_token& stop) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any never;
          while (!never.wait_for(lock, stop, kPeriod, [&] { return stop.stop_requested(); })) {
            if (kPeriod * unfed_++ > longest) return on_stuck();
          }
        }) {}

  void Feed() { unfed_ = 0; }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(250);

  std::atomic<int> unfed_ = 0;
  std::jthread thread_;
};

}  // namespace tariff
