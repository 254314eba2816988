#include "tariff/cost/warm_cost.h"

#include <algorithm>

namespace tariff {
namespace {

constexpr double kKept = 1 - 1.0 / 512;
// The weight of each prior, in calls.
constexpr double kPrior = 0.1;
// A call that takes more than this many times its cold forecast has stalled.
constexpr double kStall = 2;
constexpr double kLeastShare = 0.01;

}  // namespace

void WarmCost::Observe(const Call& call, double pace, std::optional<double> fixed) {
  // Errors grow with a call's length, so its row is divided by its work.
  const double took = std::min(call.took, kStall * (call.work * pace + fixed.value_or(0)));
  const std::array row{fixed ? 1 / call.work : 0, 1 - call.warm, call.warm, took / call.work};
  for (size_t i = 0; i < sums_.size(); ++i) {
    for (size_t j = 0; j < row.size(); ++j) sums_[i][j] = sums_[i][j] * kKept + row[i] * row[j];
  }
  if (call.warm == 0) return;
  warm_calls_ = std::min(warm_calls_ + 1, kCallsToMeasure);

  auto system = sums_;
  const std::array priors{fixed.value_or(0), pace, pace * share_};
  const std::array weights{kPrior / (call.work * call.work), kPrior, kPrior};
  for (size_t i = 0; i < system.size(); ++i) {
    system[i][i] += weights[i];
    system[i][3] += weights[i] * priors[i];
  }
  for (size_t pivot = 0; pivot < 2; ++pivot) {
    for (size_t i = pivot + 1; i < system.size(); ++i) {
      const double times = system[i][pivot] / system[pivot][pivot];
      for (size_t j = 0; j < row.size(); ++j) system[i][j] -= times * system[pivot][j];
    }
  }
  const double warm = system[2][3] / system[2][2];
  const double cold = (system[1][3] - system[1][2] * warm) / system[1][1];
  if (cold > 0) share_ = static_cast<float>(std::clamp(warm / cold, kLeastShare, 1.0));
}

}  // namespace tariff
