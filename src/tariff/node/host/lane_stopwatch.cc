#include "tariff/node/host/lane_stopwatch.h"

#include <sys/resource.h>

#include <algorithm>
#include <ctime>

#include "tariff/net/loop.h"

namespace tariff {
namespace {

// The two clocks are read one after the other.
constexpr Duration kReadingError{2};

// How often the calling thread has waited for anything but a processor.
int64_t TimesBlocked() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace

std::chrono::nanoseconds ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

LaneStopwatch::LaneStopwatch(PauseClock& pauses)
    : pauses_(pauses), blocked_(TimesBlocked()), started_(Now()), cpu_(ThreadCpuTime()) {}

Duration LaneStopwatch::Read(Duration limit) const {
  const Duration cpu = std::max(std::chrono::round<Duration>(ThreadCpuTime() - cpu_), Duration(1));
  const Duration wall = Now() - started_;
  // A thread that had the processor throughout need not ask why it lost it.
  if (wall - cpu <= kReadingError || TimesBlocked() == blocked_) return std::min(wall, cpu);
  return std::min(wall, std::max({cpu, limit, wall - pauses_.Paused()}));
}

}  // namespace tariff
