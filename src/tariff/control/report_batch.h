#pragma once

#include <map>
#include <string>

#include "tariff/economy/demand.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/control.pb.h"

namespace tariff {

// Reports that are yet to be passed on, with their demand curves summed by the region that served them.
class ReportBatch {
 public:
  // A matcher reports early when its demand jumps, or has news of hosts. That should travel at once.
  static bool IsUrgent(const wire::CellReport& report);

  // Moves the report's rows of demand into the sums. `snapshot` may be null.
  void Sum(const Snapshot* snapshot, wire::CellReport& report);
  void Sum(const Snapshot& snapshot, const wire::Control::RegionDemand& demand);
  void Add(const wire::CellReport& report) { AddEncoded(SerializeInOrder(report)); }
  void AddEncoded(std::string cell_report);
  void Add(wire::GatewayReport&& report);
  bool empty() const { return reports_.cells().empty() && reports_.gateways().empty(); }
  // Leaves it empty.
  wire::Control Take();

 private:
  void Sum(const Snapshot& snapshot, const std::string& region,
           const google::protobuf::RepeatedPtrField<wire::ProductReport>& products);

  wire::Control reports_;
  // By region and layout.
  std::map<std::string, std::map<uint64_t, DemandCurves>> curves_;
};

}  // namespace tariff
