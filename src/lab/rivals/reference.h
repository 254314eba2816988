// A plain allocator that uses every feature of the world, so that the lab has honest runs to judge. It is one
// event loop, with no roles, links or processor time. It sees every host's queue and every death at once, is
// told what calls cost and what a cache saves, and applies an operator's change in no time. Its hosts are
// Fennel's ranker on emulated lanes, like any other's.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "lab/abilities.h"
#include "lab/run_files.h"

namespace tariff::lab::rivals {

// Uses handoffs and affinity if `abilities` and the scenario both have them. Prices hold backlogs at
// `backlog` deadlines. Fails if the scenario has what only roles could feel, such as a cut link or a biased
// value model.
absl::StatusOr<Series> PlayReference(const Scenario& scenario, const Abilities& abilities, double backlog,
                                     bool score, const std::vector<RunSink*>& sinks);

}  // namespace tariff::lab::rivals
