#pragma once

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

namespace tariff {

// Runs a ranker's own code. Whatever that throws comes back as an Internal error.
absl::Status Contain(absl::FunctionRef<void()> call);

}  // namespace tariff
