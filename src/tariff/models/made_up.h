#pragma once

#include <span>
#include <vector>

#include "tariff/models/mapping.h"

namespace tariff::models {

// Hardly any model has a number of classes that both this and the next number divide.
inline constexpr int kTellingItems = 13;

// Each set of these inputs but the empty one. Of more than `most_combined`, only each by itself, and all
// together.
std::vector<std::vector<size_t>> SetsToTry(const std::vector<size_t>& inputs, size_t most_combined);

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
  // Makes context of each input that `other`, another mapping of the model, fills only once. A repeated
  // context can move a score too, so ListEffect then compares with the item among copies of itself.
  void TakeContextOf(const Mapping& other);
  // Gives every other item whole numbers of 1, so that items of ids alone differ too.
  void VaryWholeNumbers();
  // For an input with a dimension of any size.
  void Empty(size_t input);

 private:
  absl::StatusOr<std::vector<Exact>> Score(std::span<const int> positions, Time due) const;

  const Mapping& mapping_;
  std::vector<int> positions_;
  std::vector<v1::Values> values_;
  Feed feed_;
  bool repeats_context_ = false;
};

}  // namespace tariff::models
