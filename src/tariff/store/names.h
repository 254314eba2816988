#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"

namespace tariff::store {

// What a host's name last stood for, as libcurl takes it: addresses with commas between. It never blocks.
// Names are looked up again on threads of their own, and while that fails the last addresses stay in use.
// Nothing until the first look-up has ended. Any thread may call it.
std::optional<absl::StatusOr<std::string>> LastAddresses(const std::string& host);

}  // namespace tariff::store
