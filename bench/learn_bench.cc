// The learner on a paper market: what it gains, what a round takes, and what an estimate takes.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include "learn/paper_loop.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/public_api.h"

namespace tariff {
namespace {

// As in scenarios/cold_start.toml: a minute of 1,000 outcomes a second. A true quality's own scatter is in
// the noise.
constexpr int kSeconds = 60;
constexpr int kOutcomeRate = 1000;
constexpr double kNoise = 1.12;
constexpr int kStep = 5;

// The arguments are the features and the depths. The time is the last round's.
void ColdStart(benchmark::State& state) {
  PaperMarket market(1, static_cast<int>(state.range(0)), static_cast<int>(state.range(1)));
  PaperLoop loop(market);
  state.counters["share_before"] = market.ShareOfOptimum(loop.gains(), 10'000);
  for (int second = kStep; second < kSeconds; second += kStep) loop.Step(kStep * kOutcomeRate, kNoise);
  loop.Observe(kStep * kOutcomeRate, kNoise);
  while (state.KeepRunning()) loop.Learn();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  state.counters["peak_mb"] = static_cast<double>(usage.ru_maxrss) / 1024;
  state.counters["share"] = market.ShareOfOptimum(loop.gains(), 10'000);
  state.counters["model_bytes"] = static_cast<double>(loop.model().ByteSizeLong());
}
BENCHMARK(ColdStart)->Args({3, 25})->Args({1024, 64})->Iterations(1)->Unit(benchmark::kMillisecond);

// The largest model that there can be, correcting a supplied estimate of 64 depths.
void LargestEstimate(benchmark::State& state) {
  PaperMarket market(1, kMaxFeatures, kMaxDepths);
  wire::Model model;
  for (const Depth& depth : market.catalog().depths()) model.add_depths(depth.name);
  for (const Scorer& scorer : market.catalog().scorers()) model.add_scorers(scorer.name);
  for (const auto& [function, outputs] :
       {std::pair(model.mutable_supplied()->mutable_gain(), model.depths_size()),
        {model.mutable_supplied()->mutable_cost(), model.scorers_size()}}) {
    for (int input = 0; input < kMaxInputs; ++input) {
      function->add_inputs()->set_feature(input * kMaxFeatures / kMaxInputs);
      for (int knot = 0; knot < kMaxKnots; ++knot)
        function->mutable_inputs(input)->add_knots(static_cast<float>(knot));
    }
    for (int term = 0; term < kMaxTerms; ++term) {
      function->add_terms()->add_inputs(term % kMaxInputs);
      function->mutable_terms(term)->mutable_weights()->Resize(outputs, 0.01F);
    }
  }
  const LearnedModel learned(model, market.catalog());
  const std::vector<PaperMarket::Request> requests = market.Draw(64);
  std::string scratch;
  for (size_t next = 0; state.KeepRunning(); ++next) {
    ByDepth gains{};
    ByScorer costs{};
    learned.Apply(market.catalog(), frame::ViewOf(requests[next % requests.size()].fields, scratch), 1, true,
                  gains, std::span(costs).first(model.scorers_size()));
    benchmark::DoNotOptimize(gains);
  }
}
BENCHMARK(LargestEstimate);

}  // namespace
}  // namespace tariff
