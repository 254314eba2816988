#include "fennel/emulated_host.h"

namespace fennel {

using tariff::Time;

// A process that wakes later than this was paused, and so were its lanes.
constexpr tariff::Duration kLeastPause = std::chrono::milliseconds(5);

tariff::Host& EmulatedHost::At(Time now) {
  const bool any_ended = lanes_.NextFinish() <= now;
  const Time awake_until = any_ended ? std::min(now - kLeastPause, NextWake()) + kLeastPause : now;
  for (Time ends = lanes_.NextFinish(); ends <= now; ends = lanes_.NextFinish()) {
    latest_ = ends <= awake_until ? std::max(latest_, ends) : now;
    if (const auto finished = lanes_.TakeFinished(now))
      host_->OnCallDone(latest_, finished->lane, finished->result);
  }
  latest_ = now;
  return *host_;
}

void EmulatedHost::OnWake(Time now) {
  if (At(now).NextWake() <= now) host_->OnWake(now);
}

}  // namespace fennel
