#include "tariff/matcher/best_depth.h"

#include "tariff/economy/floats.h"

// AVX2 needs no copies and has a select, which saves a third. It fuses nothing, so every result is the same.
// The choice is made before ThreadSanitizer has started, which it does not survive.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define TARIFF_WITH_AVX2 [[gnu::target_clones("avx2", "default")]]
#else
#define TARIFF_WITH_AVX2
#endif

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
  for (; depth + kWidth <= depths; depth += kWidth) simd::Store(value * Load(gain + depth), &worth[depth]);
  for (; depth < depths; ++depth) worth[depth] = {value * gain[depth]};
  worth[kBaseline] = {};
}

TARIFF_WITH_AVX2 BestDepth BestDepthOf(const DepthFigures& table, const Rates& rates, DepthSet offered,
                                       Compute most) {
  const int count = table.count;
  const bool lacks_some = (~offered << (kMaxDepths - count)) != 0;
  // A search for the highest would end at a branch that is always mispredicted. So each of the four places
  // keeps the number of its best depth, and earlier depths have greater numbers.
  Floats highest = simd::Splat(kNoSurplus);
  Floats found{};
  Floats numbers = kMaxDepths - Floats{0, 1, 2, 3};
  for (int first = 0; first < count; first += kWidth, numbers -= kWidth) {
    Floats cost = Load(&table.cost[first]);
    if (lacks_some) [[unlikely]]
      cost = simd::OnlyAllowed(cost, offered, first);
    const Floats surplus = Load(&table.worth[first]) - rates.Charge(cost);
    const simd::Ints better = (cost <= most.amount) & (surplus > highest);
    found = better ? numbers : found;
    highest = better ? surplus : highest;
  }
  const Floats top = Greatest(highest);
  return {kMaxDepths - static_cast<int>(Greatest(highest == top ? found : Floats{})[0]), top[0]};
}

}  // namespace tariff
