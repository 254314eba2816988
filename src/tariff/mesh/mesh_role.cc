#include "tariff/mesh/mesh_role.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/frame/messages.h"
#include "tariff/mesh/host_credential.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// A peer without a place is parked before it begins to back off, and remembered for longer than it ever does.
constexpr Duration kParkedAfter = 2000ms;
// Its address may have been meant for another node, so it dials again as often as one that backs off.
constexpr Duration kLongestParked = 5000ms;
constexpr Duration kPlacelessMemory = 10'000ms;

bool MayActAs(Credential::Kind credential, wire::Hello::Kind kind) {
  switch (kind) {
    case wire::Hello::HOST:
      return credential == Credential::Kind::kHost;
    case wire::Hello::MATCHER:
    case wire::Hello::GATEWAY:
      return credential == Credential::Kind::kRouter;
    case wire::Hello::COORDINATOR:
    case wire::Hello::RELAY:
      return credential == Credential::Kind::kCoordinator;
    default:
      return false;
  }
}

// Matchers keep hosts' names, and the control plane keeps routers'.
bool KeepsNameOf(wire::Hello::Kind self, const Peer& peer) {
  return IsControl(self) ? peer.credential.kind == Credential::Kind::kRouter : peer.Is(wire::Hello::HOST);
}

}  // namespace

std::string FleetName(uint64_t fleet) { return absl::StrCat("fleet ", absl::Hex(fleet, absl::kZeroPad16)); }

MeshRole::MeshRole(Network& network, wire::Hello self, uint64_t seed)
    : network_(network),
      self_(std::move(self)),
      secret_(network.notary() != nullptr ? network.notary()->Secret() : ""),
      signatures_(network.notary(), self_.kind()),
      dialer_(network, seed) {
  self_.set_protocol(kProtocol);
  self_.set_release(kRelease);
  if (secret_.empty()) secret_ = absl::StrCat(seed);
}

std::string MeshRole::SecretFor(std::string_view purpose) const { return Digest({purpose, secret_}); }

// Sweeps keep a node that runs from ever resting this long.
void MeshRole::NoticeStop(Time now) {
  if (std::exchange(ran_at_, now) < now - kDeadAfter) OnResume(now);
}

void MeshRole::OnOpen(Time now, LinkId link, const Credential& peer) {
  NoticeStop(now);
  if (peer.kind == Credential::Kind::kClient || peer.kind == Credential::Kind::kOperator ||
      peer.kind == Credential::Kind::kTeam) {
    callers_.emplace(link, peer);
    return;
  }
  Link& opened = *(links_[link] = std::make_unique<Link>());
  opened.peer.link = link;
  opened.peer.credential = peer;
  opened.peer.heard_at = now;
  opened.peer.address = dialer_.OnOpen(link).value_or("");
  greeting_.push_back(link);
  sweep_at_ = std::min(sweep_at_, now + kBeatPeriod);
  if (snapshot_ || !NeedsVersion(peer)) Greet(now, opened);
}

void MeshRole::Greet(Time now, Link& link) {
  link.greeted = true;
  wire::Message message;
  *message.mutable_hello() = self_;
  message.mutable_hello()->set_version(Number(version()));
  message.mutable_hello()->set_sent_us(Stamp(now));
  const std::string token = SecretFor(absl::StrCat("token ", static_cast<int>(link.peer.credential.kind)));
  message.mutable_hello()->set_token(std::hash<std::string>()(token));
  Send(link.peer, std::move(message));
  if (link.heard) Admit(now, link);
}

void MeshRole::OnClose(Time now, LinkId link) {
  NoticeStop(now);
  Forget(now, link);
}

void MeshRole::Drop(Time now, LinkId link) {
  network_.Close(link);
  Forget(now, link);
}

void MeshRole::Refuse(Time now, LinkId link, const std::string& why) {
  network_.Refuse(link, why);
  Forget(now, link);
}

bool MeshRole::RefuseStranger(Time now, LinkId link, uint64_t fleet) {
  if (fleet == 0 || self_.fleet() == 0 || fleet == self_.fleet()) return false;
  Refuse(now, link,
         absl::StrCat("it is in ", FleetName(fleet), ", and this node in ", FleetName(self_.fleet())));
  return true;
}

void MeshRole::Forget(Time now, LinkId link) {
  if (callers_.erase(link) > 0) return OnCallerGone(now, link);
  const auto node = links_.extract(link);
  dialer_.OnClose(now, link);
  std::erase(greeting_, link);
  doubts_.erase(link);
  if (!node || !node.mapped()->up) return;
  std::erase(peers_, &node.mapped()->peer);
  std::erase(coordinators_, &node.mapped()->peer);
  names_.Leave(node.mapped()->peer);
  OnPeerDown(now, node.mapped()->peer);
}

void MeshRole::OnFrame(Time now, LinkId link, frame::Any frame) {
  NoticeStop(now);
  if (frame::Call** call = std::get_if<frame::Call*>(&frame)) {
    const auto caller = callers_.find(link);
    return caller != callers_.end() ? OnCallerCall(now, link, caller->second, **call) : Drop(now, link);
  }
  const auto found = links_.find(link);
  if (found == links_.end()) return callers_.contains(link) ? Drop(now, link) : void();
  Link& from = *found->second;
  Peer& peer = from.peer;
  peer.heard_at = now;
  if (from.parked) return;
  if (!from.up) return Drop(now, link);
  if (!doubts_.empty() && doubts_.contains(link)) return WaitBehind(now, link, frame);

  if (frame::Work** work = std::get_if<frame::Work*>(&frame)) {
    ++peer.received;
    if (snapshot_) PipelineFor(**work);
    if (!IsUnheard(peer)) OnPeerWork(now, peer, **work);
  } else if (frame::Reply** reply = std::get_if<frame::Reply*>(&frame)) {
    peer.loss = network_.Loss(link);
    peer.clock.Observe(now, Stamp((*reply)->sent_at));
    // A host answers in its own name only.
    if (std::optional<frame::Answer>& answer = (*reply)->outcome.answer; answer && peer.Is(wire::Hello::HOST))
      answer->host = peer.hello.name();
    if (!IsUnheard(peer)) OnPeerReply(now, peer, **reply);
  } else if (frame::Cancel** cancel = std::get_if<frame::Cancel*>(&frame)) {
    if (!IsUnheard(peer)) OnPeerCancel(now, peer, **cancel);
  }
}

void MeshRole::OnCallerCall(Time now, LinkId link, const Credential& /*caller*/, frame::Call& /*call*/) {
  Drop(now, link);
}

void MeshRole::OnMessage(Time now, LinkId link, wire::Message&& message) {
  if (frame::AsFrame(message, [&](frame::Any frame) { OnFrame(now, link, frame); })) return;
  NoticeStop(now);
  const auto found = links_.find(link);
  if (found == links_.end()) {
    const auto caller = callers_.find(link);
    // A copy, because the role may drop the link.
    if (caller != callers_.end()) OnCallerMessage(now, link, Credential(caller->second), std::move(message));
    return;
  }
  Link& from = *found->second;
  Peer& peer = from.peer;
  peer.heard_at = now;
  if (from.parked) return;
  // An empty message keeps a link open while its hello has to wait. The end that waits answers it.
  if (message.body_case() == wire::Message::BODY_NOT_SET) {
    if (from.greeted && !from.heard) Send(peer, {});
    return;
  }
  if (from.up ? message.has_hello() : from.heard || !message.has_hello()) return Drop(now, link);
  if (!from.up) return OnHello(now, from, std::move(*message.mutable_hello()));
  if (doubts_.contains(link)) return WaitBehind(now, link, std::move(message));

  if (message.has_read_request() && peer.IsControl() && self_.kind() != wire::Hello::COORDINATOR) {
    if (snapshot_ && !snapshot_->state().slice()) network_.SendState(link, signatures_.Signed(snapshot_));
    return;
  }
  if (message.has_beat()) {
    peer.loss = network_.Loss(link);
    peer.beat = message.beat();
    OnBeat(now, peer);
  }
  if (IsUnheard(peer) ? !message.has_read_request() : IsInAnothersName(now, peer, message)) return;
  OnPeerMessage(now, peer, std::move(message));
}

// A router passes on only what a neighbour says of itself.
bool MeshRole::IsInAnothersName(Time now, const Peer& peer, const wire::Message& message) const {
  const std::string* subject = SubjectOf(message);
  if (subject == nullptr || peer.IsControl()) return false;
  if (!IsControl(self_.kind())) return *subject != peer.hello.name() || *subject == self_.name();
  return *subject != peer.hello.name() && names_.SpeaksForItself(now, *subject);
}

void MeshRole::OnHello(Time now, Link& link, wire::Hello&& hello) {
  Peer& peer = link.peer;
  peer.hello = std::move(hello);
  peer.version = peer.offered = Version{peer.hello.version()};
  peer.clock.Observe(now, peer.hello.sent_us());
  link.heard = true;
  if (link.greeted) Admit(now, link);
}

void MeshRole::Admit(Time now, Link& link) {
  Peer& peer = link.peer;
  if (peer.hello.protocol() != kProtocol) {
    return Refuse(now, peer.link,
                  absl::StrCat("it speaks protocol ", peer.hello.protocol(), ", and this node ", kProtocol,
                               "; the changelog says how to upgrade"));
  }
  if (peer.hello.release() < kOldestRelease)
    return Refuse(now, peer.link, "it is older than release 0.6.0; upgrade the whole fleet to 0.6.0 first");
  if (RefuseStranger(now, peer.link, peer.hello.fleet())) return;
  if (peer.Is(wire::Hello::HOST) && !Covers(peer.credential, peer.hello))
    return Refuse(now, peer.link, "its certificate is for " + peer.credential.name);
  if (!MayActAs(peer.credential.kind, peer.hello.kind())) return Drop(now, peer.link);
  link.parked = HasNoPlaceFor(peer.hello) && KeepsComing(now, peer.hello.name());
  link.parked_at = now;
  if (link.parked) return;
  if (!OnPeerUp(now, peer)) return Drop(now, peer.link);
  link.up = true;
  peer.heard_at = now;
  std::erase(greeting_, peer.link);
  peers_.push_back(&peer);
  if (KeepsNameOf(self_.kind(), peer)) names_.Enter(peer);
  if (self_.kind() == wire::Hello::COORDINATOR ? peer.Is(wire::Hello::COORDINATOR) : peer.IsControl())
    coordinators_.push_back(&peer);
  Offer(peer);
  SendBeat(now, peer);
}

bool MeshRole::KeepsComing(Time now, const std::string& name) {
  auto& [first, last] = placeless_.try_emplace(name, now, now).first->second;
  last = now;
  return now - first >= kParkedAfter;
}

std::vector<LinkId> MeshRole::SweepGreetings(Time now) {
  absl::erase_if(placeless_, [&](const auto& entry) { return now - entry.second.second > kPlacelessMemory; });
  std::vector<LinkId> dead;
  for (const LinkId link : greeting_) {
    const Link& waiting = *links_[link];
    if (now - waiting.peer.heard_at > kDeadAfter ||
        (waiting.parked && now - waiting.parked_at > kLongestParked)) {
      dead.push_back(link);
    } else if (waiting.parked || (!waiting.greeted && now - waiting.peer.heard_at > kDeadAfter / 2)) {
      Send(waiting.peer, {});
    }
  }
  return dead;
}

void MeshRole::CollectBasics(MetricSink& sink, size_t open_requests) const {
  sink.Gauge("tariff_version", "The version that this node has applied.",
             static_cast<double>(Number(version())));
  sink.Gauge("tariff_serving", "1 while this node takes work.", Serving() ? 1 : 0);
  sink.Gauge("tariff_open_requests", "Requests in flight at this node.", static_cast<double>(open_requests));
  sink.Gauge("tariff_links", "Links to other nodes.", static_cast<double>(peers_.size()));
}

void MeshRole::SendReply(Time now, Peer& peer, frame::Reply& reply) {
  reply.received = peer.received;
  reply.sent_at = now;
  peer.pulser.Spoke(now);
  network_.SendFrame(peer.link, &reply);
  if (self_.kind() == wire::Hello::HOST) BeatAlong(now, peer);
}

void MeshRole::SendCancel(LinkId link, const frame::Work& work) {
  const frame::Cancel cancel{work.attempt.id, work.attempt.key};
  network_.SendFrame(link, &cancel);
}

void MeshRole::KeepLinks(Time now, const std::vector<std::string>& addresses) {
  for (const LinkId unwanted : dialer_.Want(now, addresses)) Drop(now, unwanted);
}

Peer* MeshRole::FindPeer(LinkId link) {
  const auto found = links_.find(link);
  return found != links_.end() && found->second->up ? &found->second->peer : nullptr;
}

void MeshRole::OnCallerMessage(Time now, LinkId link, const Credential& /*caller*/,
                               wire::Message&& /*message*/) {
  Drop(now, link);
}

void MeshRole::OnCallerGone(Time /*now*/, LinkId /*link*/) {}

Time MeshRole::NextWake() const {
  return std::min(
      {sweep_at_, waiting_beats_.empty() ? kNever : next_beats_at_, dialer_.NextWake(), NextTick()});
}

void MeshRole::OnWake(Time now) {
  NoticeStop(now);
  // A host sweeps early, to save waking for it.
  if (now + (self_.kind() == wire::Hello::HOST ? kBeatPeriod : Duration{}) >= sweep_at_) Sweep(now);
  SendWaitingBeats(now);
  dialer_.OnWake(now);
  if (now >= NextTick()) OnTick(now);
}

}  // namespace tariff
