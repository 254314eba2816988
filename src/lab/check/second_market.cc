#include "lab/check/second_market.h"

#include <algorithm>
#include <numeric>

#include "fennel/quality_table.h"

namespace tariff::lab::check {
namespace {

// Keeps a limit open when the sample's error is as large as the limit itself.
constexpr double kLeastShare = 1e-3;
constexpr double kOverloadMargin = 1.1;
constexpr double kCountingPrecision = 1e-7;

using Offer = Market::Offer;

// Appends an offer to the upper concave hull that starts at `first`. Offers come in order of cost.
void Extend(std::vector<Offer>& hull, size_t first, const Offer& next) {
  if (hull.size() > first && next.worth <= hull.back().worth) return;
  while (hull.size() >= first + 2) {
    const Offer& a = hull[hull.size() - 2];
    const Offer& b = hull.back();
    if ((b.worth - a.worth) * (next.cost - b.cost) > (next.worth - b.worth) * (b.cost - a.cost)) break;
    hull.pop_back();
  }
  hull.push_back(next);
}

Offer Unserved(const Fleet& fleet, double worth) {
  return {.worth = static_cast<float>(worth), .pool = static_cast<uint16_t>(fleet.pools())};
}

}  // namespace

SecondMarket::SecondMarket(const Evidence& evidence, Duration start)
    : evidence_(evidence), fleet_(evidence.fleet), start_(start), time_left_(fleet_.regions()) {
  for (int region = 0; region < fleet_.regions(); ++region) {
    allowed_.push_back(evidence.settings.Allowed(region, start, start + kSecond));
  }
}

SecondMarket SecondMarket::OfSecond(const Evidence& evidence, int second) {
  SecondMarket market(evidence, second * kSecond);
  const Fleet& fleet = evidence.fleet;
  for (const uint64_t requests : evidence.summary.seconds(second).requests()) {
    market.requests_.push_back(static_cast<double>(requests));
  }
  for (int pool = 0; pool < fleet.pools(); ++pool) {
    market.AddPool(evidence.outages.Capacity(pool, second), 1,
                   [&](int origin) { return evidence.outages.TimeLeft(origin, pool, second); });
  }
  return market;
}

SecondMarket SecondMarket::OfMoment(const Evidence& evidence, Duration time) {
  SecondMarket market(evidence, time);
  const Duration deadline = evidence.scenario.deadline;
  for (const Region& region : evidence.scenario.regions)
    market.requests_.push_back(region.RateAt(Seconds(time)));
  for (const Reach::Pool& pool : evidence.outages.reach().At(time).pools) {
    // Each host is charged as the pool's fastest, so the market never has less room than the fleet.
    const double speed = pool.hosts > 0 ? pool.fastest : 1;
    market.AddPool(pool.speed / speed, speed,
                   [&](int origin) { return deadline - std::min(deadline, pool.round_trip[origin]); });
  }
  return market;
}

void SecondMarket::AddPool(double hosts, double speed, absl::FunctionRef<Duration(int origin)> time_left) {
  const auto pool = static_cast<int>(hosts_.size());
  hosts_.push_back(hosts);
  baseline_cost_.push_back(fleet_.Cost(fleet_.ClassOf(pool), 0, 1) / speed);
  baseline_time_.push_back(fleet_.Elapsed(fleet_.ClassOf(pool), 0, 1) / speed);
  for (int origin = 0; origin < fleet_.regions(); ++origin) {
    time_left_[origin].push_back(static_cast<double>(time_left(origin).count()));
  }
}

bool SecondMarket::Stranded(int origin) const {
  for (int pool = 0; pool < fleet_.pools(); ++pool) {
    if (Reaches(origin, pool)) return false;
  }
  return true;
}

Market SecondMarket::WithLimits(const std::vector<double>& extra) const {
  Market market;
  market.pools = fleet_.pools() + 1;
  const auto add = [&](double capacity, const std::vector<int>& pools) {
    if (pools.empty()) return;
    double moved = capacity;
    for (const int pool : pools) moved += extra[pool];
    market.limits.push_back({std::max(moved, kLeastShare * capacity), pools});
  };
  std::vector<int> in_fleet;
  for (int region = 0; region < fleet_.regions(); ++region) {
    std::vector<int> in_region;
    for (int hardware = 0; hardware < evidence_.scenario.class_count(); ++hardware) {
      const int pool = fleet_.Pool(region, hardware);
      const double lanes = hosts_[pool] * fleet_.LanesOf(pool);
      if (lanes == 0) continue;
      add(lanes * evidence_.scenario.host_budget * static_cast<double>(kSecond.count()), {pool});
      in_region.push_back(pool);
      in_fleet.push_back(pool);
    }
    add(evidence_.settings.BudgetsAt(region, start_).lowest, in_region);
  }
  add(evidence_.settings.BudgetsAt(std::nullopt, start_).lowest, in_fleet);
  return market;
}

double SecondMarket::BaselinesThatFit(double demand) const {
  Market market = WithLimits(std::vector<double>(fleet_.pools()));
  for (int origin = 0; origin < fleet_.regions(); ++origin) {
    if (Stranded(origin) || requests_[origin] == 0) continue;
    const auto begin = static_cast<uint32_t>(market.offers.size());
    for (int pool = 0; pool < fleet_.pools(); ++pool) {
      if (!Reaches(origin, pool)) continue;
      market.offers.push_back({.worth = 1,
                               .cost = static_cast<float>(baseline_cost_[pool]),
                               .pool = static_cast<uint16_t>(pool)});
    }
    market.offers.push_back(Unserved(fleet_, 0));
    market.buyers.push_back({demand * requests_[origin], begin, static_cast<uint32_t>(market.offers.size())});
  }
  return Solve(market, 1, kCountingPrecision).bound;
}

double SecondMarket::RequestsInReach() const {
  double requests = 0;
  for (int origin = 0; origin < fleet_.regions(); ++origin)
    requests += Stranded(origin) ? 0 : requests_[origin];
  return requests;
}

bool SecondMarket::Overloaded() const {
  const double requests = RequestsInReach();
  const double slack = 0.5 + 10 * kCountingPrecision * requests;
  return requests > 0 && BaselinesThatFit(kOverloadMargin) < kOverloadMargin * requests - slack;
}

void SecondMarket::AddBuyer(const summary::Sample& sample, int row, double unserved_worth,
                            Market& market) const {
  const fennel::Qualities quality =
      fennel::ExpectedQuality(static_cast<int>(sample.breadth(row)), static_cast<int>(sample.ambiguity(row)));
  const auto begin = static_cast<uint32_t>(market.offers.size());
  for (int hardware = 0; hardware < evidence_.scenario.class_count(); ++hardware) {
    std::array<Offer, fennel::kDepthCount> by_cost;
    std::array<double, fennel::kDepthCount> elapsed;
    for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
      elapsed[depth] = fleet_.Elapsed(hardware, depth, sample.history(row));
      by_cost[depth] = {.worth = sample.value(row) * quality[depth],
                        .cost = static_cast<float>(fleet_.Cost(hardware, depth, sample.history(row))),
                        .depth = static_cast<uint16_t>(depth)};
    }
    std::ranges::sort(by_cost, {}, &Offer::cost);
    for (int region = 0; region < fleet_.regions(); ++region) {
      const int pool = fleet_.Pool(region, hardware);
      const size_t first = market.offers.size();
      for (Offer offer : by_cost) {
        if (elapsed[offer.depth] > time_left_[sample.origin(row)][pool]) continue;
        offer.pool = static_cast<uint16_t>(pool);
        if (allowed_[region][offer.depth]) Extend(market.offers, first, offer);
      }
    }
  }
  market.offers.push_back(Unserved(fleet_, unserved_worth));
  market.buyers.push_back({sample.weight(row), begin, static_cast<uint32_t>(market.offers.size())});
}

SecondMarket::Sampled SecondMarket::Requests(double unserved_worth) const {
  const summary::Second& second = evidence_.summary.seconds(static_cast<int>(start_ / kSecond));
  const summary::Sample& sample = second.sample();
  Sampled sampled;
  sampled.worth_error = std::reduce(second.delivered_worth().begin(), second.delivered_worth().end());
  std::vector<double> cost_error(fleet_.pools());
  for (int pool = 0; pool < fleet_.pools(); ++pool) cost_error[pool] = -second.nominal_cost(pool);
  for (int row = 0; row < sample.weight_size(); ++row) {
    if (!Stranded(static_cast<int>(sample.origin(row)))) sampled.rows.push_back(row);
    if (sample.pool(row) < 0) continue;
    const Offer given = Given(sample, row);
    cost_error[given.pool] += double{sample.weight(row)} * given.cost;
    sampled.worth_error -= double{sample.weight(row)} * given.worth;
  }
  sampled.market = WithLimits(cost_error);
  sampled.market.offers.reserve(sampled.rows.size() * fleet_.pools() * 8);
  for (const int row : sampled.rows) AddBuyer(sample, row, unserved_worth, sampled.market);
  return sampled;
}

Offer SecondMarket::Given(const summary::Sample& sample, int row) const {
  const auto depth = static_cast<uint16_t>(sample.depth(row));
  const fennel::Qualities quality =
      fennel::ExpectedQuality(static_cast<int>(sample.breadth(row)), static_cast<int>(sample.ambiguity(row)));
  const double cost = fleet_.Cost(fleet_.ClassOf(sample.pool(row)), depth, sample.history(row));
  return {sample.value(row) * quality[depth], static_cast<float>(cost),
          static_cast<uint16_t>(sample.pool(row)), depth};
}

}  // namespace tariff::lab::check
