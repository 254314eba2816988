#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "tariff/mesh/value_ranks.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Holds each tenant, a caller or surface with a share in the policy, to that share of a cell's lane time
// while others want the rest. What it takes beyond that is a debt. As the debt grows, its requests lose their
// depth. As that of its baselines alone grows, they are refused. Both go in rising order of its own values,
// so overstating them gains it nothing. Its baselines may borrow the lane time that the others leave, and its
// depth only what they would leave at no price: otherwise it could outbid them, and they would seem content.
class TenantShares {
 public:
  enum class Verdict { kAnyDepth, kBaselineOnly, kRefused };

  // `lanes` is the lane time that the cell may spend in each unit of time. Both matchers may feed it, so each
  // takes the part of a share that it has of the tenant's requests.
  void Survey(Time now, const Snapshot& snapshot, float lanes, bool crowded,
              const wire::TenantLoad& partners);
  const wire::TenantLoad& load() const { return load_; }
  // Whether the policy has shares, and requests have come of late.
  bool has_load() const;
  // A `tenant` is as in `Work`, and may be empty.
  Verdict Judge(Time now, std::string_view tenant, float value);
  // By the forecast. `baseline` is a part of `cost`.
  void Charge(std::string_view tenant, Compute cost, Compute baseline);
  // The request would have taken this much more, had lane time been free.
  void OnUnmet(std::string_view tenant, Compute more);
  // Corrects a charge by what a host measured.
  void Settle(std::string_view tenant, Compute more, Compute more_baseline);

 private:
  struct Use {
    Compute spent;
    Compute unmet;
    uint64_t requests = 0;
  };
  struct Account {
    // However small the share, it has room for a few baselines at once.
    Compute BaselineUnit() const { return std::max(baseline_unit, baseline * 4); }
    void SetDepthLanes(float now_lanes, Duration deadline);
    // Its baselines' debt leaves out what is `put_off`.
    void Owe(Compute cost, Compute of_baseline, Compute put_off = {});

    ValueRanks ranks{1};
    // The lanes that its baselines may keep busy, those within which it gets depth, and the debt at which it
    // has no depth left.
    float lanes = 0;
    float depth_lanes = 0;
    Compute most_debt{1};
    // In units of that.
    float debt = 0;
    // The debt of its baselines alone, in their unit, and what one of them costs.
    float baseline_debt = 0;
    Compute baseline_unit{1};
    Compute baseline;
    // What stalls have added to them. It is paid from the part of the share that they leave.
    Compute stalls;
    Time paid_at;
    Use use;
  };

  std::map<std::string, Account, std::less<>> accounts_;
  // By all, since the last survey.
  Use use_;
  wire::TenantLoad load_;
  Time surveyed_at_ = kLongAgo;
};

}  // namespace tariff
