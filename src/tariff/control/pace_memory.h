#pragma once

#include <map>
#include <string>
#include <tuple>

#include "tariff/control/supply_and_demand.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// A class that has lost a divided budget for being slow gets no work, and so cannot show that it has
// recovered. Nor can its reports be trusted, since idle hosts soon report the policy's pace. So it keeps a
// probe: an allowance for a few baselines a second, whose pace is believed once it has lasted.
class PaceMemory {
 public:
  // Holds back the unproved gains in pace of sellers that have little allowance.
  void Temper(Time now, const Snapshot& snapshot, Supply& supply);

 private:
  struct Belief {
    std::array<float, kMaxScorers> pace{};
    // When a report last bore out the pace of baselines.
    Time confirmed_at = kLongAgo;
  };

  static void Temper(Time now, const Catalog& catalog, const Belief& before, float kept, Belief& belief);

  // By the names of region and class, the seller's first pool, and the product's layout.
  std::map<std::tuple<std::string, std::string, PoolKey, uint64_t>, Belief> beliefs_;
  Time tempered_at_ = kLongAgo;
};

// Keeps the lots of sellers that are slower than the policy states from closing. Call after SetMinimums.
void KeepProbes(const Snapshot& snapshot, Supply& supply);

}  // namespace tariff
