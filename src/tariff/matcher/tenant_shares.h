#pragma once

#include <map>
#include <string>

#include "tariff/mesh/value_ranks.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// Holds each tenant, a caller or surface with a share in the policy, to that share of a cell's lane time
// while others want the rest. What it takes beyond that is a debt. As the debt grows, its requests lose their
// depth, and then are refused, each time in rising order of its own values. So overstating them gains it
// nothing.
class TenantShares {
 public:
  enum class Verdict { kAnyDepth, kBaselineOnly, kRefused };

  // `lanes` is the lane time that the cell may spend in each unit of time.
  void Survey(Time now, const Snapshot& snapshot, float lanes, bool crowded);
  // A `tenant` is as in `Work`, and may be empty.
  Verdict Judge(Time now, const std::string& tenant, float value);
  void Charge(const std::string& tenant, Compute cost);

 private:
  struct Account {
    ValueRanks ranks{1};
    // The lanes that it may keep busy, and the debt at which it has no depth left.
    float lanes = 0;
    Compute most_debt{1};
    // In units of that.
    float debt = 0;
    Time paid_at;
    Compute spent;
    uint64_t requests = 0;
  };

  std::map<std::string, Account> accounts_;
  // By all, since the last survey.
  Compute spent_;
  uint64_t requests_ = 0;
  Time surveyed_at_ = kLongAgo;
};

}  // namespace tariff
