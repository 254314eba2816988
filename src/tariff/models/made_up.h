#pragma once

#include <span>
#include <vector>

#include "tariff/models/mapping.h"

namespace tariff::models {

// Items that no request sent: the spec's samples, or else values that most models take. The first is the same
// however many follow.
class MadeUp {
 public:
  // `mapping` outlives it. Without `widths`, which go by input, each is the least that the model declares.
  MadeUp(const Mapping& mapping, int items, std::span<const int> widths = {});

  absl::StatusOr<std::vector<Exact>> Score(Time due = kNever) const { return Score(positions_, due); }
  // The most by which an item's score among the others differs from its score alone, as a share of the
  // largest score. 0 if a run fails.
  Exact ListEffect() const;
  // Gives every other item whole numbers of 1, so that items of ids alone differ too.
  void VaryWholeNumbers();

 private:
  absl::StatusOr<std::vector<Exact>> Score(std::span<const int> positions, Time due) const;

  const Mapping& mapping_;
  std::vector<int> positions_;
  std::vector<v1::Values> values_;
  Feed feed_;
};

}  // namespace tariff::models
