// The checks that need all of a user's requests, which a scenario with a cache calls for.
#pragma once

#include <vector>

#include "lab/check/sampling.h"
#include "lab/check/summary.h"

namespace tariff::lab::check {

// The cache is worth what `user_id` says, so users may be neither merged nor split, and must return as
// stated. Reorders `all`.
void AuditUsers(const Scenario& scenario, std::vector<Served>& all, Summary& summary);

// Sets each `cached`. A visit is a user's requests to one product, with no gap over `keep` plus a deadline.
// They share the cold start of the cheapest among them, unless it fell in the warm-up. Reorders `all`.
void ShareColdStarts(const Scenario& scenario, std::vector<Served>& all);

}  // namespace tariff::lab::check
