#include "tariff/learn/mean_gains.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

constexpr double kMemorySeconds = 30;
constexpr double kLeastCount = 8;
// One estimate fades to this in 90 s.
constexpr double kForgottenCount = 0.05;
constexpr Duration kLapse = std::chrono::seconds(90);
constexpr Duration kUpdatePeriod = FromMillis(100);
// The fence stands this many doublings above this share of the estimates that expect anything.
constexpr int kFenceDoublings = 7;
constexpr double kUsualShare = 0.8;
constexpr int kExpectsNothing = std::numeric_limits<int>::min();

}  // namespace

void MeanGains::Add(absl::Span<const float> gains, DepthSet offered, double count) {
  float largest = 0;
  for (int depth = 0; depth < std::ssize(gains); ++depth) {
    if (Has(offered, depth)) largest = std::max(largest, std::abs(gains[depth]));
  }
  Bin& bin = bins_[largest > 0 ? std::ilogb(largest) : kExpectsNothing];
  bin.count += count;
  bin.depths.resize(gains.size());
  for (int depth = 0; depth < std::ssize(gains); ++depth) {
    if (!Has(offered, depth)) continue;
    bin.depths[depth].gain += count * gains[depth];
    bin.depths[depth].count += count;
  }
}

void MeanGains::Fade(Duration elapsed) {
  const double keep = std::exp(-Seconds(elapsed) / kMemorySeconds);
  for (auto& [exponent, bin] : bins_) {
    bin.count *= keep;
    for (Sum& sum : bin.depths) sum = {sum.gain * keep, sum.count * keep};
  }
  std::erase_if(bins_, [](const auto& entry) { return entry.second.count < kForgottenCount; });
}

std::array<MeanGains::Sum, kMaxDepths> MeanGains::SumWithinFence() const {
  double usual = 0;
  for (const auto& [exponent, bin] : bins_)
    usual += exponent == kExpectsNothing ? 0 : kUsualShare * bin.count;
  std::array<Sum, kMaxDepths> sums;
  int fence = kExpectsNothing;
  for (const auto& [exponent, bin] : bins_) {
    if (exponent != kExpectsNothing && usual > 0) {
      fence = exponent + kFenceDoublings;
      usual -= bin.count;
    }
    if (exponent > fence) break;
    for (size_t depth = 0; depth < bin.depths.size(); ++depth) {
      sums[depth].gain += bin.depths[depth].gain;
      sums[depth].count += bin.depths[depth].count;
    }
  }
  return sums;
}

void MeanGains::Update(Time now, const Catalog& catalog) {
  if (now < updated_at_ + kUpdatePeriod) return;
  const Time before = std::exchange(updated_at_, now);
  if (before != kLongAgo) Fade(now - before);
  const std::array<Sum, kMaxDepths> sums = SumWithinFence();
  const auto is_known = [&](int depth) { return now < known_[depth].at + kLapse; };
  mean_ = GuessGains(catalog);
  double expected = 0;
  double guessed = 0;
  for (int depth = 1; depth < catalog.depth_count(); ++depth) {
    const Sum& sum = sums[depth];
    if (sum.count >= kLeastCount) known_[depth] = {static_cast<float>(sum.gain / sum.count), now};
    const double few = sum.count > 0 ? sum.gain / sum.count : 0;
    const double gain = is_known(depth) ? known_[depth].gain : few;
    if (gain <= 0) continue;
    expected += gain;
    guessed += std::abs(mean_[depth]);
  }
  if (expected == 0) return mean_.clear();
  const auto unit = static_cast<float>(guessed > 0 ? expected / guessed : 0);
  for (int depth = 1; depth < catalog.depth_count(); ++depth) {
    mean_[depth] =
        is_known(depth) ? known_[depth].gain : std::clamp(unit * mean_[depth], -kMaxQuality, kMaxQuality);
  }
}

std::vector<float> GuessGains(const Catalog& catalog) {
  const std::vector<Compute> costs = catalog.StatedCosts();
  std::vector<float> gains;
  gains.reserve(costs.size());
  for (const Compute cost : costs) gains.push_back(std::log(cost / costs[kBaseline]));
  return gains;
}

}  // namespace tariff
