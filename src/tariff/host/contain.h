#pragma once

#include "absl/status/status.h"

namespace tariff {

// Inside a handler: the exception as an Internal error.
absl::Status CaughtError();

// Runs a ranker's own code. Whatever that throws comes back as an Internal error.
absl::Status Contain(const auto& call) {
  try {
    call();
    return absl::OkStatus();
  } catch (...) {
    return CaughtError();
  }
}

}  // namespace tariff
