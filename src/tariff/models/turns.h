#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>

#include "tariff/disk/descriptor.h"
#include "tariff/economy/units.h"

namespace tariff::models {

// The calls of a server's failed batch would be retried together, and be batched again. So the lanes of all
// hosts that share a server retry in turn, and other calls wait meanwhile.
//
// The turn is a lease, so a holder that is paused or hangs keeps nobody waiting. It is made of abstract
// sockets' names, one for each tick of the steady clock. They have the same reach as a loopback address.
class RetryLease {
 public:
  static constexpr Duration kTick = FromMillis(20);
  static constexpr Duration kLongest = FromMillis(250);

  explicit RetryLease(std::string server) : server_(std::move(server)) {}

  // Takes or renews it for `length`, up to the longest, and to the end of that tick. False if another has it.
  [[nodiscard]] bool Hold(Time now, Duration length);
  void Release() { ticks_.clear(); }

  static bool IsHeld(const std::string& server, Time now);

 private:
  std::string server_;
  std::map<int64_t, Descriptor> ticks_;
};

// Lanes wait for a server here and not in its own queue, where the wait would pass for the model's cost.
class ServerTurns {
 public:
  // Waits a moment for the server to have fewer than `most` calls. If it returns true, End must follow.
  [[nodiscard]] bool Take(const std::string& server, int most);
  void End(const std::string& server);

 private:
  std::mutex mutex_;
  std::condition_variable ended_;
  std::map<std::string, int> calls_;  // under `mutex_`
};

}  // namespace tariff::models
