// The decisions on a request's path: the gateway's estimate, and the matcher's choice.
#include <benchmark/benchmark.h>

#include "fennel/value_model.h"
#include "lab/layout.h"
#include "lab/traffic.h"
#include "tariff/frame/public_api.h"
#include "tariff/gateway/estimator.h"
#include "tariff/matcher/market.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

lab::Scenario OneCell(int64_t hosts) {
  lab::Scenario scenario =
      lab::ParseScenario("seed = 1\nduration_s = 100\n[regions.east]\nrate = 1000\nhosts = { gen1 = " +
                         std::to_string(hosts * 2 / 5) + ", gen2 = " + std::to_string(hosts * 2 / 5) +
                         ", gen3 = " + std::to_string(hosts / 5) + " }")
          .value();
  return scenario;
}

std::vector<PoolView> PoolsOf(const Snapshot& snapshot, ProductView& product) {
  std::vector<PoolView> pools;
  for (const auto& stated : snapshot.policy().cells(0).pools()) {
    PoolView& pool = pools.emplace_back();
    pool.hardware = stated.hardware();
    pool.hosts.assign(stated.count(), {.rate = 0.9F, .usable = true});
    pool.deadline = snapshot.deadline();
    Stock& stock =
        product.stocks.emplace_back(Stock{static_cast<int>(pools.size()) - 1, product.catalog().enabled()});
    for (int scorer = 0; scorer < product.catalog().scorer_count(); ++scorer) {
      stock.pace[scorer] = 1 / product.pipeline->Speed(stock.pool, scorer);
    }
  }
  return pools;
}

// At Fennel's 50 requests a second for each host, so that the prices and backlogs are those of a real cell.
void EstimateAndMatch(benchmark::State& state) {
  lab::Scenario scenario = OneCell(state.range(0));
  scenario.cell_hosts = 1000;
  const SnapshotPtr snapshot =
      Snapshot::Make(FirstState(lab::FirstPolicy(scenario, lab::Layout(scenario)))).value();
  std::vector<v1::RankRequest> requests(4096);
  lab::Traffic traffic(scenario, 0);
  for (v1::RankRequest& request : requests)
    request = lab::ToRankRequest(scenario, traffic.Next().value_or(lab::Request{}));
  fennel::ValueModel model;
  Estimator estimator(&model);
  estimator.Adopt(snapshot);
  ProductView product{snapshot->pipelines().all().front()};
  std::vector<PoolView> pools = PoolsOf(*snapshot, product);
  const std::unique_ptr<Market> market = MakePricedMarket();
  Time now;
  market->Adopt(now, snapshot, pools, {&product, 1});

  size_t next = 0;
  std::string scratch;
  while (state.KeepRunning()) {
    now += Duration(20'000 / state.range(0));
    frame::Work work{.request = frame::ViewOf(requests[next++ % requests.size()], scratch)};
    benchmark::DoNotOptimize(estimator.Estimate(work));
    if (const std::optional<Match> match = market->Choose(now, pools, product, work, FromMillis(175))) {
      pools[match->pool].hosts[match->host].Charge(now, match->cost, match->baseline_cost);
    }
  }
}
BENCHMARK(EstimateAndMatch)->Arg(25)->Arg(100)->Arg(250);

}  // namespace
}  // namespace tariff
