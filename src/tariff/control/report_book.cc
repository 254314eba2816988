#include "tariff/control/report_book.h"

#include <algorithm>
#include <vector>

namespace tariff {
namespace {

constexpr size_t kMaxEntries = 1 << 16;
constexpr Duration kForgetAfter = std::chrono::minutes(10);

}  // namespace

void ReportBook::NoteReport(Time now) {
  if (std::exchange(heard_at_, now) < now - kFresh) listening_since_ = now;
}

bool ReportBook::Add(Time now, const wire::CellReport& report) {
  if (report.arrivals()) return matchers_.AddArrivals(now, report);
  NoteReport(now);
  if (report.matcher().empty() || report.period_us() <= 0 || !matchers_.Add(now, report)) return false;
  pools_.Add(now, report);
  products_.Add(now, report.matcher(), report);
  return true;
}

void ReportBook::Add(Time now, const wire::GatewayReport& report) {
  const std::pair key(report.region(), report.name());
  if (gateways_.size() >= kMaxEntries && !gateways_.contains(key)) return;
  Gateway& entry = gateways_[key];
  products_.Add(now, report);
  // Its sums must not count again if it has come by two ways.
  const size_t digest =
      report.usage().empty() ? 0 : std::hash<std::string>()(report.usage(0).SerializeAsString());
  if (digest == 0 || std::exchange(entry.usage_digest, digest) != digest) usage_.Add(now, report);
  entry.report = report;
  entry.at = now;
}

// Until the operator lowers the number, one beyond it may only be cut off: the default can be too low.
void ReportBook::DropRetiredGateways(Time now, const wire::Policy::Region& region) {
  uint32_t& most = most_gateways_[region.name()];
  most = std::max(most, region.gateways());
  if (region.gateways() == most && most > 0) return;
  const auto first = gateways_.lower_bound({region.name(), ""});
  std::vector<decltype(gateways_)::iterator> known;
  for (auto it = first; it != gateways_.end() && it->first.first == region.name(); ++it) known.push_back(it);
  std::ranges::stable_sort(known, std::greater(), [](const auto& gateway) { return gateway->second.at; });
  for (size_t place = region.gateways(); place < known.size(); ++place) {
    if (now - known[place]->second.at >= kReportLife) gateways_.erase(known[place]);
  }
}

void ReportBook::Prune(Time now, const Snapshot& snapshot) {
  matchers_.Prune(now, snapshot);
  products_.Prune(now);
  for (const wire::Policy::Region& region : snapshot.policy().regions()) DropRetiredGateways(now, region);
  std::erase_if(gateways_, [&](const auto& item) {
    return now - item.second.at >= (item.second.report.leaving() ? kReportLife : kForgetAfter);
  });
}

double ReportBook::ShareHeard(Time now, const Snapshot& snapshot) const {
  const std::vector<const wire::CellReport*> reports = Matchers(now);
  const auto heard =
      std::ranges::count_if(snapshot.policy().regions(), [&](const wire::Policy::Region& region) {
        return std::ranges::count(reports, region.name(), &wire::CellReport::region) > 0;
      });
  return static_cast<double>(heard) / snapshot.policy().regions_size();
}

std::optional<ReportBook::GatewayCounts> ReportBook::RecountGateways(const Snapshot& snapshot,
                                                                     Time since) const {
  std::map<std::string, uint32_t> heard;
  for (const auto& [key, entry] : gateways_) heard[key.first] += entry.at >= since ? 1 : 0;
  GatewayCounts counts;
  bool changed = false;
  for (const wire::Policy::Region& region : snapshot.policy().regions()) {
    const uint32_t counted = CountedGateways(snapshot.state(), region.name());
    wire::GatewayCount& count = *counts.Add();
    count.set_region(region.name());
    count.set_gateways(std::min(region.gateways(), std::max(counted, heard[region.name()])));
    changed = changed || count.gateways() != counted;
  }
  return changed ? std::optional(std::move(counts)) : std::nullopt;
}

void ReportBook::Fill(Time now, FleetView& view) const {
  view.products = &products_;
  view.now = now;
  if (heard_at_ >= now - kFresh) view.listened = now - listening_since_;
  matchers_.Fill(now, view);
  for (const auto& [key, entry] : gateways_) view.gateways.push_back({&entry.report, now - entry.at});
}

}  // namespace tariff
