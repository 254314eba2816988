#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "absl/container/node_hash_map.h"
#include "tariff/admin/product_book.h"
#include "tariff/admin/status.h"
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
  // Drops gateways, and matchers of cells that the policy lacks, that have long been silent. A gateway
  // that the operator has taken out of its region's number goes as soon as it is silent.
  void Prune(Time now, const Snapshot& snapshot);

  // Of a fleet without cells: the reports that stand for its hosts and demand now.
  std::vector<const wire::CellReport*> Matchers(Time now) const { return matchers_.Current(now); }
  std::vector<const wire::CellReport*> MissingMatchers(Time now) const { return matchers_.Missing(now); }
  const PoolBook& pools() const { return pools_; }
  bool MayRun(const std::string& host) const { return matchers_.MayRun(host); }
  int CountMatchers(const Snapshot& snapshot) const {
    return static_cast<int>(matchers_.size()) + 2 * snapshot.policy().cells_size();
  }
  // Of the regions or, if there are any, of the cells.
  double ShareHeard(Time now, const Snapshot& snapshot) const;

  // Null if the matcher has not been heard since `since`.
  const wire::CellReport* Find(const std::string& cell, uint32_t seat, Time since = kLongAgo) const;
  // Whether any of the cell's matchers has been.
  bool Hears(const wire::Policy::Cell& cell, Time since) const;
  // The newest version that the cell has taken in so far that the hosts which it removed may serve elsewhere.
  uint64_t Parted(const std::string& cell) const;
  // When news of hosts last came between reports.
  Time news_at() const { return news_at_; }
  // Whether the cell's matchers, by a report since then, work as a pair. They then lend, and confirm for
  // silent hosts.
  bool Lends(const std::string& cell, Time since) const;
  // `State.gateway_counts`, if the gateways heard since `since`, or the policy, have changed it.
  using GatewayCounts = google::protobuf::RepeatedPtrField<wire::GatewayCount>;
  std::optional<GatewayCounts> RecountGateways(const Snapshot& snapshot, Time since) const;
  void Fill(Time now, FleetView& view) const;

 private:
  template <class Report>
  struct Entry {
    Report report;
    // Of the latest full report, which news of hosts only amends.
    Time at = kLongAgo;
    int64_t full_sent_us = 0;
  };

  bool AddOfCell(Time now, const wire::CellReport& report);
  void NoteReport(Time now);
  void DropRetiredGateways(Time now, const wire::Policy::Region& region);

  MatcherBook matchers_;
  PoolBook pools_;
  // By cell, and then by seat.
  absl::node_hash_map<std::string, std::array<Entry<wire::CellReport>, 2>> cells_;
  std::map<std::pair<std::string, std::string>, Entry<wire::GatewayReport>> gateways_;
  // By region, the highest `gateways` that a policy has had.
  std::map<std::string, uint32_t> most_gateways_;
  ProductBook products_;
  Time news_at_ = kLongAgo;
  // The first and the last of the reports that have come without a break.
  Time listening_since_ = kNever;
  Time heard_at_ = kLongAgo;
};

}  // namespace tariff
