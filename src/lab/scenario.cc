#include "lab/scenario.h"

#include <algorithm>
#include <cstdlib>

namespace tariff::lab {
namespace {

template <class Named>
std::optional<int> FindByName(const std::vector<Named>& all, std::string_view name) {
  const auto found = std::ranges::find(all, name, &Named::name);
  if (found == all.end()) return std::nullopt;
  return static_cast<int>(found - all.begin());
}

template <class Number>
Number SumLanes(const Scenario& scenario, std::optional<int> region, const auto& hosts) {
  Number lanes = 0;
  for (int r = 0; r < scenario.region_count(); ++r) {
    if (region.value_or(r) != r) continue;
    for (int c = 0; c < scenario.class_count(); ++c)
      lanes += static_cast<Number>(hosts(scenario.regions[r], c)) * scenario.classes[c].lanes;
  }
  return lanes;
}

}  // namespace

double Region::RateAt(double second) const {
  const auto next = std::ranges::upper_bound(rate, second, {}, &RatePoint::second);
  if (next == rate.begin()) return next->rate;
  const RatePoint& last = *std::prev(next);
  if (next == rate.end()) return last.rate;
  return last.rate + (next->rate - last.rate) * (second - last.second) / (next->second - last.second);
}

double Region::PeakRate() const { return std::ranges::max(rate, {}, &RatePoint::rate).rate; }

bool Event::MakesIsland() const {
  return kind == Kind::kIsolate && from == From::kOtherRegions && fraction == 1 && !only_matchers &&
         (role == Role::kRouter || role == Role::kAll);
}

std::string Scenario::SiteName(int site) const {
  if (site != tiebreaker_site()) return regions[site].name;
  std::string name = "tiebreaker";
  while (FindRegion(name)) name += "-site";
  return name;
}

// The tiebreaker is as far from each region as that region's nearest neighbour, and beside a lone one.
Duration Scenario::RoundTrip(int from, int to) const {
  if (from != tiebreaker_site() && to != tiebreaker_site()) return FromMillis(regions[from].rtt_ms[to]);
  const int region = std::min(from, to);
  std::optional<Duration> nearest;
  for (int other = 0; from != to && other < region_count(); ++other) {
    if (other != region) nearest = std::min(RoundTrip(region, other), nearest.value_or(Duration::max()));
  }
  return nearest.value_or(Duration::zero());
}

std::optional<int> Scenario::FindRegion(std::string_view name) const { return FindByName(regions, name); }
std::optional<int> Scenario::FindClass(std::string_view name) const { return FindByName(classes, name); }
std::optional<int> Scenario::FindSurface(std::string_view name) const { return FindByName(surfaces, name); }

std::string_view Scenario::NameInPolicy(int product) const {
  return product_count() == 1 ? kDefaultProduct : products[product].name;
}

Duration Scenario::ShortestDeadline() const {
  Duration shortest = deadline;
  for (int product = 0; product < product_count(); ++product)
    shortest = std::min(shortest, Deadline(product));
  return shortest;
}

bool Scenario::HasHosts(int hardware) const {
  return std::ranges::any_of(regions, [&](const Region& region) { return region.hosts[hardware] > 0; });
}

fennel::Hardware Scenario::HardwareOf(int hardware) const {
  const HardwareClass& it = classes[hardware];
  fennel::Hardware machine{it.lanes, it.speed, cost_jitter, it.call_us, it.batch_items, {}, cache, handoffs};
  for (int product = 0; product < product_count(); ++product) {
    if (it.Holds(product)) machine.products[std::string(NameInPolicy(product))] = products[product].models;
  }
  if (machine.products.empty()) machine.speed = {};
  if (!NamesProducts()) machine.products.clear();
  return machine;
}

int64_t Scenario::Lanes(std::optional<int> region) const {
  return SumLanes<int64_t>(*this, region, [](const Region& it, int hardware) { return it.hosts[hardware]; });
}

int64_t Scenario::ExpectedLanes(std::optional<int> region) const {
  return SumLanes<int64_t>(*this, region,
                           [](const Region& it, int hardware) { return it.Expected(hardware); });
}

double Scenario::Weight(int hardware) const {
  if (classes[hardware].watts == 0) return 1;
  return classes[hardware].watts / std::ranges::min_element(classes, {}, &HardwareClass::watts)->watts;
}

double Scenario::WeightedLanes(std::optional<int> region) const {
  return SumLanes<double>(
      *this, region, [&](const Region& it, int hardware) { return it.hosts[hardware] * Weight(hardware); });
}

double Scenario::WeightedExpectedLanes(std::optional<int> region) const {
  return SumLanes<double>(*this, region, [&](const Region& it, int hardware) {
    return it.Expected(hardware) * Weight(hardware);
  });
}

}  // namespace tariff::lab
