#include "lab/check/second_market.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "absl/container/fixed_array.h"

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
    : evidence_(evidence), fleet_(evidence.fleet), start_(start) {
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
    Pool& it = market.pools_.emplace_back(Pool{evidence.outages.Capacity(pool, second), 1, {}});
    for (int origin = 0; origin < fleet.regions(); ++origin)
      it.round_trip.push_back(evidence.outages.RoundTrip(origin, pool, second));
  }
  market.FindStranded();
  return market;
}

SecondMarket SecondMarket::OfMoment(const Evidence& evidence, Duration time) {
  SecondMarket market(evidence, time);
  std::vector<double> shares(evidence.scenario.products.size());
  for (const Surface& surface : evidence.scenario.surfaces) shares[surface.product] += surface.share;
  const double all = std::reduce(shares.begin(), shares.end());
  for (const Region& region : evidence.scenario.regions) {
    for (const double share : shares) market.requests_.push_back(share / all * region.RateAt(Seconds(time)));
  }
  for (const Reach::Pool& pool : evidence.outages.reach().At(time).pools) {
    // Each host is charged as the pool's fastest, so the market never has less room than the fleet.
    const double speed = pool.hosts > 0 ? pool.fastest : 1;
    market.pools_.push_back({pool.speed / speed, speed, pool.round_trip});
  }
  market.FindStranded();
  return market;
}

double SecondMarket::TimeLeft(int crowd, int pool) const {
  const Duration deadline = fleet_.DeadlineOfCrowd(crowd);
  return Micros(deadline - std::min(deadline, pools_[pool].round_trip[fleet_.OriginOfCrowd(crowd)]));
}

bool SecondMarket::Reaches(int crowd, int pool) const {
  return fleet_.BaselineElapsed(fleet_.ClassOf(pool), fleet_.ProductOfCrowd(crowd)) / pools_[pool].speed <=
         TimeLeft(crowd, pool);
}

void SecondMarket::FindStranded() {
  stranded_.assign(fleet_.crowds(), true);
  for (int crowd = 0; crowd < fleet_.crowds(); ++crowd) {
    for (int pool = 0; pool < fleet_.pools() && stranded_[crowd]; ++pool)
      stranded_[crowd] = !Reaches(crowd, pool);
  }
}

Market SecondMarket::WithLimits(const std::vector<double>& extra) const {
  Market market;
  market.pools = fleet_.pools() + 1;
  std::vector<double> by_power(fleet_.pools());
  for (int pool = 0; pool < fleet_.pools(); ++pool) by_power[pool] = fleet_.WeightOf(pool);
  const auto add = [&](double capacity, const std::vector<int>& pools, const std::vector<double>& weights) {
    if (pools.empty()) return;
    double moved = capacity;
    for (const int pool : pools) moved += extra[pool] * (weights.empty() ? 1 : weights[pool]);
    market.limits.push_back({std::max(moved, kLeastShare * capacity), pools, weights});
  };
  std::vector<int> in_fleet;
  for (int region = 0; region < fleet_.regions(); ++region) {
    std::vector<int> in_region;
    for (int hardware = 0; hardware < evidence_.scenario.class_count(); ++hardware) {
      const int pool = fleet_.Pool(region, hardware);
      const double lanes = pools_[pool].hosts * fleet_.LanesOf(pool);
      if (lanes == 0) continue;
      add(lanes * evidence_.scenario.host_budget * static_cast<double>(kSecond.count()), {pool}, {});
      in_region.push_back(pool);
      in_fleet.push_back(pool);
    }
    add(evidence_.settings.BudgetsAt(region, start_).lowest, in_region, by_power);
  }
  add(evidence_.settings.BudgetsAt(std::nullopt, start_).lowest, in_fleet, by_power);
  return market;
}

double SecondMarket::BaselinesThatFit(double demand) const {
  Market market = WithLimits(std::vector<double>(fleet_.pools()));
  for (int crowd = 0; crowd < fleet_.crowds(); ++crowd) {
    if (Stranded(crowd) || requests_[crowd] == 0) continue;
    const fennel::ByScorer factors = fleet_.Factors(fleet_.ProductOfCrowd(crowd), 1);
    const auto begin = static_cast<uint32_t>(market.offers.size());
    for (int pool = 0; pool < fleet_.pools(); ++pool) {
      if (!Reaches(crowd, pool)) continue;
      const double cost = fleet_.WorkOf(fleet_.ClassOf(pool), 0).Cost(factors) / pools_[pool].speed;
      market.offers.push_back(
          {.worth = 1, .cost = static_cast<float>(cost), .pool = static_cast<uint16_t>(pool)});
    }
    market.offers.push_back(Unserved(fleet_, 0));
    market.buyers.push_back({demand * requests_[crowd], begin, static_cast<uint32_t>(market.offers.size())});
  }
  return check::Solve(market, 1, kCountingPrecision).bound;
}

double SecondMarket::RequestsInReach() const {
  double requests = 0;
  for (int crowd = 0; crowd < fleet_.crowds(); ++crowd) requests += Stranded(crowd) ? 0 : requests_[crowd];
  return requests;
}

bool SecondMarket::Overloaded() const {
  const double requests = RequestsInReach();
  const double slack = 0.5 + 10 * kCountingPrecision * requests;
  return requests > 0 && BaselinesThatFit(kOverloadMargin) < kOverloadMargin * requests - slack;
}

SecondMarket::Asker SecondMarket::AskerAt(const summary::Sample& sample, int row) const {
  const auto crowd = static_cast<int>(sample.crowd(row));
  const int product = fleet_.ProductOfCrowd(crowd);
  const auto& cache = evidence_.scenario.cache;
  Asker asker{
      crowd, product,
      fennel::ExpectedQuality(static_cast<int>(sample.breadth(row)), static_cast<int>(sample.ambiguity(row))),
      fleet_.Factors(product, sample.history(row), sample.cached(row)),
      fleet_.Factors(product, sample.history(row), cache && sample.cached(row) < 1 ? cache->warm : 1)};
  for (float& worth : asker.worth) worth *= sample.value(row);
  return asker;
}

SecondMarket::Leg SecondMarket::LegOf(const Asker& asker, int hardware, int depth, Portion portion) const {
  const Work& work = fleet_.WorkOf(hardware, depth, portion);
  const bool able = work.possible && fleet_.DepthsOf(asker.product)[depth] &&
                    evidence_.scenario.classes[hardware].Holds(asker.product);
  return {static_cast<float>(work.Cost(asker.paid)),
          able ? fleet_.Elapsed(hardware, work, asker.awaited) : std::numeric_limits<double>::infinity()};
}

void SecondMarket::AddBuyer(const summary::Sample& sample, int row, double unserved_worth,
                            Market& market) const {
  const Asker asker = AskerAt(sample, row);
  const auto begin = static_cast<uint32_t>(market.offers.size());
  for (int hardware = 0; hardware < evidence_.scenario.class_count(); ++hardware) {
    if (!evidence_.scenario.classes[hardware].RunsBaselineOf(asker.product)) continue;
    std::array<Offer, fennel::kDepthCount> by_cost;
    std::array<double, fennel::kDepthCount> elapsed;
    for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
      const Leg leg = LegOf(asker, hardware, depth, kWhole);
      elapsed[depth] = leg.elapsed;
      by_cost[depth] = {.worth = asker.worth[depth], .cost = leg.cost, .depth = static_cast<uint16_t>(depth)};
    }
    std::ranges::sort(by_cost, {}, &Offer::cost);
    for (int region = 0; region < fleet_.regions(); ++region) {
      const int pool = fleet_.Pool(region, hardware);
      const double time_left = TimeLeft(asker.crowd, pool);
      const size_t first = market.offers.size();
      for (Offer offer : by_cost) {
        if (elapsed[offer.depth] > time_left) continue;
        offer.pool = static_cast<uint16_t>(pool);
        if (allowed_[region][offer.depth]) Extend(market.offers, first, offer);
      }
    }
  }
  market.offers.push_back(Unserved(fleet_, unserved_worth));
  market.buyers.push_back({sample.weight(row), begin, static_cast<uint32_t>(market.offers.size())});
}

void SecondMarket::AddHandoffs(const Asker& asker, std::span<const double> prices, double bar,
                               std::vector<Offer>& offers) const {
  const int classes = evidence_.scenario.class_count();
  absl::FixedArray<double> time_left(fleet_.pools());
  for (int pool = 0; pool < fleet_.pools(); ++pool) time_left[pool] = TimeLeft(asker.crowd, pool);
  absl::FixedArray<std::pair<double, Offer>> best(fleet_.regions(), {bar, {}});
  absl::FixedArray<Leg> firsts(classes);
  absl::FixedArray<Leg> lasts(classes);
  const auto pair_up = [&](int region, int depth) {
    for (int first = fleet_.Pool(region, 0), a = 0; a < classes; ++a, ++first) {
      if (firsts[a].elapsed > time_left[first] ||
          asker.worth[depth] - prices[first] * firsts[a].cost <= best[region].first)
        continue;
      for (int last = fleet_.Pool(region, 0), b = 0; b < classes; ++b, ++last) {
        if (a == b || firsts[a].elapsed + lasts[b].elapsed > std::min(time_left[first], time_left[last]))
          continue;
        const Offer offer{asker.worth[depth],           lasts[b].cost,  static_cast<uint16_t>(last),
                          static_cast<uint16_t>(depth), firsts[a].cost, static_cast<uint16_t>(first)};
        if (const double surplus = offer.Surplus(prices); surplus > best[region].first)
          best[region] = {surplus, offer};
      }
    }
  };
  for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
    if (asker.worth[depth] <= bar) continue;
    for (int stages = 1; stages < std::ssize(fennel::Depths()[depth].stages); ++stages) {
      for (int hardware = 0; hardware < classes; ++hardware) {
        firsts[hardware] = LegOf(asker, hardware, depth, FirstOf(stages));
        lasts[hardware] = LegOf(asker, hardware, depth, LastOf(stages));
      }
      for (int region = 0; region < fleet_.regions(); ++region) {
        if (allowed_[region][depth]) pair_up(region, depth);
      }
    }
  }
  for (const auto& [surplus, offer] : best) {
    if (surplus > bar) offers.push_back(offer);
  }
}

Optimum SecondMarket::Solve(Sampled& sampled, double worth_scale, double precision) const {
  if (!evidence_.scenario.handoffs) return check::Solve(sampled.market, worth_scale, precision);
  const summary::Sample& sample = evidence_.summary.seconds(static_cast<int>(start_ / kSecond)).sample();
  const auto more = [&](int buyer, std::span<const double> prices, double bar, std::vector<Offer>& offers) {
    AddHandoffs(AskerAt(sample, sampled.rows[buyer]), prices, bar, offers);
  };
  return check::Solve(sampled.market, more, worth_scale, precision);
}

SecondMarket::Sampled SecondMarket::Requests(double unserved_worth) const {
  const summary::Second& second = evidence_.summary.seconds(static_cast<int>(start_ / kSecond));
  const summary::Sample& sample = second.sample();
  Sampled sampled;
  sampled.worth_error = std::reduce(second.delivered_worth().begin(), second.delivered_worth().end());
  std::vector<double> cost_error(fleet_.pools());
  for (int pool = 0; pool < fleet_.pools(); ++pool) cost_error[pool] = -second.nominal_cost(pool);
  for (int row = 0; row < sample.weight_size(); ++row) {
    if (!Stranded(static_cast<int>(sample.crowd(row)))) sampled.rows.push_back(row);
    if (sample.pool(row) < 0) continue;
    const Offer given = Given(sample, row);
    cost_error[given.pool] += double{sample.weight(row)} * given.cost;
    cost_error[given.first_pool] += double{sample.weight(row)} * given.first_cost;
    sampled.worth_error -= double{sample.weight(row)} * given.worth;
  }
  sampled.market = WithLimits(cost_error);
  sampled.market.offers.reserve(sampled.rows.size() * std::min(fleet_.pools(), 16) * 8);
  for (const int row : sampled.rows) AddBuyer(sample, row, unserved_worth, sampled.market);
  return sampled;
}

Offer SecondMarket::Given(const summary::Sample& sample, int row) const {
  const Asker asker = AskerAt(sample, row);
  const auto depth = static_cast<uint16_t>(sample.depth(row));
  const auto stages = static_cast<int>(sample.first_stages(row));
  const auto pool = static_cast<uint16_t>(sample.pool(row));
  const auto first = static_cast<uint16_t>(sample.first_pool(row));
  return {asker.worth[depth],
          LegOf(asker, fleet_.ClassOf(pool), depth, LastOf(stages)).cost,
          pool,
          depth,
          stages > 0 ? LegOf(asker, fleet_.ClassOf(first), depth, FirstOf(stages)).cost : 0,
          first};
}

}  // namespace tariff::lab::check
