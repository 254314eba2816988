#pragma once

#include <optional>

#include "tariff/policy/validate.h"

namespace tariff {

// The first matcher's address whose host is neither a name nor an IP address. Only files are held to this,
// since stores from before it may have such a policy, and must still open.
std::optional<PolicyFault> FindUndialable(const wire::Policy& policy);

}  // namespace tariff
