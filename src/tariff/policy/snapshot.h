#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"
#include "tariff/economy/pipelines.h"
#include "tariff/policy/allowances.h"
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
  // Where a host stands in the policy.
  struct Seat {
    int cell = 0;
    int pool = 0;
  };

  // A divided budget of a policy without cells.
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
  // These, `pinned_depth` and the speeds give the first product's.
  const PipelinePtr& pipeline() const { return pipelines().all().front(); }
  const Catalog& catalog() const { return pipeline()->catalog(); }
  std::string bytes() const { return SerializeInOrder(*state_); }
  // Neither is for a slice. The store's record is packed only if it is large or lists products, so that
  // release 0.1.0 reads the others.
  std::string Record() const;
  const Packing& packing() const { return packing_; }
  // It travels beside the state, and is in none of those bytes. Empty if there is none.
  const wire::Signature& signature() const { return signature_; }
  SnapshotPtr With(wire::Signature signature) const;

  // The fleet's, which no product's exceeds.
  Duration deadline() const { return index_->deadline; }
  // Of this version and all before it.
  Duration longest_deadline() const { return std::max(deadline(), FromMillis(plan().former_deadline_ms())); }
  std::optional<int> pinned_depth() const { return pipeline()->pinned_depth(); }

  std::optional<int> FindRegion(std::string_view name) const;
  std::optional<int> FindClass(std::string_view name) const;
  std::optional<int> FindCell(std::string_view name) const;
  std::optional<Seat> FindHost(std::string_view region, std::string_view hardware, uint32_t number) const;
  int RegionOf(int cell) const { return index_->cell_regions[cell]; }
  const std::vector<int>& CellsOf(int region) const { return index_->region_cells[region]; }

  Duration RoundTrip(int from_region, int to_region) const {
    return StatedRoundTrip(policy(), from_region, to_region);
  }
  float Speed(int hardware, int scorer) const { return pipeline()->Speed(hardware, scorer); }
  float MeanSpeed(int hardware) const { return pipeline()->MeanSpeed(hardware); }
  float SurfaceWeight(const std::string& surface) const;
  Price Floor(std::string_view region, std::string_view hardware) const;
  // The share of its lane time that a host may spend.
  double Allowance(Seat seat, uint32_t number) const;
  const LaneTotals& budget_shares() const { return index_->budget_shares; }
  // Whether the policy has no cells, so that the fleet forms itself and its budgets are leased.
  bool leased() const { return policy().cells().empty(); }
  std::optional<Cap> RegionCap(int region) const { return CapAt(region); }
  std::optional<Cap> FleetCap() const { return CapAt(policy().regions_size()); }
  // Whether a region's budget or the fleet's is less than its hosts could spend.
  bool DividesBudgets() const;
  // Whether the policy drains this name itself.
  bool IsDrained(std::string_view name) const;
  // Whether it drains the cell or the cell's region.
  bool IsCellDrained(int cell) const;

  // What the hosts of one region need or, if there are cells, of one cell. It is signed, so see slice_tree.h
  // before changing it.
  SnapshotPtr SliceFor(int region_or_cell) const;

 private:
  // What follows from the policy alone. Versions with the same policy share it.
  struct Index {
    Index(std::shared_ptr<const wire::Policy> of, std::shared_ptr<const Pipelines> made);

    std::shared_ptr<const wire::Policy> policy;
    std::shared_ptr<const Pipelines> pipelines;
    Duration deadline;
    LaneTotals budget_shares;
    std::vector<std::optional<double>> cap_lanes;
    absl::flat_hash_map<std::string, int> cells;
    absl::flat_hash_set<std::string> drained;
    std::vector<int> cell_regions;
    std::vector<std::vector<int>> region_cells;
  };

  Snapshot(std::shared_ptr<const wire::State> state, Packing packing, const SnapshotPtr& earlier,
           wire::Signature signature = {}, std::shared_ptr<const Pipelines> pipelines = nullptr);

  std::optional<Cap> CapAt(int scope) const;
  void CutCell(int cell, wire::State& slice) const;
  void CutRegion(int region, wire::State& slice) const;

  std::shared_ptr<const wire::State> state_;
  Packing packing_;
  std::shared_ptr<const Index> index_;
  wire::Signature signature_;
};

}  // namespace tariff
