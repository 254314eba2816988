#include "tariff/node/host/pause_clock.h"

#include "tariff/net/loop.h"

namespace tariff {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(10);

}  // namespace

PauseClock::PauseClock()
    : seen_at_(Now()), watcher_([this](const std::stop_token& stop) {
        for (; !stop.stop_requested(); Read()) std::this_thread::sleep_for(kTick);
      }) {}

Duration PauseClock::Read() {
  if (Now() - seen_at_.load() < kTick / 2) return paused_;
  const std::lock_guard lock(mutex_);
  const Time now = Now();
  if (const Duration gap = now - seen_at_.load(); gap > 2 * kTick) paused_ = paused_.load() + gap;
  seen_at_ = now;
  return paused_;
}

}  // namespace tariff
