#pragma once

#include "tariff/node/host/pause_clock.h"

namespace tariff {

// The processor time that the calling thread has used.
std::chrono::nanoseconds ThreadCpuTime();

// Measures the lane time of what the calling thread does from now on.
class LaneStopwatch {
 public:
  explicit LaneStopwatch(PauseClock& pauses);

  Time started() const { return started_; }
  // Waiting for a processor spends nothing, so a thread that never blocked is charged its processor time. One
  // that did may have waited for an accelerator, and is charged by the wall clock. An accelerator goes on
  // while the process is paused, so pauses are taken off only what is past `limit`.
  Duration Read(Duration limit) const;

 private:
  PauseClock::Watching pauses_;
  int64_t blocked_;
  // These are read last, so that the stopwatch does not time itself.
  Time started_;
  std::chrono::nanoseconds cpu_;
};

}  // namespace tariff
