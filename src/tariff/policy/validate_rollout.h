#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/policy/validate.h"

namespace tariff {

// Of a table that is otherwise valid, and whose rollout is under way.
std::optional<PolicyFault> FindRolloutFault(const wire::Policy::Product& stable,
                                            std::vector<std::string> path);

}  // namespace tariff
