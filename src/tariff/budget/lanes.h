#pragma once

#include <compare>

// A cap counts weighted lanes, which stand for watts, and a host runs plain ones. Only a class's weight
// turns one into the other.
namespace tariff::budget {

template <class Tag>
struct LaneAmount {
  double amount = 0;

  constexpr auto operator<=>(const LaneAmount&) const = default;
  constexpr LaneAmount operator+(LaneAmount other) const { return {amount + other.amount}; }
  constexpr LaneAmount operator-(LaneAmount other) const { return {amount - other.amount}; }
  constexpr LaneAmount operator*(double factor) const { return {amount * factor}; }
  constexpr double operator/(LaneAmount other) const { return amount / other.amount; }
  constexpr LaneAmount& operator+=(LaneAmount other) { return *this = *this + other; }
};

using PlainLanes = LaneAmount<struct PlainTag>;
using WeightedLanes = LaneAmount<struct WeightedTag>;

// What one busy lane of a class counts for under a cap.
struct Weight {
  double factor = 1;
};

constexpr WeightedLanes operator*(PlainLanes lanes, Weight weight) { return {lanes.amount * weight.factor}; }
constexpr PlainLanes operator/(WeightedLanes lanes, Weight weight) { return {lanes.amount / weight.factor}; }

}  // namespace tariff::budget
