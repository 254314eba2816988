#include "tariff/host/job_queue.h"

#include <algorithm>
#include <functional>

namespace tariff {
namespace {

// Jobs mostly join a list at its end, and leave it near its start.
void Insert(std::vector<Job*>& jobs, Job& job) {
  if (jobs.empty() || jobs.back()->rank() < job.rank()) return jobs.push_back(&job);
  jobs.insert(std::ranges::upper_bound(jobs, job.rank(), {}, &Job::rank), &job);
}

void Erase(std::vector<Job*>& jobs, Job& job) {
  constexpr size_t kShortList = 32;
  jobs.erase(jobs.size() <= kShortList ? std::find(jobs.begin(), jobs.end(), &job)
                                       : std::ranges::lower_bound(jobs, job.rank(), {}, &Job::rank));
}

}  // namespace

// A lane may still hold one of them.
JobQueue::~JobQueue() {
  for (Job* job : all_) std::exchange(job->listing_, {});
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
  if (optional || job.listing_.optional) ListOptional(job, optional);
}

void JobQueue::ListOptional(Job& job, bool optional) {
  const bool listed = std::exchange(job.listing_.optional, optional);
  const Optional entry{&job, job.rank(), job.Left(), job.spare(), job.standing(), job.MayRun()};
  if (optional_.empty() || optional_.back().rank < job.rank()) return optional_.push_back(entry);
  const auto place = std::ranges::lower_bound(optional_, job.rank(), {}, &Optional::rank);
  if (!optional) {
    optional_.erase(place);
  } else if (listed) {
    *place = entry;
  } else {
    optional_.insert(place, entry);
  }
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
