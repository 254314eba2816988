#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "tariff/budget/lanes.h"
#include "tariff/wire/state.pb.h"

namespace tariff::budget {

// By class: what one busy lane counts for under a cap, above 0 and at most 1. Empty without watts.
using LaneWeights = std::map<std::string, double, std::less<>>;
// By class. Lanes under the empty name may be of any.
using ClassLanes = std::map<std::string, uint64_t, std::less<>>;

// A class that is not known counts for the most that any can.
inline double WeightOf(const LaneWeights& weights, std::string_view hardware) {
  const auto found = weights.find(hardware);
  return found == weights.end() ? 1 : found->second;
}

// The most of the row's lanes that each class has.
ClassLanes ClassesOf(const wire::Census& row);

// The most that so many lanes can weigh, if no class has more of them than `most` says. Any beyond those
// count in full.
WeightedLanes HeaviestOf(PlainLanes lanes, const ClassLanes& most, const LaneWeights& weights);

// The largest factor by which a class that both have has grown, and at least 1.
double Growth(const ClassLanes& before, const ClassLanes& after);
// So many lanes times that factor, rounded up.
uint64_t Grown(uint64_t lanes, double growth);

}  // namespace tariff::budget
