#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "lab/sim/engine.h"
#include "tariff/mesh/store.h"

namespace tariff::lab::sim {

// The replicated store as its clients see it: a leader that needs a majority, elections that take a second
// or two, the members' distances, and calls whose outcome nobody learns. It models guarded members and runs
// none of their code, so it loses nothing. Members are machines without a process, there to be killed,
// paused and cut off.
class StoreCluster {
 public:
  // Adds a machine of its own, which no fault may touch.
  StoreCluster(Engine& engine, std::vector<MachineId> members);

  // For a process on `machine`.
  std::unique_ptr<Store> Connect(Machine& machine);

  // These are for the engine's caller.

  // The member comes back with an old or empty disk, and has no vote until it has caught up.
  void LoseDisk(MachineId member);
  // While the members are down: they will return with this as their newest version.
  void Restore(SnapshotPtr restored);
  void RestoreModels(std::string_view product, std::map<uint64_t, std::string> models) {
    models_[std::string(product)] = std::move(models);
  }
  // All return with only the first `kept` versions, and no models.
  void Rewind(size_t kept) {
    RewindWithMemory(kept);
    ordered_ = false;
    BeginGeneration();
  }
  // Likewise, but from a snapshot of their memory too, so that the store itself shows no sign of it.
  void RewindWithMemory(size_t kept) {
    versions_.resize(kept);
    models_.clear();
    in_doubt_.clear();
  }
  std::optional<MachineId> leader() const;
  // Every version that was committed, in order.
  const std::vector<SnapshotPtr>& versions() const { return versions_; }
  SnapshotPtr newest() const { return versions_.empty() ? nullptr : versions_.back(); }

 private:
  class Client;

  struct Member {
    MachineId id = 0;
    bool votes = true;
    Instant catching_up_since = kEndOfTime;
    // Of the process that has its seat in this generation.
    uint32_t life = 0;
  };
  struct Write {
    VersionId expected;
    SnapshotPtr next;
  };
  struct Watcher {
    MachineId machine = 0;
    uint32_t life = 0;
    Store::Callback<SnapshotPtr> on_version;
    Version told{};
    Instant deaf_until{0};
  };

  void Tick();
  void Seat();
  void BeginGeneration() { generation_ = {.id = generation_.id + 1, .complete = false}; }
  void Elect();
  void Readmit();
  void Notify();
  bool Runs(MachineId member) const;
  bool Hears(MachineId a, MachineId b) const;
  // The round trip to the nearest majority, if it has one.
  std::optional<Duration> Quorum(MachineId member) const;
  // From a client to the leader, through the nearest member that reaches both.
  std::optional<Duration> Route(MachineId client) const;
  absl::Status Commit(const Write& write);
  std::vector<SnapshotPtr> History(Version at_most, int limit) const;

  const Engine& engine_;
  Machine& self_;
  std::vector<Member> members_;
  Store::Generation generation_{.id = 1};
  // A majority has had seats ever since that began.
  bool seated_ = false;
  // It holds a restore that nobody has taken up, which is complete by the operator's order.
  bool ordered_ = false;
  MachineId leader_;
  Instant election_at_ = kEndOfTime;
  std::vector<Write> in_doubt_;  // taken by a leader that had lost its majority
  std::vector<SnapshotPtr> versions_;
  std::map<std::string, std::map<uint64_t, std::string>> models_;  // by product and number
  std::vector<Watcher> watchers_;
};

}  // namespace tariff::lab::sim
