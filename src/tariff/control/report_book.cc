#include "tariff/control/report_book.h"

#include <algorithm>
#include <vector>

#include "tariff/policy/confirmation.h"

namespace tariff {
namespace {

constexpr size_t kMaxEntries = 1 << 16;
// After this much silence a matcher's clock may have restarted with it.
constexpr Duration kClockTrusted = std::chrono::seconds(1);
constexpr Duration kForgetAfter = std::chrono::minutes(10);

void TakeHeadcount(const wire::CellReport& news, wire::CellReport& report) {
  report.set_sent_us(news.sent_us());
  report.set_settled_version(news.settled_version());
  report.set_agreed_version(news.agreed_version());
  report.set_parted_version(news.parted_version());
  report.set_serving(news.serving());
  report.set_bound(news.bound());
  report.set_paired(news.paired());
  report.clear_before_restore();
  if (news.has_before_restore()) *report.mutable_before_restore() = news.before_restore();
  for (wire::CellReport::Pool& pool : *report.mutable_pools()) {
    const wire::CellReport::Pool* counted = PoolIn(news, pool.hardware());
    if (counted == nullptr) continue;
    pool.set_live_hosts(counted->live_hosts());
    *pool.mutable_silent() = counted->silent();
    pool.set_acknowledged_version(counted->acknowledged_version());
  }
}

}  // namespace

void ReportBook::NoteReport(Time now) {
  if (std::exchange(heard_at_, now) < now - kFresh) listening_since_ = now;
}

bool ReportBook::Add(Time now, const wire::CellReport& report) {
  NoteReport(now);
  const bool added = report.matcher().empty() ? AddOfCell(now, report)
                                              : report.period_us() > 0 && matchers_.Add(now, report);
  if (!added) return false;
  pools_.Add(now, report);
  products_.Add(now, report.matcher().empty() ? MatcherName(report.cell(), report.seat()) : report.matcher(),
                report);
  return true;
}

bool ReportBook::AddOfCell(Time now, const wire::CellReport& report) {
  if (report.seat() > 1 || (cells_.size() >= kMaxEntries && !cells_.contains(report.cell()))) return false;
  Entry<wire::CellReport>& entry = cells_[report.cell()][report.seat()];
  const bool recent = now - entry.at < kClockTrusted;
  if (report.period_us() == 0 && entry.at != kLongAgo) {
    if (recent && report.sent_us() <= entry.report.sent_us()) return false;
    TakeHeadcount(report, entry.report);
    news_at_ = now;
    return true;
  }
  if (recent && report.sent_us() <= entry.full_sent_us) return false;
  // News that was sent later may have come by a quicker way.
  std::optional<wire::CellReport> news;
  if (recent && entry.report.sent_us() > report.sent_us()) news = entry.report;
  entry.report = report;
  if (news) TakeHeadcount(*news, entry.report);
  entry.full_sent_us = report.sent_us();
  entry.at = now;
  return true;
}

void ReportBook::Add(Time now, const wire::GatewayReport& report) {
  const std::pair key(report.region(), report.name());
  if (gateways_.size() >= kMaxEntries && !gateways_.contains(key)) return;
  Entry<wire::GatewayReport>& entry = gateways_[key];
  products_.Add(now, report);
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
  matchers_.Prune(now);
  products_.Prune(now);
  for (const wire::Policy::Region& region : snapshot.policy().regions()) DropRetiredGateways(now, region);
  std::erase_if(gateways_, [&](const auto& item) { return now - item.second.at > kForgetAfter; });
  absl::erase_if(cells_, [&](const auto& item) {
    return now - std::max(item.second[0].at, item.second[1].at) > kForgetAfter &&
           !snapshot.FindCell(item.first);
  });
}

const wire::CellReport* ReportBook::Find(const std::string& cell, uint32_t seat, Time since) const {
  const auto found = cells_.find(cell);
  if (found == cells_.end() || seat > 1) return nullptr;
  const Entry<wire::CellReport>& entry = found->second[seat];
  return entry.at == kLongAgo || entry.at < since ? nullptr : &entry.report;
}

uint64_t ReportBook::Parted(const std::string& cell) const {
  const wire::CellReport* owner = Find(cell, 0);
  return owner != nullptr ? std::max(owner->settled_version(), owner->parted_version()) : 0;
}

bool ReportBook::Lends(const std::string& cell, Time since) const {
  const wire::CellReport* owner = Find(cell, 0, since);
  return owner != nullptr && owner->paired();
}

bool ReportBook::Hears(const wire::Policy::Cell& cell, Time since) const {
  for (int seat = 0; seat < cell.matchers_size(); ++seat) {
    if (Find(cell.name(), seat, since) != nullptr) return true;
  }
  return false;
}

double ReportBook::ShareHeard(Time now, const Snapshot& snapshot) const {
  const auto share = [](const auto& places, auto is_heard) {
    return static_cast<double>(std::ranges::count_if(places, is_heard)) / places.size();
  };
  if (!snapshot.leased())
    return share(snapshot.policy().cells(), [&](const auto& cell) { return Hears(cell, now - kFresh); });
  const std::vector<const wire::CellReport*> reports = Matchers(now);
  return share(snapshot.policy().regions(), [&](const wire::Policy::Region& region) {
    return std::ranges::count(reports, region.name(), &wire::CellReport::region) > 0;
  });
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
  for (const auto& [cell, seats] : cells_) {
    for (const auto& entry : seats) {
      if (entry.at != kLongAgo) view.cells.push_back({&entry.report, now - entry.at});
    }
  }
  for (const auto& [key, entry] : gateways_) view.gateways.push_back({&entry.report, now - entry.at});
}

}  // namespace tariff
