#pragma once

#include "tariff/models/warm_up.h"

namespace tariff::models {

// In the error of a run that was stopped before a kernel that may be wrong on an empty tensor.
inline constexpr const char* kTakesNoEmptyList = "takes no empty list";

// Tries which inputs a request may leave empty, in a child process, lest a kernel crash in spite of its
// guards. Returns the sets of them that fail, or nothing if no input may be empty. A server cannot be tried
// without risk.
std::optional<std::vector<InputSet>> TryEmptyLists(const Checked& model);

}  // namespace tariff::models
