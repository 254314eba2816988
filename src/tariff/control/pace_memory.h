#pragma once

#include <map>
#include <string>
#include <utility>

#include "tariff/control/supply_and_demand.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// Hosts without work soon report the pace that they hope for. So a class that has lost its allowance for
// being slow would win all of it back at once, again and again.
class PaceMemory {
 public:
  // Lets the pace of sellers that have little allowance improve only gradually.
  void Temper(Time now, const Snapshot& snapshot, Supply& supply);

 private:
  // By the names of region and class.
  std::map<std::pair<std::string, std::string>, std::array<float, kMaxScorers>> paces_;
  uint64_t layout_ = 0;
  Time tempered_at_ = kLongAgo;
};

}  // namespace tariff
