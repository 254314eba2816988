#pragma once

#include <array>

#include "tariff/matcher/handoff_market.h"

namespace tariff {

// One request's worths and costs by depth. The loops over them take four depths at a time.
struct DepthFigures {
  // Sets `count` and the worths.
  void SetWorths(const frame::Bid& bid);

  int count = 0;
  // Up to the next multiple of four, the worths past `count` are kNoSurplus.
  alignas(16) std::array<Worth, kMaxDepths> worth{};
  alignas(16) std::array<Compute, kMaxDepths> cost{};
};

struct BestDepth {
  int depth = kBaseline;
  // Its worth less its charge. With kNoSurplus there is no such depth.
  float surplus = kNoSurplus;
};

// The first with the most surplus, among the `offered` depths that cost no more than `most`.
BestDepth BestDepthOf(const DepthFigures& table, const Rates& rates, DepthSet offered, Compute most);

}  // namespace tariff
