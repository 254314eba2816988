#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff::store {

// Finds out whether a disk hangs, by a small write now and then. A write that fails is no hang.
// One thread may use it at a time.
class DiskWatch {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(2);
  static constexpr Duration kLongestWrite = std::chrono::seconds(8);

  // `write` runs on another thread, and may outlast this object.
  explicit DiskWatch(std::function<void()> write = FlushWorkingFolder) : write_(std::move(write)) {}

  // Starts a write if one is due, and never waits for it.
  void Tick(Time now);
  bool Hangs(Time now) const { return *writing_ && now >= began_at_ + kLongestWrite; }

 private:
  static void FlushWorkingFolder();

  std::function<void()> write_;
  std::shared_ptr<std::atomic<bool>> writing_ = std::make_shared<std::atomic<bool>>(false);
  Time began_at_ = kLongAgo;
};

}  // namespace tariff::store
