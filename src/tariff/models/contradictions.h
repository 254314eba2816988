#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tariff/models/mapping.h"

namespace tariff::models {

// Looks for signs that a declaration which runs is wrong all the same. A sign can only refuse a model, and
// never changes how it is fed.

// By the names that the model gives its dimensions.
absl::Status CheckAgainstNames(const Mapping& mapping);
// By what made-up items do to each other's scores. `mapping` is of `model`, and has scored such items.
absl::Status CheckAgainstRuns(const Mapping& mapping, const std::shared_ptr<Model>& model);

// The same with its items along another open dimension. Nothing if it has none, or that cannot be tried.
std::optional<Mapping> WithItemsSwapped(const Mapping& mapping, const std::shared_ptr<Model>& model);
// The inputs with "items" for which a file needs no row for each item, as it needs none of a history. That
// depends on no values.
std::vector<size_t> UnpairedInputs(const Mapping& mapping);

}  // namespace tariff::models
