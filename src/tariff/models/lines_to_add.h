#pragma once

#include <string>
#include <vector>

#include "tariff/models/manifest.h"
#include "tariff/models/model.h"

namespace tariff::models {

// The ends of errors: a sentence, and then lines for the manifest. Whatever the model does not settle is a
// "?", which the manifest's parser rejects, so no line can be pasted into a wrong ranking.

// For the ports whose dims the spec lacks.
std::string DimsToAdd(const ScorerSpec& spec, const std::vector<Port>& inputs, const Port& output,
                      const std::string& output_key);
std::string ListwiseToAdd();
std::string PaddingToAdd();
std::string ColumnToAdd(int64_t columns);

// As in `dims."input.1"`.
std::string DimsKey(const std::string& name);

}  // namespace tariff::models
