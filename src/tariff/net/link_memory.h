#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>
#include <utility>

namespace tariff {

// What a process's links to other nodes hold for its callers: requests that their sockets have not taken,
// which may have ended long ago, and long answers that are still arriving. For any thread.
class LinkMemory {
 public:
  // One buffer's part of it. Without a `memory` there is no limit.
  class Account {
   public:
    explicit Account(std::shared_ptr<LinkMemory> memory) : memory_(std::move(memory)) {}
    Account(const Account&) = delete;
    ~Account() { Set(0); }

    void Set(size_t bytes) {
      if (!memory_ || bytes == held_) return;
      memory_->holders_ += (bytes > 0 ? 1 : 0) - (held_ > 0 ? 1 : 0);
      memory_->held_ += bytes - std::exchange(held_, bytes);
    }
    bool OverLimit() const { return held_ > 0 && memory_->held_ > memory_->limit_(); }
    // The largest holder always is, and so another need not give way.
    bool AtLeastAverage() const { return held_ > 0 && held_ * memory_->holders_ >= memory_->held_; }

   private:
    const std::shared_ptr<LinkMemory> memory_;
    size_t held_ = 0;
  };

  explicit LinkMemory(std::function<size_t()> limit) : limit_(std::move(limit)) {}

  size_t held() const { return held_; }

 private:
  const std::function<size_t()> limit_;
  std::atomic<size_t> held_ = 0;
  std::atomic<int> holders_ = 0;
};

}  // namespace tariff
