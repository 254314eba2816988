#include "tariff/budget/class_lanes.h"

#include <algorithm>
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

double HeaviestOf(double lanes, const ClassLanes& most, const LaneWeights& weights) {
  if (weights.empty()) return lanes;
  std::vector<std::pair<double, double>> by_weight;
  for (const auto& [hardware, count] : most) by_weight.emplace_back(WeightOf(weights, hardware), count);
  std::ranges::sort(by_weight, std::greater());
  double weighted = 0;
  for (const auto& [weight, count] : by_weight) {
    const double taken = std::clamp(lanes, 0.0, count);
    weighted += weight * taken;
    lanes -= taken;
  }
  return weighted + lanes;
}

}  // namespace tariff::budget
