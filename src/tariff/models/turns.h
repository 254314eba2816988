#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>

#include "absl/cleanup/cleanup.h"

namespace tariff::models {

// Lanes wait for a server here and not in its own queue, where the wait would pass for the model's cost.
class ServerTurns {
 public:
  // Blocks until the server has fewer than `most` calls. The turn lasts as long as the result.
  [[nodiscard]] auto Take(const std::string& server, int most) {
    std::unique_lock lock(mutex_);
    int& calls = calls_[server];
    ended_.wait(lock, [&] { return calls < most; });
    ++calls;
    return absl::Cleanup([this, &calls] {
      const std::lock_guard held(mutex_);
      --calls;
      ended_.notify_all();
    });
  }

 private:
  std::mutex mutex_;
  std::condition_variable ended_;
  std::map<std::string, int> calls_;  // under `mutex_`
};

}  // namespace tariff::models
