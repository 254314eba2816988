#include "tariff/admin/usage_book.h"

#include <cmath>

#include "tariff/admin/figures.h"
#include "tariff/admin/text.h"

namespace tariff {
namespace {

constexpr Duration kMemory = std::chrono::minutes(1);
constexpr Duration kForgotten = 5 * kMemory;
constexpr double kHour = 3600;

double Kept(Duration age) { return std::exp(-Seconds(age) / Seconds(kMemory)); }

void Scale(double factor, const wire::Usage& more, wire::Usage& sums) {
  sums.set_answers(sums.answers() * factor + more.answers());
  sums.set_lane_seconds(sums.lane_seconds() * factor + more.lane_seconds());
  sums.set_worth(sums.worth() * factor + more.worth());
}

}  // namespace

void UsageBook::Add(Time now, const wire::GatewayReport& report) {
  since_ = std::min(since_, now);
  for (const wire::Usage& usage : report.usage()) {
    const auto [entry, is_new] = entries_.try_emplace({usage.product(), usage.caller()});
    if (is_new) {
      entry->second = {usage, now};
    } else {
      Scale(Kept(now - std::exchange(entry->second.at, now)), usage, entry->second.sums);
    }
  }
  if (now < swept_at_ + kMemory) return;
  swept_at_ = now;
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.at < now - kForgotten; });
}

void UsageBook::Describe(Time now, wire::FleetStatus& status) const {
  if (now <= since_) return;
  const double seconds = Seconds(kMemory) * (1 - Kept(now - since_));
  for (const auto& [key, entry] : entries_)
    Scale(Kept(now - entry.at) / seconds, {}, *status.add_usage() = entry.sums);
  std::stable_sort(status.mutable_usage()->begin(), status.mutable_usage()->end(),
                   [](const auto& a, const auto& b) { return a.lane_seconds() > b.lane_seconds(); });
}

std::string FormatUsage(const wire::FleetStatus& status, std::optional<double> lane_cost) {
  using figures::Fixed;
  if (status.usage().empty()) return "No answers have been reported lately.\n";
  double all = 0;
  for (const wire::Usage& usage : status.usage()) all += usage.lane_seconds();
  std::vector<figures::Row> rows = {{"PRODUCT", "CALLER", "ANSWERS/S", "LANES", "SHARE", "WORTH/HOUR"}};
  if (lane_cost) rows.back().emplace_back("COST/HOUR");
  for (const wire::Usage& usage : status.usage()) {
    rows.push_back({usage.product(), usage.caller().empty() ? "-" : usage.caller(), Fixed(usage.answers(), 0),
                    figures::Lanes(usage.lane_seconds()), figures::Percent(usage.lane_seconds(), all),
                    Fixed(usage.worth() * kHour, 2)});
    if (lane_cost) rows.back().push_back(Fixed(usage.lane_seconds() * *lane_cost, 2));
  }
  return Table("llrrrrr", rows);
}

}  // namespace tariff
