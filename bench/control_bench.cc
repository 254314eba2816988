#include <benchmark/benchmark.h>

#include "control/paper_fleet.h"
#include "control/paper_platform.h"
#include "tariff/control/routes.h"
#include "tariff/control/thinning.h"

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
    Headcount census = fleet.Count();
    const std::vector<Bid> bids = fleet.Bids();
    SetMinimums(fleet.snapshot(), bids, census.supply);
    const Equilibrium equilibrium = Solve(fleet.snapshot(), census.supply, bids);
    const std::vector<double>& allowances = equilibrium.division.allowances;
    RouteStep step = StepRoutes(fleet.snapshot(), census.supply, bids, equilibrium,
                                census.Capacities(allowances), census.heard);
    benchmark::DoNotOptimize(step);
    state.counters["bids"] = static_cast<double>(bids.size());
    state.counters["evaluations"] = equilibrium.evaluations;
  }
  state.counters["state_bytes"] = static_cast<double>(fleet.snapshot().bytes().size());
}
BENCHMARK(Plan)->Args({1, 20})->Args({300, 2})->Unit(benchmark::kMillisecond);

// A whole plan for 30,000 hosts in 12 regions, just after the second largest product has grown by the first
// argument's factor. The second says whether rankers resume, and the third is the number of products. The
// counters are the control plane's bytes and other work.
void PlanPlatform(benchmark::State& state) {
  PaperPlatform platform({.products = static_cast<int>(state.range(2)), .handoffs = state.range(1) != 0});
  platform.Run(16);
  const PaperPlatform::Costs costs = platform.costs();
  std::chrono::duration<double, std::milli> counting{};
  for ([[maybe_unused]] auto round : state) {
    const auto start = std::chrono::steady_clock::now();
    Headcount count = platform.Count();
    std::vector<Bid> bids = platform.Bids();
    for (Bid& bid : bids) bid.rate *= bid.product == 1 ? static_cast<double>(state.range(0)) : 1;
    Thin(bids);
    SetMinimums(platform.snapshot(), bids, count.supply);
    counting = std::chrono::steady_clock::now() - start;
    Draft draft = MakeDraft(platform.snapshot(), count, bids, 1, true, std::launch::async);
    Grouper().Amend({}, platform.snapshot(), count, draft);
    state.counters["evaluations"] = draft.evaluations;
    state.counters["bids"] = static_cast<double>(bids.size());
    state.counters["sellers"] = static_cast<double>(count.supply.sellers.size());
  }
  const auto each_second = [](size_t bytes) {
    return static_cast<double>(bytes) / Seconds(PaperPlatform::kStep);
  };
  state.counters["counting_ms"] = counting.count();
  state.counters["tracking_cores"] = costs.tracking.count() / Seconds(PaperPlatform::kStep);
  state.counters["versions"] = static_cast<double>(Number(platform.snapshot().version()));
  state.counters["plan_bytes"] = static_cast<double>(platform.snapshot().plan().ByteSizeLong());
  state.counters["largest_report"] = static_cast<double>(costs.largest_report);
  state.counters["reports/s"] = each_second(costs.reports);
  state.counters["shared/s"] = each_second(costs.shared);
  state.counters["sums/s"] = each_second(costs.sums);
}
BENCHMARK(PlanPlatform)
    ->ArgsProduct({{1, 4}, {0, 1}, {150, 500}})
    ->Iterations(3)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

std::vector<frame::Work> SomeWork(PaperFleet& fleet) {
  std::vector<frame::Work> requests;
  fleet.RunUntil(4);
  fleet.observer = [&](const frame::Work& work) { requests.push_back(work); };
  fleet.RunUntil(4.5);
  fleet.observer = [](const frame::Work&) {};
  requests.resize(512);
  return requests;
}

// What a gateway does to choose a region.
void Route(benchmark::State& state) {
  PaperFleet fleet = UnevenFleet(1);
  std::vector<frame::Work> requests = SomeWork(fleet);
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
  const std::vector<frame::Work> requests = SomeWork(fleet);
  DemandRecorder recorder;
  recorder.Adopt(fleet.snapshot());
  size_t next = 0;
  for ([[maybe_unused]] auto round : state) {
    recorder.Add(fleet.pipeline(), requests[next++ % requests.size()]);
  }
}
BENCHMARK(RecordDemand);

}  // namespace
}  // namespace tariff
