#include "tariff/matcher/warm_quote.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "tariff/economy/congestion.h"

namespace tariff {
namespace {

// Hosts with equal loads differ in dearness by up to this much. See journal/warm-hosts.md.
constexpr float kChance = 0.08F;

}  // namespace

Worth WarmQuote::BestVisit(ScorerSet warmed) const {
  Worth best = to_beat_;
  for (const Part& part : parts_) {
    if (part.visit <= best || Has(failing_, part.depth)) continue;
    Compute start;
    for (const auto [scorer, items] : part.stages) {
      if (!Has(warmed, scorer)) start += cold_start_[scorer] * static_cast<float>(items);
    }
    if (part.warm_cost + start <= most_ || part.depth == kBaseline)
      best = std::max(best, part.visit - price_ * start - surcharge_ * part.warm_cost);
  }
  return best;
}

Worth WarmQuote::LaterWorth(ScorerSet run) const {
  const ScorerSet warmed = run & cold_;
  if (warmed == 0) return {};
  for (const auto& [scorers, worth] : known_) {
    if (scorers == warmed) return worth;
  }
  return known_.emplace_back(warmed, (BestVisit(warmed) - to_beat_) * returns_).second;
}

void WarmQuotes::FollowBacklogs(Time now, const Request& request, int pool) {
  // Several deadlines, so that chance averages out.
  constexpr Duration kLasting = std::chrono::seconds(1);
  const PoolView& view = request.pools[pool];
  Dearness& dearness = dearness_[pool];
  dearness.hosts.resize(view.hosts.size(), 1);
  if (now < dearness.at + kLasting / 16) return;
  const auto step =
      static_cast<float>(std::min(Seconds(now - std::exchange(dearness.at, now)) / Seconds(kLasting), 0.25));
  const float horizon_ms = Millis(view.deadline) * request.loop.horizon(pool);
  float working = 0;
  for (size_t host = 0; host < view.hosts.size(); ++host) {
    // A stall would count for thousands.
    const float present = std::min(Congestion(view.hosts[host].BacklogMs(now) / horizon_ms), 2.F);
    dearness.hosts[host] = std::lerp(dearness.hosts[host], present, step);
    if (view.hosts[host].usable || view.hosts[host].resumes)
      dearness.mean = std::lerp(dearness.mean, dearness.hosts[host], 1 / ++working);
  }
}

void WarmQuotes::AddQuotes(const Request& request, const Stock& stock) {
  const Catalog& catalog = request.product.catalog();
  const PoolView& pool = request.pools[stock.pool];
  const ScorerShares& savings = request.affinity.savings[stock.pool];
  const auto cold_items = stock.ItemCosts(catalog, request.work);
  const auto add = [&](const Affinity::Host& host, const HostView& view) {
    WarmQuote& quote = quotes_.emplace_back();
    quote.pool_ = stock.pool;
    quote.host_ = host.host;
    quote.failing_ = view.usable || view.resumes ? stock.FailingOn(host.host) : ~DepthSet{0};
    quote.price_ = std::max(request.loop.price(stock.pool), pool.floor);
    quote.most_ = view.MostCost(request.time_left, kBacklogTarget * Millis(pool.deadline));
    // So a host that is full of busy keys sheds one, though no single request could pay for the move.
    const Dearness& dearness = dearness_[stock.pool];
    const float excess =
        host.host >= 0 ? std::max(dearness.hosts[host.host] - dearness.mean - kChance, 0.F) : 0;
    quote.surcharge_ = quote.price_ * (excess / (1 - request.affinity.returns));
    quote.returns_ = request.affinity.returns;
    for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
      const Compute saving = cold_items[scorer] * savings[scorer];
      quote.items_[scorer] = cold_items[scorer] - saving * host.chance[scorer];
      quote.cold_start_[scorer] = saving * (1 - host.chance[scorer]);
      if (savings[scorer] > 0 && host.chance[scorer] < 0.5F) quote.cold_ |= ScorerSet{1} << scorer;
    }
  };
  for (const Affinity::Host& host : request.affinity.hosts) {
    if (host.pool == stock.pool) add(host, pool.hosts[host.host]);
  }
  const auto any =
      std::ranges::find_if(pool.hosts, [](const HostView& host) { return host.usable || host.resumes; });
  add({stock.pool, -1}, any != pool.hosts.end() ? *any : HostView{});
}

Worth WarmQuotes::HeadCharge(const Request& request, const Splits::Head& head, int second_pool) const {
  Worth least{std::numeric_limits<float>::infinity()};
  for (const Stock& stock : request.product.stocks) {
    if (stock.pool == second_pool || !Holds(stock.resumable, head.scorers)) continue;
    for (const WarmQuote& quote : quotes_) {
      if (quote.pool_ == stock.pool && !Has(quote.failing_, kBaseline))
        least = std::min(least, quote.price_ * CostOf(head.stages, quote.items_, stock.call));
    }
  }
  return least;
}

void WarmQuotes::ListParts(const Request& request, const Stock& stock) {
  const Catalog& catalog = request.product.catalog();
  const WarmQuote& cold = On(stock.pool, -1);
  std::array<Compute, kMaxScorers> warm_items{};
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer)
    warm_items[scorer] = cold.items_[scorer] - cold.cold_start_[scorer];
  std::vector<WarmQuote::Part>& parts = parts_[stock.pool];
  parts.clear();
  const float requests = 1 / (1 - request.affinity.returns);
  const auto add = [&](std::span<const Stage> stages, int depth, Worth head_charge) {
    const Compute cost = CostOf(stages, warm_items, stock.call);
    const Worth worth{request.work.bid.value * request.work.bid.gain[depth]};
    parts.push_back({stages, depth, cost, (worth - head_charge - cold.price_ * cost) * requests});
  };
  for (int depth = 0; depth < catalog.depth_count(); ++depth) {
    if (Has(stock.depths, depth)) add(catalog.depths()[depth].stages, depth, {});
  }
  if (!request.product.gains_by_handoff) return;
  const Splits& splits = request.product.pipeline->splits();
  for (const Splits::Head& head : splits.heads()) {
    const Worth charge = HeadCharge(request, head, stock.pool);
    for (const Splits::Split& split : head.onward) {
      const Splits::Tail& tail = splits.tails()[split.tail];
      if (Holds(stock.resumable, tail.scorers) && Has(catalog.enabled(), split.depth))
        add(tail.stages, split.depth, charge);
    }
  }
}

void WarmQuotes::Begin(Time now, const Request& request) {
  affinity_ = &request.affinity;
  const ProductView& product = request.product;
  quotes_.clear();
  dearness_.resize(request.pools.size());
  for (size_t at = 0; at < product.size(); ++at) FollowBacklogs(now, request, product[at].pool);
  for (size_t at = 0; at < product.size(); ++at) AddQuotes(request, product[at]);
  // An experiment's worths are made up, and say nothing of later requests.
  if (request.work.bid.study->holdout() || request.work.bid.study->has_explored_depth()) return;
  parts_.resize(request.pools.size());
  for (size_t at = 0; at < product.size(); ++at) ListParts(request, product[at]);
  Worth best{std::numeric_limits<float>::lowest()};
  for (WarmQuote& quote : quotes_) {
    quote.parts_ = parts_[quote.pool_];
    quote.to_beat_ = best;
    best = quote.BestVisit(0);
  }
  for (WarmQuote& quote : quotes_) quote.to_beat_ = best;
}

const WarmQuote& WarmQuotes::On(int pool, int host) const {
  return *std::ranges::find_if(quotes_, [&](const WarmQuote& quote) {
    return quote.pool_ == pool && (quote.host_ == host || quote.host_ < 0);
  });
}

}  // namespace tariff
