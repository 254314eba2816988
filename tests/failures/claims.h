#pragma once

#include <map>
#include <memory>
#include <set>

#include "failures/trial.h"

namespace tariff::lab {

// A host that is added gets its region's claim, so that it serves when its test starts it and not 5 s later.
// `Handover.*` tests that wait.
inline sim::Options SharingClaims(sim::Options options = {}) {
  const auto memories = std::make_shared<std::map<std::string, std::set<std::shared_ptr<VersionMemory>>>>();
  options.parts.host = [memories, make = options.parts.host](HostConfig config, Network& network,
                                                             Ranker& ranker, Lanes& lanes, Ledger* ledger) {
    const uint64_t fleet = CoordinatorConfig().new_fleet;
    auto& region = (*memories)[config.region];
    VersionMemory& own = **region.insert(config.last_version).first;
    if (own.Load(fleet).claim == Version{}) {
      for (const auto& other : region) own.Store(fleet, {.claim = other->Load(fleet).claim});
    }
    return make(std::move(config), network, ranker, lanes, ledger);
  };
  return options;
}

}  // namespace tariff::lab
