#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <utility>

#include "tariff/net/shared_sum.h"

namespace tariff {

// Shares a fixed amount of memory among connections' requests in flight, by dynamic thresholds (Choudhury and
// Hahne): a connection may hold four times what is still free. So one alone can use most of it, and however
// many flood it, a newcomer finds room.
class RequestMemory {
 public:
  struct Pool {
    size_t bytes = 0;
    SharedSum held;
    size_t refusals = 0;
  };
  struct Share {
    std::shared_ptr<Pool> pool;
    size_t held = 0;
  };

  // One call's part of its connection's share. What it still holds is returned when it is dropped.
  class Account {
   public:
    explicit Account(std::shared_ptr<Share> share) : share_(std::move(share)) {}
    Account(Account&& other) noexcept : share_(other.share_), held_(std::exchange(other.held_, 0)) {}
    ~Account() { Move(-held_); }

    // For one request whose message has this size. False if it must be refused.
    bool Take(size_t message_bytes) {
      const bool fits = Fits(message_bytes + kRequestBytes);
      fits ? Move(message_bytes + kRequestBytes) : static_cast<void>(++share_->pool->refusals);
      return fits;
    }
    void Return(size_t message_bytes) { Move(-(message_bytes + kRequestBytes)); }
    // Another account of this connection, which holds that much for optional depth. Null if it may not. It
    // leaves half of the memory, so that depth goes before any request is refused.
    std::shared_ptr<Account> Branch(size_t bytes) const {
      const Pool& pool = *share_->pool;
      if (pool.held.total() + bytes > pool.bytes / 2) return nullptr;
      auto branch = std::make_shared<Account>(share_);
      branch->Move(bytes);
      return branch;
    }

   private:
    bool Fits(size_t bytes) const {
      const Pool& pool = *share_->pool;
      const size_t free = pool.bytes - std::min(pool.bytes, pool.held.total());
      return bytes <= free && share_->held + bytes <= kTimesFree * (free - bytes);
    }
    // Unsigned, so a negated amount wraps round to a return.
    void Move(size_t bytes) {
      held_ += bytes;
      share_->held += bytes;
      share_->pool->held.Add(static_cast<ptrdiff_t>(bytes));
    }

    const std::shared_ptr<Share> share_;
    size_t held_ = 0;
  };

  // Other threads' requests count in `total` too.
  explicit RequestMemory(size_t bytes, SharedSum::Total total = SharedSum::NewTotal())
      : pool_(std::make_shared<Pool>(Pool{bytes, SharedSum(std::move(total))})) {}

  std::shared_ptr<Share> NewShare() const { return std::make_shared<Share>(Share{pool_}); }
  size_t held() const { return pool_->held.own(); }
  size_t refusals() const { return pool_->refusals; }

 private:
  static constexpr size_t kTimesFree = 4;
  // What a gateway keeps of a request besides its message.
  static constexpr size_t kRequestBytes = 2048;

  const std::shared_ptr<Pool> pool_;
};

}  // namespace tariff
