#pragma once

#include <string>
#include <vector>

#include "tariff/wire/status.pb.h"

namespace tariff {

// "the staged change of ads"
std::string NameRollout(const std::string& product, const wire::Rollout& rollout);
// "5% of users", or "rolled back"
std::string DescribeStep(const wire::Rollout& rollout);

// For `tariff status`: a row for each.
std::vector<std::vector<std::string>> RolloutRows(const wire::FleetStatus& status);
// For `tariff stage status`: each one's state, and its figures.
std::string FormatRollouts(const wire::FleetStatus& status);

}  // namespace tariff
