#include "lab/rivals/markets.h"
#include "lab/rivals/two_choices.h"

namespace tariff::lab::rivals {
namespace {

class Fixed final : public TwoChoices {
 public:
  Fixed(uint64_t seed, double utilisation) : TwoChoices(seed), utilisation_(utilisation) {}

 private:
  // Tries every change to the depths of any two classes, until none helps.
  void Tune() override {
    const Mean mean = MeanOfLogs();
    const int pools = static_cast<int>(capacity().size());
    const int depths = state().pipelines().first().catalog().depth_count();
    depths_.assign(pools, kBaseline);
    double best = 0;
    for (bool improved = true; std::exchange(improved, false);) {
      for (int pair = 0; pair < pools * pools; ++pair) {
        std::vector<int> trial = depths_;
        for (int choice = 0; choice < depths * depths; ++choice) {
          trial[pair / pools] = choice / depths;
          trial[pair % pools] = choice % depths;
          const double worth = WorthOf(trial, mean);
          if (worth <= best) continue;
          best = worth;
          depths_ = trial;
          improved = true;
        }
      }
    }
  }

  // Of the mean request, if classes share the load by their throughput. 0 if the load does not fit.
  double WorthOf(const std::vector<int>& depths, const Mean& mean) const {
    double throughput = 0;
    double worth = 0;
    for (size_t pool = 0; pool < depths.size(); ++pool) {
      if (!Has(state().pipelines().first().catalog().enabled(), depths[pool])) return 0;
      const double served = utilisation_ * capacity()[pool] / mean.costs[pool][depths[pool]].amount;
      throughput += served;
      worth += served * mean.worth[depths[pool]];
    }
    return throughput > requests_per_ms() ? worth / throughput : 0;
  }

  int DepthFor(int pool, const frame::Work& /*work*/, const DepthCosts& /*costs*/,
               DepthSet allowed) override {
    return Has(allowed, depths_[pool]) ? depths_[pool] : kBaseline;
  }

  double utilisation_;
  std::vector<int> depths_;  // by pool
};

}  // namespace

std::unique_ptr<Market> MakeFixed(uint64_t seed, double utilisation) {
  return std::make_unique<Fixed>(seed, utilisation);
}

}  // namespace tariff::lab::rivals
