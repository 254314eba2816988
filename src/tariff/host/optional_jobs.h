#pragma once

#include <optional>
#include <span>

#include "tariff/host/job.h"
#include "tariff/host/sliding_list.h"

namespace tariff {

// The jobs that have their baselines and more items ready, by deadline, and which of them runs next.
//
// Short work goes before long work, as far as that leaves the long work its time. Then work whose time is
// running out goes before work of far less worth.
class OptionalJobs {
 public:
  // What the order goes by. These are copies, so that a search reads no job.
  struct Entry {
    Job* job = nullptr;
    Job::Rank rank;
    Compute left;
    Compute spare;
    std::optional<Knapsack::Standing> standing;
    bool may_run = false;
  };
  struct Terms {
    // Short work goes ahead of a job only while that keeps this much spare.
    Compute reserve;
    // A job with less slack is running out of time.
    Compute least_slack;

    bool operator==(const Terms&) const = default;
  };

  std::span<const Entry> entries() const { return entries_.items(); }
  // Adds the job, or takes up its changes.
  void Put(Job& job);
  void Erase(const Job& job);
  // Null if none may run.
  Job* Next(Terms terms);

 private:
  // Of the first entry that does not come before the job.
  size_t PlaceOf(const Job& job);
  float ReachOf(const Entry& entry) const;
  float UrgencyOf(const Entry& entry) const;

  SlidingList<Entry> entries_;
  // For each entry, a figure for each of the two rules. A search passes over those that are too high, many at
  // a time. Only work that is shorter than an entry's reach may go ahead of it. Urgency is a negated yield.
  SlidingList<float> reaches_;
  SlidingList<float> urgencies_;
  Terms terms_;
  // Where the last search ended.
  size_t last_place_ = 0;
};

}  // namespace tariff
