#include "tariff/matcher/handoff_market.h"

#include <algorithm>
#include <tuple>

namespace tariff {
namespace {

// The share of a request's time that its two parts may take by themselves. The rest is for two queues.
constexpr float kWorkShare = 0.8F;

float MsOn(const HostView& host, Compute cost) { return cost.amount / (host.rate * host.speed); }

// One host's figures for a request, whether or not that is routed by key.
class Seller {
 public:
  Seller(const HandoffMarket::Request& request, const Stock& stock, int host)
      : stock_(stock),
        warm_(request.warm != nullptr ? &request.warm->On(stock.pool, host) : nullptr),
        items_(warm_ != nullptr ? warm_->items()
                                : stock.ItemCosts(request.product->catalog(), *request.work)) {}

  Compute Cost(std::span<const Stage> stages) const { return CostOf(stages, items_, stock_.call); }
  Worth Later(ScorerSet run) const { return warm_ != nullptr ? warm_->LaterWorth(run) : Worth{}; }

 private:
  const Stock& stock_;
  const WarmQuote* warm_;
  std::array<Compute, kMaxScorers> items_;
};

bool MayFollow(const HostView& host, int pool, int index, const Match* first) {
  return host.resumes && !host.leaving && (first == nullptr || first->pool != pool || first->host != index);
}

// The least busy, and the warm ones.
absl::InlinedVector<int, 4> SecondHosts(const HandoffMarket::Request& request, const Stock& stock,
                                        DepthSet depths, const Match* first) {
  const PoolView& pool = request.pools[stock.pool];
  const std::optional<int> least_busy = depths != 0 ? SecondHostOf(pool, stock, depths, first) : std::nullopt;
  if (!least_busy) return {};
  absl::InlinedVector<int, 4> hosts{*least_busy};
  if (request.warm == nullptr) return hosts;
  for (const Affinity::Host& warm : request.warm->warm_hosts()) {
    if (warm.pool == stock.pool && warm.host != least_busy &&
        MayFollow(pool.hosts[warm.host], warm.pool, warm.host, first))
      hosts.push_back(warm.host);
  }
  return hosts;
}

}  // namespace

std::optional<int> SecondHostOf(const PoolView& pool, const Stock& stock, DepthSet depths,
                                const Match* first) {
  std::optional<int> best;
  std::pair<bool, Time> least{true, kNever};
  for (int index = 0; index < std::ssize(pool.hosts); ++index) {
    const HostView& host = pool.hosts[index];
    if ((!least.first && host.free_at >= least.second) || !MayFollow(host, stock.pool, index, first))
      continue;
    const std::pair rank((stock.FailingOn(index) & depths) != 0, host.free_at);
    if (rank < least) std::tie(best, least) = std::pair(index, rank);
  }
  return best;
}

void HandoffMarket::AddQuotes(Time now, const Stock& stock, int offset) {
  const ProductView& product = *request_.product;
  const std::vector<Splits::Tail>& tails = product.pipeline->splits().tails();
  const PoolView& pool = request_.pools[stock.pool];
  const HostView& host = pool.hosts[offset];
  const Rates rates(*request_.loop, pool, stock.pool, host, host.BacklogMs(now));
  const Seller seller(request_, stock, offset);
  const DepthSet depths = product.catalog().enabled() & ~stock.FailingOn(offset);
  for (size_t tail = 0; tail < tails.size(); ++tail) {
    if (!Holds(stock.resumable, tails[tail].scorers)) continue;
    const Compute cost = seller.Cost(tails[tail].stages);
    const Worth later = seller.Later(tails[tail].scorers);
    const float listed = kHandoffToll * (std::max(rates.price, rates.floor) * cost).amount;
    const float charge = kHandoffToll * rates.Charge(cost.amount) - later.amount;
    quotes_[tail].insert(std::ranges::upper_bound(quotes_[tail], charge, {}, &Quote::charge),
                         {stock.pool, depths, listed, charge, MsOn(host, cost), later});
  }
}

void HandoffMarket::Begin(Time now, const Request& request) {
  request_ = request;
  work_ms_ = kWorkShare * Millis(request.time_left);
  const ProductView& product = *request.product;
  quotes_.resize(std::max(quotes_.size(), product.pipeline->splits().tails().size()));
  for (std::vector<Quote>& quotes : quotes_) quotes.clear();
  for (size_t at = 0; at < product.size(); ++at) {
    for (const int host : SecondHosts(request, product[at], product.catalog().enabled(), nullptr))
      AddQuotes(now, product[at], host);
  }
}

const HandoffMarket::Quote* HandoffMarket::Best(const Splits::Split& split, int first_pool,
                                                float most_ms) const {
  for (const Quote& quote : quotes_[split.tail]) {
    if (quote.pool != first_pool && quote.ms <= most_ms && Has(quote.depths, split.depth)) return &quote;
  }
  return nullptr;
}

void HandoffMarket::Ask(Time now, const Stock& stock, int offset, const Rates& rates, Compute baseline,
                        Bargain& best) const {
  const HostView& host = request_.pools[stock.pool].hosts[offset];
  if (!host.resumes) return;
  const Seller seller(request_, stock, offset);
  for (const Splits::Head& head : request_.product->pipeline->splits().heads()) {
    if (!Holds(stock.resumable, head.scorers) || Has(stock.FailingOn(offset), head.depth)) continue;
    const Compute cost = seller.Cost(head.stages);
    const float charge = rates.Charge(cost.amount) - seller.Later(head.scorers).amount;
    const float head_ms = MsOn(host, cost);
    for (const Splits::Split& split : head.onward) {
      const float left = request_.worth[split.depth].amount - charge;
      const Quote* quote = left > best.surplus ? Best(split, stock.pool, work_ms_ - head_ms) : nullptr;
      if (quote == nullptr || !(left - quote->charge > best.surplus)) continue;
      const float own_ms = head_ms + (Millis(request_.time_left) - head_ms - quote->ms) / 2;
      // The baseline is due when the head is, and must be in no danger for that.
      if (!host.FitsBaseline(now, baseline, FromMillis(own_ms / 2))) continue;
      best = {{.pool = stock.pool,
               .host = offset,
               .depth = split.depth,
               .cost = cost / host.speed,
               .baseline_cost = baseline / host.speed,
               .price = rates.price * host.speed,
               .horizon = rates.horizon_ms / Millis(request_.deadline),
               .elsewhere = request_.product->pipeline->splits().tails()[split.tail].scorers},
              left - quote->charge,
              Millis(request_.time_left) - own_ms};
    }
  }
}

const frame::Handoff& HandoffMarket::TermsOf(const Bargain& best) {
  terms_.reserved = FromMillis(best.reserved_ms);
  const std::vector<Splits::Head>& heads = request_.product->pipeline->splits().heads();
  terms_.worth.clear();
  const Seller seller(request_, *request_.product->On(best.match.pool), best.match.host);
  // A host counts worth from the baseline's.
  const Worth of_baseline = seller.Later(ScorersOf(request_.product->catalog().depths()[kBaseline].stages));
  for (const Splits::Head& head : heads) {
    const Worth later = seller.Later(head.scorers) - of_baseline;
    float most = 0;
    for (const Splits::Split& split : head.onward) {
      if (const Quote* quote = Best(split, best.match.pool, best.reserved_ms))
        most = std::max(most, (request_.worth[split.depth] + later).amount - quote->charge);
    }
    terms_.worth.push_back(most);
  }
  return terms_;
}

DepthSet HandoffMarket::Lower(const Stock& stock, int offset, DepthSet reached, std::span<Compute> costs,
                              std::span<Worth> worths) const {
  const HostView& host = request_.pools[stock.pool].hosts[offset];
  if (!host.resumes) return 0;
  const Seller seller(request_, stock, offset);
  DepthSet lowered = 0;
  for (const Splits::Head& head : request_.product->pipeline->splits().heads()) {
    if (!Holds(stock.resumable, head.scorers)) continue;
    const Compute own = seller.Cost(head.stages);
    for (const Splits::Split& split : head.onward) {
      const Quote* quote = Best(split, stock.pool, work_ms_ - MsOn(host, own));
      if (quote == nullptr) continue;
      const Compute cost = own + Compute{quote->list_charge / request_.loop->price(stock.pool).amount};
      if (Has(reached | lowered, split.depth) && cost >= costs[split.depth]) continue;
      costs[split.depth] = cost;
      worths[split.depth] = request_.worth[split.depth] + seller.Later(head.scorers) + quote->later;
      lowered |= DepthSet{1} << split.depth;
    }
  }
  return lowered;
}

std::optional<Match> HandoffMarket::ChooseSecond(Time now, const Request& request, const Match& first,
                                                 int held) {
  const ProductView& product = *request.product;
  const Splits& splits = product.pipeline->splits();
  const Splits::Head& head = splits.heads()[request.work->tail->resume().head()];
  std::optional<Match> best;
  float most = request.worth[held].amount;
  for (size_t at = 0; at < product.size(); ++at) {
    const Stock& stock = product[at];
    const PoolView& pool = request.pools[stock.pool];
    const DepthSet finished = splits.Finished(head, stock.resumable) & product.catalog().enabled();
    for (const int offset : SecondHosts(request, stock, finished, &first)) {
      const DepthSet depths = finished & ~stock.FailingOn(offset);
      const HostView& host = pool.hosts[offset];
      const Rates rates(*request.loop, pool, stock.pool, host, host.BacklogMs(now));
      const Compute room = host.MostCost(request.time_left, host.BacklogMs(now));
      const Seller seller(request, stock, offset);
      for (const Splits::Split& split : head.onward) {
        const Splits::Tail& tail = splits.tails()[split.tail];
        const Compute cost = seller.Cost(tail.stages);
        if (!Has(depths, split.depth) || cost > room) continue;
        const float surplus =
            (request.worth[split.depth] + seller.Later(tail.scorers)).amount - rates.Charge(cost.amount);
        if (!(surplus > most)) continue;
        most = surplus;
        best = {.pool = stock.pool,
                .host = offset,
                .depth = split.depth,
                .cost = cost / host.speed,
                .price = rates.price * host.speed,
                .horizon = rates.horizon_ms / Millis(request.deadline),
                .elsewhere = head.scorers};
      }
    }
  }
  return best;
}

}  // namespace tariff
