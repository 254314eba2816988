#pragma once

#include <memory>
#include <span>
#include <vector>

#include "tariff/host/job.h"

namespace tariff {

// The jobs on a host, with the sums and lists that spare each event a pass over all of them. Jobs report
// their own changes. The sums are always right, and the lists are right as of the last Update.
class JobQueue {
 public:
  using JobPtr = std::shared_ptr<Job>;
  // A job that has its baseline and more items ready, with what the order of work goes by. These are copies,
  // so that a search reads them from one array.
  struct Optional {
    Job* job = nullptr;
    Job::Rank rank;
    Compute left;
    Compute spare;
    std::optional<Knapsack::Standing> standing;
    bool may_run = false;
  };

  JobQueue() = default;
  JobQueue(const JobQueue&) = delete;
  JobQueue& operator=(const JobQueue&) = delete;
  ~JobQueue();

  // Both update the lists.
  void Add(const JobPtr& job);
  void Remove(Job& job);
  void Update();

  // These three are by deadline.
  std::span<const JobPtr> all() const { return all_; }
  std::span<Job* const> baselines() const { return baselines_; }
  std::span<const Optional> optional() const { return optional_; }
  // Adds the jobs that have come to have a baseline, or to be done or failed, since this was last asked.
  // They come by deadline, and may have left the queue.
  void TakeProgress(std::vector<JobPtr>& jobs);

  size_t size() const { return all_.size(); }
  bool empty() const { return all_.empty(); }
  // What all jobs have left, of their baselines or in all, on top of `other` work.
  Compute BaselineLeft(Compute other = {}) const {
    return Sum(other, &Job::BaselineLeft, tally_.baseline_left);
  }
  Compute Left(Compute other = {}) const { return Sum(other, &Job::Left, tally_.left); }

 private:
  Compute Sum(Compute other, Compute (Job::*part)() const, double running) const;
  void List(Job& job, bool baseline, bool optional);

  Job::Tally tally_;
  std::vector<JobPtr> all_;
  std::vector<Job*> baselines_;
  std::vector<Optional> optional_;
  std::vector<JobPtr> progressed_;
  uint64_t added_ = 0;
};

}  // namespace tariff
