#include <benchmark/benchmark.h>

#include "control/paper_fleet.h"
#include "tariff/control/allotment.h"
#include "tariff/control/routes.h"

namespace tariff {
namespace {

// Uneven traffic under a fleet cap, on `scale` times 100 hosts.
PaperFleet UnevenFleet(int scale) {
  const auto rate = [&](int at_small) { return "rate = " + std::to_string(at_small * scale); };
  return PaperFleet(
      FourRegions({rate(1900), rate(700), rate(1300), rate(1100)}, "fleet_budget = 0.75", scale));
}

// A whole plan: census, bids, solve, routes and allowances. 300 is Fennel's size.
void Plan(benchmark::State& state) {
  PaperFleet fleet = UnevenFleet(static_cast<int>(state.range(0)));
  fleet.RunUntil(static_cast<double>(state.range(1)) / 2);
  for ([[maybe_unused]] auto round : state) {
    Census census = fleet.Count();
    census.upgrading.resize(fleet.snapshot().policy().regions_size());
    const std::vector<Bid> bids = fleet.Bids();
    SetMinimums(fleet.snapshot(), bids, census.supply);
    const Equilibrium equilibrium = Solve(fleet.snapshot(), census.supply, bids);
    const std::vector<double>& allowances = equilibrium.division.allowances;
    RouteStep step =
        StepRoutes(fleet.snapshot(), bids, equilibrium, census.Capacities(allowances), census.heard);
    wire::State next = fleet.snapshot().state();
    Allot(census, allowances, 1, next);
    benchmark::DoNotOptimize(step);
    state.counters["bids"] = static_cast<double>(bids.size());
    state.counters["evaluations"] = equilibrium.evaluations;
  }
  state.counters["state_bytes"] = static_cast<double>(fleet.snapshot().bytes().size());
}
BENCHMARK(Plan)->Args({1, 20})->Args({300, 2})->Unit(benchmark::kMillisecond);

std::vector<wire::Work> SomeWork(PaperFleet& fleet) {
  std::vector<wire::Work> requests;
  fleet.RunUntil(4);
  fleet.observer = [&](const wire::Work& work) { requests.push_back(work); };
  fleet.RunUntil(4.5);
  fleet.observer = [](const wire::Work&) {};
  requests.resize(512);
  return requests;
}

// What a gateway does to choose a region.
void Route(benchmark::State& state) {
  PaperFleet fleet = UnevenFleet(1);
  std::vector<wire::Work> requests = SomeWork(fleet);
  const std::unique_ptr<RegionRouter> router = MakeShareRouter(1);
  router->Adopt(Time{}, Snapshot::Make(fleet.snapshot().state()).value(), 0);
  size_t next = 0;
  for ([[maybe_unused]] auto round : state) {
    benchmark::DoNotOptimize(router->Route(Time{}, requests[next++ % requests.size()], 0xF, 0));
  }
}
BENCHMARK(Route);

// What a matcher does to count a request as demand.
void RecordDemand(benchmark::State& state) {
  PaperFleet fleet = UnevenFleet(1);
  const std::vector<wire::Work> requests = SomeWork(fleet);
  DemandRecorder recorder;
  size_t next = 0;
  for ([[maybe_unused]] auto round : state) {
    recorder.Add(fleet.snapshot().catalog(), requests[next++ % requests.size()]);
  }
}
BENCHMARK(RecordDemand);

}  // namespace
}  // namespace tariff
