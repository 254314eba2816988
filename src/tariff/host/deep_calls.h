#pragma once

#include <algorithm>

#include "absl/functional/function_ref.h"
#include "tariff/host/job.h"

namespace tariff {

// Starts the deep calls of one-call jobs, during one pass over the baselines. Such a job waits for the meter
// as optional work does, and baselines pass it meanwhile. As its time runs out it aims lower, and in the end
// it runs as a baseline.
class DeepCalls {
 public:
  // Whether the job is dealt with, or else is to run its baseline. A lane is idle. `try_run` returns `now` if
  // it has started the job's call, and otherwise when to try again.
  bool Take(Time now, Job& job, float duty, absl::FunctionRef<Time()> try_run) {
    // The next solution is due in a moment.
    if (!job.aimed()) return true;
    const Time latest_start = job.KeepToTime(now, duty);
    if (latest_start == kNever) return false;
    // Short calls must not keep a long one from the meter.
    const Time ready = retry_at_ == kNever ? try_run() : kNever;
    if (ready != now) retry_at_ = std::min({retry_at_, ready, latest_start});
    return true;
  }
  // When a job that waits is to be looked at again.
  Time retry_at() const { return retry_at_; }

 private:
  Time retry_at_ = kNever;
};

}  // namespace tariff
