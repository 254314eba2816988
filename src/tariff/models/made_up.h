#pragma once

#include <span>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/models/mapping.h"

namespace tariff::models {

// Enough for a trial, and unlikely to equal another of a model's sizes.
inline constexpr int kTrialItems = 13;

// Items that no request sent: the spec's samples, or else values that most models take.
class MadeUp {
 public:
  // `mapping` outlives it. Lists have a few entries, and an open width is the least.
  MadeUp(const Mapping& mapping, int items);

  absl::StatusOr<std::vector<Exact>> Score(Time due = kNever) const { return Score(positions_, due); }
  absl::StatusOr<std::vector<Exact>> Score(std::span<const int> positions, Time due = kNever) const;
  // As Mapping's.
  bool RunsWithFewerRows(std::span<const size_t> inputs, int fewer) const {
    return mapping_.RunsWithFewerRows({&feed_, positions_}, inputs, fewer);
  }

  // Whole numbers are all 0 at first, which any table has a row for. This draws them from below `limit`.
  void VaryWholeNumbers(int limit);
  // Draws the input's lists anew from that entry on, unless it has a sample.
  void Redraw(size_t input, int64_t first_entry);
  // Multiplies the real numbers, which are below 1 at first, other than a sample's.
  void Magnify(float factor);
  // Gives each item the `$mask` of padding. False if the model takes no mask.
  bool MarkAsPadding();
  // For an input with a dimension of any size.
  void Empty(size_t input);

 private:
  const Mapping& mapping_;
  std::vector<int> positions_;
  std::vector<v1::Values> values_;
  Feed feed_;
  int limit_ = 1;
  Random random_{1};
};

}  // namespace tariff::models
