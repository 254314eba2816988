#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tariff/mesh/store.h"
#include "tariff/policy/lineage.h"

namespace tariff {

// A coordinator's use of the store. It batches reads, learns from them whether the store can be reached, and
// hands over each version that it sees stored before any callback runs. It neither reads from nor writes to
// the store of another fleet, or one that its colleagues do not share, and gives an identity to a store that
// has none.
class StoreLink {
 public:
  using Reader = Store::Callback<absl::StatusOr<SnapshotPtr>>;

  struct Hooks {
    // Fails if the coordinator must not use the store of this identity.
    std::function<absl::Status(Time, uint64_t)> check_shared;
    // Comes before a stored version, or null for an empty store, is judged, while none is known.
    Store::Callback<SnapshotPtr> before_first;
    Store::Callback<SnapshotPtr> on_version;
    // A read has ended, and complete() and IsFormer() tell of it. Comes before its version is handed over.
    std::function<void(Time)> on_read;
    // The known version has an operator's restore or recovery, which was made after this process began.
    std::function<void(Time)> on_loss_accepted;
    // The newest version that routers may have, or null.
    std::function<SnapshotPtr()> released;
    std::function<int64_t(Time)> unix_ms;
  };

  StoreLink(Store& store, uint64_t new_fleet, Hooks hooks)
      : store_(store), new_fleet_(new_fleet), hooks_(std::move(hooks)) {}

  void Start(Time now);
  // `done` gets a linearizable read that starts after this call.
  void Read(Time now, Reader done);
  // Stores the version after `expected`. Aborted unless that is the known one, and the store is this fleet's
  // and is not behind.
  void Swap(Time now, Version expected, wire::State next, Store::Callback<absl::Status> done);
  // Stores a refill or a restore: over what the last read found if the store is behind, and else over the
  // known version.
  void Replace(Time now, wire::State next, Store::Callback<absl::Status> done);
  // Whether that has been tried since the last read. If it failed, a colleague has as a rule come first.
  bool TriedToReplace() const { return replaced_; }
  // Starts the reads that are waiting, and a probe if one is due.
  void Tick(Time now);
  // It shares the probing with so many coordinators in all.
  void SetProbers(size_t count);

  // Whether a router's version only shares its number with the newest. The store then gets another version,
  // which the router will take.
  bool Disowns(Version version, uint64_t mark);

  // Whether a colleague's version has a higher number than the newest and yet does not account for it, as
  // when a store that lost that has counted on.
  bool IsFork(const Snapshot& next) const;
  // Another node's version that cannot be adopted. Unless the newest is above it and replaces it, it
  // becomes a rival, and the store must do that too.
  void Weigh(Time now, const SnapshotPtr& offered);
  const std::vector<SnapshotPtr>& rivals() const { return rivals_; }

  // Whether the generation that it last read is complete. Otherwise the store may have gone back, and its
  // word alone does not show what has been released.
  bool complete() const { return generation_.complete; }
  // Whether the fleet has moved from this store to another, and has not come back.
  bool IsFormer() const { return last_read_ && last_read_->version() < generation_.moved_at; }
  // When it first read that generation, if that can be found complete, and is not yet. Otherwise kNever.
  Time DoubtedSince() const {
    return complete() || generation_.id == 0 || checking_ ? kNever : generation_at_;
  }
  // No member has held more than the known version at some time since then. The generation is complete if a
  // read now finds that version.
  void CheckComplete(Time now);
  // An operator has given up whatever that generation lacks.
  void MarkComplete() { store_.MarkComplete(generation_.id); }

  // That of the store, if it has lately answered. Otherwise 0.
  uint64_t Identity(Time now) const;
  bool Reachable(Time now) const;
  // Why its last write failed, if the store answered reads meanwhile, as one that is full does. Empty once a
  // later version is known. Or else the words with which the store denied its last read.
  const std::string& write_error() const { return denial_.empty() ? write_error_ : denial_; }
  bool EverReached() const { return reached_at_ != kLongAgo; }
  // Whether this process has found the store not to be behind. If not, the fleet may be moving here.
  bool EverMatched() const { return ever_matched_; }
  // Whether it has handed over any version. A bare restore is none.
  bool GaveAVersion() const { return seen_.number != Version{}; }
  // What the last read found, if it started after a version was known and still found less, another of
  // that number, or a fork, or else did not cover a rival: the store has lost versions, or has never had
  // any.
  std::optional<Version> Behind() const { return behind_; }
  // Whether the store shows that the known version was the newest: it is not behind, or was seen to hold that
  // version before it lost it.
  bool VouchesForKnown() const { return matched_ || (EverReached() && known_ && seen_ == IdOf(known_)); }
  // What it holds, if it is behind only because nobody has taken up an operator's restore. Otherwise null.
  SnapshotPtr BareRestore() const;
  // Whether it is behind rivals alone.
  bool LacksOnlyRival() const { return behind_ && lacks_only_rival_; }
  // The version that it found, or null.
  const SnapshotPtr& last_read() const { return last_read_; }
  // When the first of the reads in a row that found it so ended.
  Time behind_since() const { return behind_since_; }
  // The newest version that the coordinator has from any source, or null.
  const SnapshotPtr& known() const { return known_; }
  // That of one which it had before this process began, and which the store then lacked. Otherwise 0.
  Version recalled() const { return recalled_; }
  // Runs that hook, unless a version is known.
  void BeforeFirst(Time now, const SnapshotPtr& stored);
  void Know(SnapshotPtr newest);
  // A number that no other call, and no other process, draws.
  uint64_t Draw(Time now);

 private:
  void StartRead(Time now);
  void OnRead(Time now, const SnapshotPtr& stored, Version known, const std::vector<SnapshotPtr>& rivals);
  void Write(Time now, VersionId expected, wire::State next, Store::Callback<absl::Status> done);
  void HandOver(Time now, const SnapshotPtr& stored);
  // Whether a stored version is of another history than the known one, or a bare restore. It is then not
  // handed over.
  bool Conflicts(const Snapshot& stored) const;
  // Fails unless the fleet may build on what a read found.
  absl::Status Vet(Time now, const SnapshotPtr& stored);
  bool IsFalseStart(const Snapshot& stored) const;
  // Stores it again, as the next version of this fleet.
  void Renew(const Snapshot& stored, uint64_t fleet);

  Store& store_;
  uint64_t new_fleet_;
  Hooks hooks_;
  // Of the version that the last read found: 0 if there was none, and absent if it could not be used.
  std::optional<uint64_t> stored_fleet_;
  Store::Generation generation_;
  Time generation_at_ = kLongAgo;
  bool checking_ = false;
  bool renewing_ = false;
  std::string write_error_;
  std::string denial_;
  Version disowned_{};
  uint64_t writes_ = 0;
  std::vector<Reader> waiting_;
  int reading_ = 0;
  static constexpr Duration kProbePeriod = FromMillis(500);
  Duration probe_period_ = kProbePeriod;
  Time read_at_ = kLongAgo;
  Time reached_at_ = kLongAgo;
  // Also by a store that cannot be used.
  Time answered_at_ = kLongAgo;
  // The last usable answer showed that the store was not behind. A call that fails leaves it as it is.
  bool matched_ = false;
  bool ever_matched_ = false;
  SnapshotPtr known_;
  Version recalled_{};
  // The newest that it has handed over.
  VersionId seen_;
  std::vector<SnapshotPtr> rivals_;
  bool lacks_only_rival_ = false;
  ChangeRun run_;
  SnapshotPtr last_read_;
  // Of the first read: the number that it found, and the last restore in that version.
  std::optional<wire::LineageTip> first_read_;
  // The last restore that a read has found bare, or 0.
  Version bare_{};
  // Of that, or of a false start.
  VersionId found_;
  bool replaced_ = false;
  std::optional<Version> behind_;
  Time behind_since_ = kNever;
};

}  // namespace tariff
