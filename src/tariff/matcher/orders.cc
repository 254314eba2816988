#include "tariff/matcher/orders.h"

#include "tariff/mesh/promptness.h"

namespace tariff {
namespace {

// An order is in haste when it has time for fewer baselines than this.
constexpr float kHaste = 5;
constexpr size_t kMaxOpen = 200'000;

}  // namespace

void Orders::Adopt(const Snapshot& snapshot, std::optional<int> cell) {
  region_ = cell ? snapshot.policy().cells(*cell).region() : "";
  rhythm_ = Rhythm::For(snapshot.deadline());
  longest_deadline_ = std::max(longest_deadline_, snapshot.deadline());
}

Duration Orders::Waited(Time now, Peer& gateway, int64_t sent_us) {
  const Duration waited = gateway.clock.Observe(now, sent_us);
  if (CountsAsLag(waited, rhythm_)) lag_.Add(now, waited);
  return waited;
}

Order* Orders::Open(Time now, Peer& gateway, wire::Message&& message, bool trusted) {
  wire::Work& work = *message.mutable_work();
  const Duration waited = Waited(now, gateway, work.sent_us());
  const Duration time_left = std::clamp(Duration(work.time_left_us()), {}, longest_deadline_) - waited;
  gateway.pulser.Owe(now);
  Watch(now, gateway);
  Order& order = open_.Open(now + time_left);
  order.gateway = gateway.link;
  order.gateway_id = work.id();
  order.may_bounce = work.may_bounce();
  order.margin = std::min(Duration(work.margin_us()), longest_deadline_);
  const bool full = open_.size() > kMaxOpen;
  if (full || !trusted || region_.empty() || time_left <= Duration::zero()) {
    Refuse(now, order, full ? v1::Refusal::TOO_MANY_REQUESTS : v1::Refusal::NO_TIME);
    return nullptr;
  }
  order.message = std::move(message);
  books_.OnOrder(now, order);
  return &order;
}

void Orders::Dispatch(Time now, Order& order) {
  if (crowded_ && order.may_bounce) return Refuse(now, order, v1::Refusal::OVER_HARD_LIMIT);
  order.message.mutable_work()->set_id(order.id);
  // The first copy may be the later one to arrive, from a gateway that had stalled.
  const v1::RankRequest& request = order.message.work().request();
  if (request.duplicate()) duplicate_at_ = now;
  if (request.request_id() != 0 && now - duplicate_at_ < longest_deadline_) {
    const auto twin = std::ranges::find(placed_, request.request_id(), &Placed::request_id);
    if (twin != placed_.end()) order.twin = twin->host;
  }
  Place(now, order, crowded_ ? v1::Refusal::OVER_HARD_LIMIT : v1::Refusal::NO_TIME);
}

void Orders::NoteDelay(Time now, const Peer& host) {
  // After a cut, each link's backlog comes at its own time, and together they would pass for delay that
  // stays.
  const Duration waited = host.clock.waited();
  const Duration delay =
      std::max(CountsAsLag(waited, rhythm_) ? waited : host.clock.Standing(now), host.round_trip());
  // A link whose last round trip was long may have turned slow on the way out. It must not clear the others.
  if (delay < rhythm_.pulse && host.clock.round_trip().latest() > rhythm_.patience) return;
  hosts_delay_.Add(now, delay);
}

void Orders::OnBeat(Time now, Peer& host) {
  NoteDelay(now, host);
  roster_.OnLoad(now, host, host.beat.received(), host.beat.host());
  Rescue(now, host);
  Watch(now, host);
}

// Sends the order to the best host. With none, the gateway gets it back to try another cell.
void Orders::Place(Time now, Order& order, v1::Refusal::Reason otherwise) {
  if (!TryPlace(now, order)) Refuse(now, order, otherwise);
}

bool Orders::TryPlace(Time now, Order& order, std::optional<Time> heard_since) {
  const wire::Work& work = order.message.work();
  if (order.attempts.spent() || region_.empty() || work.layout() != mesh_.snapshot()->catalog().layout()) {
    return false;
  }
  const Duration time_left = order.due - now - HopMargin(order.due - now);
  if (time_left < 2 * rhythm_.patience && PlaceInHaste(now, order, time_left)) return true;
  std::optional<Trader::Trade> trade = trader_.Choose(now, roster_.views(), work, time_left);
  if (trade && heard_since && roster_.HostOf(trade->match).heard_at < *heard_since) {
    if (const auto heard = trader_.Choose(now, HeardSince(*heard_since), work, time_left)) trade = heard;
  }
  if (!trade || roster_.HostOf(trade->match).link == order.twin) {
    if (const std::optional<Trader::Trade> other = Soonest(now, order, time_left)) trade = other;
  }
  if (trade) SendTo(now, order, *trade, time_left);
  return trade.has_value();
}

std::vector<PoolView> Orders::HeardSince(Time since) const {
  std::vector<PoolView> pools(roster_.views().begin(), roster_.views().end());
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    for (int index = 0; index < std::ssize(pools[pool].hosts); ++index) {
      bool& usable = pools[pool].hosts[index].usable;
      usable = usable && roster_.HostOf({.pool = pool, .host = index}).heard_at >= since;
    }
  }
  return pools;
}

bool Orders::PlaceInHaste(Time now, Order& order, Duration time_left) {
  const std::optional<Trader::Trade> first = Soonest(now, order, time_left);
  if (!first) return false;
  const float lanes = roster_.views()[first->match.pool].hosts[first->match.host].lanes;
  if (kHaste * first->match.cost.amount <= Millis(time_left) * lanes) return false;
  SendTo(now, order, *first, time_left);
  // There is no time to find out that a host is silent, as another has just been.
  if (crowded_ || order.attempts.size() > 1 || now - silence_at_ >= kWindow) return true;
  if (const std::optional<Trader::Trade> second = Soonest(now, order, time_left))
    SendTo(now, order, *second, time_left);
  return true;
}

// The untried host that would finish the baseline first. Hosts run baselines by deadline, so one that is due
// soon passes a queue of others, as long as those can spare the time.
std::optional<Trader::Trade> Orders::Soonest(Time now, const Order& order, Duration time_left) {
  const float longest_wait_ms = Millis(mesh_.snapshot()->deadline()) / 2;
  std::optional<Trader::Trade> best;
  float best_ms = 0;
  std::array<Compute, kMaxDepths> costs{};
  for (int pool = 0; pool < std::ssize(roster_.views()); ++pool) {
    const PoolView& view = roster_.views()[pool];
    view.Costs(mesh_.snapshot()->catalog(), order.message.work(), costs);
    for (int index = 0; index < std::ssize(view.hosts); ++index) {
      const HostView& host = view.hosts[index];
      const Compute cost = costs[kBaseline] / host.speed;
      const float run_ms = cost.amount / host.lanes;
      const float wait_ms = host.BaselineWaitMs(now);
      if (!host.usable || run_ms > Millis(time_left) || wait_ms > longest_wait_ms) continue;
      const Match match{pool, index, kBaseline, cost, cost, Price{}, true};
      const LinkId link = roster_.HostOf(match).link;
      if ((best && wait_ms + run_ms >= best_ms) || link == order.twin || order.attempts.On(link) != nullptr)
        continue;
      best = Trader::Trade{match};
      best_ms = wait_ms + run_ms;
    }
  }
  return best;
}

void Orders::SendTo(Time now, Order& order, const Trader::Trade& trade, Duration time_left) {
  Peer& host = roster_.HostOf(trade.match);
  if (order.attempts.size() > 0) books_.OnRetry();
  const uint64_t ticket = host.watchdog.Sent(now, order.id);
  order.attempts.Add(host.link, ticket);
  order.trade = trade;
  order.matched_at = now;
  roster_.Charge(now, trade.match, ticket);
  Watch(now, host);

  wire::Work& work = *order.message.mutable_work();
  placed_[placements_++ % placed_.size()] = {work.request().request_id(), host.link};
  work.set_time_left_us((time_left - host.round_trip()).count());
  work.set_sent_us(Stamp(now));
  work.set_margin_us((order.margin + host.lateness.get()).count());
  work.set_price(trade.match.price.amount);
  work.set_horizon(trade.match.horizon);
  work.set_may_bounce(!crowded_ && roster_.usable() > 1 && order.attempts.next_may_bounce());
  work.clear_fixed_depth();
  if (trade.match.fixed) work.set_fixed_depth(trade.match.depth);
  mesh_.SendCopy(host, order.message);
  mesh_.BeatAlong(now, host);
}

// A host can pulse and still be too slow. A baseline that has used a third of its time goes elsewhere too.
void Orders::Rescue(Time now, Peer& host) {
  while (Order* order = open_.Find(host.watchdog.oldest())) {
    const Duration allowed = std::max(rhythm_.patience, (order->due - order->matched_at) / 3);
    if (order->answered || order->message.work().sluggish() || now - order->matched_at < allowed) return;
    const uint64_t id = order->id;
    const uint64_t ticket = order->attempts.On(host.link)->ticket;
    if (BetterElsewhere(*order)) {
      Refuse(now, *order, v1::Refusal::NO_TIME);
    } else {
      if (crowded_ || roster_.usable() < 2) return;
      roster_.Bench(now, host, rhythm_.patience);
      if (!TryPlace(now, *order)) return;
    }
    host.watchdog.Settle(ticket);
    if (open_.Find(id) != nullptr) order->attempts.GiveUp(host.link, false);
  }
}

void Orders::OnReply(Time now, Peer& host, wire::Message&& message) {
  wire::Reply& reply = *message.mutable_reply();
  NoteDelay(now, host);
  roster_.OnLoad(now, host, reply.received(), reply.load());
  Order* order = open_.Find(reply.id());
  Attempts::Attempt* attempt = order != nullptr ? order->attempts.On(host.link) : nullptr;
  if (attempt != nullptr) host.watchdog.Settle(attempt->ticket);
  Watch(now, host);
  if (reply.has_refusal()) {
    roster_.Bench(
        now, host,
        reply.refusal().reason() == v1::Refusal::RANKER_FAILED ? rhythm_.patience : rhythm_.pulse / 3);
    if (attempt != nullptr && order->attempts.GiveUp(host.link, true) && !order->answered) {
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

// A host that has only stalled may yet answer, and sooner than any other cell. So the order stays open.
void Orders::Refuse(Time now, Order& order, v1::Refusal::Reason reason) {
  const bool provisional = !order.attempts.AllEnded() && now < order.due;
  if (provisional && order.replied) return;
  if (!order.replied) books_.OnRefusal(order, reason);
  wire::Message message;
  message.mutable_reply()->set_provisional(provisional);
  v1::Refusal& refusal = *message.mutable_reply()->mutable_refusal();
  refusal.set_reason(reason);
  refusal.set_region(region_);
  Forward(now, order, std::move(message));
}

void Orders::Forward(Time now, Order& order, wire::Message&& message) {
  const bool provisional = message.reply().provisional();
  order.answered = order.answered || message.reply().has_answer();
  if (Peer* gateway = mesh_.FindPeer(order.gateway)) {
    if (!order.replied) gateway->pulser.Paid();
    message.mutable_reply()->set_id(order.gateway_id);
    mesh_.SendReply(now, *gateway, std::move(message));
  }
  order.replied = true;
  if (!provisional) Close(order);
}

void Orders::Close(Order& order) {
  for (const Attempts::Attempt& attempt : order.attempts) {
    if (Peer* host = mesh_.FindPeer(attempt.link)) host->watchdog.Settle(attempt.ticket);
  }
  open_.Close(order.id);
}

void Orders::FailOver(Time now, Peer& host, bool closed) {
  const std::vector<uint64_t> ids = host.watchdog.GiveUp(now);
  roster_.Refresh(now, host);
  // If most hosts look flaky, it is this matcher that stalls.
  if (host.watchdog.Flaky(now) && 4 * roster_.usable() >= 3 * roster_.expected()) {
    roster_.Bench(now, host, kWindow / 2);
  }
  // A second silence so soon is seldom chance.
  if (!ids.empty() && now - std::exchange(silence_at_, now) < 2 * rhythm_.patience) RollCall(now);
  on_hosts_(now);
  // Hosts fail together. Those that have spoken since this one missed its pulse were spared.
  const Time missed_at = now - rhythm_.patience + rhythm_.pulse;
  for (const uint64_t id : ids) {
    Order* order = open_.Find(id);
    if (order == nullptr || order->answered || !order->attempts.GiveUp(host.link, closed)) continue;
    // Hosts that stall again and again hold work up just as a matcher does.
    if (!closed) lag_.Add(now, now - order->matched_at);
    // Another cell may have been struck too, so one that has room goes on trying.
    const bool hand_back = BetterElsewhere(*order);
    const bool placed = !(hand_back && crowded_) && TryPlace(now, *order, missed_at);
    if (hand_back || !placed) Refuse(now, *order, v1::Refusal::NO_TIME);
  }
}

// Asks every host for a sign of life, which saves finding the silent ones one patience at a time.
void Orders::RollCall(Time now) {
  if (now - roll_call_at_ < 4 * rhythm_.patience) return;
  roll_call_at_ = now;
  for (Peer* peer : mesh_.peers()) {
    if (!peer->Is(wire::Hello::HOST) || !mesh_.Challenge(now, *peer)) continue;
    Watch(now, *peer);
  }
}

void Orders::Watch(Time now, Peer& peer) {
  const Time pulse_at = peer.pulser.PulseAt(rhythm_);
  const Time silent_at = SilentAt(peer);
  if (std::min(pulse_at, silent_at) == kNever) return;
  vigil_.WakeBy(pulse_at);
  vigil_.Watch(now, silent_at, rhythm_);
  if (!std::exchange(peer.watched, true)) watched_.push_back(peer.link);
}

void Orders::CheckLinks(Time now) {
  vigil_.BeginCheck(now, rhythm_);
  checking_.swap(watched_);
  watched_.clear();
  for (const LinkId link : checking_) {
    Peer* peer = mesh_.FindPeer(link);
    if (peer == nullptr) continue;
    peer->watched = false;
    if (now >= peer->pulser.PulseAt(rhythm_)) mesh_.SendBeat(now, *peer);
    if (vigil_.IsSilent(now, SilentAt(*peer))) FailOver(now, *peer, false);
    Watch(now, *peer);
  }
}

void Orders::OnWake(Time now) {
  while (Order* order = open_.FirstDue(now)) {
    // The gateway holds any baseline that came.
    order->answered ? Close(*order) : Refuse(now, *order, v1::Refusal::NO_TIME);
  }
  if (now >= vigil_.NextCheck()) CheckLinks(now);
}

}  // namespace tariff
