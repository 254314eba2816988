#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "tariff/admin/product_book.h"
#include "tariff/admin/status.h"
#include "tariff/admin/usage_book.h"
#include "tariff/control/matcher_book.h"
#include "tariff/control/pool_book.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// The latest report of each matcher and gateway in the fleet, by whichever way it came.
class ReportBook {
 public:
  static constexpr Duration kFresh = MatcherBook::kFresh;

  // Returns false for a copy of a report that it has, or an older one.
  bool Add(Time now, const wire::CellReport& report);
  void Add(Time now, const wire::GatewayReport& report);
  // Drops gateways and matchers that have long been silent. A gateway
  // that the operator has taken out of its region's number goes as soon as it is silent.
  void Prune(Time now, const Snapshot& snapshot);

  // The reports that stand for the fleet's hosts and demand now.
  std::vector<const wire::CellReport*> Matchers(Time now) const { return matchers_.Current(now); }
  budget::Attendance Attendance(Time now, const Snapshot& snapshot, const wire::Census& row) const {
    return matchers_.Attendance(now, snapshot, row);
  }
  const PoolBook& pools() const { return pools_; }
  int CountMatchers() const { return static_cast<int>(matchers_.size()); }
  // Of the regions.
  double ShareHeard(Time now, const Snapshot& snapshot) const;

  // `State.gateway_counts`, if the gateways heard since `since`, or the policy, have changed it.
  using GatewayCounts = google::protobuf::RepeatedPtrField<wire::GatewayCount>;
  std::optional<GatewayCounts> RecountGateways(const Snapshot& snapshot, Time since) const;
  void Fill(Time now, FleetView& view) const;
  const UsageBook& usage() const { return usage_; }

 private:
  struct Gateway {
    wire::GatewayReport report;
    Time at = kLongAgo;
    size_t usage_digest = 0;
  };

  void NoteReport(Time now);
  void DropRetiredGateways(Time now, const wire::Policy::Region& region);

  MatcherBook matchers_;
  PoolBook pools_;
  std::map<std::pair<std::string, std::string>, Gateway> gateways_;
  // By region, the highest `gateways` that a policy has had.
  std::map<std::string, uint32_t> most_gateways_;
  ProductBook products_;
  UsageBook usage_;
  // The first and the last of the reports that have come without a break.
  Time listening_since_ = kNever;
  Time heard_at_ = kLongAgo;
};

}  // namespace tariff
