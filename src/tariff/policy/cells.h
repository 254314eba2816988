#pragma once

#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "tariff/wire/policy.pb.h"

// A policy need not list cells. Those that it does count and name hosts, and place none.
namespace tariff {

// Adds the hosts that the cells of `policy` list to what the regions of `part`, which are the same, expect.
void ExpectListedHosts(const wire::Policy& policy, wire::Policy& part);

// The policy's drains, and the hosts that drained cells list.
absl::flat_hash_set<std::string> DrainedNames(const wire::Policy& policy);
std::vector<std::string> HostsOf(const wire::Policy::Cell& cell);

}  // namespace tariff
