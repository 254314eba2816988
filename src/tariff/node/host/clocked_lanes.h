#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "tariff/host/lanes.h"
#include "tariff/net/loop.h"

namespace tariff {

// Lanes whose work happens off the loop and is timed by the wall clock. Time in which the whole process stood
// still is not lane time: the loop tells, because it misses its own timer.
class ClockedLanes : public Lanes {
 public:
  using Done = std::function<void(Time now, int lane, const BatchResult& result)>;

  int count() const final { return static_cast<int>(busy_.size()); }
  // Before the first Run.
  void ReportTo(Done done) { done_ = std::move(done); }

 protected:
  ClockedLanes(Loop& loop, int count);

  // Stalls are watched for while any lane is busy.
  void SetBusy(Time now, int lane, bool busy);
  // The time from `started` to `ended`, without the process's stalls. A stall's ends are known only roughly,
  // so a batch that met one is given its limit at most.
  Duration RunningTime(Time now, Time started, Time ended, Duration limit);
  // `status` is the ranker's, and decides whether the batch failed.
  void Finished(Time now, int lane, BatchResult result, const absl::Status& status);

 private:
  struct Stall {
    Time from;
    Time to;
  };

  void CheckForStall(Time now);

  Done done_;
  std::vector<bool> busy_;
  int busy_count_ = 0;
  Timer check_;
  Time check_due_;
  std::deque<Stall> stalls_;  // the latest
  Time logged_at_ = kLongAgo;
};

}  // namespace tariff
