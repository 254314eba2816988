#pragma once

#include <span>
#include <vector>

namespace tariff::budget {

struct Claim {
  double weight = 0;
  double least = 0;
  // Where it is below `least`, this one counts.
  double most = 0;
};

// Weighted max-min fair shares: each claim gets clamp(level x weight, least, most), at the highest level that
// the pool allows. If the pool is short of the sum of `least`, all get the same fraction of theirs.
std::vector<double> Divide(double pool, std::span<const Claim> claims);

}  // namespace tariff::budget
