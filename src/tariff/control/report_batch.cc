#include "tariff/control/report_batch.h"

#include <utility>

namespace tariff {
namespace {

constexpr Duration kEarlyReport = FromMillis(450);
constexpr int kMostReports = 4096;

}  // namespace

bool ReportBatch::IsUrgent(const wire::CellReport& report) {
  return Duration(report.period_us()) < kEarlyReport;
}

void ReportBatch::Sum(const Snapshot* snapshot, wire::CellReport& report) {
  if (report.demand().keys().empty()) return;
  if (const std::optional<int> cell = snapshot != nullptr ? snapshot->FindCell(report.cell()) : std::nullopt)
    Sum(*snapshot, snapshot->policy().cells(*cell).region(), report.demand());
  else if (snapshot != nullptr)
    Sum(*snapshot, report.region(), report.demand());
  report.mutable_demand()->clear_keys();
  report.mutable_demand()->clear_rows();
}

void ReportBatch::Sum(const Snapshot& snapshot, const std::string& region, const wire::Demand& demand) {
  if (!snapshot.FindRegion(region)) return;
  DemandCurves& curves = curves_[region];
  curves.Follow(snapshot.catalog());
  curves.FollowRegions(RegionNames(snapshot.policy()));
  curves.Add(demand);
}

void ReportBatch::AddEncoded(std::string cell_report) {
  if (reports_.cells_size() < kMostReports) reports_.add_cells(std::move(cell_report));
}

void ReportBatch::Add(wire::GatewayReport&& report) {
  if (reports_.gateways_size() < kMostReports) *reports_.add_gateways() = std::move(report);
}

wire::Control ReportBatch::Take() {
  for (auto& [region, curves] : curves_) {
    if (curves.size() == 0) continue;
    wire::Control::RegionDemand& part = *reports_.add_demand();
    part.set_region(region);
    curves.MoveTo(*part.mutable_demand());
  }
  return std::exchange(reports_, {});
}

}  // namespace tariff
