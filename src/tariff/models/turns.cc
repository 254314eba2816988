#include "tariff/models/turns.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>

#include "absl/strings/str_cat.h"

namespace tariff::models {
namespace {

// A baseline may need the lane.
constexpr Duration kLongestWait = FromMillis(5);

int64_t TickOf(Time time) { return time.time_since_epoch() / RetryLease::kTick; }

Descriptor NewSocket() { return Descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

sockaddr_un NameOf(const std::string& server, int64_t tick) {
  sockaddr_un name{.sun_family = AF_UNIX, .sun_path = {}};
  absl::StrCat("tariff-retry ", tick, " ", server).copy(name.sun_path + 1, sizeof(name.sun_path) - 1);
  return name;
}

}  // namespace

bool RetryLease::Hold(Time now, Duration length) {
  ticks_.erase(ticks_.begin(), ticks_.lower_bound(TickOf(now)));
  for (int64_t tick = TickOf(now); tick <= TickOf(now + std::min(length, kLongest)); ++tick) {
    if (ticks_.contains(tick)) continue;
    const Descriptor& held = ticks_[tick] = NewSocket();
    const sockaddr_un name = NameOf(server_, tick);
    if (bind(held.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0 &&
        errno == EADDRINUSE) {
      Release();
      return false;
    }
  }
  return true;
}

bool RetryLease::IsHeld(const std::string& server, Time now) {
  const sockaddr_un name = NameOf(server, TickOf(now));
  return connect(NewSocket().get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) == 0;
}

bool ServerTurns::Take(const std::string& server, int most) {
  std::unique_lock lock(mutex_);
  int& calls = calls_[server];
  if (!ended_.wait_for(lock, kLongestWait, [&] { return calls < most; })) return false;
  ++calls;
  return true;
}

void ServerTurns::End(const std::string& server) {
  const std::lock_guard lock(mutex_);
  --calls_[server];
  ended_.notify_all();
}

}  // namespace tariff::models
