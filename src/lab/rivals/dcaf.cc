#include <algorithm>
#include <cmath>

#include "lab/rivals/markets.h"
#include "lab/rivals/two_choices.h"

namespace tariff::lab::rivals {
namespace {

constexpr int kBisections = 14;
constexpr double kLogPriceRange = 14;
constexpr double kProportional = 0.5;
constexpr double kIntegral = 0.5;
constexpr double kDerivative = 0.1;

class Dcaf final : public TwoChoices {
 public:
  Dcaf(uint64_t seed, double utilisation, double latency, DcafCosts costs)
      : TwoChoices(seed), utilisation_(utilisation), latency_(latency), costs_(costs) {}

  // A request that was cut short of its depth would have timed out.
  void OnAnswer(Time /*now*/, const Match& match, int depth, Duration took) override {
    strain_ += Seconds(took) / Seconds(state().deadline()) + (depth == match.depth ? 0 : 1);
    ++answers_;
  }
  Price PriceOf(int /*pool*/) const override { return price_; }

 private:
  void Tune() override {
    mean_costs_ = {};
    for (const Logged& logged : logs()) {
      for (size_t depth = 0; depth < logged.gain.size(); ++depth)
        mean_costs_[depth] += logged.costs[logged.pool][depth] / static_cast<float>(logs().size());
    }
  }

  const DepthCosts& Believed(const DepthCosts& own) const {
    return costs_ == DcafCosts::kOwn ? own : mean_costs_;
  }

  void Control() override {
    if (answers_ > 0) MoveCap(std::exchange(strain_, 0) / std::exchange(answers_, 0) - latency_);
    double budget = 0;
    for (const double lanes : capacity()) budget += utilisation_ * lanes;
    double low = -kLogPriceRange;
    double high = kLogPriceRange;
    for (int round = 0; round < kBisections; ++round) {
      const double middle = (low + high) / 2;
      price_ = {static_cast<float>(std::exp(middle))};
      (MeanCost() * requests_per_ms() > budget ? low : high) = middle;
    }
  }

  void MoveCap(double error) {
    const double push = kProportional * (error - errors_[0]) + kIntegral * error +
                        kDerivative * (error - 2 * errors_[0] + errors_[1]);
    errors_ = {error, errors_[0]};
    cap_ = std::clamp(cap_ * std::exp(-push), 0.01, 1.0);
  }

  Compute Cap() const { return {Millis(state().deadline()) * static_cast<float>(cap_)}; }

  double MeanCost() const {
    double total = 0;
    for (const Logged& logged : logs()) {
      const DepthCosts& costs = logged.costs[logged.pool];
      total += costs[BestDepth(logged.gain, logged.value, Believed(costs),
                               state().pipelines().first().catalog().enabled(), price_, Cap())]
                   .amount;
    }
    return total / static_cast<double>(logs().size());
  }

  int DepthFor(int /*pool*/, const frame::Work& work, const DepthCosts& costs, DepthSet allowed) override {
    return BestDepth(GainsOf(work), work.bid.value, Believed(costs), allowed, price_, Cap());
  }

  double utilisation_;
  double latency_;
  DcafCosts costs_;
  DepthCosts mean_costs_{};
  Price price_;
  double cap_ = 0.5;  // in deadlines
  std::array<double, 2> errors_{};
  double strain_ = 0;
  int answers_ = 0;
};

}  // namespace

std::unique_ptr<Market> MakeDcaf(uint64_t seed, double utilisation, double latency, DcafCosts costs) {
  return std::make_unique<Dcaf>(seed, utilisation, latency, costs);
}

}  // namespace tariff::lab::rivals
