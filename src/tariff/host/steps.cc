#include "tariff/host/steps.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace tariff {
namespace {

// A depth whose last items are on a lane costs nothing more, but a hull needs a cost to divide by.
constexpr Compute kLeastCost{1e-4F};

}  // namespace

void Steps::AddDepth(Worth worth) {
  worth_.push_back(worth);
  costs_.emplace_back();
}

void Steps::Recost(DepthSet allowed, int best, CostOf cost_of) {
  reachable_ = 0;
  for (DepthSet rest = allowed; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (worth_[depth] <= worth_[best]) continue;
    if (const std::optional<Compute> cost = cost_of(depth)) {
      costs_[depth] = std::max(*cost, kLeastCost);
      reachable_ |= DepthSet{1} << depth;
    }
  }
  costed_ = true;
  hull_.reset();
}

const Hull& Steps::Within(Compute room, DepthSet allowed, int best, CostOf cost_of) {
  room = std::max(room, kLeastCost);
  if (!costed_) Recost(allowed, best, cost_of);
  if (hull_ && room >= hull_rooms_.first && room < hull_rooms_.second) return *hull_;
  DepthSet fitting = 0;
  hull_rooms_.second = {std::numeric_limits<float>::infinity()};
  for (DepthSet rest = reachable_; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (costs_[depth] <= room) {
      fitting |= DepthSet{1} << depth;
    } else {
      hull_rooms_.second = std::min(hull_rooms_.second, costs_[depth]);
    }
  }
  Hull& hull = hull_.emplace(ConcaveHull(worth_, costs_, fitting, worth_[best]));
  hull_rooms_.first = hull.empty() ? Compute{} : costs_[hull.back().depth];
  return hull;
}

}  // namespace tariff
