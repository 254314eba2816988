#pragma once

#include <optional>

#include "tariff/economy/bid.h"
#include "tariff/economy/pipeline.h"

// The depths that a request is served whatever their price. Budgets, shares and deadlines still bind it.
namespace tariff {

// The pin of its product, or of its arm. A trial's users have the other arm's, for when they miss the model.
std::optional<int> PinnedDepth(const Pipeline& pipeline, const frame::Bid& bid);
// The depth that has the holdout's name in that arm. A staged change may have given it other stages.
std::optional<int> HoldoutDepth(const Pipeline& pipeline, bool candidate);
// The depth of the trial or holdout that it is in. A trial comes before a pin, if a host can serve it.
std::optional<int> AssignedDepth(const Pipeline& pipeline, const frame::Bid& bid);

}  // namespace tariff
