#include "tariff/learn/fair_level.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "tariff/budget/divide.h"

namespace tariff {

double FairLevel(double total, std::span<const double> uses) {
  if (std::accumulate(uses.begin(), uses.end(), 0.0) <= total) return total;
  std::vector<budget::Claim> claims;
  for (const double use : uses) claims.push_back({.weight = 1, .most = use});
  return std::ranges::max(budget::Divide(total, claims));
}

}  // namespace tariff
