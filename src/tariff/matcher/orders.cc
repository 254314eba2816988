#include "tariff/matcher/orders.h"

#include <cmath>

#include "tariff/matcher/fading.h"
#include "tariff/mesh/open_limit.h"
#include "tariff/mesh/tenant_load.h"

namespace tariff {
namespace {

constexpr size_t kMaxOpen = 200'000;
// Of one reply, in the share of those that are short of cores.
constexpr float kReplyWeight = 0.05F;
// Hosts state the lane time only of work with a tenant. No share can have this name.
constexpr std::string_view kOthers = "-";
// What a probe that its host refuses is taken to have wasted. Hosts keep their own, exact account.
constexpr Duration kRefusedProbe = FromMillis(10);

// What the request's best depth in its pool would take beyond its match.
Compute UnmetBy(const Match& match, const ProductView* product, const frame::Work& work) {
  if (product == nullptr || product->On(match.pool) == nullptr || product->pipeline->id() != work.bid.layout)
    return {};
  const Stock& stock = *product->On(match.pool);
  int best = kBaseline;
  for (int depth = 1; depth < std::ssize(work.bid.gain); ++depth) {
    if (Has(stock.depths, depth) && work.bid.gain[depth] > work.bid.gain[best]) best = depth;
  }
  std::array<Compute, kMaxDepths> costs{};
  stock.Costs(product->catalog(), work, costs);
  return std::max(costs[best] - costs[match.depth], Compute{});
}

}  // namespace

void Orders::Adopt(const Snapshot& snapshot, std::optional<int> region) {
  in_policy_ = region.has_value();
  dispatcher_.SetDeadline(snapshot.deadline());
  longest_deadline_ = std::max(longest_deadline_, snapshot.deadline());
}

void Orders::OnPoolsChanged(Time now) {
  trader_.Adopt(now, mesh_.snapshot(), roster_.views(), roster_.pools().products());
  queues_.Adopt(mesh_.snapshot()->deadline());
}

void Orders::Survey(Time now) {
  queues_.Survey();
  warm_.Survey(now);
  lanes_ = 0;
  for (const PoolView& pool : roster_.views()) {
    for (const HostView& host : pool.hosts) lanes_ += host.usable || host.resumes ? host.rate : 0;
  }
  wire::TenantLoad others;
  std::vector<Peer*> shared;
  for (Peer* host : mesh_.peers()) {
    if (!host->beat.has_tenants() || host->silent() || !roster_.PlaceOf(host->link)) continue;
    AddTenantLoad(host->beat.tenants(), 1, others);
    shared.push_back(host);
  }
  const bool had_load = shares_.has_load();
  shares_.Survey(now, *mesh_.snapshot(), lanes_, crowded(), others);
  if (had_load || shares_.has_load()) {
    for (Peer* host : shared) mesh_.SendBeat(now, *host);
  }
  absl::erase_if(suspects_,
                 [&](const auto& one) { return dispatcher_.requests().Find(one.second) == nullptr; });
}

void Orders::StateTenants(const Peer& host, wire::Beat& beat) const {
  if (shares_.has_load() && roster_.PlaceOf(host.link))
    AddTenantLoad(shares_.load(), 1 / static_cast<float>(roster_.size()), *beat.mutable_tenants());
}

Sender& Orders::SenderOf(Peer& gateway) {
  return *last_sender_.Get(gateway.link, [&](LinkId link) {
    std::unique_ptr<Sender>& sender = senders_[link];
    if (!sender) sender = std::make_unique<Sender>(Sender{gateway, TaggedCalls(dispatcher_.requests())});
    return sender.get();
  });
}

Order* Orders::Open(Time now, Peer& gateway, frame::Work&& work, bool trusted) {
  const frame::Attempt& attempt = work.attempt;
  const auto within_deadline = [&](Duration stated) { return std::clamp(stated, {}, longest_deadline_); };
  const Duration waited = std::min(gateway.clock.Observe(now, Stamp(attempt.sent_at)), longest_deadline_);
  const Duration time_left = within_deadline(attempt.time_left) - waited;
  if (!gateway.clock.backlog()) input_lag_.Add(now, waited);
  gateway.pulser.Owe(now - waited);
  pulse_at_ = std::min(pulse_at_, gateway.pulser.PulseAt(rhythm()));
  auto& order = dispatcher_.Open<Order>(now + time_left);
  order.sender = &SenderOf(gateway);
  order.gateway_id = attempt.id;
  order.waited = waited;
  order.core_wait = mesh_.network().CoreWait(now, waited);
  if (work.entry.short_timeout) order.timeout = *work.entry.short_timeout;
  order.may_bounce = work.attempt.may_bounce;
  order.retry = work.attempt.retry;
  order.earlier_casualties = StatedCasualties(attempt.casualties);
  if (work.attempt.retry && order.earlier_casualties == 0)
    order.earlier_casualties = order.twins_casualties = CasualtiesOfTwin(work.attempt.key);
  order.margin = within_deadline(attempt.margin);
  order.grace = within_deadline(attempt.grace);
  order.layout = work.bid.layout;
  const bool full = size() > OpenLimitFor(time_left, kMaxOpen);
  if (full) order.reason = v1::Refusal::TOO_MANY_REQUESTS;
  if (full || !trusted || !in_policy_ || time_left + order.grace <= Duration::zero()) {
    dispatcher_.Finish(now, order);
    return nullptr;
  }
  const ProductView* product = ProductOf(order);
  if (product == nullptr) {
    const std::string error = UnknownProduct(work.request.product);
    frame::Reply reply{.outcome = {.error = error}};
    const std::unique_ptr<OpenRequest> closed = dispatcher_.Close(order);
    Forward(now, order, reply);
    return nullptr;
  }
  order.product = product->pipeline->product();
  order.sender->ids.Add(order.gateway_id, order.id);
  order.listed = true;
  order.work.Keep(std::move(work));
  order.work.attempt.id = order.id;
  books_.OnOrder(now, order, roster_.views(), product->stocks);
  return &order;
}

uint32_t Orders::CasualtiesOfTwin(uint64_t key) const {
  const auto found = suspects_.find(key);
  const OpenRequest* twin = found != suspects_.end() ? dispatcher_.requests().Find(found->second) : nullptr;
  return twin != nullptr && !twin->answered() ? std::min(twin->own_casualties, kMostCasualties - 1) : 0;
}

void Orders::Start(Time now, Order& order) {
  const float value = order.work.bid.value;
  if (order.work.entry.tenant.empty() && !mesh_.snapshot()->policy().shares().empty())
    order.work.entry.tenant = kOthers;
  const TenantShares::Verdict verdict = shares_.Judge(now, order.work.entry.tenant, value);
  order.over_share = verdict == TenantShares::Verdict::kBaselineOnly;
  if (order.over_share) order.work.entry.baseline_only = true;
  if (verdict == TenantShares::Verdict::kRefused) {
    order.reason = v1::Refusal::OVER_SHARE;
    return dispatcher_.Finish(now, order);
  }
  const ProductView& product = *ProductOf(order);
  order.second_calls = product.pipeline->catalog().second_calls();
  // Its gateway's version may still allow second calls.
  if (!order.second_calls && order.retry && !order.work.tail->uncalled())
    return dispatcher_.Finish(now, order);
  order.work.tail.reset();
  queues_.OnOrder(product, value, order.may_bounce);
  const bool refused =
      order.may_bounce ? queues_.Crowded(product)
                       : queues_.Full(now, product) && queues_.Outbid(now, product, value, TimeoutOf(order));
  if (!refused) return dispatcher_.Start(now, order);
  order.reason = v1::Refusal::OVER_HARD_LIMIT;
  dispatcher_.Finish(now, order);
}

void Orders::OnCancel(Time now, Peer& gateway, uint64_t id) {
  const auto sender = senders_.find(gateway.link);
  if (sender == senders_.end()) return;
  for (const uint64_t order : sender->second->ids.With(id)) Withdraw(now, order);
}

void Orders::Withdraw(Time now, uint64_t id) {
  auto& order = static_cast<Order&>(*dispatcher_.requests().Find(id));
  if (!order.replied) order.sender->gateway.pulser.Paid();
  // A warning counts as a refusal only now that no answer can follow it.
  if (order.replied && !order.answered()) books_.OnRefusal(order, order.reason);
  if (books_.OnCancel(now, order) && !order.attempts.empty()) {
    const Match& match = order.match;
    roster_.Refund(now, order.attempts.back().link, order.attempts.back().number, match.cost,
                   order.answered() ? Compute{} : match.baseline_cost);
  }
  ReturnDeposit(order);
  const std::unique_ptr<OpenRequest> closed = dispatcher_.Close(order);
  order.sender->ids.Remove(order.gateway_id, id);
}

void Orders::OnGatewayGone(Time now, Peer& gateway) {
  const auto sender = senders_.find(gateway.link);
  if (sender == senders_.end()) return;
  for (const uint64_t id : sender->second->ids.All()) Withdraw(now, id);
  senders_.erase(sender);
  last_sender_.Forget();
}

void Orders::OnBeat(Time now, Peer& peer) {
  // A standby has only beats to tell its lag by.
  if (peer.Is(wire::Hello::GATEWAY)) {
    if (!peer.clock.backlog()) input_lag_.Add(now, peer.clock.waited());
    return;
  }
  // A cell's hosts are near, so one that seems far has a slow link.
  dispatcher_.OnHeard(now, peer, peer.beat.received(), peer.round_trip());
  laggards_.Observe(now, peer);
  if (!peer.beat.scorers().empty()) roster_.OnScorers(now, peer);
  roster_.OnBeat(now, peer);
}

void Orders::OnWarmKeys(Time now, const Peer& host, wire::WarmKeys keys) {
  if (const std::optional<Roster::Place> place = roster_.PlaceOf(host.link))
    warm_.Inherit(now, host.link, roster_.pools().PlaceOf(roster_.IdAt(*place)), std::move(keys));
}

void Orders::Collect(MetricSink& sink) const {
  warm_.Collect(sink);
  sink.Counter("tariff_matcher_handoffs_total", "Requests sent on to a second host.",
               static_cast<double>(handoffs_));
  sink.Counter("tariff_matcher_handoff_answers_total", "Handoffs that ended in a deeper answer.",
               static_cast<double>(handoff_answers_));
}

void Orders::OnReply(Time now, Peer& host, frame::Reply& reply) {
  if (!reply.tail) return Follow(now, host, reply);
  const auto overages = std::move(*reply.tail.Edit().mutable_overages());
  reply.tail.Edit().clear_overages();
  Follow(now, host, reply);
  // A debt has a ceiling, so the deposit must come off it first.
  const auto compute = [](uint64_t us) { return Compute{static_cast<float>(us) * 1e-3F}; };
  for (const wire::Overage& overage : overages)
    shares_.Settle(overage.tenant(), compute(overage.lane_us()), compute(overage.baseline_us()));
}

void Orders::Follow(Time now, Peer& host, frame::Reply& reply) {
  // A host's figures cross a socket.
  reply.queueing_delay = std::max(reply.queueing_delay, Duration::zero());
  reply.core_wait = std::max(reply.core_wait, Duration::zero());
  if (reply.lane_time) reply.lane_time = std::max(*reply.lane_time, Duration::zero());
  const Duration waits = std::min(reply.queueing_delay + host.clock.waited(), longest_deadline_);
  const Duration transit = host.queueing.Of(now, waits, host.loss);
  core_wait_ = std::min(transit, reply.core_wait + mesh_.network().CoreWait(now, host.clock.waited()));
  dispatcher_.OnHeard(now, host, reply.received, reply.queueing_delay + host.round_trip());
  roster_.OnLoad(now, host, reply.received, reply.load ? &*reply.load : nullptr);
  const bool short_of_cores = reply.load ? reply.load->short_of_cores : roster_.IsShortOfCores(host.link);
  short_of_cores_ = short_of_cores ? std::lerp(short_of_cores_, 1.F, kReplyWeight)
                                   : Faded(short_of_cores_, 1 - kReplyWeight);
  auto* order = static_cast<Order*>(dispatcher_.requests().Find(reply.id));
  if (order != nullptr && order->held && host.hello.resumes()) return OnSecondReply(now, *order, host, reply);
  if (order != nullptr && Doubts(now, *order, host, reply)) return;
  if (reply.outcome.refusal) return OnRefusal(now, order, host, reply);
  const bool served = FaultOf(reply) == wire::NO_FAULT;
  if (dispatcher_.OnAnswer(now, host, reply.id, reply.provisional, served) == nullptr) return;
  order->had_items = served;
  if (!order->faults.empty()) JudgeFaults(now, *order, host, reply);
  if (order->place) queues_.OnServed(now, order->match.pool, now - order->started);
  order->place.reset();
  if (reply.outcome.answer && !reply.provisional) {
    holding_.OnFinalAnswer(now, reply.queueing_delay);
    warm_.OnAnswer(now, *order, host.link, reply);
    // A request that never runs wants nothing, so only an answer counts.
    if (const frame::Work& work = order->work; order->deposit && !work.entry.baseline_only)
      shares_.OnUnmet(work.entry.tenant, UnmetBy(order->match, ProductOf(*order), work));
  }
  reply.load.reset();
  reply.warm_cost.clear();
  reply.queueing_delay = transit;
  reply.core_wait = core_wait_;
  if (reply.outcome.answer) {
    answered_at_ = now;
    if (std::exchange(order->probe, false)) probe_answered_at_ = now;
    if (reply.tail && reply.tail->has_resume() && HandOff(now, *order, host, reply)) return;
    books_.OnAnswer(now, *order, reply);
  }
  if (reply.outcome.error) {
    books_.OnRejection(*order, reply);
    roster_.TakeBackBaseline(order->matched_at, order->match.baseline_cost * (1 - std::min(order->ran, 1.F)));
  }
  const std::unique_ptr<OpenRequest> closed = reply.provisional ? nullptr : dispatcher_.Close(*order);
  Forward(now, *order, reply);
}

void Orders::OnRefusal(Time now, Order* order, Peer& host, const frame::Reply& reply) {
  using enum Dispatcher::Refused;
  const v1::Refusal::Reason reason = reply.outcome.refusal->reason;
  if (order != nullptr) {
    if (reply.tail->uncalled()) order->NoteUncalled(host.link);
    if (IsRankers(reason)) books_.OnRankerFailure(*order, reply);
    if (std::exchange(order->probe, false)) probes_.Charge(now, BaselineOf(*order), kRefusedProbe, lanes_);
  }
  dispatcher_.OnRefusal(now, host, reply.id, reason,
                        reason == v1::Refusal::OVER_HARD_LIMIT ? kBounced : kFinally,
                        reply.outcome.refusal->casualties);
}

void Orders::Finish(Time now, OpenRequest& request) {
  auto& order = static_cast<Order&>(request);
  if (order.held) return AnswerAsHeld(now, order, v1::Explanation::FAILURE);
  order.doubted && !order.answered() ? AnswerAsDoubted(now, order) : Refuse(now, order, false);
}

void Orders::Refuse(Time now, Order& order, bool still_trying) {
  // Rankers that hang fill their hosts' queues and meters too.
  if (order.reason == v1::Refusal::OVER_HARD_LIMIT &&
      now > answered_at_ + std::max(kWindow / 2, dispatcher_.deadline()))
    order.reason = v1::Refusal::NO_TIME;
  const ProductView* product = ProductOf(order);
  const bool had_no_room = !still_trying && !order.attempts.empty() && !order.answered() &&
                           product != nullptr && queues_.AtLimit(*product);
  if (had_no_room && dispatcher_.IsShort(order) && !order.may_bounce) queues_.OnTurnedAway(now, *product);
  if (!still_trying && !order.answered()) {
    books_.OnRefusal(order, order.reason);
    books_.OnUnanswered(now, order, roster_.views());
  }
  frame::Reply reply{.queueing_delay = dispatcher_.lag(),
                     .core_wait = std::min(core_wait_, dispatcher_.lag()),
                     .provisional = still_trying};
  if (!order.second_calls && !still_trying && order.Uncalled()) reply.tail.Edit().set_uncalled(true);
  frame::Refusal& refusal = reply.outcome.refusal.emplace();
  refusal.casualties = order.own_casualties + order.twins_casualties;
  if (still_trying && order.own_casualties > 1) suspects_[order.work.attempt.key] = order.id;
  // A warning tells hosts that have stopped from those that are only busy.
  const bool stopped = still_trying && std::ranges::any_of(order.attempts, [&](const Attempt& attempt) {
                         const Peer* host = attempt.open() ? mesh_.FindPeer(attempt.link) : nullptr;
                         return host != nullptr && host->silent();
                       });
  refusal.reason = stopped ? v1::Refusal::NO_HOST : order.reason;
  const bool full = order.reason == v1::Refusal::OVER_HARD_LIMIT;
  const bool stalled = full && roster_.Stalls(now);
  if (full && product != nullptr) refusal.under_limit = roster_.UnderLimit(now, *product);
  refusal.short_of_cores = short_of_cores_ > 0.5F || stalled;
  Forward(now, order, reply);
}

void Orders::Forward(Time now, Order& order, frame::Reply& reply) {
  if (!reply.provisional) ReturnDeposit(order);
  if (!reply.provisional && std::exchange(order.listed, false))
    order.sender->ids.Remove(order.gateway_id, order.id);
  Peer& gateway = order.sender->gateway;
  if (!std::exchange(order.replied, true)) gateway.pulser.Paid();
  reply.id = order.gateway_id;
  reply.queueing_delay += order.waited;
  reply.core_wait += order.core_wait;
  mesh_.SendReply(now, gateway, reply);
}

void Orders::OnWake(Time now, Duration late_by) {
  dispatcher_.OnWake(now, late_by);
  if (now < pulse_at_) return;
  pulse_at_ = kNever;
  for (Peer* peer : mesh_.peers()) {
    if (now >= peer->pulser.PulseAt(rhythm())) mesh_.SendBeat(now, *peer);
    pulse_at_ = std::min(pulse_at_, peer->pulser.PulseAt(rhythm()));
  }
}

}  // namespace tariff
