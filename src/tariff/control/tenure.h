#pragma once

#include <optional>

#include "tariff/budget/giver.h"
#include "tariff/control/quorum.h"
#include "tariff/control/store_link.h"

namespace tariff {

// Whether this process is the planner. A state's name does not say, since an earlier process of that name may
// have given leases. So each process claims the office by a version of its own, which is its *epoch*.
class Tenure {
 public:
  Tenure(const MeshRole& mesh, StoreLink& store, Quorum& quorum)
      : mesh_(mesh), store_(store), quorum_(quorum) {}

  // Names this process in `next`, which is about to be stored. An office that it holds lasts until that is.
  void Claim(wire::State& next);
  // A matcher has taken a grant of this epoch. If that is later than its own, and yet the store has gone past
  // it without naming anybody else, then the store has lost that claim. The matcher will heed only a new one.
  void NoteEpoch(Version epoch) {
    if (held() && stored_epoch() < epoch && epoch <= mesh_.version()) claimed_ = former_ = std::nullopt;
  }
  // Whether the coordinator's version names this process.
  bool held() const { return mesh_.snapshot() && Names(*mesh_.snapshot()); }
  // The same, once that claim has been released, so that every read finds it.
  std::optional<budget::Office> Office(Time now);
  // Keeps reads going. Returns when the last one began that found the office this process's.
  Time Renew(Time now);

 private:
  Version stored_epoch() const { return Version{mesh_.snapshot()->plan().epoch()}; }
  bool Names(const Snapshot& snapshot) const {
    const Version epoch{snapshot.plan().epoch()};
    return snapshot.plan().planner() == mesh_.self().name() && (claimed_ == epoch || former_ == epoch);
  }

  const MeshRole& mesh_;
  StoreLink& store_;
  Quorum& quorum_;
  // Its latest claim, which may not be stored, and the last one before it that was.
  std::optional<Version> claimed_;
  std::optional<Version> former_;
  // From when its epoch was released.
  std::optional<budget::Office> office_;
  Time polled_at_ = kLongAgo;
  Time asked_store_at_ = kLongAgo;
  Time read_at_ = kLongAgo;
};

}  // namespace tariff
