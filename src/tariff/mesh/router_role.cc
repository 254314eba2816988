#include "tariff/mesh/router_role.h"

#include <algorithm>

namespace tariff {
namespace {

constexpr Duration kFresh = FromMillis(600);
constexpr Duration kReadRetry = FromMillis(300);
constexpr Duration kUplinkRetry = FromMillis(50);

bool IsFresh(Time now, const Peer& peer) { return now - peer.heard_at < kFresh; }

bool Leads(Time now, const Peer& peer) {
  return !peer.Is(wire::Hello::HOST) && peer.beat.reaches_control() && IsFresh(now, peer);
}

}  // namespace

RouterRole::RouterRole(Network& network, wire::Hello self, uint64_t seed)
    : MeshRole(network, std::move(self), seed), random_(Random::Mix(seed)), turn_(random_.Next()) {}

bool RouterRole::ReachesControl(Time now) const {
  return std::ranges::any_of(coordinators(), [&](const Peer* peer) { return Leads(now, *peer); });
}

Peer* RouterRole::PickUplink(Time now) {
  std::vector<Peer*> choices;
  for (Peer* peer : ReachesControl(now) ? coordinators() : peers()) {
    if (Leads(now, *peer)) choices.push_back(peer);
  }
  return choices.empty() ? nullptr : choices[turn_++ % choices.size()];
}

bool RouterRole::IsApart(Time now) const {
  return std::ranges::none_of(coordinators(),
                              [&](const Peer* peer) { return Leads(now, *peer) && !peer->beat.apart(); });
}

Peer* RouterRole::PickAbroad(Time now) {
  if (!snapshot()) return nullptr;
  std::vector<Peer*> choices;
  for (Peer* peer : peers()) {
    if (!peer->IsControl() && Leads(now, *peer) && peer->hello.region() != self().region())
      choices.push_back(peer);
  }
  return choices.empty() ? nullptr : choices[turn_++ % choices.size()];
}

void RouterRole::SendToCoordinators(Time now, const wire::Message& report) {
  for (const Peer* peer : coordinators()) {
    if (IsFresh(now, *peer)) SendCopy(*peer, report);
  }
}

void RouterRole::Identify(wire::Message& report) {
  const auto identify = [&](auto& body) {
    body.set_mark(snapshot() ? snapshot()->state().mark() : 0);
    *body.mutable_tip() = tip();
  };
  report.has_cell_report() ? identify(*report.mutable_cell_report())
                           : identify(*report.mutable_gateway_report());
}

void RouterRole::Report(Time now, wire::Message& report) {
  Identify(report);
  SendUp(now, report);
}

void RouterRole::SendUp(Time now, const wire::Message& message) {
  SendToCoordinators(now, message);
  if (ReachesControl(now) && !IsApart(now)) return;
  if (const Peer* neighbour = ReachesControl(now) ? PickAbroad(now) : PickUplink(now))
    SendCopy(*neighbour, message);
}

void RouterRole::OnUplinkMessage(Time now, Peer& peer, const wire::Message& message) {
  if (message.has_read_request()) return Ask(now, {peer.link, message.read_request().id()});
  if (peer.Is(wire::Hello::HOST)) return;
  if (message.has_cell_report() || message.has_gateway_report() || message.has_holding())
    SendToCoordinators(now, message);
  if (message.has_grant()) {
    for (const Peer* to : peers()) {
      if (to->Is(wire::Hello::MATCHER) && to->hello.name() == message.grant().matcher())
        SendCopy(*to, message);
    }
  }
  if (message.has_read_reply() && !served_.empty() && message.read_reply().id() == read_id_ && snapshot() &&
      Version{message.read_reply().version()} <= version()) {
    message.read_reply().partial() ? OnPartialRead(now) : FinishRead(now);
  }
}

void RouterRole::Read(Time now) {
  // The answer to a read that is under way may be as old as the node's own version.
  waiting_.insert(waiting_.begin(), served_.begin(), served_.end());
  served_.clear();
  Ask(now, {});
}

void RouterRole::Ask(Time now, Asker asker) {
  // A link's latest question replaces its earlier ones, which bounds the list.
  std::erase_if(waiting_, [&](const Asker& other) {
    return other.link == asker.link || (other.link != LinkId{} && FindPeer(other.link) == nullptr);
  });
  waiting_.push_back(asker);
  if (served_.empty()) StartRead(now);
}

void RouterRole::StartRead(Time now) {
  served_ = std::exchange(waiting_, {});
  read_id_ = random_.Next();
  retry_at_ = served_.empty() ? kNever : now;
  OnUplinkTick(now);
}

void RouterRole::OnUplinkTick(Time now) {
  if (now < retry_at_) return;
  const Peer* uplink = PickUplink(now);
  // A coordinator that has caught up may at least give a partial read.
  for (const Peer* peer : coordinators()) {
    if (uplink == nullptr && peer->beat.vouches() && IsFresh(now, *peer)) uplink = peer;
  }
  retry_at_ = now + (uplink != nullptr ? kReadRetry : kUplinkRetry);
  if (uplink == nullptr) return;
  wire::Message message;
  message.mutable_read_request()->set_id(read_id_);
  Send(*uplink, std::move(message));
}

void RouterRole::FinishRead(Time now, bool partial) {
  for (const Asker& asker : std::exchange(served_, {})) {
    if (asker.link == LinkId{}) {
      OnRead(now);
    } else if (Peer* peer = FindPeer(asker.link)) {
      // A host asks only once, and cannot use a reply whose version it lacks.
      Offer(*peer);
      wire::Message message;
      message.mutable_read_reply()->set_id(asker.id);
      message.mutable_read_reply()->set_version(Number(version()));
      message.mutable_read_reply()->set_partial(partial);
      Send(*peer, std::move(message));
    }
  }
  StartRead(now);
}

}  // namespace tariff
