#pragma once

#include <string>
#include <vector>

#include "tariff/wire/admin.pb.h"

namespace tariff {

// Of two valid policies. Empty if they differ at most in the order of their lists.
std::vector<wire::Difference> Diff(const wire::Policy& before, const wire::Policy& after);

// "~ regions.east.budget = 0.9 -> 0.5"
std::string Describe(const wire::Difference& difference);

// The summary of a change that left the policy as it was.
inline constexpr const char* kNoDifference = "no difference";

// One line of bounded length, for the history.
std::string Summarize(const std::vector<wire::Difference>& differences);

}  // namespace tariff
