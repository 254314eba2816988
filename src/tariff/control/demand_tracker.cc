#include "tariff/control/demand_tracker.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "tariff/policy/planned_routes.h"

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
constexpr double kLeastRate = 0.01;
// A product takes a fine one's place at this many times its lane time.
constexpr double kDisplaces = 1.5;

// `rates` is by source.
void AddByEntry(const std::vector<double>& rates, std::vector<double>& by_entry) {
  for (uint32_t source = 0; source < rates.size(); ++source)
    by_entry[DemandKey::EntryOf(source)] += rates[source];
}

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

struct Counted {
  int region;
  const wire::CellReport* report;
  // In seconds.
  double period;
};

std::vector<Counted> CurrentReports(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  std::vector<Counted> current;
  for (const wire::CellReport* report : reports.Matchers(now)) {
    if (const std::optional<int> region = snapshot.FindRegion(report->region()))
      current.push_back({*region, report, PeriodOf(*report)});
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
  const std::span<const PipelinePtr> pipelines = snapshot.pipelines().all();
  if (std::ranges::equal(pipelines, pipelines_) &&
      std::ranges::equal(snapshot.policy().regions(), regions_, {}, &wire::Policy::Region::name))
    return;
  pipelines_.assign(pipelines.begin(), pipelines.end());
  products_.Adopt(
      snapshot.pipelines(), [](const PipelinePtr&) { return Product{}; },
      [](Product&, const PipelinePtr&) {});
  const std::vector<std::string> before = std::exchange(regions_, RegionNames(snapshot.policy()));
  const Renumbering renumbering(before, regions_);
  CarryOver(renumbering, regions_.size(), filters_);
  products_.ForEach([&](Product& product, const Pipeline& pipeline) {
    CarryOver(renumbering, regions_.size(), product.served);
    CarryOver(renumbering, regions_.size(), product.levels);
    CarryOver(renumbering, regions_.size(), product.filters);
    for (Served& served : product.served) {
      served.curves.Follow(pipeline.catalog());
      served.curves.FollowRegions(regions_);
    }
    const std::vector<double> rates =
        std::exchange(product.rates, std::vector<double>(DemandKey::SourcesOf(regions_.size())));
    for (uint32_t source = 0; source < rates.size(); ++source) {
      if (const auto key = renumbering.Key(DemandKey::OfSource(source)))
        product.rates[key->source()] = rates[source];
    }
  });
}

void DemandTracker::AddCurves(const Snapshot& snapshot, const wire::Control::RegionDemand& demand) {
  Follow(snapshot);
  const std::optional<int> region = snapshot.FindRegion(demand.region());
  if (!region) return;
  for (const wire::ProductReport& part : demand.products()) {
    const PipelinePtr& pipeline = snapshot.pipelines().WithLayout(part.demand().layout());
    if (!pipeline) continue;
    Product& product = *products_.Find(pipeline->product());
    DemandCurves added;
    added.Follow(pipeline->catalog());
    added.FollowRegions(regions_);
    added.Add(part.demand());
    product.served[*region].curves.Add(added, 1);
    for (int at = 0; at < added.size(); ++at) {
      const DemandCurves::Row row = added.row(at);
      Levels& levels = product.levels[row.key.entry_region()];
      for (Mean* mean : {&levels.latest, &levels.kept}) {
        mean->count += row.count;
        mean->value += (row.key.level() - mean->value) * row.count / mean->count;
      }
    }
  }
}

void DemandTracker::Product::Fade(double seconds) {
  const bool stale = std::ranges::any_of(levels, [](const Levels& entry) {
    const double chance = 5 * kLevelDeviation / std::sqrt(entry.latest.count + 1e-9);
    return std::abs(entry.latest.value - entry.kept.value) > std::max(kLevelShift, chance);
  });
  // All regions fade alike, since one source's requests are served in several.
  curve_seconds = stale ? kStaleSeconds : std::min(curve_seconds + std::min(seconds, 1.0), kCurveSeconds);
  const double fade = seconds > 0 ? std::exp(-seconds / curve_seconds) : 1;
  for (Served& region : served) {
    region.curves.Fade(static_cast<float>(fade));
    region.requests *= fade;
  }
  for (Levels& entry : levels) {
    entry.kept.count *= fade;
    entry.latest.count *= std::min(fade, std::exp(-seconds / kLatestSeconds));
  }
}

void DemandTracker::Count(const wire::CellReport& report, int region, double period, double seconds,
                          std::vector<RateFilter::Reading>& readings) {
  const Renumbering renumbering(report.demand().regions(), regions_);
  const int size =
      std::min({report.counted_products_size(), report.counted_sources_size(), report.counts_size()});
  for (int index = 0; index < size; ++index) {
    Product* product = products_.Find(ProductId{report.counted_products(index)});
    const std::optional<DemandKey> key = renumbering.Key(DemandKey::OfSource(report.counted_sources(index)));
    if (product == nullptr || !key) continue;
    const double count = report.counts(index);
    product->served[region].requests += count / period * std::min(seconds, kCurveSeconds);
    product->counted[key->source()] += count / period;
    product->readings[key->entry_region()].Add(count, period);
    readings[key->entry_region()].Add(count, period);
  }
}

// Requests that only come later than usual change their source, so jumps are sought in a region's sum.
void DemandTracker::Product::Filter(double seconds, const std::vector<double>& least) {
  std::vector<double> means(least.size());
  AddByEntry(rates, means);
  std::vector<double> weights(least.size());
  for (size_t region = 0; region < least.size(); ++region)
    weights[region] =
        std::max(least[region], filters[region].Weigh(readings[region], means[region], seconds));
  for (uint32_t source = 0; source < rates.size(); ++source) {
    const double rate = std::lerp(rates[source], counted[source], weights[DemandKey::EntryOf(source)]);
    rates[source] = rate < kLeastRate ? 0 : rate;
  }
}

void DemandTracker::Update(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  Follow(snapshot);
  const double seconds = Seconds(now - std::exchange(updated_at_, now));
  products_.ForEach([&](Product& product, const Pipeline&) {
    product.Fade(seconds);
    product.counted.assign(product.rates.size(), 0);
    product.readings.assign(regions_.size(), {});
  });
  std::vector<RateFilter::Reading> readings(regions_.size());
  for (const auto& [region, report, period] : CurrentReports(now, snapshot, reports))
    Count(*report, region, period, seconds, readings);
  const std::vector<double> means = Rates();
  std::vector<double> weights(means.size());
  for (size_t region = 0; region < means.size(); ++region)
    weights[region] = filters_[region].Weigh(readings[region], means[region], seconds);
  products_.ForEach([&](Product& product, const Pipeline&) { product.Filter(seconds, weights); });
}

std::vector<double> DemandTracker::Rates() const {
  std::vector<double> rates(regions_.size());
  products_.ForEach([&](const Product& product, const Pipeline&) { AddByEntry(product.rates, rates); });
  return rates;
}

std::vector<double> DemandTracker::MeanLevels() const {
  std::vector<double> means(regions_.size());
  std::vector<double> counts(regions_.size());
  products_.ForEach([&](const Product& product, const Pipeline&) {
    for (size_t region = 0; region < means.size(); ++region) {
      const Mean& kept = product.levels[region].kept;
      counts[region] += kept.count;
      if (kept.count > 0) means[region] = std::lerp(means[region], kept.value, kept.count / counts[region]);
    }
  });
  return means;
}

// By the baselines' stated lane time, which no price moves.
std::vector<bool> DemandTracker::ChooseCoarse(const Snapshot& snapshot) const {
  const PlannedRoutes planned(snapshot);
  std::vector<std::pair<double, size_t>> sizes;
  for (const PipelinePtr& pipeline : snapshot.pipelines().all()) {
    const Product* product = products_.Find(pipeline->product());
    const double rate = product != nullptr ? std::reduce(product->rates.begin(), product->rates.end()) : 0;
    const double lane_time = rate * pipeline->catalog().StatedCosts()[kBaseline].amount;
    sizes.emplace_back(lane_time * (planned.Of(pipeline->product()).coarse() ? 1 : kDisplaces), sizes.size());
  }
  std::ranges::sort(sizes, std::greater());
  std::vector<bool> coarse(sizes.size());
  for (size_t rank = FineProducts(snapshot.policy().regions_size()); rank < sizes.size(); ++rank)
    coarse[sizes[rank].second] = true;
  return coarse;
}

void DemandTracker::Product::AddBids(const Catalog& catalog, int place, bool coarse,
                                     std::vector<Bid>& bids) const {
  DemandCurves all;
  all.Follow(catalog);
  for (const Served& region : served) {
    double passed_on = 0;
    for (int row = 0; row < region.curves.size(); ++row) passed_on += region.curves.row(row).count;
    if (passed_on > 0 && region.requests > 0)
      all.Add(region.curves, static_cast<float>(region.requests / passed_on));
  }
  if (coarse) all.Coarsen(catalog);
  double total = 0;
  std::vector<DemandCurves::Row> rows;
  for (int row = 0; row < all.size(); ++row) total += rows.emplace_back(all.row(row)).count;
  const auto sources = static_cast<double>(std::ssize(rates) - std::ranges::count(rates, 0));
  std::erase_if(rows, [&](const DemandCurves::Row& row) {
    return rates[row.key.source()] == 0 || row.count <= kRarest * total / sources;
  });
  std::ranges::sort(rows, {}, [](const DemandCurves::Row& row) { return row.key.bits; });
  std::vector<double> counts(rates.size());
  for (const DemandCurves::Row& row : rows) counts[row.key.source()] += row.count;
  for (const DemandCurves::Row& row : rows) {
    Bid& bid = bids.emplace_back(MeanOf(row));
    bid.rate *= rates[row.key.source()] / counts[row.key.source()];
    bid.product = place;
    bid.coarse = coarse;
  }
}

std::vector<Bid> DemandTracker::Bids(const Snapshot& snapshot) const {
  const std::vector<bool> coarse = ChooseCoarse(snapshot);
  std::vector<Bid> bids;
  for (int place = 0; const PipelinePtr& pipeline : snapshot.pipelines().all()) {
    if (const Product* product = products_.Find(pipeline->product()))
      product->AddBids(pipeline->catalog(), place, coarse[place], bids);
    ++place;
  }
  return bids;
}

}  // namespace tariff
