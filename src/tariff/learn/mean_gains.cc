#include "tariff/learn/mean_gains.h"

#include <cmath>

namespace tariff {
namespace {

constexpr double kMemorySeconds = 30;
// One estimate fades to this in 90 s.
constexpr double kLeastCount = 0.05;

}  // namespace

void MeanGains::Add(absl::Span<const float> sums, double count) {
  if (sums.size() != sums_.size()) {
    sums_.assign(sums.size(), 0);
    count_ = 0;
  }
  for (size_t depth = 0; depth < sums.size(); ++depth) sums_[depth] += sums[depth];
  count_ += count;
}

void MeanGains::Fade(Duration elapsed) {
  const double keep = std::exp(-Seconds(elapsed) / kMemorySeconds);
  for (double& sum : sums_) sum *= keep;
  count_ *= keep;
}

std::vector<float> MeanGains::Mean() const {
  std::vector<float> mean;
  if (count_ < kLeastCount) return mean;
  for (const double sum : sums_) mean.push_back(static_cast<float>(sum / count_));
  return mean;
}

std::vector<float> GuessGains(const Catalog& catalog) {
  const std::vector<Compute> costs = catalog.StatedCosts();
  std::vector<float> gains;
  gains.reserve(costs.size());
  for (const Compute cost : costs) gains.push_back(std::log(cost / costs[kBaseline]));
  return gains;
}

}  // namespace tariff
