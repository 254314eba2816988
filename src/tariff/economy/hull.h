#pragma once

#include <array>
#include <span>

#include "absl/container/inlined_vector.h"
#include "tariff/economy/catalog.h"

namespace tariff {

// What reaching `depth` adds to the step before.
struct Step {
  int depth = 0;
  Worth worth;
  Compute cost;

  Price yield() const { return worth / cost; }
};

using Hull = absl::InlinedVector<Step, 8>;

// The steps worth buying at some price, in falling order of worth per cost: the upper concave hull of the
// `allowed` depths, from a point that has `worth_held` and costs nothing more. Costs are above 0.
Hull ConcaveHull(std::span<const Worth> worth, std::span<const Compute> cost, DepthSet allowed,
                 Worth worth_held);

// The first `count` depths' figures. The cost is infinite for a depth that is not allowed, and past the last
// depth up to a multiple of four.
struct DepthTable {
  const std::array<Worth, kMaxDepths>& worth;
  const std::array<Compute, kMaxDepths>& cost;
  int count = 0;
};

// ConcaveHull, up to and with the first step that IsClearlyBelow `down_to`.
void BuildHull(const DepthTable& table, Worth worth_held, Price down_to, Hull& hull);
// By more than any rounding could make up.
inline bool IsClearlyBelow(const Step& step, Price price) { return step.yield() < price * 0.9999F; }

}  // namespace tariff
