// What it costs a node to keep its links, by the number of matchers in the fleet.
#include <benchmark/benchmark.h>

#include "gateway/wide_fleet.h"

namespace tariff {
namespace {

// A gateway of a fleet with products, which links to every matcher.
class LinkedGateway {
 public:
  explicit LinkedGateway(const benchmark::State& state)
      : in_region_(static_cast<int>(state.range(0)) / WideFleet::kRegions),
        version_(WideFleet::StateWith(2)),
        snapshot_(Snapshot::Make(version_).value()),
        fleet_(snapshot_, 0, 0, in_region_) {
    for (int matcher = 0; matcher < state.range(0); ++matcher) fleet_.AddPool(matcher, "cpu", "*/*", 10);
    fleet_.Wait(std::chrono::seconds(2));
  }

  WideFleet& fleet() { return fleet_; }
  void OfferAPlan() {
    version_.set_version(version_.version() + 1);
    snapshot_ = Snapshot::Make(version_, snapshot_).value();
    fleet_.Offer(snapshot_);
  }
  void LoseTheLastRegion() {
    for (int last = 1; last <= in_region_; ++last) fleet_.Kill(WideFleet::kRegions * in_region_ - last);
  }

 private:
  int in_region_;
  wire::State version_;
  SnapshotPtr snapshot_;
  WideFleet fleet_;
};

// Its first two seconds.
void LinksAtStart(benchmark::State& state) {
  for ([[maybe_unused]] auto round : state) LinkedGateway gateway(state);
}
BENCHMARK(LinksAtStart)->Arg(300)->Arg(3000)->Unit(benchmark::kMillisecond);

void LinksAfterAPlan(benchmark::State& state) {
  LinkedGateway gateway(state);
  for ([[maybe_unused]] auto round : state) gateway.OfferAPlan();
}
BENCHMARK(LinksAfterAPlan)->Arg(300)->Arg(3000)->Unit(benchmark::kMillisecond);

// One second, with all matchers' beats.
void LinksBesideALostRegion(benchmark::State& state) {
  LinkedGateway gateway(state);
  gateway.LoseTheLastRegion();
  gateway.fleet().Wait(std::chrono::seconds(10));
  for ([[maybe_unused]] auto round : state) gateway.fleet().Wait(std::chrono::seconds(1));
}
BENCHMARK(LinksBesideALostRegion)->Arg(300)->Arg(3000)->Iterations(5)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tariff
