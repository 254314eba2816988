#pragma once

#include <functional>

#include "tariff/host/lanes.h"

namespace tariff {

// Lanes whose work happens off the loop, and whose cost is known only by measuring it.
class RealLanes : public Lanes {
 public:
  using Done = std::function<void(Time now, int lane, const BatchResult& result)>;

  int count() const final { return count_; }
  // Before the first Run.
  void ReportTo(Done done) { done_ = std::move(done); }

 protected:
  explicit RealLanes(int count) : count_(count) {}

  // `status` is the ranker's, and decides whether the batch failed.
  void Finished(Time now, int lane, BatchResult result, const absl::Status& status);

 private:
  int count_;
  Done done_;
  Time logged_at_ = kLongAgo;
};

}  // namespace tariff
