#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "tariff/models/audit.h"
#include "tariff/models/mapping.h"

namespace tariff::models {

// Each run of a check has at most so many times the items of the one before.
inline constexpr int kTrialGrowth = 8;

// When a server last failed a call that it then took.
struct Lapses {
  // Another caller's values in its batch may have been the cause.
  std::atomic<Time> in_company = kLongAgo;
  std::atomic<Time> alone = kLongAgo;
};

// A version that may serve.
struct Checked {
  // For requests' rows, as Mapping::Score.
  absl::Status Score(std::span<const Rows> rows, Time due) const { return audit->Score(mapping, rows, due); }

  Mapping mapping;
  std::shared_ptr<Audit> audit{};
  std::shared_ptr<Lapses> lapses = std::make_shared<Lapses>();
  // Of the longest run.
  double item_us = 0;
  // Some score was a number.
  bool gave_numbers = false;
  // Of the shortest run that passed.
  int fewest_items = 1;
  // A run that is cheap to repeat.
  int short_items = 1;
  Duration short_took{};
};

// Runs the model on ever more made-up items, so that no request pays for its first runs. Fails, with the
// cause, if it does not fit the spec, or its runs contradict that.
absl::StatusOr<Checked> WarmUp(const ScorerSpec& spec, const std::shared_ptr<Model>& model,
                               int most_items = kMostBatchItems);

// What `item_us` would be now, by a short run. Nothing if that fails.
std::optional<double> Retime(const Checked& checked);

}  // namespace tariff::models
