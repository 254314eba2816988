#include "tariff/matcher/pinned.h"

#include "tariff/matcher/handoff_market.h"

namespace tariff {
namespace {

std::optional<Match> MatchTail(Time now, std::span<const PoolView> pools, const ProductView& product,
                               const frame::Work& work, const Match& first, const Splits::Head& head,
                               int depth) {
  const auto split = std::ranges::find(head.onward, depth, &Splits::Split::depth);
  if (split == head.onward.end() || !Has(product.catalog().enabled(), depth)) return std::nullopt;
  const Splits::Tail& tail = product.pipeline->splits().tails()[split->tail];
  std::optional<Match> best;
  float best_ms = 0;
  for (size_t at = 0; at < product.size(); ++at) {
    const Stock& stock = product[at];
    if (!Holds(stock.resumable, tail.scorers)) continue;
    const std::optional<int> index = SecondHostOf(pools[stock.pool], stock, DepthSet{1} << depth, &first);
    if (!index) continue;
    const HostView& host = pools[stock.pool].hosts[*index];
    const Compute cost =
        CostOf(tail.stages, stock.ItemCosts(product.catalog(), work), stock.call) / host.speed;
    const float done_ms = host.BacklogMs(now) + cost.amount / host.rate;
    if (best && done_ms >= best_ms) continue;
    best = Match{stock.pool, *index, depth, cost, Compute{}, Price{}, true};
    best_ms = done_ms;
  }
  return best;
}

// A host that lacks the depth runs as many of its stages as it can, in half of the time.
void AddHandoff(Time now, std::span<const PoolView> pools, const ProductView& product,
                const frame::Work& work, Duration time_left, Match& match, frame::Handoff& terms) {
  const Stock& stock = *product.On(match.pool);
  const HostView& host = pools[match.pool].hosts[match.host];
  if (Has(stock.depths, match.depth) || !host.resumes) return;
  const std::vector<Splits::Head>& heads = product.pipeline->splits().heads();
  terms.worth.clear();
  Compute longest;
  for (const Splits::Head& head : heads) {
    const bool sold = Holds(stock.resumable, head.scorers) &&
                      MatchTail(now, pools, product, work, match, head, match.depth);
    terms.worth.push_back(sold ? 1 : 0);
    if (sold)
      longest = std::max(longest, CostOf(head.stages, stock.ItemCosts(product.catalog(), work), stock.call));
  }
  if (longest == Compute{}) return;
  terms.reserved = time_left / 2;
  match.cost = longest / host.speed;
  match.handoff = &terms;
}

}  // namespace

std::optional<Match> MatchAtDepth(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const frame::Work& work, Duration time_left, int depth,
                                  frame::Handoff* terms) {
  std::optional<Match> best;
  float best_ms = 0;
  std::array<Compute, kMaxDepths> costs{};
  for (const Stock& stock : product.stocks) {
    const int pool = stock.pool;
    stock.Costs(product.catalog(), work, costs);
    for (int index = 0; index < static_cast<int>(pools[pool].hosts.size()); ++index) {
      const HostView& host = pools[pool].hosts[index];
      if (!host.FitsBaseline(now, costs[kBaseline], time_left)) continue;
      const Compute cost = costs[depth] / host.speed;
      // A host that lacks the model serves less, so it comes after every host that has time.
      const float done_ms = host.BacklogMs(now) + cost.amount / host.rate +
                            (Has(stock.DepthsOn(index), depth) ? 0 : Millis(time_left));
      if (best && done_ms >= best_ms) continue;
      best = Match{pool, index, depth, cost, costs[kBaseline] / host.speed, Price{}, true};
      best_ms = done_ms;
    }
  }
  if (best && product.hands_off && terms != nullptr)
    AddHandoff(now, pools, product, work, time_left, *best, *terms);
  return best;
}

std::optional<Match> MatchSecondAtDepth(Time now, std::span<const PoolView> pools, const ProductView& product,
                                        const frame::Work& work, const Match& first, int depth) {
  return MatchTail(now, pools, product, work, first,
                   product.pipeline->splits().heads()[work.tail->resume().head()], depth);
}

}  // namespace tariff
