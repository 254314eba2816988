#include "tariff/host/job_queue.h"

#include <algorithm>
#include <iterator>

namespace tariff {
namespace {

// So few are added up afresh, which is quick and carries no rounding over from jobs that have gone.
constexpr size_t kFewJobs = 32;

}  // namespace

// A lane may still hold one of them.
JobQueue::~JobQueue() {
  for (const JobPtr& job : all_) job->listing_ = {};
}

void JobQueue::Add(const JobPtr& job) {
  job->listing_ = {.tally = &tally_, .rank = {job->due(), added_++}};
  all_.insert(std::ranges::upper_bound(all_, job->rank(), {}, &Job::rank), job);
  tally_.baseline_left += job->BaselineLeft().amount;
  tally_.left += job->Left().amount;
  job->NoteChange();
  Update();
}

void JobQueue::Remove(Job& job) {
  Update();
  List(job, false, false);
  tally_.baseline_left -= job.BaselineLeft().amount;
  tally_.left -= job.Left().amount;
  job.listing_.tally = nullptr;
  all_.erase(std::ranges::lower_bound(all_, job.rank(), {}, &Job::rank));
  // Rounding must not add up for ever.
  if (all_.empty()) tally_.baseline_left = tally_.left = 0;
}

void JobQueue::Update() {
  for (Job* job : tally_.changed) {
    Job::Listing& listing = job->listing_;
    listing.changed = false;
    const bool new_baseline = listing.baseline && job->has_baseline();
    if (new_baseline || job->done() || !job->status().ok()) progressed_.push_back(job->shared_from_this());
    List(*job, !job->has_baseline(), job->has_baseline() && job->ready());
  }
  tally_.changed.clear();
}

Compute JobQueue::Sum(Compute other, Compute (Job::*part)() const, double running) const {
  if (all_.size() > kFewJobs) return other + Compute{static_cast<float>(std::max(running, 0.0))};
  for (const JobPtr& job : all_) other += (*job.*part)();
  return other;
}

void JobQueue::List(Job& job, bool baseline, bool optional) {
  if (std::exchange(job.listing_.baseline, baseline) != baseline) {
    const auto place = std::ranges::lower_bound(baselines_, job.rank(), {}, &Job::rank);
    baseline ? baselines_.insert(place, &job) : baselines_.erase(place);
  }
  const bool listed = std::exchange(job.listing_.optional, optional);
  if (!listed && !optional) return;
  const auto place = std::ranges::lower_bound(optional_, job.rank(), {}, &Optional::rank);
  if (!optional) return static_cast<void>(optional_.erase(place));
  const Optional entry{&job, job.rank(), job.Left(), job.spare(), job.standing(), job.MayRun()};
  *(listed ? place : optional_.emplace(place)) = entry;
}

void JobQueue::TakeProgress(std::vector<JobPtr>& jobs) {
  Update();
  std::ranges::sort(progressed_, {}, &Job::rank);
  std::ranges::move(progressed_, std::back_inserter(jobs));
  progressed_.clear();
}

}  // namespace tariff
