#include "tariff/economy/hull.h"

#include <algorithm>
#include <bit>

#include "tariff/economy/floats.h"

namespace tariff {
namespace {

using namespace simd;

// Slopes further apart than this are in the same order however they are rounded.
constexpr float kClearlyLess = 0.9999F;
constexpr int32_t kDepthBits = kMaxDepths - 1;
static_assert(std::has_single_bit(unsigned{kMaxDepths}) && kMaxDepths % kWidth == 0);

// Of those that tie, the first. -1 if no depth adds worth.
int SteepestExactly(const DepthTable& table, Worth worth_held, Compute cost_held) {
  Step best{-1, Worth{}, Compute{1}};
  for (int depth = 0; depth < table.count; ++depth) {
    const Step step{depth, table.worth[depth] - worth_held, table.cost[depth] - cost_held};
    if (step.worth > Worth{} && step.cost > Compute{} &&
        step.worth.amount * best.cost.amount > best.worth.amount * step.cost.amount) {
      best = step;
    }
  }
  return best.depth;
}

// Each slope carries its depth in its last bits, so that the greatest names it. Only a close second needs the
// exact comparison.
int Steepest(const DepthTable& table, Worth worth_held, Compute cost_held) {
  Floats first{};
  Floats second{};
  const auto add = [&](Floats slopes) {
    second = Max(second, Min(first, slopes));
    first = Max(first, slopes);
  };
  Ints depths{0, 1, 2, 3};
  for (int depth = 0; depth < table.count; depth += kWidth, depths += kWidth) {
    const Floats cost = Load(&table.cost[depth]) - cost_held.amount;
    const Floats slopes =
        Min((Load(&table.worth[depth]) - worth_held.amount) / cost, Splat(std::numeric_limits<float>::max()));
    add(std::bit_cast<Floats>((std::bit_cast<Ints>(slopes) & (cost > 0) & ~kDepthBits) | depths));
  }
  second = Max(second, __builtin_shufflevector(second, second, 2, 3, 0, 1));
  add(__builtin_shufflevector(first, first, 2, 3, 0, 1));
  second = Max(second, __builtin_shufflevector(second, second, 1, 0, 3, 2));
  add(__builtin_shufflevector(first, first, 1, 0, 3, 2));
  const float steepest = first[0];
  if (std::bit_cast<int32_t>(steepest) <= kDepthBits) return -1;
  const bool clear = steepest >= std::numeric_limits<float>::min() && second[0] < steepest * kClearlyLess;
  return clear ? std::bit_cast<int32_t>(steepest) & kDepthBits
               : SteepestExactly(table, worth_held, cost_held);
}

}  // namespace

void BuildHull(const DepthTable& table, Worth worth_held, Price down_to, Hull& hull) {
  hull.erase(hull.begin(), hull.end());
  for (Compute cost_held; hull.empty() || !IsClearlyBelow(hull.back(), down_to);) {
    const int depth = Steepest(table, worth_held, cost_held);
    if (depth < 0) return;
    Step step{depth, table.worth[depth] - worth_held, table.cost[depth] - cost_held};
    worth_held = table.worth[depth];
    cost_held = table.cost[depth];
    // Rounding can leave a later step a hair steeper, and the two are then one.
    while (!hull.empty() && step.yield() > hull.back().yield()) {
      step.worth += hull.back().worth;
      step.cost += hull.back().cost;
      hull.pop_back();
    }
    hull.push_back(step);
  }
}

Hull ConcaveHull(std::span<const Worth> worth, std::span<const Compute> cost, DepthSet allowed,
                 Worth worth_held) {
  const auto count = static_cast<int>(std::bit_width(allowed));
  std::array<Worth, kMaxDepths> worths{};
  std::array<Compute, kMaxDepths> costs{};
  std::copy_n(worth.begin(), count, worths.begin());
  std::copy_n(cost.begin(), count, costs.begin());
  for (int depth = 0; depth < count; depth += kWidth)
    Store(OnlyAllowed(Load(&costs[depth]), allowed, depth), &costs[depth]);
  Hull hull;
  BuildHull({worths, costs, count}, worth_held, {}, hull);
  return hull;
}

}  // namespace tariff
