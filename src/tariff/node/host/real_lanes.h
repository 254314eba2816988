#pragma once

#include <atomic>
#include <functional>

#include "tariff/host/lanes.h"

namespace tariff {

// What came of a call. Each slice ends where its scoring did, and `took` is the lane time of them all.
struct CallOutcome {
  explicit CallOutcome(const Call& call);

  void Fail(const absl::Status& status);

  absl::InlinedVector<Slice, 1> slices;
  // Whether that holds even for a slice that failed. Otherwise none of its items counts.
  bool ends_at_failure = false;
  // The ranker died under the call, or never ended it.
  bool lost = false;
  // As in BatchResult.
  bool unsent = false;
  // For the first so many slices, how many items came back.
  absl::InlinedVector<int, 1> returned;
  Time started;
  Time ended;
  Duration took{};
};

// Lanes whose work happens off the loop, and whose cost is known only by measuring it.
class RealLanes : public Lanes {
 public:
  using Done = std::function<void(int lane, const CallResult& result)>;

  int count() const final { return count_; }
  // Since when the oldest call has run that only the end of the process can stop. kNever without one.
  virtual Time InRankerSince() const { return kNever; }
  // Before the first Run. Lanes may call it from their own threads, several at once.
  void ReportTo(Done done) { done_ = std::move(done); }

 protected:
  explicit RealLanes(int count) : count_(count) {}

  // Divides the call's time among its requests, and reports it.
  void Finished(int lane, const CallOutcome& outcome);

 private:
  void Blame(const absl::Status& status, BatchResult& result);

  int count_;
  Done done_;
  std::atomic<Time> logged_at_ = kLongAgo;
};

}  // namespace tariff
