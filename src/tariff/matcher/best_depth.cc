#include "tariff/matcher/best_depth.h"

#include <bit>
#include <cstring>

#include "tariff/economy/floats.h"

namespace tariff {
namespace {

using simd::Floats;
using simd::kWidth;
using simd::Load;
using simd::Max;

// The greatest of the four, in each place.
Floats Greatest(Floats floats) {
  floats = Max(floats, Floats{floats[2], floats[3], floats[0], floats[1]});
  return Max(floats, Floats{floats[1], floats[0], floats[3], floats[2]});
}

}  // namespace

void DepthFigures::SetWorths(const frame::Bid& bid) {
  const int depths = count = static_cast<int>(bid.gain.size());
  const float* gain = bid.gain.data();
  const float value = bid.value;
  simd::Store(simd::Splat(kNoSurplus), &worth[(depths - 1) / kWidth * kWidth]);
  int depth = 0;
  for (; depth + kWidth <= depths; depth += kWidth) {
    Floats gains;
    std::memcpy(&gains, gain + depth, sizeof gains);
    simd::Store(value * gains, &worth[depth]);
  }
  for (; depth < depths; ++depth) worth[depth] = {value * gain[depth]};
  worth[kBaseline] = {};
}

BestDepth BestDepthOf(const DepthFigures& table, const Rates& stated, DepthSet offered, Compute most) {
  // A copy cannot be changed by the stores below, and so stays in registers.
  const Rates rates = stated;
  const int blocks = (table.count + kWidth - 1) / kWidth;
  const Floats none = simd::Splat(kNoSurplus);
  std::array<Floats, kMaxDepths / kWidth> surplus;
  for (int block = 0; block < blocks; ++block) {
    const Floats cost = Load(&table.cost[block * kWidth]);
    surplus[block] = cost <= most.amount ? Load(&table.worth[block * kWidth]) - rates.Charge(cost) : none;
  }
  const int unused = kMaxDepths - table.count;
  for (DepthSet lacking = ~offered << unused >> unused; lacking != 0; lacking &= lacking - 1)
    surplus[std::countr_zero(lacking) / kWidth][std::countr_zero(lacking) % kWidth] = kNoSurplus;

  // A search for the highest would end at a branch that is always mispredicted. So each place keeps the
  // number of its best depth, and earlier depths have greater numbers.
  Floats highest = none;
  Floats found{};
  Floats numbers = kMaxDepths - Floats{0, 1, 2, 3};
  for (int block = 0; block < blocks; ++block, numbers -= kWidth) {
    found = surplus[block] > highest ? numbers : found;
    highest = Max(surplus[block], highest);
  }
  const Floats top = Greatest(highest);
  return {kMaxDepths - static_cast<int>(Greatest(highest == top ? found : Floats{})[0]), top[0]};
}

}  // namespace tariff
