#pragma once

#include <deque>
#include <map>

#include "tariff/store/member_pool.h"
#include "tariff/wire/state.pb.h"

namespace tariff::store {

// Reads the history a few megabytes at a time, so that neither a member nor the pool's thread is held up by
// all of it. Each call ends within a few seconds.
class HistoryReader {
 public:
  template <class T>
  using Done = std::function<void(absl::StatusOr<std::vector<T>>)>;

  explicit HistoryReader(MemberPool& pool) : pool_(pool) {}

  // Both give the newest first, and are linearizable.
  void Values(Version at_most, int limit, const Done<std::string>& done);
  // These are remembered, so that a call which ran out of time is not in vain.
  void Changes(Version at_most, int limit, const Done<wire::Change>& done);

 private:
  struct Listing {
    uint64_t cluster = 0;
    // Newest first.
    std::vector<uint64_t> versions;
  };
  struct Fetch {
    std::deque<uint64_t> versions;
    std::function<void(uint64_t, const std::string&)> take;
    std::function<void(absl::Status)> done;
    Time deadline = Now() + MemberPool::kCallLimit;
    size_t page = 2;
  };

  void List(Version at_most, int limit, const std::function<void(absl::StatusOr<Listing>)>& done);
  void Continue(const std::shared_ptr<Fetch>& fetch);

  MemberPool& pool_;
  // By etcd cluster and version. Within one cluster an entry never changes.
  std::map<std::pair<uint64_t, uint64_t>, wire::Change> changes_;
};

}  // namespace tariff::store
