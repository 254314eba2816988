#pragma once

#include <string>
#include <vector>

#include "tariff/wire/state.pb.h"

namespace tariff {

// A share shrinks with the hosts that the policy expects, but the load does not. So wherever `policy` lowers
// a cap of `old` by no longer expecting hosts that are not `running`, this states that cap in lanes, with
// their part kept. Returns a sentence for each. No cap rises above that of `old`. Both policies are valid.
std::vector<std::string> KeepLostHostsLanes(const wire::Policy& old, const std::vector<std::string>& running,
                                            wire::Policy& policy);

}  // namespace tariff
