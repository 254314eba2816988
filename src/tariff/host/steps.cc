#include "tariff/host/steps.h"

#include "tariff/economy/floats.h"

namespace tariff {

void Steps::SetWorths(float value, std::span<const float> gains) {
  size_t depth = 0;
  for (; depth + simd::kWidth <= gains.size(); depth += simd::kWidth) {
    simd::Floats four;
    std::memcpy(&four, &gains[depth], sizeof four);
    simd::Store(four * value, &worth_[depth]);
  }
  for (; depth < gains.size(); ++depth) worth_[depth] = {value * gains[depth]};
  worth_[kBaseline] = {};
}

void Steps::Build(const Progress::DepthCosts& remaining, Compute baseline, DepthSet allowed, int best,
                  Limits limits) {
  using namespace simd;
  const float room = std::max(limits.room, kLeastCost).amount;
  // The table's last vector may reach past the last depth.
  if (count_ < kMaxDepths) allowed &= (DepthSet{1} << count_) - 1;
  std::array<Compute, kMaxDepths> costs;
  Floats too_dear = Splat(kInfinity);
  for (int depth = 0; depth < count_; depth += kWidth) {
    Floats cost;
    std::memcpy(&cost, &remaining[depth], sizeof cost);
    cost = OnlyAllowed(Max(cost - baseline.amount, Splat(kLeastCost.amount)), allowed, depth);
    const Ints fits = cost <= room;
    Store(fits ? cost : Splat(kInfinity), &costs[depth]);
    too_dear = Min(too_dear, fits ? Splat(kInfinity) : cost);
  }
  BuildHull({worth_, costs, count_}, worth_[best], limits.down_to, hull_);
  whole_ = hull_.empty() || !IsClearlyBelow(hull_.back(), limits.down_to);
  rooms_from_ = hull_.empty() ? Compute{} : costs[hull_.back().depth];
  rooms_below_ = {std::min({too_dear[0], too_dear[1], too_dear[2], too_dear[3]})};
}

}  // namespace tariff
