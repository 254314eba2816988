#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/models/manifest.h"
#include "tariff/models/model.h"

namespace tariff::models {

struct Input {
  Port port;
  // With the sizes that the model fixes. Beside the items', at most one is open.
  Dims dims;
  std::vector<std::string> features;
  // Otherwise the context fills it, once for a run.
  bool per_item = false;
  // The values of one item, or of the context: so many, or any multiple if a dimension is open.
  int64_t width = 1;
  bool any_width = false;

  bool Takes(int64_t values) const { return any_width ? values % width == 0 : values == width; }
  // Of the list that so many values make. 1 if it has no length.
  int64_t Entries(int64_t values) const;
};

struct Output {
  Port port;
  // One has the items, and none is a length. An open width holds one score, or two classes.
  Dims dims;
  std::optional<int> column;
};

// What a model's tensors mean.
struct Declaration {
  // In the model's order. At least one has the items.
  std::vector<Input> inputs;
  Output output;
  // 0 if the model takes any number.
  int fixed_items = 0;
};

// Holds a spec against a model's shapes. Nothing is guessed: an error says what is missing or does not fit,
// and may go on with the lines to add.
absl::StatusOr<Declaration> Declare(const ScorerSpec& spec, const Signature& signature);

}  // namespace tariff::models
