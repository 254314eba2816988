#include "lab/rivals/reference_market.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "fennel/quality_table.h"

namespace tariff::lab::rivals {
namespace {

// As in SimpleSettings.
constexpr double kGain = 8;
constexpr double kSlope = 1;
// For a request of value 1, in worth per lane-microsecond, and how far prices may move from there.
constexpr double kFirstPrice = 5e-5;
constexpr double kPriceRange = 300;
constexpr Duration kHop = std::chrono::microseconds(500);
// The part of its time that a plan may fill. The rest is for jitter, and for work that passes it.
constexpr double kPlannedShare = 0.85;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

double Sum(const fennel::ByScorer& by_item, std::span<const Stage> stages) {
  double sum = 0;
  for (const Stage& stage : stages) sum += stage.items * by_item[stage.scorer];
  return sum;
}

}  // namespace

ReferenceMarket::ReferenceMarket(const Scenario& scenario, const Abilities& abilities, double backlog)
    : scenario_(scenario),
      backlog_(backlog),
      handoffs_(scenario.handoffs && abilities.handoffs),
      affinity_(scenario.cache && abilities.affinity),
      first_price_(kFirstPrice * std::ranges::max(scenario.surfaces, {}, &Surface::share).value_median),
      pools_(scenario.regions.size() * scenario.classes.size(), {.hosts = {}, .price = first_price_}),
      disabled_(scenario.disabled) {}

void ReferenceMarket::SetHosts(const std::vector<ReferenceHost*>& live) {
  for (Pool& pool : pools_) pool.hosts.clear();
  for (ReferenceHost* host : live)
    pools_[host->id().region * scenario_.class_count() + host->id().hardware].hosts.push_back(host);
}

double ReferenceMarket::Excess(Duration backlog) const {
  return Seconds(backlog) / Seconds(scenario_.deadline) - backlog_;
}

void ReferenceMarket::MovePrices(Duration elapsed) {
  for (Pool& pool : pools_) {
    double excess = 0;
    for (const ReferenceHost* host : pool.hosts)
      excess += Excess(host->Backlog()) / static_cast<double>(pool.hosts.size());
    pool.price = std::clamp(pool.price * std::exp(kGain * Seconds(elapsed) * excess),
                            first_price_ / kPriceRange, first_price_ * kPriceRange);
  }
}

Duration ReferenceMarket::Trip(int origin, int region) const {
  return scenario_.RoundTrip(origin, region) / 2 + kHop;
}

Duration ReferenceMarket::Due(const Request& request, int region) const {
  return request.due + DeadlineOf(scenario_, request) - Trip(request.origin, region) - kHop;
}

ReferenceMarket::Offer ReferenceMarket::OfferOf(ReferenceHost& host, bool hashed, Duration now,
                                                const Request& request) const {
  const int region = host.id().region;
  const HardwareClass& hardware = scenario_.classes[host.id().hardware];
  const fennel::Subject subject{request.id, request.user, request.history,
                                scenario_.products[ProductOf(scenario_, request)].models};
  const double price = pools_[region * scenario_.class_count() + host.id().hardware].price *
                       std::exp(kSlope * Excess(host.Backlog()));
  Offer offer{.place = {&host},
              .wait = Micros(host.Backlog(Due(request, region))),
              .time_left = kPlannedShare * Micros(Due(request, region) - now - Trip(request.origin, region))};
  for (int index = 0; index < fennel::kScorerCount; ++index) {
    const auto scorer = static_cast<fennel::ScorerId>(index);
    offer.charge[scorer] = offer.elapsed[scorer] = kInfinity;
    if (hardware.speed[scorer] == 0 || subject.product.cost[scorer] == 0 ||
        std::ranges::count(disabled_, kScorerNames[scorer]) > 0)
      continue;
    const double cold = fennel::kItemCostUs[scorer] * fennel::HistoryFactor(scorer, request.history) *
                        subject.product.cost[scorer] / hardware.speed[scorer];
    const double warm = scenario_.cache && scorer != fennel::kLight ? cold * scenario_.cache->warm : cold;
    const double item_us = host.cache().Remembers(Time(now), subject, scorer) ? warm : cold;
    const double repaid = hashed && scenario_.returning ? scenario_.returning->share * (item_us - warm) : 0;
    const double call_us = hardware.call_us / fennel::kStageItems[scorer];
    offer.place.item_us[scorer] = item_us;
    offer.charge[scorer] =
        price *
        (item_us - repaid + (hardware.batch_items > 0 ? hardware.call_us / hardware.batch_items : call_us));
    offer.elapsed[scorer] = (item_us / hardware.lanes + call_us) / scenario_.host_budget;
  }
  return offer;
}

std::vector<ReferenceMarket::Offer> ReferenceMarket::OffersIn(int region, Duration now,
                                                              const Request& request) const {
  std::vector<Offer> offers;
  for (int hardware = 0; hardware < scenario_.class_count(); ++hardware) {
    const std::vector<ReferenceHost*>& hosts = pools_[region * scenario_.class_count() + hardware].hosts;
    if (hosts.empty() || !scenario_.classes[hardware].Holds(ProductOf(scenario_, request))) continue;
    const auto backlog = [](const ReferenceHost* host) { return host->Backlog(); };
    const auto weight = [&](const ReferenceHost* host) {
      return Random::Mix(Random::Mix(request.user) + host->id().number);
    };
    offers.push_back(OfferOf(**std::ranges::min_element(hosts, {}, backlog), false, now, request));
    if (affinity_)
      offers.push_back(
          OfferOf(**std::ranges::max_element(hosts, {}, weight), region == request.origin, now, request));
  }
  return offers;
}

std::optional<ReferenceMarket::Plan> ReferenceMarket::Choose(Duration now, const Request& request) const {
  const fennel::Qualities quality = fennel::ExpectedQuality(request.breadth, request.ambiguity);
  std::optional<Plan> best;
  double most = -kInfinity;
  const auto weigh = [&](const std::vector<Offer>& offers, const Offer& first, int depth, int first_stages) {
    const std::span<const Stage> stages = fennel::Depths()[depth].stages;
    const auto early = first_stages > 0 ? stages.first(first_stages) : stages;
    const double surplus = request.value * quality[depth] - Sum(first.charge, early);
    // Baselines pass the queue.
    const double handed = (depth > 0 ? first.wait : 0) + Sum(first.elapsed, early);
    if (!(surplus > most) || handed > first.time_left) return;
    if (first_stages == 0) {
      most = surplus;
      best = {depth, first.place};
      return;
    }
    for (const Offer& second : offers) {
      const double left = surplus - Sum(second.charge, stages.subspan(first_stages));
      const double done =
          std::max(handed + Micros(kHop), second.wait) + Sum(second.elapsed, stages.subspan(first_stages));
      if (second.place.host == first.place.host || !(left > most) || done > second.time_left) continue;
      most = left;
      best = {depth, first.place, second.place, first_stages};
    }
  };
  for (int region = 0; region < scenario_.region_count(); ++region) {
    const std::vector<Offer> offers = OffersIn(region, now, request);
    for (const Offer& first : offers) {
      for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
        const auto ways = handoffs_ ? std::ssize(fennel::Depths()[depth].stages) : 1;
        for (int first_stages = 0; first_stages < ways; ++first_stages)
          weigh(offers, first, depth, first_stages);
      }
    }
  }
  return best;
}

}  // namespace tariff::lab::rivals
