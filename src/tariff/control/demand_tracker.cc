#include "tariff/control/demand_tracker.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

// A few requests are far dearer than the rest, so a shorter memory would move plans by chance.
constexpr double kCurveSeconds = 6;
// If the mean level of the latest requests differs from the curves' by this many half-octaves, and by more
// than chance, values have changed and the curves fade much faster for a while.
constexpr double kLevelShift = 0.5;
constexpr double kLatestSeconds = 0.5;
constexpr double kStaleSeconds = 0.25;
// Rarer segments follow their neighbours' shares.
constexpr double kRarest = 2e-4;

Bid MeanOf(const DemandCurves::Row& row) {
  Bid bid{row.key, row.count, row.time_left_ms / row.count};
  const auto mean = [&](float sum) { return sum / row.count; };
  std::ranges::transform(row.item_cost_us, bid.item_cost_us.begin(), mean);
  std::ranges::transform(row.worth, bid.worth.begin(), mean);
  return bid;
}

double PeriodOf(const wire::CellReport& report) {
  return std::max(Seconds(Duration(report.period_us())), 0.1);
}

double RateOf(const wire::CellReport& report) {
  double requests = 0;
  for (const auto& [source, count] : report.demand().requests()) requests += count;
  return requests / PeriodOf(report);
}

// The reports that stand for a cell's demand. A matcher that is cut off from the coordinators loses a report
// or two before it finds another way. Had it stopped working, its partner would have its requests by now.
std::vector<const wire::CellReport*> DemandReports(Time now, const wire::Policy::Cell& cell,
                                                   const ReportBook& reports) {
  std::vector<const wire::CellReport*> fresh;
  const wire::CellReport* overdue = nullptr;
  for (int seat = 0; seat < cell.matchers_size(); ++seat) {
    if (const wire::CellReport* report = reports.Find(cell.name(), seat, now - ReportBook::kFresh)) {
      fresh.push_back(report);
    } else {
      overdue = reports.Find(cell.name(), seat, now - 2 * ReportBook::kFresh);
    }
  }
  if (overdue == nullptr || fresh.empty() || !fresh.front()->serving()) return fresh;
  return 2 * RateOf(*fresh.front()) < RateOf(*overdue) ? std::vector{overdue} : fresh;
}

// Each with the number of its region.
std::vector<std::pair<int, const wire::CellReport*>> CurrentReports(Time now, const Snapshot& snapshot,
                                                                    const ReportBook& reports) {
  std::vector<std::pair<int, const wire::CellReport*>> current;
  for (const wire::CellReport* report : reports.Matchers(now)) {
    if (const std::optional<int> region = snapshot.FindRegion(report->region()))
      current.emplace_back(*region, report);
  }
  for (int index = 0; index < snapshot.policy().cells_size(); ++index) {
    for (const wire::CellReport* report : DemandReports(now, snapshot.policy().cells(index), reports))
      current.emplace_back(snapshot.RegionOf(index), report);
  }
  return current;
}

template <class Item>
void CarryOver(const Renumbering& renumbering, size_t regions, std::vector<Item>& by_region) {
  std::vector<Item> before = std::exchange(by_region, std::vector<Item>(regions));
  for (size_t old = 0; old < before.size(); ++old) {
    if (const std::optional<uint32_t> place = renumbering.Region(old))
      by_region[*place] = std::move(before[old]);
  }
}

}  // namespace

void DemandTracker::Follow(const Snapshot& snapshot) {
  if (!std::ranges::equal(snapshot.policy().regions(), regions_, {}, &wire::Policy::Region::name)) {
    const std::vector<std::string> before = std::exchange(regions_, RegionNames(snapshot.policy()));
    const Renumbering renumbering(before, regions_);
    CarryOver(renumbering, regions_.size(), served_);
    CarryOver(renumbering, regions_.size(), levels_);
    CarryOver(renumbering, regions_.size(), filters_);
    for (Served& served : served_) served.curves.FollowRegions(regions_);
    for (const auto& [source, rate] : std::exchange(rates_, {})) {
      if (const auto key = renumbering.Key(DemandKey::OfSource(source))) rates_[key->source()] = rate;
    }
  }
  for (Served& served : served_) served.curves.Follow(snapshot.catalog());
}

void DemandTracker::AddCurves(const Snapshot& snapshot, const std::string& region,
                              const wire::Demand& demand) {
  Follow(snapshot);
  const std::optional<int> index = snapshot.FindRegion(region);
  if (!index) return;
  DemandCurves added;
  added.Follow(snapshot.catalog());
  added.FollowRegions(regions_);
  added.Add(demand);
  served_[*index].curves.Add(added, 1);
  for (int at = 0; at < added.size(); ++at) {
    const DemandCurves::Row row = added.row(at);
    Levels& levels = levels_[row.key.entry_region()];
    for (Mean* mean : {&levels.latest, &levels.kept}) {
      mean->count += row.count;
      mean->value += (row.key.level() - mean->value) * row.count / mean->count;
    }
  }
}

void DemandTracker::Fade(double seconds) {
  const bool stale = std::ranges::any_of(levels_, [](const Levels& levels) {
    const double chance = 5 * kLevelDeviation / std::sqrt(levels.latest.count + 1e-9);
    return std::abs(levels.latest.value - levels.kept.value) > std::max(kLevelShift, chance);
  });
  // All regions fade alike, since one source's requests are served in several.
  curve_seconds_ = stale ? kStaleSeconds : std::min(curve_seconds_ + std::min(seconds, 1.0), kCurveSeconds);
  const double fade = std::exp(-seconds / curve_seconds_);
  for (Served& served : served_) {
    served.curves.Fade(static_cast<float>(fade));
    served.requests *= fade;
  }
  for (Levels& levels : levels_) {
    levels.kept.count *= fade;
    levels.latest.count *= std::min(fade, std::exp(-seconds / kLatestSeconds));
  }
}

void DemandTracker::Update(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  Follow(snapshot);
  const double seconds = Seconds(now - std::exchange(updated_at_, now));
  Fade(seconds);
  std::map<uint32_t, double> counted;  // by source
  std::vector<RateFilter::Reading> readings(regions_.size());
  for (const auto& [region, report] : CurrentReports(now, snapshot, reports)) {
    const double period = PeriodOf(*report);
    served_[region].requests += RateOf(*report) * std::min(seconds, kCurveSeconds);
    const Renumbering renumbering(report->demand().regions(), regions_);
    for (const auto& [source, count] : report->demand().requests()) {
      const std::optional<DemandKey> key = renumbering.Key(DemandKey::OfSource(source));
      if (!key) continue;
      counted[key->source()] += count / period;
      readings[key->entry_region()].Add(count, period);
    }
  }
  // Requests that only come later than usual change their source, so jumps are sought in a region's sum.
  const std::vector<double> means = Rates();
  std::vector<double> weights(means.size());
  for (size_t region = 0; region < means.size(); ++region) {
    weights[region] = filters_[region].Weigh(readings[region], means[region], seconds);
  }
  for (const auto& [source, rate] : counted) rates_.try_emplace(source);
  for (auto& [source, rate] : rates_)
    rate = std::lerp(rate, counted[source], weights[DemandKey::EntryOf(source)]);
  std::erase_if(rates_, [](const auto& item) { return item.second < 0.01; });
}

std::vector<double> DemandTracker::Rates() const {
  std::vector<double> rates(regions_.size());
  for (const auto& [source, rate] : rates_) rates[DemandKey::EntryOf(source)] += rate;
  return rates;
}

std::vector<double> DemandTracker::MeanLevels() const {
  std::vector<double> means(levels_.size());
  std::ranges::transform(levels_, means.begin(), [](const Levels& levels) { return levels.kept.value; });
  return means;
}

std::vector<Bid> DemandTracker::Bids(const Snapshot& snapshot) const {
  DemandCurves all;
  all.Follow(snapshot.catalog());
  for (const Served& served : served_) {
    double passed_on = 0;
    for (int row = 0; row < served.curves.size(); ++row) passed_on += served.curves.row(row).count;
    if (passed_on > 0 && served.requests > 0) {
      all.Add(served.curves, static_cast<float>(served.requests / passed_on));
    }
  }
  double total = 0;
  for (int row = 0; row < all.size(); ++row) total += all.row(row).count;
  std::map<uint32_t, double> counts;
  std::vector<Bid> bids;
  for (int index = 0; index < all.size(); ++index) {
    const DemandCurves::Row row = all.row(index);
    if (row.count <= kRarest * total / static_cast<double>(rates_.size()) ||
        !rates_.contains(row.key.source())) {
      continue;
    }
    counts[row.key.source()] += row.count;
    bids.push_back(MeanOf(row));
  }
  for (Bid& bid : bids) bid.rate *= rates_.at(bid.key.source()) / counts[bid.key.source()];
  std::ranges::sort(bids, {}, [](const Bid& bid) { return bid.key.bits; });
  return bids;
}

}  // namespace tariff
