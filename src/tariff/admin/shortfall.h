#pragma once

#include <map>
#include <string>
#include <vector>

#include "tariff/wire/state.pb.h"

namespace tariff {

// Baselines that would not fit, or only just. Rates are a second.
struct Shortfall {
  // Where the requests enter. Empty for the whole fleet.
  std::string region;
  double demand = 0;
  // What is left within their reach, and the baselines that it answers at best.
  double lanes = 0;
  double room = 0;
  // No traffic has been measured, so any cut may be too deep. Only `lanes` is known.
  bool unmeasured = false;
  // If above 0, the rates are only of the products whose deadline is at most this.
  double deadline_ms = 0;
};

// What changing to `policy`, which is valid, would cost at the demand and speeds of the last plan. It names
// only what the change makes worse: the fleet, or else regions that are too far from the room that is left.
// `running` names the hosts.
// A plan may be minutes old, so the requests a second that are `arriving` at a region count where they are
// more.
// `mix` has each product's requests a second, and `arriving` may have them by REGION/PRODUCT.
std::vector<Shortfall> Shortfalls(const wire::State& current, const wire::Policy& policy,
                                  const std::vector<std::string>& running,
                                  const std::map<std::string, double>& arriving = {},
                                  const std::map<std::string, double>& mix = {});

}  // namespace tariff
