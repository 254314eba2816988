#pragma once

#include "absl/functional/function_ref.h"
#include "tariff/cost/paces.h"
#include "tariff/host/job_queue.h"
#include "tariff/host/metered_lanes.h"

namespace tariff {

// The requests on a host, as the knapsack last aimed them, and what they can run on.
struct Workload {
  MeteredLanes& lanes;
  const Paces& paces;
  JobQueue& jobs;
  // The fleet's, and the shortest among the host's products.
  Duration deadline{};
  Duration shortest{};
  // Hears of a ranking that failed to open a stage.
  absl::FunctionRef<void(const Job& job, ScorerKey scorer, const absl::Status& status)> on_failure;
  // Whether baselines that find no lane may interrupt optional work.
  bool preempts = true;
  // Whether a baseline may take the rest of its stage along, if that is brief. It saves the host a call.
  bool joins = false;

  // Whether the job's ready items can be taken. If not, its work has ended.
  bool Open(Job& job) const;
  int BatchItems(ScorerKey scorer) const { return paces.BatchItems(scorer, lanes.batch_items()); }
};

// Both start calls on the idle lanes, and return when to try again if no call ends before.

// One request a call. Baselines go first, by deadline, and interrupt optional work. optional_jobs.h has the
// order of the rest.
Time StartCalls(Time now, const Workload& work);

// Many requests a call. The scorer with the most work ready goes first, unless a stage of another's would
// then miss its own due time. Lane time that the pacer could keep for later is not spent on a thin call that
// has time to fill.
Time StartSharedCalls(Time now, const Workload& work);

// Until then a request's baseline may be cut into more calls than it needs, so that each has room for its
// worst case.
inline Time BaselineMaySpreadUntil(const Job& job) { return job.arrived() + (job.due() - job.arrived()) / 2; }

// Until when a final answer that is `ready` then need not be sent, if the matcher lets it wait.
inline Time AnswerMayWaitUntil(Time ready, const Job& job) {
  // In deadlines: an answer is held no nearer to when it is due.
  constexpr float kHeldAnswersLeave = 0.375F;
  if (!job.hold_after() || ready - job.arrived() < *job.hold_after()) return ready;
  const Time baseline_by = job.write_times().baseline_by;
  const bool first_answer = !job.answered() && (ready <= baseline_by || job.done());
  return std::max(ready, first_answer
                             ? baseline_by
                             : job.due() - FromMillis(Millis(job.pipeline().deadline()) * kHeldAnswersLeave));
}

// The write for an answer that would go `at` this time, if it can wait.
inline Time NextWrite(Time at, const Job& job) {
  const Duration period = job.write_times().period;
  if (period == Duration::zero() || (!job.write_times().young && !job.answered())) return at;
  const Time write(period * ((at.time_since_epoch() + period - Duration(1)) / period));
  const Time latest = job.answered() ? job.due() - period : BaselineMaySpreadUntil(job);
  return write <= latest ? write : at;
}

}  // namespace tariff
