#pragma once

#include <optional>
#include <vector>

#include "tariff/mesh/store.h"

namespace tariff {

// A coordinator's use of the store. It batches reads, learns from them whether the store can be reached, and
// hands over each version that it sees stored before any callback runs.
class StoreLink {
 public:
  using Reader = Store::Callback<absl::StatusOr<SnapshotPtr>>;

  StoreLink(Store& store, Store::Callback<SnapshotPtr> on_version)
      : store_(store), on_version_(std::move(on_version)) {}

  void Start(Time now);
  // `done` gets a linearizable read that starts after this call.
  void Read(Time now, Reader done);
  void Swap(Time now, Version expected, wire::State next, Store::Callback<absl::Status> done);
  // Starts the reads that are waiting, and a probe if one is due.
  void Tick(Time now);

  bool Reachable(Time now) const;
  bool EverReached() const { return reached_at_ != kLongAgo; }
  // What the last read found, if it started after a version was known and still found less: the
  // store has lost versions, or has never had any.
  std::optional<Version> Behind() const { return behind_; }
  // The newest version that the coordinator has from any source, or null.
  const SnapshotPtr& known() const { return known_; }
  void Know(SnapshotPtr newest) { known_ = std::move(newest); }

 private:
  void StartRead(Time now);

  Store& store_;
  Store::Callback<SnapshotPtr> on_version_;
  std::vector<Reader> waiting_;
  int reading_ = 0;
  Time read_at_ = kLongAgo;
  Time reached_at_ = kLongAgo;
  SnapshotPtr known_;
  std::optional<Version> behind_;
};

}  // namespace tariff
