#include "tariff/node/host/pause_clock.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <system_error>

#include "tariff/net/loop.h"

namespace tariff {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(10);

}  // namespace

PauseClock::Watching::Watching(PauseClock& clock) : clock_(clock) {
  {
    const std::lock_guard lock(clock.mutex_);
    if (clock.watchers_++ == 0) {
      clock.seen_at_ = Now();
      clock.SetTimer(kTick);
    }
  }
  before_ = clock.Read();
}

PauseClock::Watching::~Watching() {
  const std::lock_guard lock(clock_.mutex_);
  if (--clock_.watchers_ == 0) clock_.SetTimer({});
}

PauseClock::PauseClock() : timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  if (!timer_) throw std::system_error(errno, std::generic_category(), "timerfd_create");
  thread_ = std::thread([this] {
    for (uint64_t ticks = 0; !closed_;) {
      if (read(timer_.get(), &ticks, sizeof ticks) > 0) Read();
    }
  });
}

PauseClock::~PauseClock() {
  closed_ = true;
  SetTimer(FromMillis(1));
  thread_.join();
}

Duration PauseClock::Read() {
  const std::lock_guard lock(mutex_);
  const Time now = Now();
  if (const Duration gap = now - std::exchange(seen_at_, now); gap > 2 * kTick) paused_ += gap;
  return paused_;
}

void PauseClock::SetTimer(Duration period) const {
  const itimerspec ticks{ToTimespec(period), ToTimespec(period)};
  timerfd_settime(timer_.get(), 0, &ticks, nullptr);
}

}  // namespace tariff
