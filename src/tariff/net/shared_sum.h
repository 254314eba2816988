#pragma once

#include <atomic>
#include <cstddef>
#include <cstdlib>
#include <memory>
#include <utility>

namespace tariff {

// One thread's part of a count of bytes that several keep together. Each tells the others only of changes
// beyond a step, because a shared write for each request would cost more than the request.
class SharedSum {
 public:
  using Total = std::shared_ptr<std::atomic<size_t>>;
  static constexpr ptrdiff_t kStep = 256 << 10;

  static Total NewTotal() { return std::make_shared<std::atomic<size_t>>(); }

  explicit SharedSum(Total total) : total_(std::move(total)) {}

  void Add(ptrdiff_t change) {
    own_ += change;
    if (std::abs(static_cast<ptrdiff_t>(own_ - told_)) < kStep) return;
    total_->fetch_add(own_ - told_, std::memory_order_relaxed);
    told_ = own_;
  }
  size_t own() const { return own_; }
  // Within a step for each other thread.
  size_t total() const { return total_->load(std::memory_order_relaxed) - told_ + own_; }

 private:
  Total total_;
  size_t own_ = 0;
  size_t told_ = 0;
};

}  // namespace tariff
