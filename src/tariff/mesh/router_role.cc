#include "tariff/mesh/router_role.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/mesh/read_proof.h"
#include "tariff/policy/cap_times.h"

namespace tariff {
namespace {

constexpr Duration kReadRetry = FromMillis(300);
constexpr Duration kUplinkRetry = FromMillis(50);

bool Leads(Time now, const Peer& peer) {
  return !peer.Is(wire::Hello::HOST) && peer.beat.reaches_control() && peer.IsFresh(now);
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

float RouterRole::Ceiling(Time now) {
  const int64_t fleet_ms = cap_clock_.FleetMs(now);
  if (fleet_ms == 0) return ceiling_ = 0;
  std::optional<float> lowest;
  for (const Peer* peer : coordinators()) {
    // One that lacks the last change may not know that its cap was called off.
    if (peer->IsFresh(now) && peer->beat.fleet_ms() > 0 &&
        Number(peer->version) >= snapshot()->state().change().version())
      lowest = std::min(lowest.value_or(1), peer->beat.ceiling() > 0 ? peer->beat.ceiling() : 1);
  }
  if (lowest) {
    ceiling_ = *lowest < 1 ? *lowest : 0;
  } else if (now >= ceiling_at_ + kBeatPeriod) {
    ceiling_at_ = now;
    ceiling_ = OwnCeiling(fleet_ms, cap_clock_.absence());
  }
  return ceiling_;
}

float RouterRole::DepthCeiling(Time now) {
  const int64_t fleet_ms = cap_clock_.FleetMs(now);
  if (fleet_ms == 0 || cap_clock_.absence().regions().empty()) return 0;
  wire::Absence absence = cap_clock_.absence();
  absence.clear_least_ceiling();
  return OwnCeiling(fleet_ms, absence);
}

float RouterRole::OwnCeiling(int64_t fleet_ms, const wire::Absence& absence) const {
  wire::FleetTime time;
  time.set_reached_ms(fleet_ms);
  time.set_passed_ms(fleet_ms);
  return CeilingsForOverdueCaps(time, snapshot()->policy(), cap_clock_.WorkingLanes(),
                                absence)[self().region()];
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
    if (peer->IsFresh(now)) SendCopy(*peer, report);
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
  if (message.has_read_request())
    return Ask(
        now, {peer.link, message.read_request().id(), message.read_request().nonce().substr(0, kNonceBytes)});
  if (peer.Is(wire::Hello::HOST)) return;
  if (SubjectOf(message) != nullptr) SendToCoordinators(now, message);
  if (message.has_grant()) {
    for (const Peer* to : peers()) {
      if (to->Is(wire::Hello::MATCHER) && to->hello.name() == message.grant().matcher())
        SendCopy(*to, message);
    }
  }
  if (message.has_read_reply()) OnReadReply(now, message.read_reply());
}

void RouterRole::OnReadReply(Time now, const wire::ReadReply& reply) {
  if (served_.empty() || reply.id() != read_id_ || !snapshot()) return;
  if (Version{std::max(reply.version(), reply.proof().version())} > version()) return;
  if (reply.proof().fleet() != self().fleet() || !IsProven(network().notary(), nonces_->root(), reply))
    return;
  FinishRead(now, reply);
}

void RouterRole::Read(Time now) {
  // The answer to a read that is under way may be as old as the node's own version.
  waiting_.insert(waiting_.begin(), served_.begin(), served_.end());
  served_.clear();
  Ask(now, {.nonce = SecretFor(absl::StrCat("read ", ++own_reads_))});
}

void RouterRole::Ask(Time now, Asker asker) {
  // A link's latest question replaces its earlier ones, which bounds the list.
  std::erase_if(waiting_, [&](const Asker& other) {
    return other.link == asker.link || (other.link != LinkId{} && FindPeer(other.link) == nullptr);
  });
  waiting_.push_back(std::move(asker));
  if (served_.empty()) StartRead(now);
}

void RouterRole::StartRead(Time now) {
  served_ = std::exchange(waiting_, {});
  read_id_ = random_.Next();
  retry_at_ = served_.empty() ? kNever : now;
  if (served_.empty()) return;
  std::vector<std::string> nonces(served_.size());
  std::ranges::transform(served_, nonces.begin(), &Asker::nonce);
  nonces_.emplace(std::move(nonces));
  OnUplinkTick(now);
}

void RouterRole::OnUplinkTick(Time now) {
  if (now < retry_at_) return;
  const Peer* uplink = PickUplink(now);
  retry_at_ = now + (uplink != nullptr ? kReadRetry : kUplinkRetry);
  if (uplink == nullptr) return;
  wire::Message message;
  message.mutable_read_request()->set_id(read_id_);
  message.mutable_read_request()->set_nonce(nonces_->root());
  Send(*uplink, std::move(message));
}

void RouterRole::FinishRead(Time now, const wire::ReadReply& reply) {
  const MerkleTree nonces = *std::exchange(nonces_, std::nullopt);
  for (size_t leaf = 0; const Asker& asker : std::exchange(served_, {})) {
    MerkleTree::Path path = nonces.PathFrom(leaf++);
    if (asker.link == LinkId{}) {
      OnRead(now);
    } else if (Peer* peer = FindPeer(asker.link)) {
      // A host asks only once, and cannot use a reply whose version it lacks.
      Offer(*peer);
      wire::Message message;
      wire::ReadReply& passed = *message.mutable_read_reply() = reply;
      passed.set_id(asker.id);
      passed.set_version(Number(version()));
      path.MergeFrom(reply.proof().signature().path());
      *passed.mutable_proof()->mutable_signature()->mutable_path() = std::move(path);
      Send(*peer, std::move(message));
    }
  }
  StartRead(now);
}

}  // namespace tariff
