#include <algorithm>
#include <cmath>

#include "lab/rivals/markets.h"
#include "lab/rivals/two_choices.h"
#include "tariff/economy/hull.h"

namespace tariff::lab::rivals {
namespace {

constexpr double kQuantile = 0.95;
constexpr double kGain = 0.15;

// The dial is the optional lane time of the mean request. It moves along the hull of the mean request's
// depths, and between two of them each request gets one or the other by chance.
class Brownout final : public TwoChoices {
 public:
  Brownout(uint64_t seed, double latency) : TwoChoices(seed), latency_(latency) {}

  void OnAnswer(Time /*now*/, const Match& /*match*/, int /*depth*/, Duration took) override {
    latencies_.push_back(Seconds(took) / Seconds(state().deadline()));
  }

 private:
  void Tune() override {
    const Mean mean = MeanOfLogs();
    const int depths = state().pipelines().first().catalog().depth_count();
    std::vector<Worth> worth(depths);
    std::vector<Compute> cost(depths);
    double lanes = 0;
    for (const double each : capacity()) lanes += each;
    for (int depth = 0; depth < depths; ++depth) {
      double throughput = 0;
      for (size_t pool = 0; pool < capacity().size(); ++pool)
        throughput += capacity()[pool] / mean.costs[pool][depth].amount;
      worth[depth] = {static_cast<float>(mean.worth[depth])};
      cost[depth] = {static_cast<float>(throughput > 0 ? lanes / throughput : 1)};
    }
    baseline_ms_ = cost[kBaseline].amount;
    for (Compute& each : cost) each = std::max(each - Compute{baseline_ms_}, Compute{1e-3F});
    steps_ = ConcaveHull(worth, cost, state().pipelines().first().catalog().enabled() & ~DepthSet{1}, {});
    // An operator would start it where the budget says.
    if (!dial_ms_) dial_ms_ = std::max(0.0, 0.9 * lanes / std::max(requests_per_ms(), 1e-3) - baseline_ms_);
  }

  void Control() override {
    if (latencies_.empty()) return;
    const auto tail =
        latencies_.begin() + static_cast<ptrdiff_t>(kQuantile * static_cast<double>(latencies_.size()));
    std::ranges::nth_element(latencies_, tail);
    double deepest_ms = 0;
    for (const Step& step : steps_) deepest_ms += step.cost.amount;
    const double factor = std::pow(latency_ / std::max(*tail, 0.01), kGain);
    dial_ms_ = std::clamp((baseline_ms_ + *dial_ms_) * factor - baseline_ms_, 0.0, deepest_ms);
    latencies_.clear();
  }

  int DepthFor(int /*pool*/, const frame::Work& /*work*/, const DepthCosts& /*costs*/,
               DepthSet allowed) override {
    int depth = kBaseline;
    double left = *dial_ms_;
    for (const Step& step : steps_) {
      if (random().Uniform() * step.cost.amount >= left) break;
      left -= step.cost.amount;
      if (Has(allowed, step.depth)) depth = step.depth;
    }
    return depth;
  }

  double latency_;
  Hull steps_;
  float baseline_ms_ = 0;
  std::optional<double> dial_ms_;
  std::vector<double> latencies_;  // in deadlines, since the dial last moved
};

}  // namespace

std::unique_ptr<Market> MakeBrownout(uint64_t seed, double latency) {
  return std::make_unique<Brownout>(seed, latency);
}

}  // namespace tariff::lab::rivals
