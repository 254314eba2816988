#include "tariff/host/job_queue.h"

#include <algorithm>
#include <functional>

namespace tariff {
namespace {

// A search goes over so many entries before it bisects, which mispredicts half of its branches.
constexpr size_t kNearby = 64;
constexpr size_t kNearEnd = 8;

// Jobs mostly join a list at its end, and leave it near its start.
void Insert(SlidingList<Job*>& list, Job& job) {
  const std::span<Job*> jobs = list.items();
  size_t index = jobs.size();
  while (index > 0 && job.rank() < jobs[index - 1]->rank()) {
    if (--index + kNearEnd > jobs.size()) continue;
    index = std::ranges::upper_bound(jobs.first(index), job.rank(), {}, &Job::rank) - jobs.begin();
    break;
  }
  list.Insert(index, &job);
}

void Erase(SlidingList<Job*>& list, Job& job) {
  const std::span<Job*> jobs = list.items();
  size_t index = 0;
  while (index < kNearby && jobs[index] != &job) ++index;
  if (index == kNearby) index = std::ranges::lower_bound(jobs, job.rank(), {}, &Job::rank) - jobs.begin();
  list.Erase(index);
}

}  // namespace

// A lane may still hold one of them.
JobQueue::~JobQueue() {
  for (Job* job : all()) std::exchange(job->listing_, {});
}

void JobQueue::Add(JobPtr owned) {
  Job& job = *owned;
  job.listing_ = {.tally = &tally_, .rank = {job.due(), added_++}, .self = std::move(owned)};
  Insert(all_, job);
  tally_.baseline_left += job.BaselineLeft().amount;
  tally_.left += job.Left().amount;
  job.NoteChange();
  ListChanged();
}

JobPtr JobQueue::Remove(Job& job) {
  Update();
  List(job, false, false);
  if (job.listing_.progressed) std::erase(progressed_, &job);
  tally_.baseline_left -= job.BaselineLeft().amount;
  tally_.left -= job.Left().amount;
  job.listing_.tally = nullptr;
  Erase(all_, job);
  // Rounding must not add up for ever.
  if (all_.empty()) tally_.baseline_left = tally_.left = 0;
  return std::move(job.listing_.self);
}

inline void JobQueue::List(Job& job, bool baseline, bool optional) {
  if (std::exchange(job.listing_.baseline, baseline) != baseline)
    baseline ? Insert(baselines_, job) : Erase(baselines_, job);
  const bool startable = baseline && (job.MayRun() || job.one_call());
  if (std::exchange(job.listing_.startable, startable) != startable)
    startable ? Insert(startable_, job) : Erase(startable_, job);
  if (optional) optional_.Put(job);
  if (std::exchange(job.listing_.optional, optional) && !optional) optional_.Erase(job);
}

void JobQueue::ListChanged() {
  for (Job* job = tally_.changed; job != nullptr; job = job->listing_.next_changed) {
    Job::Listing& listing = job->listing_;
    listing.changed = false;
    const bool new_baseline = listing.baseline && job->has_baseline();
    if ((new_baseline || job->done() || !job->status().ok()) && !std::exchange(listing.progressed, true)) {
      progressed_.push_back(job);
      progressed_in_order_ = progressed_.size() == 1;
    }
    List(*job, !job->has_baseline(), job->has_baseline() && job->ready());
  }
  tally_.changed = nullptr;
}

Job* JobQueue::TakeFirstProgressed() {
  if (!std::exchange(progressed_in_order_, true)) std::ranges::sort(progressed_, std::greater(), &Job::rank);
  Job* job = progressed_.back();
  progressed_.pop_back();
  job->listing_.progressed = false;
  return job;
}

}  // namespace tariff
