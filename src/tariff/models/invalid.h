#pragma once

#include "absl/status/status.h"
#include "absl/strings/str_cat.h"

namespace tariff::models {

template <class... Parts>
absl::Status Invalid(const Parts&... parts) {
  return absl::InvalidArgumentError(absl::StrCat(parts...));
}

}  // namespace tariff::models
