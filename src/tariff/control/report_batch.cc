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
  if (snapshot != nullptr) Sum(*snapshot, report.region(), report.products());
  for (wire::ProductReport& product : *report.mutable_products()) {
    const uint64_t layout = product.demand().layout();
    product.clear_demand();
    product.mutable_demand()->set_layout(layout);
  }
}

void ReportBatch::Sum(const Snapshot& snapshot, const wire::Control::RegionDemand& demand) {
  Sum(snapshot, demand.region(), demand.products());
}

void ReportBatch::Sum(const Snapshot& snapshot, const std::string& region,
                      const google::protobuf::RepeatedPtrField<wire::ProductReport>& products) {
  if (!snapshot.FindRegion(region)) return;
  const std::vector<std::string> regions = RegionNames(snapshot.policy());
  for (const wire::ProductReport& product : products) {
    const PipelinePtr& pipeline = snapshot.pipelines().WithLayout(product.demand().layout());
    if (!pipeline || product.demand().keys().empty()) continue;
    DemandCurves& curves = curves_[region][pipeline->id()];
    curves.Follow(pipeline->catalog());
    curves.FollowRegions(regions);
    curves.Add(product.demand());
  }
}

void ReportBatch::AddEncoded(std::string cell_report) {
  if (reports_.cells_size() < kMostReports) reports_.add_cells(std::move(cell_report));
}

void ReportBatch::Add(wire::GatewayReport&& report) {
  if (reports_.gateways_size() < kMostReports) *reports_.add_gateways() = std::move(report);
}

wire::Control ReportBatch::Take() {
  for (auto& [region, products] : std::exchange(curves_, {})) {
    wire::Control::RegionDemand& part = *reports_.add_demand();
    part.set_region(region);
    for (auto& [layout, curves] : products) curves.MoveTo(*part.add_products()->mutable_demand());
  }
  return std::exchange(reports_, {});
}

}  // namespace tariff
