#pragma once

#include <string>
#include <vector>

#include "tariff/wire/learning.pb.h"

namespace tariff {

// Rows of a label and a text, for `tariff status`.
std::vector<std::vector<std::string>> LearningRows(const wire::LearningStatus& status);

// A line for each part of a model, when it was new. `models` are newest first.
std::string FormatModels(const wire::Models& models);
// What it reads, and what it expects of a typical request.
std::string FormatModel(const wire::Model& model);

}  // namespace tariff
