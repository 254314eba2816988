#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "tariff/economy/catalog.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The affinity keys that a host has run last, so that its next matcher knows who is warm here.
class RecentKeys {
 public:
  // About 25 kB on the wire, which delays no failover.
  static constexpr size_t kMost = 2048;

  void Add(Time now, uint64_t key, ScorerSet scorers) {
    if (scorers == 0) return;
    if (runs_.size() == kMost) runs_.pop_front();
    runs_.push_back({key, scorers, now});
  }
  bool empty() const { return runs_.empty(); }
  wire::Message Describe(Time now) const {
    wire::Message message;
    wire::WarmKeys& keys = *message.mutable_warm_keys();
    for (const Run& run : runs_) {
      keys.add_keys(run.key);
      keys.add_scorers(run.scorers);
      keys.add_age_ms(static_cast<uint32_t>(std::min(Millis(now - run.at), 1e9F)));
    }
    return message;
  }

 private:
  struct Run {
    uint64_t key = 0;
    ScorerSet scorers = 0;
    Time at;
  };

  std::deque<Run> runs_;
};

}  // namespace tariff
