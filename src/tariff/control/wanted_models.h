#pragma once

#include <span>
#include <vector>

#include "tariff/control/solver.h"

namespace tariff {

// The models that would add the most worth if one more host held them, the best first, and at most one for
// each product. That host leaves the cheapest pool of its class, and takes the requests that gain most for a
// millisecond of its time. It is taken to run them at the speeds that the policy states.
std::vector<wire::WantedModel> WantedModels(const Snapshot& snapshot, const Supply& supply,
                                            std::span<const Bid> bids, const Equilibrium& equilibrium);

}  // namespace tariff
