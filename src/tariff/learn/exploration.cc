#include "tariff/learn/exploration.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>

namespace tariff {
namespace {

// A depth is known well enough, beside its neighbours, to tell whether it might pay, once a gain would be
// this many standard errors. That takes a number of outcomes between these two.
constexpr double kErrors = 4;
constexpr double kLeastOutcomes = 30;
constexpr double kMostOutcomes = 2000;
// Estimates that nothing has contradicted are checked once the market has had this many outcomes for each
// depth, and at this share of the usual pace.
constexpr size_t kMarketsChance = 500;
constexpr double kTrustedPace = 0.25;
// A scorer is abandoned when the latest outcomes use it this many times less than expected.
constexpr double kAbandoned = 8;
constexpr size_t kLatest = 500;
// It is then explored until it has this many outcomes among the recent ones.
constexpr double kEnoughAgain = 100;
constexpr size_t kRecent = 16'000;

struct Counts {
  double Bought(DepthSet depths) const { return Sum(bought, depths); }
  double Explored(DepthSet depths) const { return Sum(explored, depths); }
  static double Sum(const std::array<double, kMaxDepths>& counts, DepthSet depths) {
    double sum = 0;
    for (; depths != 0; depths &= depths - 1) sum += counts[std::countr_zero(depths)];
    return sum;
  }

  std::array<double, kMaxDepths> bought{};
  std::array<double, kMaxDepths> explored{};
};

Counts CountLast(std::span<const wire::Sample* const> outcomes, size_t most) {
  Counts counts;
  for (const wire::Sample* sample : outcomes.last(std::min(most, outcomes.size()))) {
    ++(sample->explored() ? counts.explored : counts.bought)[sample->depth()];
  }
  return counts;
}

}  // namespace

double EnoughOutcomes(std::optional<float> noise, float gain) {
  if (!noise) return kMostOutcomes;
  return std::clamp(std::pow(kErrors * *noise / (gain + 1e-300), 2), kLeastOutcomes, kMostOutcomes);
}

std::vector<float> PlanExploration(const Catalog& catalog, const std::vector<const wire::Sample*>& outcomes,
                                   const std::vector<const wire::Sample*>& telling, double enough,
                                   bool trusted) {
  const DepthSet enabled = catalog.enabled();
  const Counts all = CountLast(telling, telling.size());
  const Counts recent = CountLast(outcomes, kRecent);
  const Counts latest = CountLast(outcomes, kLatest);
  std::vector<float> parts(catalog.depth_count());
  const auto spread = [&](DepthSet depths, double part) {
    for (int depth = 0; depth < catalog.depth_count(); ++depth) {
      if (Has(depths, depth)) parts[depth] += static_cast<float>(part / std::popcount(depths));
    }
  };
  // Where each answer comes with its baseline's quality, the baseline needs no outcomes of its own.
  const bool paired = !outcomes.empty() && outcomes.back()->has_baseline_quality();
  const auto lack = [&](DepthSet depths) {
    return std::max(0.0, 1 - (all.Bought(depths) + all.Explored(depths)) / enough);
  };
  const double trusted_pace = outcomes.size() >= kMarketsChance * parts.size() ? kTrustedPace : 0;
  const double pace = trusted ? trusted_pace : 1;
  for (int depth = paired ? 1 : 0; depth < catalog.depth_count(); ++depth) {
    const DepthSet one = enabled & DepthSet{1} << depth;
    spread(one, pace * lack(one) / std::popcount(enabled));
  }
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    const DepthSet depths = catalog.Using(scorer) & enabled;
    spread(depths, lack(depths) / catalog.scorer_count());
    const double expected =
        recent.Bought(depths) * latest.Bought(enabled) / std::max(recent.Bought(enabled), 1.0);
    if (expected > kAbandoned * std::max(latest.Bought(depths), 1.0) &&
        recent.Explored(depths) < kEnoughAgain) {
      spread(depths, 1);
    }
  }
  const float sum = std::accumulate(parts.begin(), parts.end(), 0.F);
  for (float& part : parts) part /= std::max(sum, 1.F);
  return parts;
}

}  // namespace tariff
