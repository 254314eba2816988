#pragma once

#include "tariff/models/mapping.h"

namespace tariff::models {

struct WarmUpReport {
  // Of the longest run. 0 if the model rejected made-up values whose width was a guess.
  double item_us = 0;
  // Some score was a number.
  bool gave_numbers = false;
};

// Runs the model on ever more made-up items, so that no request pays for its first runs. Fails, with the
// cause, if it does not give each item a score, or is listwise and the spec does not say.
absl::StatusOr<WarmUpReport> WarmUp(const Mapping& mapping);

}  // namespace tariff::models
