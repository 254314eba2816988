#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "lab/parts.h"

namespace tariff::lab {

inline constexpr std::string_view kOwnAllocator = "tariff";

// `spec` is an allocator's name, then any of its settings in order, with colons between: dcaf:0.9:0.6.
// Some can do more if they are given the scenario that the simulator is to play.
absl::StatusOr<Parts> MakeParts(std::string_view spec, const Scenario* simulated = nullptr);

// The names and their settings, for --help.
std::string DescribeAllocators();

}  // namespace tariff::lab
