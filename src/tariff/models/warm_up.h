#pragma once

#include <memory>
#include <optional>

#include "tariff/models/mapping.h"

namespace tariff::models {

// Each run of a check has at most so many times the items of the one before.
inline constexpr int kTrialGrowth = 8;

// A version that may serve.
struct Checked {
  Mapping mapping;
  // Of the longest run. 0 if the model rejected made-up values whose width was a guess.
  double item_us = 0;
  // Some score was a number.
  bool gave_numbers = false;
  // A run that is cheap to repeat.
  int short_items = 1;
  Duration short_took{};

  bool warm() const { return item_us > 0; }
};

// Runs the model on ever more made-up items, so that no request pays for its first runs. Fails, with the
// cause, if it does not fit the spec, does not give each item a score, or is plainly listwise and the spec
// does not say.
absl::StatusOr<Checked> WarmUp(const ScorerSpec& spec, const std::shared_ptr<Model>& model);

// What `item_us` would be now, by a short run. Nothing if that fails.
std::optional<double> Retime(const Checked& checked);

}  // namespace tariff::models
