// What operators' work costs the nodes of a fleet of 30,000 hosts.
#include <benchmark/benchmark.h>

#include "absl/strings/str_cat.h"
#include "fennel/catalog.h"
#include "tariff/admin/change.h"
#include "tariff/admin/status.h"
#include "tariff/policy/slice_tree.h"
#include "tariff/policy/succession.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

constexpr int kRegions = 4;
constexpr int kCells = 300;
constexpr int kGateways = 4000;
constexpr std::array<uint32_t, 3> kPoolHosts = {40, 40, 20};

std::string RegionName(int index) { return absl::StrCat("region", index % kRegions); }

SnapshotPtr WholeFleet(int cells = kCells) {
  wire::Policy policy;
  policy.set_deadline_ms(180);
  policy.set_host_budget(0.9);
  policy.set_fleet_budget(1);
  fennel::FillCatalog(policy);
  for (size_t index = 0; index < kPoolHosts.size(); ++index) {
    wire::Policy::HardwareClass& hardware = *policy.add_classes();
    hardware.set_name(absl::StrCat("gen", index));
    hardware.set_lanes(1);
  }
  for (int index = 0; index < kRegions; ++index) {
    wire::Policy::Region& region = *policy.add_regions();
    region.set_name(RegionName(index));
    region.set_budget(0.9);
    for (int other = 0; other < index; ++other) (*region.mutable_rtt_ms())[RegionName(other)] = 50;
  }
  for (int index = 0; index < cells; ++index) {
    wire::Policy::Cell& cell = *policy.add_cells();
    cell.set_name(absl::StrCat("cell", index));
    cell.set_region(RegionName(index));
    for (const int seat : {1, 2}) cell.add_matchers(absl::StrCat(cell.name(), ":", seat));
    for (int hardware = 0; hardware < policy.classes_size(); ++hardware) {
      wire::Policy::Pool& pool = *cell.add_pools();
      pool.set_hardware(policy.classes(hardware).name());
      pool.set_first(index / kRegions * kPoolHosts[hardware]);
      pool.set_count(kPoolHosts[hardware]);
    }
  }
  return Snapshot::Make(FirstState(policy)).value();
}

void ValidateWholePolicy(benchmark::State& state) {
  const SnapshotPtr fleet = WholeFleet();
  while (state.KeepRunning()) benchmark::DoNotOptimize(ValidatePolicy(fleet->policy()));
}
BENCHMARK(ValidateWholePolicy)->Unit(benchmark::kMicrosecond);

void ValidateHostsSlice(benchmark::State& state) {
  const SnapshotPtr slice = WholeFleet()->SliceFor(0);
  while (state.KeepRunning()) benchmark::DoNotOptimize(ValidatePolicy(slice->policy()));
}
BENCHMARK(ValidateHostsSlice)->Unit(benchmark::kMicrosecond);

// What each version costs a router's loop, and what it costs a matcher's on top of that.
void UnpackVersion(benchmark::State& state) {
  const SnapshotPtr fleet = WholeFleet(static_cast<int>(state.range(0)));
  while (state.KeepRunning()) benchmark::DoNotOptimize(Snapshot::Unpack(fleet->packing().abridged(), fleet));
}
BENCHMARK(UnpackVersion)->Arg(kCells)->Arg(10 * kCells)->Unit(benchmark::kMicrosecond);

// A version of 150 products like Fennel's, the first of which has this deadline.
SnapshotPtr ManyProducts(double deadline_ms) {
  wire::State state = WholeFleet()->state();
  wire::Policy& policy = *state.mutable_policy();
  for (int index = 101; index < 250; ++index)
    (*policy.add_products() = TopLevelProduct(policy)).set_name(absl::StrCat("product", index));
  policy.mutable_products(0)->set_deadline_ms(deadline_ms);
  return Snapshot::Make(state).value();
}

// What such a version costs a router and a host: with 0 a plan, and with 1 an edit of one product.
void UnpackProducts(benchmark::State& state) {
  const SnapshotPtr before = ManyProducts(40);
  const SnapshotPtr next = ManyProducts(40 + static_cast<double>(state.range(0)));
  const std::string bytes = next->packing().abridged() + (state.range(0) > 0 ? next->packing().tables() : "");
  while (state.KeepRunning()) benchmark::DoNotOptimize(Snapshot::Unpack(bytes, before).value());
}
BENCHMARK(UnpackProducts)->Arg(0)->Arg(1)->Unit(benchmark::kMicrosecond);

void ReadSliceWithProducts(benchmark::State& state) {
  const SnapshotPtr before = ManyProducts(40)->SliceFor(0);
  const SnapshotPtr next = ManyProducts(40 + static_cast<double>(state.range(0)))->SliceFor(0);
  wire::State slice;
  slice.ParseFromString(next->bytes() + (state.range(0) > 0 ? next->packing().tables() : ""));
  while (state.KeepRunning()) benchmark::DoNotOptimize(Snapshot::Make(slice, before).value());
}
BENCHMARK(ReadSliceWithProducts)->Arg(0)->Arg(1)->Unit(benchmark::kMicrosecond);

void BuildSliceTree(benchmark::State& state) {
  const SnapshotPtr fleet = WholeFleet(static_cast<int>(state.range(0)));
  while (state.KeepRunning()) benchmark::DoNotOptimize(SliceTree(*fleet));
}
BENCHMARK(BuildSliceTree)->Arg(kCells)->Arg(10 * kCells)->Unit(benchmark::kMicrosecond);

void ProposeBudget(benchmark::State& state) {
  const SnapshotPtr fleet = WholeFleet();
  wire::ChangeRequest request;
  request.mutable_budget()->set_share(0.5);
  while (state.KeepRunning()) benchmark::DoNotOptimize(Propose(*fleet, request, "operator"));
}
BENCHMARK(ProposeBudget)->Unit(benchmark::kMicrosecond);

void MakeFleetStatus(benchmark::State& state) {
  const SnapshotPtr fleet = WholeFleet();
  std::vector<wire::CellReport> cells(2 * kCells);
  std::vector<wire::GatewayReport> gateways(kGateways);
  FleetView view;
  for (int index = 0; index < 2 * kCells; ++index) {
    wire::CellReport& report = cells[index];
    report.set_matcher(absl::StrCat(index));
    report.set_region(RegionName(index));
    report.set_layout(fleet->pipelines().first().catalog().layout());
    report.mutable_answers()->Resize(fleet->pipelines().first().catalog().depth_count(), 1);
    for (const auto& hardware : fleet->policy().classes()) report.add_pools()->set_hardware(hardware.name());
    view.matchers.push_back({&report, {}});
  }
  for (int index = 0; index < kGateways; ++index) {
    wire::GatewayReport& report = gateways[index];
    report.set_name(absl::StrCat("gateway", index));
    report.set_region(RegionName(index));
    report.mutable_latency()->Resize(20, 1);
    for (int to = 0; to < kRegions; ++to) (*report.mutable_routed())[RegionName(to)] = 1;
    view.gateways.push_back({&report, {}});
  }
  while (state.KeepRunning()) benchmark::DoNotOptimize(MakeStatus(*fleet, view));
}
BENCHMARK(MakeFleetStatus)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tariff
