#include "tariff/budget/class_lanes.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace tariff::budget {

ClassLanes ClassesOf(const wire::Census& row) {
  ClassLanes classes;
  uint64_t listed = 0;
  for (const wire::Census::ClassLanes& hardware : row.classes()) {
    classes[hardware.hardware()] = hardware.lanes();
    listed += hardware.lanes();
  }
  if (listed < row.lanes()) classes[""] += row.lanes() - listed;
  return classes;
}

WeightedLanes HeaviestOf(PlainLanes lanes, const ClassLanes& most, const LaneWeights& weights) {
  if (weights.empty()) return lanes * Weight{};
  std::vector<std::pair<double, double>> by_weight;
  for (const auto& [hardware, count] : most) by_weight.emplace_back(WeightOf(weights, hardware), count);
  std::ranges::sort(by_weight, std::greater());
  WeightedLanes weighted;
  for (const auto& [weight, count] : by_weight) {
    const PlainLanes taken{std::clamp(lanes.amount, 0.0, count)};
    weighted += taken * Weight{weight};
    lanes = lanes - taken;
  }
  return weighted + lanes * Weight{};
}

double Growth(const ClassLanes& before, const ClassLanes& after) {
  double most = 1;
  for (const auto& [hardware, lanes] : before) {
    if (const auto later = after.find(hardware); later != after.end() && lanes > 0)
      most = std::max(most, static_cast<double>(later->second) / static_cast<double>(lanes));
  }
  return most;
}

uint64_t Grown(uint64_t lanes, double growth) {
  return growth > 1 ? static_cast<uint64_t>(std::ceil(static_cast<double>(lanes) * growth)) : lanes;
}

}  // namespace tariff::budget
