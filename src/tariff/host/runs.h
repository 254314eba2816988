#pragma once

#include <functional>
#include <memory>
#include <queue>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "tariff/frame/kept.h"
#include "tariff/mesh/role.h"

namespace tariff {

// A host's requests by `Work.key`, so that copies of one share a run. A request is sent again when something
// is slow, which is when a second run would cost most.
class Runs {
 public:
  // Where a run's replies go.
  struct Copy {
    LinkId link{};
    uint64_t id = 0;
    // How long it lay unread, and the part of that which was for lack of processor time.
    Duration waited{};
    Duration core_wait{};
  };
  struct Run {
    absl::InlinedVector<Copy, 1> copies;
    // The reply with its latest answer, if it has one.
    std::unique_ptr<frame::Kept<frame::Reply>> latest;
    Time due;
    // As in its `Work`.
    uint64_t affinity = 0;
    bool finished = false;

    bool answered() const { return latest != nullptr; }
  };

  // The reference holds until the next call of either. A finished run is remembered until it is due.
  Run& Open(Time now, uint64_t key, Time due);
  Run* Find(uint64_t key);
  // Its work has ended. Without an answer, a later copy may try again.
  void End(uint64_t key);
  // The keys of the runs that owe replies on the link, in order.
  std::vector<uint64_t> KeysOn(LinkId link) const;

 private:
  absl::flat_hash_map<uint64_t, Run> runs_;
  // When a finished run is due, and its key. Products' deadlines differ, so they do not finish in that order.
  using Finished = std::pair<Time, uint64_t>;
  std::priority_queue<Finished, std::vector<Finished>, std::greater<>> finished_;
};

}  // namespace tariff
