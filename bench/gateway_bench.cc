// What a request costs the gateway's role in a fleet of 300 matchers, with its part of the beats, plans and
// reports. Sockets, TLS and encoding are left out.
#include <benchmark/benchmark.h>

#include <algorithm>

#include "gateway/wide_fleet.h"

namespace tariff {
namespace {

constexpr int kRequestsInTurn = 20;
constexpr int64_t kTurnsInPlan = std::chrono::seconds(1) / WideFleet::kTurn;

// 20,000 hosts of three classes hold everything. 10,000 accelerators hold one product each, by a Zipf law,
// and stay together in eights. With one product, matchers list no pools.
void Place(int products, WideFleet& fleet) {
  constexpr int kMatchers = WideFleet::kRegions * WideFleet::kInRegion;
  for (int matcher = 0; matcher < kMatchers; ++matcher) {
    for (const char* hardware : {"gen1", "gen2", "gen3"}) fleet.AddPool(matcher, hardware, "*/*", 22);
    if (products == 1) fleet.Edit(matcher).mutable_cell()->clear_pools();
  }
  for (int product = 0, next = 0; products > 1 && product < products; ++product) {
    const double hosts = 4080 / std::pow(product + 1, 1.5);
    const int matchers = std::clamp(static_cast<int>(hosts / 8), 1, kMatchers);
    for (int count = 0; count < matchers; ++count, next = (next + 77) % kMatchers)
      fleet.AddPool(next, "gpu", WideFleet::ProductNumber(product) + "/*",
                    static_cast<float>(4 * hosts / matchers));
  }
}

// At 10,000 requests a second, spread over the products by a Zipf law of 1.
void GatewayRequest(benchmark::State& state) {
  const auto products = static_cast<int>(state.range(0));
  wire::State version = WideFleet::StateWith(products);
  SnapshotPtr snapshot = Snapshot::Make(version).value();
  WideFleet fleet(snapshot, 0, 0);
  Place(products, fleet);
  fleet.Wait(std::chrono::seconds(15));
  Random random(1);
  std::vector<std::string> names(4096);
  for (std::string& name : names)
    name = WideFleet::ProductNumber(static_cast<int>(std::pow(products + 1, random.Uniform())) - 1);
  size_t asked = 0;
  for (int64_t turn = 1; state.KeepRunningBatch(kRequestsInTurn); ++turn) {
    for (int request = 0; request < kRequestsInTurn; ++request) fleet.Ask(names[asked++ % names.size()]);
    fleet.Turn();
    if (turn % kTurnsInPlan != 0) continue;
    state.PauseTiming();
    version.set_version(version.version() + 1);
    snapshot = Snapshot::Make(version, snapshot).value();
    state.ResumeTiming();
    fleet.Offer(snapshot);
  }
  if (fleet.answers() != asked || fleet.attempts() != asked)
    state.SkipWithError("not all were answered at the first try");
}
BENCHMARK(GatewayRequest)->Arg(1)->Arg(2)->Arg(150);

}  // namespace
}  // namespace tariff
