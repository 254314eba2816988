#pragma once

#include <vector>

#include "tariff/models/manifest.h"
#include "tariff/models/tensor.h"

// When the scores of two runs differ.
namespace tariff::models {

using Scores = std::vector<Exact>;

// A difference of less than this part of the scores' range shows nothing.
inline constexpr Exact kOfRange = 0.02;

// Infinite between a number and NaN, since a score that is scaled by the list's range is NaN in a list of
// one.
Exact Distance(Exact a, Exact b);
// The largest at any place.
Exact Distance(const Scores& a, const Scores& b);

// Of the finite scores, or 0.
struct Spread {
  Exact range = 0;
  // By absolute value.
  Exact largest = 0;
};
Spread SpreadOf(const Scores& scores);

// How far another kernel may move these scores.
Exact Rounding(const ScorerSpec& spec, const Scores& scores);
// A larger distance from these scores is an effect of the list, unless it is noise.
Exact Tolerance(const ScorerSpec& spec, const Scores& scores);

}  // namespace tariff::models
