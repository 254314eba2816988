#pragma once

#include <functional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// More versions than can be written while some node is out of touch. A refill passes over this many numbers,
// and a restore over more.
inline constexpr uint64_t kLostVersions = 1 << 20;

// So many of a product's latest learned models are stored.
constexpr uint64_t KeptModels(std::string_view product) { return product == kDefaultProduct ? 64 : 16; }

// Names one version. A store that has lost versions uses their numbers again, but not their marks.
struct VersionId {
  Version number{};
  uint64_t mark = 0;

  bool operator==(const VersionId&) const = default;
};
inline VersionId IdOf(const SnapshotPtr& version) {
  return version ? VersionId{version->version(), version->state().mark()} : VersionId{};
}

// The replicated sequence of versions, as a coordinator sees it. Each callback runs later, on the role's
// thread, and those of single calls run exactly once, within a few seconds.
class Store {
 public:
  template <class T>
  using Callback = std::function<void(Time, T)>;

  virtual ~Store() = default;

  // Tells the store that answered the last read from any other, even one with the same contents. 0 if
  // unknown.
  virtual uint64_t identity() const { return 0; }

  // A store can go back only between two generations, as when most of its members restart.
  struct Generation {
    // 0 if the store has none to show.
    uint64_t id = 0;
    // It is known to have every version that was released before it began, or an operator has given those up.
    bool complete = true;
    // If the fleet has moved to another store, the first version there. Otherwise 0.
    Version moved_at{};
  };
  // That of the read whose callback runs, or ran last.
  virtual Generation generation() const { return {}; }
  // Records in the store that this generation is complete. It may fail, and tells nobody.
  virtual void MarkComplete(uint64_t /*generation*/) {}

  // HOST:PORT of the members, or one empty address for an etcd without guards.
  virtual std::vector<std::string> members() const { return {}; }
  // Leaves a tombstone in the store of those `members`, unless that is this one or has nothing of `fleet`.
  // NOLINTBEGIN(performance-unnecessary-value-param): an override keeps the callback
  virtual void MarkFormer(const std::vector<std::string>& /*members*/, uint64_t /*fleet*/,
                          Version /*moved_at*/, Callback<absl::Status> /*done*/) {}
  // NOLINTEND(performance-unnecessary-value-param)
  // Linearizable. Null before the first version.
  virtual void Read(Callback<absl::StatusOr<SnapshotPtr>> done) = 0;
  // A read that costs the store no write to its disks. Rarely, after a leader has stalled, it may be stale.
  virtual void Probe(Callback<absl::StatusOr<SnapshotPtr>> done) { Read(std::move(done)); }

  // Makes `next` the newest version if that is still `expected` (0 for none), and succeeds only once a
  // majority has it. Aborted means that it was not written; after any other error it may have been.
  // If `next` is the first to hold its operator's change, the same write adds it to the history.
  virtual void Swap(VersionId expected, SnapshotPtr next, Callback<absl::Status> done) = 0;

  // Up to `limit` versions that operators made, newest first, from `at_most` down. Linearizable.
  virtual void History(Version at_most, int limit,
                       Callback<absl::StatusOr<std::vector<SnapshotPtr>>> done) = 0;

  // Only their changes, which is far less work if the policy is large.
  virtual void Changes(Version at_most, int limit, Callback<absl::StatusOr<std::vector<wire::Change>>> done) {
    History(at_most, limit, [done = std::move(done)](Time now, const auto& versions) {
      if (!versions.ok()) return done(now, versions.status());
      std::vector<wire::Change> changes;
      for (const SnapshotPtr& version : *versions) changes.push_back(version->state().change());
      done(now, std::move(changes));
    });
  }

  // Reports newer versions from now on, through any failure. It may skip some, and never goes back.
  virtual void Watch(Callback<SnapshotPtr> on_version) = 0;

  // Asks what the store must hold: for a backup, or because it has no quorum and may be able to go on. The
  // answer must be as new as any version that was released before the question. A question that gets no
  // answer is asked again.
  using Assurance = std::function<void(uint64_t fleet, const wire::LineageTip& newest)>;
  virtual void OnDoubt(const Callback<Assurance>& /*ask*/) {}

  // Learned models lie beside the versions, so that none rides in them. Each product numbers its own. This
  // stores one under a number that is still free, and drops those below `oldest_kept`.
  // After an error it may have.
  virtual void SaveModel(const std::string& product, uint64_t number, std::string bytes, uint64_t oldest_kept,
                         Callback<absl::Status> done) = 0;
  // Newest first. Linearizable.
  virtual void ReadModels(const std::string& product,
                          Callback<absl::StatusOr<std::vector<std::string>>> done) = 0;
};

}  // namespace tariff
