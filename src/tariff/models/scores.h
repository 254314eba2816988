#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "tariff/models/declaration.h"

namespace tariff::models {

// Each item's score, from the output of a run of so many. FailedPrecondition if the tensor is not as
// declared.
absl::StatusOr<std::vector<Exact>> ReadScores(const Output& output, const Tensor& tensor, int items);

}  // namespace tariff::models
