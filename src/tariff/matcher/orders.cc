#include "tariff/matcher/orders.h"

namespace tariff {
namespace {

// Kept back from a host's time, for this hop.
constexpr Duration kHop = FromMillis(0.4);
constexpr size_t kMaxOpen = 200'000;

}  // namespace

void Orders::Adopt(const Snapshot& snapshot, std::optional<int> cell) {
  region_ = cell ? snapshot.policy().cells(*cell).region() : "";
  rhythm_ = Rhythm::For(snapshot.deadline());
  longest_deadline_ = std::max(longest_deadline_, snapshot.deadline());
}

Order* Orders::Open(Time now, Peer& gateway, wire::Message&& message, bool trusted) {
  wire::Work& work = *message.mutable_work();
  const Duration waited = gateway.clock.Observe(now, work.sent_us());
  const Duration time_left = std::clamp(Duration(work.time_left_us()), {}, longest_deadline_) - waited;
  gateway.pulser.Owe(now);
  check_at_ = std::min(check_at_, gateway.pulser.PulseAt(rhythm_));
  Order& order = open_.Open(now + time_left);
  order.gateway = gateway.link;
  order.gateway_id = work.id();
  order.margin = std::min(Duration(work.margin_us()), longest_deadline_);
  const bool full = open_.size() > kMaxOpen;
  if (full || !trusted || region_.empty() || time_left <= kHop) {
    Refuse(now, order, full ? v1::Refusal::TOO_MANY_REQUESTS : v1::Refusal::NO_TIME);
    return nullptr;
  }
  order.message = std::move(message);
  books_.OnOrder(order);
  return &order;
}

void Orders::Dispatch(Time now, Order& order) {
  if (crowded_ && order.message.work().may_bounce()) return Refuse(now, order, v1::Refusal::OVER_HARD_LIMIT);
  order.message.mutable_work()->set_id(order.id);
  Place(now, order, crowded_ ? v1::Refusal::OVER_HARD_LIMIT : v1::Refusal::NO_TIME);
}

void Orders::OnBeat(Time now, Peer& host) {
  roster_.OnLoad(now, host, host.beat.received(), host.beat.host());
  Rescue(now, host);
  Watch(host);
}

// Sends the order to the best host. With none, the gateway gets it back to try another cell.
void Orders::Place(Time now, Order& order, v1::Refusal::Reason otherwise) {
  if (!TryPlace(now, order)) Refuse(now, order, otherwise);
}

bool Orders::TryPlace(Time now, Order& order) {
  wire::Work& work = *order.message.mutable_work();
  const Duration time_left = order.due - now - kHop;
  std::optional<Trader::Trade> trade;
  if (!order.attempts.spent() && !region_.empty() && work.layout() == mesh_.snapshot()->catalog().layout()) {
    trade = trader_.Choose(now, roster_.views(), work, time_left);
  }
  if (!trade) return false;
  Peer& host = roster_.HostOf(trade->match);
  if (order.attempts.size() > 0) books_.OnRetry();
  const uint64_t ticket = host.watchdog.Sent(now, order.id);
  order.attempts.Add(host.link, ticket);
  order.trade = *trade;
  order.matched_at = now;
  roster_.Charge(now, trade->match, ticket);
  Watch(host);

  work.set_time_left_us((time_left - host.round_trip()).count());
  work.set_sent_us(Stamp(now));
  work.set_margin_us((order.margin + host.lateness.get()).count());
  work.set_price(trade->match.price.amount);
  work.set_horizon(trade->match.horizon);
  work.set_may_bounce(!crowded_ && roster_.usable() > 1 && order.attempts.size() < Attempts::kMost - 1);
  work.clear_fixed_depth();
  if (trade->match.fixed) work.set_fixed_depth(trade->match.depth);
  mesh_.SendCopy(host, order.message);
  return true;
}

// A host can pulse and still be too slow. A baseline that has used a third of its time goes to another too.
void Orders::Rescue(Time now, Peer& host) {
  Order* order = open_.Find(host.watchdog.oldest());
  if (order == nullptr || order->answered || crowded_ || roster_.usable() < 2) return;
  if (now - order->matched_at < std::max(rhythm_.patience, (order->due - order->matched_at) / 3)) return;
  const uint64_t ticket = order->attempts.On(host.link)->ticket;
  roster_.Bench(now, host, rhythm_.patience);
  if (TryPlace(now, *order)) host.watchdog.Settle(ticket);
}

void Orders::OnReply(Time now, Peer& host, wire::Message&& message) {
  wire::Reply& reply = *message.mutable_reply();
  roster_.OnLoad(now, host, reply.received(), reply.load());
  Order* order = open_.Find(reply.id());
  Attempts::Attempt* attempt = order != nullptr ? order->attempts.On(host.link) : nullptr;
  if (attempt != nullptr) host.watchdog.Settle(attempt->ticket);
  Watch(host);
  if (reply.has_refusal()) {
    roster_.Bench(
        now, host,
        reply.refusal().reason() == v1::Refusal::RANKER_FAILED ? rhythm_.patience : rhythm_.pulse / 3);
    if (attempt != nullptr && !order->answered && order->attempts.IsLatest(host.link)) {
      Place(now, *order, reply.refusal().reason());
    }
    return;
  }
  roster_.OnAnswer(host);
  if (attempt == nullptr || (order->answered && reply.provisional())) return;
  if (reply.has_answer()) books_.OnAnswer(now, *order, reply);
  reply.clear_load();
  Forward(now, *order, std::move(message));
}

void Orders::Refuse(Time now, Order& order, v1::Refusal::Reason reason) {
  books_.OnRefusal();
  wire::Message message;
  v1::Refusal& refusal = *message.mutable_reply()->mutable_refusal();
  refusal.set_reason(reason);
  refusal.set_region(region_);
  Forward(now, order, std::move(message));
}

void Orders::Forward(Time now, Order& order, wire::Message&& message) {
  const bool provisional = message.reply().provisional();
  if (Peer* gateway = mesh_.FindPeer(order.gateway)) {
    if (!order.answered) gateway->pulser.Paid();
    message.mutable_reply()->set_id(order.gateway_id);
    mesh_.SendReply(now, *gateway, std::move(message));
  }
  order.answered = true;
  if (!provisional) Close(order);
}

void Orders::Close(Order& order) {
  for (const Attempts::Attempt& attempt : order.attempts) {
    if (Peer* host = mesh_.FindPeer(attempt.link)) host->watchdog.Settle(attempt.ticket);
  }
  open_.Close(order.id);
}

void Orders::FailOver(Time now, Peer& host) {
  const std::vector<uint64_t> ids = host.watchdog.GiveUp(now);
  roster_.Refresh(now, host);
  // If most hosts look flaky, it is this matcher that stalls.
  if (host.watchdog.Flaky(now) && 4 * roster_.usable() >= 3 * roster_.expected()) {
    roster_.Bench(now, host, kWindow / 2);
  }
  // A second silence so soon is seldom chance.
  if (!ids.empty() && now - std::exchange(silence_at_, now) < 2 * rhythm_.patience) RollCall(now);
  on_hosts_(now);
  for (const uint64_t id : ids) {
    Order* order = open_.Find(id);
    if (order != nullptr && !order->answered) Place(now, *order, v1::Refusal::NO_TIME);
  }
}

// Asks every host for a sign of life, which saves finding the silent ones one patience at a time.
void Orders::RollCall(Time now) {
  if (now - roll_call_at_ < 4 * rhythm_.patience) return;
  roll_call_at_ = now;
  for (Peer* peer : mesh_.peers()) {
    if (!peer->Is(wire::Hello::HOST) || !mesh_.Challenge(now, *peer)) continue;
    Watch(*peer);
  }
}

void Orders::CheckLinks(Time now) {
  check_at_ = kNever;
  for (Peer* peer : mesh_.peers()) {
    if (now >= peer->pulser.PulseAt(rhythm_)) mesh_.SendBeat(now, *peer);
    if (now >= peer->watchdog.SilentAt(peer->round_trip(), rhythm_)) FailOver(now, *peer);
    check_at_ = std::min(
        {check_at_, peer->pulser.PulseAt(rhythm_), peer->watchdog.SilentAt(peer->round_trip(), rhythm_)});
  }
}

void Orders::OnWake(Time now) {
  while (Order* order = open_.FirstDue(now)) {
    // The gateway holds any baseline that came.
    order->answered ? Close(*order) : Refuse(now, *order, v1::Refusal::NO_TIME);
  }
  if (now >= check_at_) CheckLinks(now);
}

}  // namespace tariff
