#pragma once

#include <algorithm>

#include "absl/types/span.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// These bound the time of an estimate, and the size of a model.
inline constexpr int kMaxInputs = 16;
inline constexpr int kMaxTerms = 32;
inline constexpr int kMaxDegree = 3;
inline constexpr int kMaxKnots = 5;

// A feature as a sample holds it.
inline float Narrow(double feature) { return static_cast<float>(std::clamp(feature, -1e30, 1e30)); }

// `from` is a request or a sample. A feature that it lacks is 0.
template <class Subject>
float RawInput(const wire::Function::Input& input, const Subject& from, float value) {
  if (input.has_value()) return value;
  if (input.has_surface()) return from.surface() == input.surface() ? 1 : 0;
  const auto features = static_cast<uint32_t>(from.features_size());
  return input.feature() < features ? Narrow(from.features(static_cast<int>(input.feature()))) : 0;
}

// From -1 to 1. Knots are quantiles, so no skew or outlier bends a polynomial of the result.
inline float Scale(absl::Span<const float> knots, float raw) {
  float place = 0;
  for (size_t next = 1; next < knots.size(); ++next) {
    place += std::clamp((raw - knots[next - 1]) / (knots[next] - knots[next - 1]), 0.F, 1.F);
  }
  return 2 * place / static_cast<float>(knots.size() - 1) - 1;
}

// Of degree 1 to 3, and of variance 1 if `x` is uniform from -1 to 1.
constexpr float Legendre(int degree, float x) {
  if (degree == 1) return 1.7320508F * x;
  if (degree == 2) return 1.1180340F * (3 * x * x - 1);
  return 1.3228757F * x * (5 * x * x - 3);
}

// Calls `factor(input, degree)` for each distinct one of a term's inputs.
template <class Inputs, class Visitor>
void ForEachFactor(const Inputs& inputs, Visitor factor) {
  for (auto first = inputs.begin(); first != inputs.end();) {
    const auto end = std::upper_bound(first, inputs.end(), *first);
    factor(static_cast<int>(*first), static_cast<int>(end - first));
    first = end;
  }
}

}  // namespace tariff
