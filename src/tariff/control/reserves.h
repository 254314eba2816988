#pragma once

#include <span>
#include <vector>

#include "tariff/policy/snapshot.h"

namespace tariff {

// Baselines need this much more than their mean, to fit in every second.
inline constexpr double kLeastHeadroom = 1.3;

// Requests that enter at one region, and can reach the same others.
struct Origin {
  int region = 0;
  Duration time_left{};
  // By region: the lanes that their baselines would take there.
  std::vector<double> needs;
};

// By region: the lanes of the fleet's budget that it keeps, whatever the prices, while the baselines fit.
//
// A silent region takes its allowances with it. So each keeps enough for its own baselines, and for its part
// of those within reach if any other region is lost. First it gets up to its share of the baselines that the
// plan can send it, and from what that leaves, up to its `even` share of the budget.
//
// A region without live hosts has no even share.
std::vector<double> UsualReserves(const Snapshot& snapshot, const std::vector<Origin>& origins,
                                  std::span<const double> even, std::span<const double> granted);

}  // namespace tariff
