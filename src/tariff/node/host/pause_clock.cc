#include "tariff/node/host/pause_clock.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "tariff/net/loop.h"

namespace tariff {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(10);
// Starting and stopping the timer this often costs about as much as one tick does.
constexpr int kManyWatches = 4;

}  // namespace

PauseClock::Watching::Watching(PauseClock& clock) : clock_(clock) {
  const std::lock_guard lock(clock.mutex_);
  const Time now = Now();
  ++clock.watchers_;
  if (now - clock.counted_from_ > kTick) {
    clock.counted_from_ = now;
    clock.watches_ = 0;
  }
  ++clock.watches_;
  if (!std::exchange(clock.ticking_, true)) {
    clock.seen_at_ = now;
    clock.SetTimer(kTick);
  }
  before_ = clock.Note(now);
}

PauseClock::Watching::~Watching() {
  const std::lock_guard lock(clock_.mutex_);
  --clock_.watchers_;
  if (clock_.watches_ < kManyWatches) clock_.StopIfUnwatched();
}

PauseClock::PauseClock() : timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  if (!timer_) throw std::system_error(errno, std::generic_category(), "timerfd_create");
  thread_ = std::thread([this] {
    for (uint64_t ticks = 0; !closed_;) {
      if (read(timer_.get(), &ticks, sizeof ticks) <= 0) continue;
      const std::lock_guard lock(mutex_);
      Note(Now());
      StopIfUnwatched();
    }
  });
}

PauseClock::~PauseClock() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    // So the thread does not stop the timer that is to wake it.
    ticking_ = false;
    SetTimer(FromMillis(1));
  }
  thread_.join();
}

Duration PauseClock::Read() {
  const std::lock_guard lock(mutex_);
  return Note(Now());
}

Duration PauseClock::Note(Time now) {
  if (const Duration gap = now - std::exchange(seen_at_, now); gap > 2 * kTick) paused_ += gap;
  return paused_;
}

void PauseClock::StopIfUnwatched() {
  if (watchers_ == 0 && std::exchange(ticking_, false)) SetTimer({});
}

void PauseClock::SetTimer(Duration period) const {
  const itimerspec ticks{ToTimespec(period), ToTimespec(period)};
  timerfd_settime(timer_.get(), 0, &ticks, nullptr);
}

}  // namespace tariff
