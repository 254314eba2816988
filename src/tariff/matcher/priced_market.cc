#include <bit>
#include <cmath>

#include "absl/container/inlined_vector.h"
#include "tariff/economy/congestion.h"
#include "tariff/matcher/best_depth.h"
#include "tariff/matcher/handoff_market.h"
#include "tariff/matcher/market.h"
#include "tariff/matcher/prices.h"
#include "tariff/matcher/queues.h"
#include "tariff/matcher/shared_writes.h"
#include "tariff/matcher/soonest.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

constexpr float kHealthySpeed = 0.8F;
constexpr int kSamplesADeadline = 100;
// Backlogs share work among classes whose priced costs differ by less than this, so any stands for the rest.
constexpr float kFarCheaper = 2;
// Among more hosts than this, a search with branches is quicker than one without.
constexpr size_t kFewHosts = 32;

class PricedMarket final : public Market {
 public:
  void Adopt(Time /*now*/, const SnapshotPtr& snapshot, std::span<const PoolView> pools,
             std::span<const ProductView> products) override {
    prices_.Adopt(pools, products);
    deadline_ = snapshot->deadline();
    writes_.Reset(Rhythm::For(snapshot->deadline()).batch / 4);
  }

  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left) override {
    return Choose(now, pools, product, work, time_left, nullptr);
  }
  std::optional<Match> ChooseWarm(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const frame::Work& work, Duration time_left, Affinity& affinity) override {
    return Choose(now, pools, product, work, time_left, &affinity);
  }
  std::optional<Match> ChooseSecond(Time now, std::span<const PoolView> pools, const ProductView& product,
                                    const frame::Work& work, Duration time_left, const Match& first, int held,
                                    Affinity* affinity) override;
  void OnRejection(int pool, uint32_t sample) override {
    if (prices_.Has(pool)) prices_.SetOf(pool).loop.TakeBack(sample);
  }
  Price PriceOf(int pool) const override { return prices_.Of(pool); }

 private:
  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left, Affinity* affinity);
  // Takes up a request. Returns its prices.
  Prices::Set& Begin(const ProductView& product, const frame::Work& work);
  // Then, once the prices have moved. `affinity` may be null. Returns what handoffs need to know.
  HandoffMarket::Request Quote(Time now, std::span<const PoolView> pools, const ProductView& product,
                               const frame::Work& work, Duration time_left, const Affinity* affinity);
  // Takes that host's costs and worths in hand, for a request that is routed by key.
  void TakeWarm(const Stock& stock, int host);
  void TellLaterWorth(const Match& match, ScorerSet done, Affinity& affinity) const;
  void Seed(std::span<const PoolView> pools, const ProductView& product, const frame::Work& work);
  // A baseline runs first, so on a host with a tight plan it would waste the work that is nearly done there.
  // Such a host counts as busy for longer, by a deadline of the one lane that the baseline takes.
  static Time FreeAt(Time now, const PoolView& pool, const HostView& host) {
    if (now >= host.tight_until) return host.free_at;
    return std::max(host.free_at, now) + pool.deadline / std::max(static_cast<int>(host.lanes), 1);
  }
  // The hosts worth asking: the least busy, and the least busy of those that are neither slow nor have a
  // failing model. If the first has one, also the least busy for each other set of models.
  using Hosts = absl::InlinedVector<int, 4>;
  Hosts Candidates(Time now, const PoolView& pool, const Stock& stock, Duration time_left) const;
  Hosts AllCandidates(Time now, const PoolView& pool, const Stock& stock, Duration time_left) const;
  void AddOtherModels(Time now, const PoolView& pool, const Stock& stock, Duration time_left,
                      Hosts& hosts) const;
  // Replaces `best` if the host has a better depth to offer, counting `saving` in its favour.
  void Ask(Time now, const PoolView& pool, const Stock& stock, int offset, Duration time_left, Compute saving,
           Bargain& best);
  // A backlog includes debts and optional work, which hold up no baseline. So one that would wait long goes
  // to the shortest queue, which is also the one that it was admitted by.
  void JoinShortestQueue(Time now, std::span<const PoolView> pools, const ProductView& product,
                         const frame::Work& work, Duration time_left, Bargain& best);

  Worth MostWorth(DepthSet depths) const;
  // Tells the prices what the request would buy, on any class, as they all move together.
  uint32_t Sample(Time now, std::span<const PoolView> pools, const ProductView& product, const Match& match,
                  const frame::Work& work, Duration time_left);

  // The fleet's.
  Duration deadline_{};
  Prices prices_;
  SharedWrites writes_;
  HandoffMarket handoffs_;
  WarmQuotes warm_;
  // Of the request in hand; the costs are on the pool in hand.
  PriceLoop* loop_ = nullptr;
  const Catalog* catalog_ = nullptr;
  bool hands_off_ = false;
  bool keyed_ = false;
  DepthFigures depths_;
  // If it is keyed: that, without the later worth on the host in hand.
  std::array<Worth, kMaxDepths> own_worth_{};
};

// Without a plan, the first request with any worth sets the scale.
void PricedMarket::Seed(std::span<const PoolView> pools, const ProductView& product,
                        const frame::Work& work) {
  product.stocks.front().Costs(product.catalog(), work, depths_.cost);
  Price hint;
  for (int depth = 1; depth < std::ssize(work.bid.gain); ++depth)
    hint = std::max(hint, depths_.worth[depth] / depths_.cost[depth]);
  loop_->Seed(pools, hint);
}

PricedMarket::Hosts PricedMarket::Candidates(Time now, const PoolView& pool, const Stock& stock,
                                             Duration time_left) const {
  if (pool.hosts.size() > kFewHosts) return AllCandidates(now, pool, stock, time_left);
  // Nearly always the least busy host is the only one worth asking. Finding it takes no branch.
  int least = -1;
  Time least_at = kNever;
  for (int index = 0; const HostView& host : pool.hosts) {
    const bool sooner = static_cast<int>(host.usable) & static_cast<int>(host.free_at < least_at);
    least = sooner ? index : least;
    least_at = sooner ? host.free_at : least_at;
    ++index;
  }
  if (least < 0) return {};
  const HostView& host = pool.hosts[least];
  if (now >= host.tight_until && host.speed >= kHealthySpeed && stock.DepthsOn(least) == stock.depths &&
      host.FitsBaseline(now, depths_.cost[kBaseline], time_left))
    return {least};
  return AllCandidates(now, pool, stock, time_left);
}

PricedMarket::Hosts PricedMarket::AllCandidates(Time now, const PoolView& pool, const Stock& stock,
                                                Duration time_left) const {
  std::array<int, 2> found{-1, -1};
  std::array<Time, 2> free_at{kNever, kNever};
  const auto sooner = [&](const HostView& host) { return host.free_at < free_at[1]; };
  const auto end = pool.hosts.end();
  // Few hosts are sooner than all before them, and the library's search passes the rest four at a time.
  for (auto next = pool.hosts.begin(); (next = std::find_if(next, end, sooner)) != end; ++next) {
    const HostView& host = *next;
    const auto index = static_cast<int>(next - pool.hosts.begin());
    const Time at = FreeAt(now, pool, host);
    if (at >= free_at[1] || !host.FitsBaseline(now, depths_.cost[kBaseline], time_left)) continue;
    if (at < free_at[0]) std::tie(found[0], free_at[0]) = std::pair(index, at);
    if (stock.DepthsOn(index) == stock.depths && host.speed >= kHealthySpeed) {
      std::tie(found[1], free_at[1]) = std::pair(index, at);
    }
  }
  if (found[0] < 0) return {};
  Hosts hosts{found[0]};
  if (found[1] >= 0 && found[1] != found[0]) hosts.push_back(found[1]);
  if (stock.DepthsOn(found[0]) != stock.depths || found[1] < 0)
    AddOtherModels(now, pool, stock, time_left, hosts);
  return hosts;
}

void PricedMarket::AddOtherModels(Time now, const PoolView& pool, const Stock& stock, Duration time_left,
                                  Hosts& hosts) const {
  const auto kind = [&](int index) {
    return std::pair(stock.DepthsOn(index), pool.hosts[index].speed >= kHealthySpeed);
  };
  for (int index = 0; index < std::ssize(pool.hosts); ++index) {
    const HostView& host = pool.hosts[index];
    if (!host.FitsBaseline(now, depths_.cost[kBaseline], time_left)) continue;
    auto* const like = std::ranges::find(hosts, kind(index), kind);
    if (like == hosts.end()) {
      hosts.push_back(index);
    } else if (FreeAt(now, pool, host) < FreeAt(now, pool, pool.hosts[*like])) {
      *like = index;
    }
  }
}

void PricedMarket::Ask(Time now, const PoolView& pool, const Stock& stock, int offset, Duration time_left,
                       Compute saving, Bargain& best) {
  if (keyed_) TakeWarm(stock, offset);
  const HostView& host = pool.hosts[offset];
  const Compute baseline = depths_.cost[kBaseline];
  const Compute most = std::max(host.MostCost(time_left, host.BacklogMs(now)), baseline);
  const Rates rates(*loop_, pool, stock.pool, host, Millis(std::max(FreeAt(now, pool, host), now) - now));
  const BestDepth own = BestDepthOf(depths_, rates, stock.DepthsOn(offset), most);
  if (const float counted = own.surplus + (rates.price * saving).amount; counted > best.surplus) {
    best = {{.pool = stock.pool,
             .host = offset,
             .depth = own.depth,
             .cost = depths_.cost[own.depth] / host.speed,
             .baseline_cost = baseline / host.speed,
             .price = rates.price * host.speed,
             .horizon = rates.horizon_ms / Millis(deadline_)},
            counted};
  }
  if (hands_off_ && saving == Compute{}) handoffs_.Ask(now, stock, offset, rates, baseline, best);
}

void PricedMarket::JoinShortestQueue(Time now, std::span<const PoolView> pools, const ProductView& product,
                                     const frame::Work& work, Duration time_left, Bargain& best) {
  const PoolView& pool = pools[best.match.pool];
  const HostView& host = pool.hosts[best.match.host];
  const float wait_ms = host.overdrawn ? host.PacedWaitMs(now) : host.BaselineWaitMs(now);
  if (wait_ms <= Queues::kShortest * Millis(pool.deadline)) return;
  const std::optional<Match> soonest =
      MatchSoonest(now, pools, product, work, time_left, 0, &HostView::PacedWaitMs);
  if (!soonest) return;
  const Stock& stock = *product.On(soonest->pool);
  stock.Costs(product.catalog(), work, depths_.cost);
  Bargain offer;
  Ask(now, pools[stock.pool], stock, soonest->host, time_left, {}, offer);
  if (offer.surplus != kNoSurplus) best = offer;
}

Worth PricedMarket::MostWorth(DepthSet depths) const {
  Worth most;
  for (; depths != 0; depths &= depths - 1) most = std::max(most, depths_.worth[std::countr_zero(depths)]);
  return most;
}

// The winning host alone would hide the steps that only another class has, or is good at. The prices would
// then see only the demand that already pays them, and rise for ever.
uint32_t PricedMarket::Sample(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const Match& match, const frame::Work& work, Duration time_left) {
  if (!loop_->seeded()) return 0;
  const Catalog& catalog = product.catalog();
  const auto fitting = [&](const Stock& stock, int host) {
    const PoolView& pool = pools[stock.pool];
    const Compute most = pool.hosts[host].MostCost(time_left, kBacklogTarget * Millis(pool.deadline));
    DepthSet depths = 0;
    for (int depth = 0; depth < catalog.depth_count(); ++depth) {
      if (depths_.cost[depth] <= most) depths |= DepthSet{1} << depth;
    }
    return depths & stock.DepthsOn(host);
  };
  const Stock& winner = *product.On(match.pool);
  keyed_ ? TakeWarm(winner, match.host) : winner.Costs(catalog, work, depths_.cost);
  // In lane time of the winner's class. Other classes' counts by its price.
  std::array<Compute, kMaxDepths> costs = depths_.cost;
  const DepthSet own = fitting(winner, match.host) | DepthSet{1} << kBaseline;
  DepthSet elsewhere = 0;
  for (const Stock& stock : product.stocks) {
    const int pool = stock.pool;
    if (pool == match.pool && stock.DepthsOn(match.host) == stock.depths) continue;
    stock.Costs(catalog, work, depths_.cost);
    DepthSet depths = 0;
    for (const int host : Candidates(now, pools[pool], stock, time_left)) depths |= fitting(stock, host);
    for (; depths != 0; depths &= depths - 1) {
      const int depth = std::countr_zero(depths);
      const Compute cost = depths_.cost[depth] * (loop_->price(pool) / loop_->price(match.pool));
      const float margin = Has(elsewhere, depth) ? 1 : kFarCheaper;
      if (Has(own | elsewhere, depth) && cost * margin >= costs[depth]) continue;
      costs[depth] = cost;
      elsewhere |= DepthSet{1} << depth;
    }
  }
  if (hands_off_) elsewhere |= handoffs_.Lower(winner, match.host, own | elsewhere, costs, depths_.worth);
  // One class may offer more than the baseline for less than another asks for that alone.
  int cheapest = kBaseline;
  for (int depth = 0; depth < catalog.depth_count(); ++depth) {
    if (Has(elsewhere, depth) && costs[depth] < costs[cheapest]) cheapest = depth;
  }
  const Compute least = costs[cheapest];
  for (Compute& cost : costs) cost -= least;
  return loop_->OnSample(match.pool, least,
                         ConcaveHull(depths_.worth, costs, own | elsewhere, depths_.worth[cheapest]));
}

Prices::Set& PricedMarket::Begin(const ProductView& product, const frame::Work& work) {
  Prices::Set& set = prices_.SetOf(product.stocks.front().pool);
  loop_ = &set.loop;
  catalog_ = &product.catalog();
  depths_.SetWorths(work.bid);
  return set;
}

HandoffMarket::Request PricedMarket::Quote(Time now, std::span<const PoolView> pools,
                                           const ProductView& product, const frame::Work& work,
                                           Duration time_left, const Affinity* affinity) {
  keyed_ = affinity != nullptr;
  if (!keyed_) return {pools, &product, &work, loop_, depths_.worth, time_left, deadline_};
  own_worth_ = depths_.worth;
  warm_.Begin(now, {pools, product, work, *loop_, *affinity, time_left});
  return {pools, &product, &work, loop_, own_worth_, time_left, deadline_, &warm_};
}

void PricedMarket::TakeWarm(const Stock& stock, int host) {
  const WarmQuote& quote = warm_.On(stock.pool, host);
  catalog_->Costs(quote.items(), stock.call, depths_.cost);
  for (int depth = 0; depth < depths_.count; ++depth)
    depths_.worth[depth] = own_worth_[depth] + quote.LaterWorth(ScorersOf(catalog_->depths()[depth].stages));
}

void PricedMarket::TellLaterWorth(const Match& match, ScorerSet done, Affinity& affinity) const {
  const WarmQuote& quote = warm_.On(match.pool, match.host);
  const auto later = [&](const Depth& depth) { return quote.LaterWorth(ScorersOf(depth.stages) & ~done); };
  // A host counts worth from the baseline's.
  const Worth of_baseline = later(catalog_->depths()[kBaseline]);
  affinity.later_worth.clear();
  for (const Depth& depth : catalog_->depths())
    affinity.later_worth.push_back((later(depth) - of_baseline).amount);
}

std::optional<Match> PricedMarket::ChooseSecond(Time now, std::span<const PoolView> pools,
                                                const ProductView& product, const frame::Work& work,
                                                Duration time_left, const Match& first, int held,
                                                Affinity* affinity) {
  Begin(product, work);
  std::optional<Match> match =
      HandoffMarket::ChooseSecond(now, Quote(now, pools, product, work, time_left, affinity), first, held);
  if (!match) return match;
  loop_->OnMatch(now, match->pool);
  if (affinity != nullptr)
    TellLaterWorth(*match, product.pipeline->splits().heads()[work.tail->resume().head()].scorers, *affinity);
  return match;
}

std::optional<Match> PricedMarket::Choose(Time now, std::span<const PoolView> pools,
                                          const ProductView& product, const frame::Work& work,
                                          Duration time_left, Affinity* affinity) {
  if (product.stocks.empty()) return std::nullopt;
  Prices::Set& set = Begin(product, work);
  const Catalog& catalog = product.catalog();
  if (!loop_->seeded()) Seed(pools, product, work);
  // Work has a horizon once it has been sent to a host. It is then no more demand, and is shown only the
  // hosts that it may still try.
  const bool again = work.terms.horizon > 0;
  if (!again) loop_->Advance(now, pools, deadline_, work.attempt.retry);
  // A judge's stage follows the depth on the same host.
  hands_off_ = product.gains_by_handoff && !work.bid.study->judge();
  keyed_ = false;
  if (hands_off_ || affinity != nullptr) {
    const HandoffMarket::Request request = Quote(now, pools, product, work, time_left, affinity);
    if (hands_off_) handoffs_.Begin(now, request);
  }

  Bargain best;
  for (const Stock& stock : product.stocks) {
    const PoolView& pool = pools[stock.pool];
    stock.Costs(catalog, work, depths_.cost);
    // A baseline must be on time even if it turns out cold.
    const auto fits = [&, cold = depths_.cost[kBaseline]](int host) {
      return pool.hosts[host].FitsBaseline(now, cold, time_left);
    };
    Hosts hosts = Candidates(now, pool, stock, time_left);
    if (affinity != nullptr) {
      for (const Affinity::Host& warm : affinity->hosts) {
        if (warm.pool == stock.pool && fits(warm.host) && std::ranges::count(hosts, warm.host) == 0)
          hosts.push_back(warm.host);
      }
    }
    for (const int host : hosts) Ask(now, pool, stock, host, time_left, {}, best);
    const std::optional<int> written = writes_.LeastBusy(now, stock.pool, pool);
    // The host that leads would only repeat its offer.
    if (written == best.match.host && best.match.pool == stock.pool && best.surplus != kNoSurplus &&
        !hands_off_ && !keyed_) {
      best.surplus += (loop_->price(stock.pool) * writes_.saving()).amount;
    } else if (written && fits(*written)) {
      Ask(now, pool, stock, *written, time_left, writes_.saving(), best);
    }
  }
  if (best.surplus == kNoSurplus) return std::nullopt;
  if (best.match.depth == kBaseline) JoinShortestQueue(now, pools, product, work, time_left, best);
  if (best.reserved_ms > 0) best.match.handoff = &handoffs_.TermsOf(best);
  if (affinity != nullptr) TellLaterWorth(best.match, 0, *affinity);
  if (work.request.explain) {
    const DepthSet held = product.On(best.match.pool)->DepthsOn(best.match.host);
    best.match.lacks_the_best = MostWorth(catalog.enabled()) > MostWorth(held);
  }
  writes_.Add(now, best.match);
  loop_->OnMatch(now, best.match.pool);
  best.match.counted = !again;
  if (now >= set.sample_at && !again) {
    set.sample_at = std::max(set.sample_at, now - deadline_) + deadline_ / kSamplesADeadline;
    best.match.sample = Sample(now, pools, product, best.match, work, time_left);
  }
  return best.match;
}

}  // namespace

std::unique_ptr<Market> MakePricedMarket() { return std::make_unique<PricedMarket>(); }

}  // namespace tariff
