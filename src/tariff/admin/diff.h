#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/wire/admin.pb.h"

namespace tariff {

// Of two valid policies. The order of scorers and of depths counts, since receipts and samples are void once
// it changes. That of other lists does not.
std::vector<wire::Difference> Diff(const wire::Policy& before, const wire::Policy& after);

// The product whose rollout the change began, moved or ended, if it did.
std::optional<std::string> StagedProduct(const wire::Change& change);

// "~ regions.east.budget = 0.9 -> 0.5"
std::string Describe(const wire::Difference& difference);

// One line of bounded length, for the history.
std::string Summarize(const std::vector<wire::Difference>& differences);

}  // namespace tariff
