#include "tariff/models/distance.h"

#include <algorithm>
#include <cmath>

namespace tariff::models {
namespace {

// Of the largest score. An accelerator may compute in 16 bits, and with another kernel for each size.
constexpr Exact kRoundingOfFiles = 1e-3;
constexpr Exact kRoundingOfServers = 2e-2;

}  // namespace

Exact Distance(Exact a, Exact b) {
  if (std::isnan(a) != std::isnan(b)) return INFINITY;
  return a == b || std::isnan(a) ? 0 : std::abs(a - b);
}

Exact Distance(const Scores& a, const Scores& b) {
  Exact most = 0;
  for (size_t at = 0; at < a.size(); ++at) most = std::max(most, Distance(a[at], b[at]));
  return most;
}

Spread SpreadOf(const Scores& scores) {
  Scores finite = scores;
  std::erase_if(finite, [](Exact score) { return !std::isfinite(score); });
  if (finite.empty()) return {};
  const auto [least, most] = std::ranges::minmax(finite);
  return {most - least, std::max(-least, most)};
}

Exact Rounding(const ScorerSpec& spec, const Scores& scores) {
  return (spec.server.empty() ? kRoundingOfFiles : kRoundingOfServers) * SpreadOf(scores).largest;
}

Exact Tolerance(const ScorerSpec& spec, const Scores& scores) {
  return kOfRange * SpreadOf(scores).range + Rounding(spec, scores);
}

}  // namespace tariff::models
