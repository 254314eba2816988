#pragma once

#include <memory>
#include <span>
#include <vector>

#include "tariff/host/job.h"
#include "tariff/host/optional_jobs.h"
#include "tariff/host/sliding_list.h"

namespace tariff {

// The jobs on a host, with the sums and lists that spare each event a pass over all of them. Jobs report
// their own changes. The sums are always right, and the lists are right as of the last Update.
class JobQueue {
 public:
  JobQueue() = default;
  JobQueue(const JobQueue&) = delete;
  JobQueue& operator=(const JobQueue&) = delete;
  ~JobQueue();

  // The queue owns a job from Add to Remove. Both update the lists.
  void Add(JobPtr owned);
  [[nodiscard]] JobPtr Remove(Job& job);
  void Update() {
    if (tally_.changed != nullptr) ListChanged();
  }

  // These four are by deadline.
  std::span<Job* const> all() const { return all_.items(); }
  std::span<Job* const> baselines() const { return baselines_.items(); }
  // The baselines, but for those that only wait for their lanes.
  std::span<Job* const> startable() const { return startable_.items(); }
  std::span<const OptionalJobs::Entry> optional() const { return optional_.entries(); }
  // The one of those that runs next, or null.
  Job* NextOptional(OptionalJobs::Terms terms) {
    Update();
    return optional_.Next(terms);
  }
  // The next of the queued jobs that have come to have a baseline, or to be done or failed. Null if none has.
  Job* TakeProgressed() { return AnyProgressed() ? TakeFirstProgressed() : nullptr; }
  bool AnyProgressed() {
    Update();
    return !progressed_.empty();
  }

  size_t size() const { return all_.size(); }
  bool empty() const { return all_.empty(); }
  // Whether even the sums over a few jobs are kept up as they change, for a host that asks for them often.
  void UseRunningSums(bool always) { always_running_ = always; }
  // What all jobs have left, of their baselines or in all, on top of `other` work.
  Compute BaselineLeft(Compute other = {}) const {
    return Sum<&Job::BaselineLeft>(other, tally_.baseline_left);
  }
  Compute Left(Compute other = {}) const { return Sum<&Job::Left>(other, tally_.left); }

 private:
  // So few are added up afresh, which is quick and carries no rounding over from jobs that have gone.
  static constexpr size_t kFewJobs = 32;

  template <Compute (Job::*kPart)() const>
  Compute Sum(Compute other, double running) const {
    if (always_running_ || all_.size() > kFewJobs)
      return other + Compute{static_cast<float>(std::max(running, 0.0))};
    for (const Job* job : all()) other += (job->*kPart)();
    return other;
  }
  void ListChanged();
  void List(Job& job, bool baseline, bool optional);
  Job* TakeFirstProgressed();

  Job::Tally tally_;
  SlidingList<Job*> all_;
  SlidingList<Job*> baselines_;
  SlidingList<Job*> startable_;
  OptionalJobs optional_;
  // When they are in order, the earliest deadline comes last.
  std::vector<Job*> progressed_;
  bool progressed_in_order_ = true;
  bool always_running_ = false;
  uint64_t added_ = 0;
};

}  // namespace tariff
