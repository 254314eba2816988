#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <limits>

#include "tariff/economy/catalog.h"

// Four depths at a time, in the vectors that every 64-bit processor has.
namespace tariff::simd {

inline constexpr int kWidth = 4;
using Floats = float __attribute__((vector_size(kWidth * sizeof(float))));
using Ints = int32_t __attribute__((vector_size(kWidth * sizeof(int32_t))));

inline constexpr float kInfinity = std::numeric_limits<float>::infinity();

constexpr Floats Splat(float value) { return Floats{value, value, value, value}; }
inline Floats Min(Floats a, Floats b) { return a < b ? a : b; }
inline Floats Max(Floats a, Floats b) { return a > b ? a : b; }

// Of floats, or of quantities.
template <class Number>
Floats Load(const Number* from) {
  static_assert(sizeof(Number) == sizeof(float));
  Floats values;
  std::memcpy(&values, from, sizeof values);
  return values;
}
template <class Tag>
void Store(Floats values, Quantity<Tag>* to) {
  std::memcpy(static_cast<void*>(to), &values, sizeof values);
}

// The `costs` of the four depths from `first` on, with infinity for those that are not `allowed`.
inline Floats OnlyAllowed(Floats costs, DepthSet allowed, int first) {
  const Ints bits = (Ints{} + static_cast<int32_t>(allowed >> first)) & Ints{1, 2, 4, 8};
  return bits == 0 ? Splat(kInfinity) : costs;
}

}  // namespace tariff::simd
