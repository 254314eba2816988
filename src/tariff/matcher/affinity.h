#pragma once

#include <array>
#include <vector>

#include "tariff/economy/catalog.h"

namespace tariff {

using ScorerShares = std::array<float, kMaxScorers>;

// What a matcher knows of one request's affinity key.
struct Affinity {
  struct Host {
    int pool = 0;
    int host = 0;
    // That each scorer is warm there.
    ScorerShares chance{};
  };

  // Null if the key is cold there.
  Host* On(int pool, int host) {
    for (Host& one : hosts) {
      if (one.pool == pool && one.host == host) return &one;
    }
    return nullptr;
  }

  std::vector<Host> hosts;
  // By pool: the share of a cold item's cost that a warm one saves.
  std::vector<ScorerShares> savings;
  // The chance that the key comes again while it is warm. It is below 1.
  float returns = 0;
  // For the market to fill in, as in `Work`.
  std::vector<float> later_worth;
};

}  // namespace tariff
