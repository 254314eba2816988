// Where an order goes, and what its host is told. A first attempt with time to spare goes straight to the
// market. Each exception costs it one branch.
#include <algorithm>

#include "tariff/matcher/orders.h"
#include "tariff/matcher/probe_match.h"

namespace tariff {
namespace {

// With time for fewer baselines than this, an order goes to the host that would finish one first.
constexpr float kFewBaselines = 5;
// A hedge ejects its host, so none is sent until a known queue has taken this many times its forecast.
constexpr float kQueueOverrun = 1.5F;

bool HasOtherHost(std::span<const PoolView> pools, const ProductView& product) {
  int usable = 0;
  for (const Stock& stock : product.stocks) {
    for (const HostView& host : pools[stock.pool].hosts) {
      if (host.usable && ++usable > 1) return true;
    }
  }
  return false;
}

Duration TimeForHost(Time now, const Order& order) { return order.due - now - HopMargin(order.due - now); }

}  // namespace

Upstream* Orders::Choose(Time now, OpenRequest& request) {
  auto& order = static_cast<Order&>(request);
  const ProductView* product = ProductOf(order);
  if (!in_policy_ || product == nullptr) return nullptr;
  const bool first = order.attempts.empty();
  const bool stays =
      !first && (queues_.Crowded(*product) || order.work.entry.baseline_only || now < order.queued_until);
  if (stays && dispatcher_.IsQueued(order) && !Stranded(order)) return nullptr;
  Affinity* affinity = warm_.Recall(now, order, *product);
  const std::optional<Match> match =
      first ? MatchFirst(now, order, *product, affinity) : MatchAgain(now, order, *product, affinity);
  if (!match) {
    if (queues_.AtLimit(*product) && !order.Has(Attempt::State::kEnded)) {
      order.reason = v1::Refusal::OVER_HARD_LIMIT;
      queues_.OnOverflow(now, *product);
    }
    return nullptr;
  }
  order.match = *match;
  warm_.OnMatch(now, order, *product);
  if (first && match->counted) order.counted = Order::Counted{match->pool, match->sample};
  return &roster_.pools().HostOf(*match);
}

std::optional<Match> Orders::MatchFirst(Time now, Order& order, const ProductView& product,
                                        Affinity* affinity) {
  const Duration time_left = TimeForHost(now, order);
  const std::span<const PoolView> all = roster_.views();
  const std::span<const PoolView> prompt =
      roster_.by_product().AvoidsAny(now, order.product)
          ? roster_.ViewsFor(now, product)
          : laggards_.Without(now, roster_.pools(), product, order.work.bid.value, order.due - now);
  std::optional<Match> match =
      MatchIn(now, order, prompt.empty() ? all : prompt, product, time_left, affinity);
  if (!match && !prompt.empty()) match = MatchIn(now, order, all, product, time_left, affinity);
  if (!match || IsTight(all, *match, time_left)) MayProbe(now, order, product, time_left, match);
  return match;
}

// Hosts fail together, so those that have just spoken come first. One whose ranker fails at once looks idle.
std::optional<Match> Orders::MatchAgain(Time now, const Order& order, const ProductView& product,
                                        Affinity* affinity) {
  for (const bool doubtful : {false, true}) {
    const auto eligible = [&](const Peer& host) {
      return dispatcher_.MayTry(now, order, host) &&
             (doubtful || (host.probed_at == kNever && now >= host.suspect_until &&
                           !roster_.IsSuspect(order.product, host.link) &&
                           !roster_.by_product().Avoids(now, order.product, host.link)));
    };
    const std::vector<PoolView> pools = roster_.pools().Only(product, eligible);
    if (const std::optional<Match> match =
            MatchIn(now, order, pools, product, TimeForHost(now, order), affinity))
      return match;
  }
  return std::nullopt;
}

std::optional<Match> Orders::MatchIn(Time now, const Order& order, std::span<const PoolView> pools,
                                     const ProductView& product, Duration time_left, Affinity* affinity) {
  const frame::Work& work = order.work;
  if (!work.entry.baseline_only && time_left < 2 * rhythm().patience) {
    const std::optional<Match> soonest = MatchBaseline(now, order, pools, product, time_left);
    if (!soonest || kFewBaselines * soonest->cost.amount >
                        Millis(time_left) * pools[soonest->pool].hosts[soonest->host].lanes)
      return soonest;
  }
  const std::optional<Match> match = work.entry.baseline_only
                                         ? packer_.Match(now, pools, product, work, time_left)
                                         : trader_.Choose(now, pools, product, work, time_left, affinity);
  return match ? match : MatchBaseline(now, order, pools, product, time_left);
}

std::optional<Match> Orders::MatchBaseline(Time now, const Order& order, std::span<const PoolView> pools,
                                           const ProductView& product, Duration time_left) {
  // A short request may pass the others, which only its host can tell. So it may join any queue that they
  // may. But it cannot afford a longer queue for the sake of an even pace.
  const bool is_short = dispatcher_.IsShort(order);
  const float longest_wait_ms = std::max(Queues::kShortest * Millis(dispatcher_.deadline()),
                                         is_short ? Queues::kLongest * Millis(queues_.Deadline(product)) : 0);
  const Wait by =
      !is_short && queues_.Full(now, product) ? &HostView::PacedWaitMs : &HostView::BaselineWaitMs;
  return MatchSoonest(now, pools, product, order.work, time_left, longest_wait_ms, by);
}

void Orders::MayProbe(Time now, Order& order, const ProductView& product, Duration time_left,
                      std::optional<Match>& match) {
  if (order.work.attempt.retry || time_left < rhythm().patience || !probes_.MayRun(now, BaselineOf(order)))
    return;
  const bool ruled_out = !match;
  if (ruled_out) match = MatchProbe(now, roster_.views(), product, order.work, time_left);
  if (!match) return;
  order.probe = true;
  order.long_shot = ruled_out && now > probe_answered_at_ + kWindow;
}

bool Orders::Stranded(const Order& order) const {
  const Peer* host = order.attempts.empty() ? nullptr : mesh_.FindPeer(order.attempts.back().link);
  return host != nullptr && !host->beat.serving();
}

bool Orders::Send(Time now, OpenRequest& request, Upstream& to) {
  auto& order = static_cast<Order&>(request);
  auto& host = static_cast<Peer&>(to);
  const Match& match = order.match;
  const ProductView& product = *ProductOf(order);
  order.matched_at = now;
  // What two rankers have failed is likely to fail again, so it counts only once its host says so.
  const bool doomed =
      order.attempts.size() >= 2 && std::ranges::count_if(order.attempts, &Attempt::failed) >= 2;
  doomed ? roster_.Charge(now, {.pool = match.pool, .host = match.host}, *product.pipeline, host.sent)
         : roster_.Charge(now, match, *product.pipeline, host.sent);
  const bool is_short = dispatcher_.IsShort(order);
  order.place.emplace(
      queues_.Join(match, order.work.bid.value, is_short ? order.timeout : dispatcher_.deadline(), is_short));
  const PoolView& pool = roster_.views()[match.pool];
  // Where calls cost time, a baseline also waits for one to end or fill.
  const bool calls = product.On(match.pool)->pays_for_calls;
  order.queued_until = now + FromMillis(kQueueOverrun * pool.hosts[match.host].BaselineWaitMs(now)) +
                       (calls ? dispatcher_.DeadlineOf(order) / 3 : Duration::zero());
  frame::Work& work = order.work;
  work.attempt.may_bounce =
      !queues_.Crowded(product) && HasOtherHost(roster_.views(), product) && Dispatcher::MayBounce(order);
  if (product.pipeline->catalog().one_call()) {
    work.attempt.retry = order.second_calls && (order.retry || order.MayHaveRun());
    order.one_call = !work.attempt.retry;
  }
  Deliver(now, order, host);
  // Another cell may be able to serve it for certain.
  if (order.long_shot && !std::exchange(order.warned, true)) Warn(now, order);
  return work.attempt.may_bounce;
}

void Orders::Deliver(Time now, Order& order, Peer& host) {
  const Match& match = order.match;
  ReturnDeposit(order);
  shares_.Charge(order.work.entry.tenant, match.cost, match.baseline_cost);
  if (!order.work.entry.tenant.empty()) order.deposit = Order::Deposit{match.cost, match.baseline_cost};

  frame::Work& work = order.work;
  frame::Attempt& attempt = work.attempt;
  attempt.time_left =
      TimeForHost(now, order) - std::min(host.round_trip(), dispatcher_.RhythmOf(order).pulse);
  attempt.sent_at = now;
  attempt.margin = order.margin + host.lateness.get();
  attempt.casualties = order.casualties();
  frame::Terms& terms = work.terms;
  terms.price = match.price;
  terms.horizon = match.horizon;
  terms.handoff.reset();
  if (match.handoff != nullptr) {
    spare_worths_ = match.handoff->worth;
    terms.handoff = {match.handoff->reserved, std::move(spare_worths_)};
  }
  terms.trial = order.probe && order.attempts.empty();
  terms.fixed_depth = match.fixed ? std::optional<uint32_t>(match.depth) : std::nullopt;
  terms.hold_after = holding_.After(dispatcher_.deadline());
  const bool own_tail = static_cast<bool>(work.tail);
  if (!own_tail && spare_tail_) work.tail = std::move(spare_tail_);
  budget_->FillWork(now, host, work);
  // A second host needs the first one's version, even if that could otherwise wait.
  const bool behind = own_tail && host.offered < Version{work.tail->resume().version()};
  behind ? mesh_.SendWork(host, work) : mesh_.network().SendFrame(host.link, &work);
  if (terms.handoff) spare_worths_ = std::move(terms.handoff->worth);
  if (!own_tail && work.tail)
    work.tail->has_sublease() ? void(spare_tail_ = std::move(work.tail)) : work.tail.reset();
  mesh_.BeatAlong(now, host);
}

}  // namespace tariff
