#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>

#include "tariff/economy/units.h"

namespace tariff::models {

// Lanes wait for a server here and not in its own queue, where the wait would pass for the model's cost.
class ServerTurns {
 public:
  // Waits a moment for the server to have fewer than `most` calls. If it returns true, End must follow.
  [[nodiscard]] bool Take(const std::string& server, int most) {
    std::unique_lock lock(mutex_);
    int& calls = calls_[server];
    if (!ended_.wait_for(lock, kLongestWait, [&] { return calls < most; })) return false;
    ++calls;
    return true;
  }

  void End(const std::string& server) {
    const std::lock_guard lock(mutex_);
    --calls_[server];
    ended_.notify_all();
  }

 private:
  // A baseline may need the lane.
  static constexpr Duration kLongestWait = FromMillis(5);

  std::mutex mutex_;
  std::condition_variable ended_;
  std::map<std::string, int> calls_;  // under `mutex_`
};

}  // namespace tariff::models
