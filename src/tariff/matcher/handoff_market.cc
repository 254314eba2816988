#include "tariff/matcher/handoff_market.h"

#include <algorithm>
#include <tuple>

namespace tariff {
namespace {

// The share of a request's time that its two parts may take by themselves. The rest is for two queues.
constexpr float kWorkShare = 0.8F;

float MsOn(const HostView& host, Compute cost) { return cost.amount / (host.rate * host.speed); }

}  // namespace

std::optional<int> SecondHostOf(const PoolView& pool, const Stock& stock, DepthSet depths,
                                const Match* first) {
  std::optional<int> best;
  std::pair<bool, Time> least{true, kNever};
  for (int index = 0; index < std::ssize(pool.hosts); ++index) {
    const HostView& host = pool.hosts[index];
    if (!host.resumes || host.leaving || (!least.first && host.free_at >= least.second)) continue;
    if (first != nullptr && first->pool == stock.pool && first->host == index) continue;
    const std::pair rank((stock.FailingOn(index) & depths) != 0, host.free_at);
    if (rank < least) std::tie(best, least) = std::pair(index, rank);
  }
  return best;
}

void HandoffMarket::Begin(Time now, const Request& request) {
  request_ = request;
  work_ms_ = kWorkShare * Millis(request.time_left);
  const ProductView& product = *request.product;
  const std::vector<Splits::Tail>& tails = product.pipeline->splits().tails();
  const DepthSet enabled = product.catalog().enabled();
  quotes_.resize(std::max(quotes_.size(), tails.size()));
  for (std::vector<Quote>& quotes : quotes_) quotes.clear();
  for (size_t at = 0; at < product.size(); ++at) {
    const Stock& stock = product[at];
    const PoolView& pool = request.pools[stock.pool];
    const std::optional<int> offset = SecondHostOf(pool, stock, enabled, nullptr);
    if (!offset) continue;
    const HostView& host = pool.hosts[*offset];
    const Rates rates(*request.loop, pool, stock.pool, host, host.BacklogMs(now));
    const auto items = stock.ItemCosts(product.catalog(), *request.work);
    for (size_t tail = 0; tail < tails.size(); ++tail) {
      if (!Holds(stock.resumable, tails[tail].scorers)) continue;
      const Compute cost = CostOf(tails[tail].stages, items, stock.call);
      const float listed = kHandoffToll * (std::max(rates.price, rates.floor) * cost).amount;
      const Quote quote{stock.pool, enabled & ~stock.FailingOn(*offset), listed,
                        kHandoffToll * rates.Charge(cost.amount), MsOn(host, cost)};
      quotes_[tail].insert(std::ranges::upper_bound(quotes_[tail], quote.charge, {}, &Quote::charge), quote);
    }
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
  const auto items = stock.ItemCosts(request_.product->catalog(), *request_.work);
  for (const Splits::Head& head : request_.product->pipeline->splits().heads()) {
    if (!Holds(stock.resumable, head.scorers) || Has(stock.FailingOn(offset), head.depth)) continue;
    const Compute cost = CostOf(head.stages, items, stock.call);
    const float charge = rates.Charge(cost.amount);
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
               .horizon = rates.horizon_ms / Millis(request_.deadline)},
              left - quote->charge,
              Millis(request_.time_left) - own_ms};
    }
  }
}

std::shared_ptr<const wire::Handoff> HandoffMarket::TermsOf(const Bargain& best) const {
  auto terms = std::make_shared<wire::Handoff>();
  terms->set_reserved_us(FromMillis(best.reserved_ms).count());
  const std::vector<Splits::Head>& heads = request_.product->pipeline->splits().heads();
  terms->mutable_worth()->Reserve(static_cast<int>(heads.size()));
  for (const Splits::Head& head : heads) {
    float most = 0;
    for (const Splits::Split& split : head.onward) {
      if (const Quote* quote = Best(split, best.match.pool, best.reserved_ms))
        most = std::max(most, request_.worth[split.depth].amount - quote->charge);
    }
    terms->add_worth(most);
  }
  return terms;
}

DepthSet HandoffMarket::Lower(const Stock& stock, int offset, DepthSet reached,
                              std::span<Compute> costs) const {
  const HostView& host = request_.pools[stock.pool].hosts[offset];
  if (!host.resumes) return 0;
  const auto items = stock.ItemCosts(request_.product->catalog(), *request_.work);
  DepthSet lowered = 0;
  for (const Splits::Head& head : request_.product->pipeline->splits().heads()) {
    if (!Holds(stock.resumable, head.scorers)) continue;
    const Compute own = CostOf(head.stages, items, stock.call);
    for (const Splits::Split& split : head.onward) {
      const Quote* quote = Best(split, stock.pool, work_ms_ - MsOn(host, own));
      if (quote == nullptr) continue;
      const Compute cost = own + Compute{quote->list_charge / request_.loop->price(stock.pool).amount};
      if (Has(reached | lowered, split.depth) && cost >= costs[split.depth]) continue;
      costs[split.depth] = cost;
      lowered |= DepthSet{1} << split.depth;
    }
  }
  return lowered;
}

std::optional<Match> HandoffMarket::ChooseSecond(Time now, const Request& request, const Match& first,
                                                 int held) {
  const ProductView& product = *request.product;
  const Splits& splits = product.pipeline->splits();
  const Splits::Head& head = splits.heads()[request.work->resume().head()];
  std::optional<Match> best;
  float most = request.worth[held].amount;
  for (size_t at = 0; at < product.size(); ++at) {
    const Stock& stock = product[at];
    const PoolView& pool = request.pools[stock.pool];
    DepthSet depths = splits.Finished(head, stock.resumable) & product.catalog().enabled();
    const std::optional<int> offset = depths != 0 ? SecondHostOf(pool, stock, depths, &first) : std::nullopt;
    if (!offset) continue;
    depths &= ~stock.FailingOn(*offset);
    const HostView& host = pool.hosts[*offset];
    const Rates rates(*request.loop, pool, stock.pool, host, host.BacklogMs(now));
    const Compute room = host.MostCost(request.time_left, host.BacklogMs(now));
    const auto items = stock.ItemCosts(product.catalog(), *request.work);
    for (const Splits::Split& split : head.onward) {
      const Compute cost = CostOf(splits.tails()[split.tail].stages, items, stock.call);
      const float surplus = request.worth[split.depth].amount - rates.Charge(cost.amount);
      if (!Has(depths, split.depth) || cost > room || !(surplus > most)) continue;
      most = surplus;
      best = {.pool = stock.pool,
              .host = *offset,
              .depth = split.depth,
              .cost = cost / host.speed,
              .price = rates.price * host.speed,
              .horizon = rates.horizon_ms / Millis(request.deadline)};
    }
  }
  return best;
}

}  // namespace tariff
