#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tariff/mesh/role.h"
#include "tariff/mesh/store.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

struct CoordinatorConfig {
  std::string name;
  std::string region;
  // HOST:PORT of every other coordinator in the fleet. It may list itself too.
  std::vector<std::string> peers;
  // Members whose machines an operator has revoked, and so given up with their folders.
  std::vector<std::string> revoked{};
  // An operator has given up what this one's folder held before it was emptied.
  bool accepts_loss = false;
  // Valid. Becomes version 1 if the store is empty.
  std::optional<wire::Policy> first_policy;
  // Called when the fleet is new, and there is no first policy.
  std::function<void()> on_no_policy;
  // If set, it rejects an operator's change to a policy that this fleet cannot run.
  std::function<absl::Status(const wire::Policy&)> check_policy{};
  // If set, operators get nothing but status while it fails, and status shows why.
  std::function<absl::Status()> check_answers{};
  // Becomes the fleet's identity if the store has none. Not 0, and random wherever two fleets could meet.
  uint64_t new_fleet = 1;
  uint64_t seed = 0;
  // The time of day, only for the history's entries of the changes that it makes itself.
  std::function<int64_t()> unix_ms{};
  // How the learner's rounds and the planner's large solutions run. A daemon gives them threads.
  std::launch learning = std::launch::deferred;
  // Its folder; both are required. `save` tells later, on the role's thread, whether it has succeeded. `load`
  // gives the last saved version of a fleet, or of the last fleet, or null. It fails if that is damaged or
  // cannot be read.
  std::function<void(const SnapshotPtr&, const Store::Callback<bool>&)> save{};
  std::function<absl::StatusOr<SnapshotPtr>(std::optional<uint64_t> fleet)> load{};
  // A save was tried before the start, and failed.
  bool folder_fails = false;
  // If set, it is told of each version that the coordinator takes.
  std::function<void(const SnapshotPtr&)> on_version{};

  // Only what makes a whole fleet at once, and so knows it to be new, leaves the identity as it is.
  bool KnowsFleetIsNew() const { return new_fleet == 1; }
};

// Passes versions down, sums reports up, answers operators, and plans while it is the elected one.
class Coordinator : public virtual Role {
 public:
  // Empty but for the coordinator's name until it knows a version.
  virtual wire::FleetStatus Status(Time now) const = 0;
  // What keeps it from taking changes, for its log. Empty if nothing does.
  virtual std::string Trouble() const { return ""; }
  // The store has got models that no planner has put there.
  virtual void ReloadModels() {}
};

// `store` must run no callback once the coordinator is gone.
std::unique_ptr<Coordinator> MakeCoordinator(CoordinatorConfig config, Network& network, Store& store);

}  // namespace tariff
