#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"
#include "tariff/economy/pipelines.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/packing.h"
#include "tariff/wire/state.pb.h"

namespace tariff {

class Snapshot;
using SnapshotPtr = std::shared_ptr<const Snapshot>;

// Makes a version that no operator asked for an entry of the history.
void EnterInHistory(wire::State& state, const std::string& author, const std::string& summary);

// REGION/CLASS/NAME, where the name may be a number.
std::string HostName(std::string_view region, std::string_view hardware, uint32_t number);
std::string HostName(std::string_view region, std::string_view hardware, std::string_view name);

Duration StatedRoundTrip(const wire::Policy& policy, int from_region, int to_region);

// One validated version, indexed for lookup. Immutable, so threads and simulated nodes share it.
class Snapshot {
 public:
  // A divided budget.
  struct Cap {
    Version since{};
    double lanes = 0;
    // Never null. A slice has no entries.
    const wire::Floors* floors = nullptr;

    // As a share of the cap, if the matcher is listed.
    std::optional<double> FloorOf(std::string_view matcher) const;
  };

  // An earlier version saves work, and is needed for packed bytes that are abridged, and a slice without its
  // pack.
  static absl::StatusOr<SnapshotPtr> Make(wire::State state, const SnapshotPtr& earlier = nullptr);
  static absl::StatusOr<SnapshotPtr> Unpack(std::string_view packed, const SnapshotPtr& earlier);
  static absl::StatusOr<SnapshotPtr> Parse(std::string_view bytes);

  Version version() const { return Version{state_->version()}; }
  const wire::State& state() const { return *state_; }
  const wire::Policy& policy() const { return state_->policy(); }
  const wire::Plan& plan() const { return state_->plan(); }
  const Pipelines& pipelines() const { return *index_->pipelines; }
  std::string bytes() const { return SerializeInOrder(*state_); }
  // What the store keeps: the state itself, or its packing if it is large or lists products.
  std::string Record() const;
  const Packing& packing() const { return packing_; }
  // It travels beside the state, and is in none of those bytes. Empty if there is none.
  const wire::Signature& signature() const { return signature_; }
  SnapshotPtr With(wire::Signature signature) const;

  // The fleet's, which no product's exceeds.
  Duration deadline() const { return index_->deadline; }
  // Of this version and all before it.
  Duration longest_deadline() const { return std::max(deadline(), FromMillis(plan().former_deadline_ms())); }

  std::optional<int> FindRegion(std::string_view name) const;
  std::optional<int> FindClass(std::string_view name) const;

  Duration RoundTrip(int from_region, int to_region) const {
    return StatedRoundTrip(policy(), from_region, to_region);
  }
  float SurfaceWeight(const std::string& surface) const;
  Price Floor(std::string_view region, std::string_view hardware) const;
  const LaneTotals& expected_lanes() const { return index_->expected_lanes; }
  bool ExpectsHosts(int region) const { return index_->expected_lanes.regions[region] > 0; }
  const LaneTotals& budget_shares() const { return index_->budget_shares; }
  std::optional<Cap> RegionCap(int region) const { return CapAt(region); }
  std::optional<Cap> FleetCap() const { return CapAt(policy().regions_size()); }
  // Whether a region's budget or the fleet's is less than its hosts could spend.
  bool DividesBudgets() const;
  // Whether the policy drains this name, or a cell that lists such a host.
  bool IsDrained(std::string_view name) const;

  // What the hosts of one region need. It is signed, so see slice_tree.h before changing it.
  SnapshotPtr SliceFor(int region) const;

 private:
  // What follows from the policy alone. Versions with the same policy share it.
  struct Index {
    Index(std::shared_ptr<const wire::Policy> of, std::shared_ptr<const Pipelines> made);

    std::shared_ptr<const wire::Policy> policy;
    std::shared_ptr<const Pipelines> pipelines;
    Duration deadline;
    LaneTotals expected_lanes;
    LaneTotals budget_shares;
    std::vector<std::optional<double>> cap_lanes;
    absl::flat_hash_set<std::string> drained;
  };

  Snapshot(std::shared_ptr<const wire::State> state, Packing packing, const SnapshotPtr& earlier,
           wire::Signature signature = {}, std::shared_ptr<const Pipelines> pipelines = nullptr);

  std::optional<Cap> CapAt(int scope) const;
  void CutRegion(int region, wire::State& slice) const;

  std::shared_ptr<const wire::State> state_;
  Packing packing_;
  std::shared_ptr<const Index> index_;
  wire::Signature signature_;
};

}  // namespace tariff
