#include "tariff/budget/divide.h"

#include <algorithm>
#include <utility>

namespace tariff::budget {

std::vector<double> Divide(double pool, std::span<const Claim> claims) {
  // The sum is piecewise linear in the level. These are its corners, each with its change of slope.
  std::vector<std::pair<double, double>> corners;
  double sum = 0;
  for (const Claim& claim : claims) {
    sum += std::min(claim.least, claim.most);
    if (claim.weight <= 0 || claim.most <= claim.least) continue;
    corners.emplace_back(claim.least / claim.weight, claim.weight);
    corners.emplace_back(claim.most / claim.weight, -claim.weight);
  }
  std::ranges::sort(corners);
  double level = 0;
  double slope = 0;
  for (const auto& [at, change] : corners) {
    if (sum >= pool) break;
    const double gain = slope * (at - level);
    level = sum + gain > pool ? level + (pool - sum) / slope : at;
    sum += gain;
    slope += change;
  }

  std::vector<double> parts;
  parts.reserve(claims.size());
  double total = 0;
  for (const Claim& claim : claims)
    total += parts.emplace_back(std::min(std::max(level * claim.weight, claim.least), claim.most));
  if (total > std::max(pool, 0.0)) {
    for (double& part : parts) part *= std::max(pool, 0.0) / total;
  }
  return parts;
}

}  // namespace tariff::budget
