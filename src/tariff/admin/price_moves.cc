#include "tariff/admin/price_moves.h"

#include <cmath>

#include "tariff/admin/figures.h"

namespace tariff {
namespace {

using Status = wire::FleetStatus;
using Sample = PriceMoves::Sample;

constexpr Duration kPeriod = std::chrono::seconds(5);
constexpr Duration kSpan = std::chrono::minutes(10);
// Steady prices and rates wander by about half of these.
constexpr double kPriceMoved = 0.25;
constexpr double kFactorMoved = 0.15;
// A cause is named if it weighs this much of the first.
constexpr double kMinorCause = 0.33;
constexpr int kCausesNamed = 3;

// From -1 to 1, also if either is 0.
double Rise(double from, double to) { return from == to ? 0 : (to - from) / std::max(from, to); }
double Share(double part, double whole) { return whole > 0 ? part / whole : 0; }

void AddRegion(const Status& status, const Status::Region& region, Sample& sample) {
  const std::string& name = region.name();
  const double size = Share(region.budget(), status.budget());
  sample.factors["lanes in the budget of " + name] = {region.budget(), -std::min(size, 1.0), name};
  if (status.regions_size() > 1) {
    const double rate = region.traffic().answers() + region.traffic().refusals();
    const double all = status.traffic().answers() + status.traffic().refusals();
    sample.factors["requests a second entering " + name] = {rate, Share(rate, all), name};
  }
  for (const Status::HardwareClass& hardware : region.classes()) {
    const std::string pool = name + "/" + hardware.name();
    sample.prices[pool] = {hardware.plan_price(), 0, name};
    sample.factors["live hosts of " + pool] = {1.0 * hardware.live_hosts(),
                                               -Share(hardware.spend(), status.spend()), name};
  }
}

Sample SampleOf(Time now, const Status& status) {
  Sample sample;
  sample.at = now;
  const wire::Change& change = status.change();
  sample.change = absl::StrCat("version ", change.version(), " by ", change.author(), ": ", change.summary());
  for (const Status::Region& region : status.regions()) AddRegion(status, region, sample);
  double of_regions = 0;
  for (const Status::Region& region : status.regions()) of_regions += region.budget();
  sample.factors["lanes in the fleet's budget"] = {status.budget(), status.budget() < of_regions ? -1.0 : 0,
                                                   ""};
  for (const Status::Product& product : status.products()) {
    const double weight = Share(product.spend(), status.spend());
    const Status::Traffic& traffic = product.traffic();
    sample.factors["requests a second of " + product.name()] = {traffic.answers() + traffic.refusals(),
                                                                weight, ""};
    // A higher price alone lowers this, so if both rise, the product's requests have gained in value.
    if (traffic.answers() > 0)
      sample.factors["worth of an answer of " + product.name()] = {product.worth() / traffic.answers(),
                                                                   weight, ""};
  }
  for (const Status::Scorer& scorer : status.scorers()) {
    if (!scorer.has_cost_ratio()) continue;
    sample.factors["cost of " + scorer.name() + " over its estimate"] = {scorer.cost_ratio(),
                                                                         1.0 / status.scorers_size(), ""};
  }
  return sample;
}

void AddCauses(const Sample& then, const Sample& now, const std::string& region, Status::PriceMove& move) {
  std::multimap<double, Status::PriceMove::Cause, std::greater<>> causes;
  for (const auto& [name, factor] : now.factors) {
    const auto known = then.factors.find(name);
    // Only a new product starts from nothing.
    if (known == then.factors.end() && !name.starts_with("requests")) continue;
    const PriceMoves::Factor before = known == then.factors.end() ? PriceMoves::Factor() : known->second;
    const double rise = Rise(before.level, factor.level);
    const double weight =
        std::ranges::max(before.weight, factor.weight, {}, [](double it) { return std::abs(it); });
    // Another region's trouble arrives only as far as requests can travel.
    const double reach = factor.region.empty() || factor.region == region ? 1 : 0.5;
    const double push = rise * weight * reach * (move.to() > move.from() ? 1 : -1);
    if (push <= 0 || std::abs(rise) < kFactorMoved) continue;
    Status::PriceMove::Cause& cause = causes.emplace(push, Status::PriceMove::Cause())->second;
    cause.set_what(name);
    cause.set_from(before.level);
    cause.set_to(factor.level);
  }
  for (const auto& [push, cause] : causes) {
    if (move.causes_size() < kCausesNamed && push >= kMinorCause * causes.begin()->first)
      *move.add_causes() = cause;
  }
}

}  // namespace

void PriceMoves::Add(Time now, const Status& status) {
  // Until a coordinator has listened for a while, it would remember a fleet without hosts or requests.
  const bool listened = std::exchange(due_, now + kPeriod) > now - kPeriod;
  if (listened) samples_.push_back(SampleOf(now, status));
  while (!samples_.empty() && samples_.front().at < now - kSpan) samples_.pop_front();
}

void PriceMoves::Describe(Time now, Status& status) const {
  const Sample present = SampleOf(now, status);
  for (const auto& entry : present.prices) {
    const std::string& pool = entry.first;
    const double price = entry.second.level;
    const auto distance = [&](const Sample& sample) {
      const auto found = sample.prices.find(pool);
      return found == sample.prices.end() ? 0 : std::abs(Rise(found->second.level, price));
    };
    // Back to the latest move, and on to where that began.
    auto start = std::ranges::find_if(samples_.rbegin(), samples_.rend(),
                                      [&](const Sample& sample) { return distance(sample) >= kPriceMoved; });
    if (start == samples_.rend()) continue;
    while (start + 1 != samples_.rend() && distance(start[1]) > distance(*start) + kFactorMoved / 2) ++start;
    // A cause comes a moment before its price.
    const auto before = start + 1 != samples_.rend() && distance(start[1]) >= kPriceMoved ? start + 1 : start;
    Status::PriceMove& move = *status.add_price_moves();
    move.set_pool(pool);
    move.set_from(start->prices.at(pool).level);
    move.set_to(price);
    move.set_seconds_ago(Seconds(now - start->at));
    AddCauses(*before, present, entry.second.region, move);
    if (before->change != present.change) move.set_change(present.change);
  }
}

}  // namespace tariff
