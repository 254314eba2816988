#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "absl/status/statusor.h"
#include "tariff/policy/settings.h"  // IWYU pragma: export
#include "tariff/wire/policy.pb.h"

namespace tariff {

// Reads the format of docs/policy.md, fills in its defaults and validates the result. An error reads
// FILE:LINE: CAUSE. FormatPolicy writes such a file.
absl::StatusOr<wire::Policy> LoadPolicyFile(const std::string& path);
absl::StatusOr<wire::Policy> ParsePolicy(std::string_view text, const std::string& file_name);

// Likewise, for what can be applied to a fleet: its own file, which may leave out products, or one product's.
using PolicyPart = std::variant<wire::Policy, wire::Policy::Product>;
absl::StatusOr<PolicyPart> LoadPolicyPart(const std::string& path);
absl::StatusOr<PolicyPart> ParsePolicyPart(std::string_view text, const std::string& file_name);

}  // namespace tariff
