#pragma once

#include <deque>
#include <vector>

#include "absl/container/btree_map.h"
#include "tariff/host/job.h"

namespace tariff {

// Lets the copies of a request that must stay on one host share a run. Each gets the same replies, by its own
// way. A request is sent again when a host is slow to answer, which is when a second run costs most.
class SharedRuns {
 public:
  // The run for `origin` may be joined until `due`. `copy`: the request has been sent more than once.
  void Open(Time now, const Job::Origin& origin, const wire::Work& work, bool copy, Time due);
  // Null if there is no run of this very request. Otherwise its latest answer, which may be empty so far.
  const wire::Reply* Join(Time now, const Job::Origin& origin, const wire::Work& work, bool copy);
  // Returns the copies that are owed this reply too.
  std::vector<Job::Origin> OnReply(const Job::Origin& origin, const wire::Reply& reply);
  // Forgets the unfinished runs that came by this link, and returns their copies with whether each has had no
  // answer.
  std::vector<std::pair<Job::Origin, bool>> Abandon(LinkId link);

 private:
  struct Run {
    Job::Origin origin;
    // Callers' ids need not be unique.
    size_t fingerprint = 0;
    bool copy = false;
    Time due;
    std::vector<Job::Origin> copies;
    wire::Reply latest;

    bool finished() const { return latest.has_answer() && !latest.provisional(); }
  };

  void Forget(Time now);

  absl::btree_map<uint64_t, Run> runs_;  // by request id
  // Their ids in the order in which they finished, and when each is due.
  std::deque<std::pair<uint64_t, Time>> finished_;
  Time copy_at_ = kLongAgo;
};

}  // namespace tariff
