#include "tariff/mesh/mesh_role.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/mesh/host_credential.h"
#include "tariff/policy/digest.h"
#include "tariff/policy/fleet_size.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// Requests notice silence far sooner. Beats are for idle links, and hosts are many, so theirs are rare.
constexpr Duration kHostBeatPeriod = 500ms;
// A peer without a place is parked before it begins to back off, and remembered for longer than it ever does.
constexpr Duration kParkedAfter = 2000ms;
// Its address may have been meant for another node, so it dials again as often as one that backs off.
constexpr Duration kLongestParked = 5000ms;
constexpr Duration kPlacelessMemory = 10'000ms;
// Another coordinator's signature comes with its own copy of the version, or with its next beat.
constexpr Duration kLongestDoubt = 500ms;
constexpr size_t kMostBytesInDoubt = 16 << 20;
// Each takes a write, so this is about 3 ms, the shortest pulse, and a fifth of the thread's time.
constexpr int kBeatsAtOnce = 128;
constexpr Duration kBeatsApart = 16ms;
constexpr Duration kLongestPeriod = 60'000ms;
// Regions get a version from their own coordinators within a round trip of each other, and this much more.
constexpr Duration kOwnWay = 150ms;
// Further signatures are for a version that must outlive its signer. Most plans are replaced before this.
constexpr Duration kLastingVersion = 1000ms;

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

bool IsControl(wire::Hello::Kind kind) {
  return kind == wire::Hello::COORDINATOR || kind == wire::Hello::RELAY;
}

// Hosts do not speak for the store, and routers' word must not reach it through a coordinator.
bool PassesVersions(wire::Hello::Kind from, wire::Hello::Kind to) {
  if (to == wire::Hello::HOST) return from == wire::Hello::MATCHER;
  return IsControl(to) ? from == wire::Hello::COORDINATOR : from != wire::Hello::HOST;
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

void MeshRole::OnMessage(Time now, LinkId link, wire::Message&& message) {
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

  if (message.has_read_request() && peer.Is(wire::Hello::COORDINATOR) &&
      self_.kind() != wire::Hello::COORDINATOR) {
    if (snapshot_ && !snapshot_->state().slice()) network_.SendState(link, signatures_.Signed(snapshot_));
    return;
  }
  if (message.has_work()) ++peer.received;
  if (message.has_work() && snapshot_) PipelineFor(*message.mutable_work());
  if (message.has_reply() || message.has_beat()) peer.loss = network_.Loss(link);
  if (message.has_reply()) peer.clock.Observe(now, message.reply().sent_us());
  // A host answers in its own name only.
  if (peer.Is(wire::Hello::HOST) && message.reply().has_answer())
    message.mutable_reply()->mutable_answer()->set_host(peer.hello.name());
  if (message.has_beat()) {
    peer.beat = message.beat();
    OnBeat(now, peer);
  }
  if (peer.namesake ? !message.has_read_request() : IsInAnothersName(now, peer, message)) return;
  OnPeerMessage(now, peer, std::move(message));
}

// A router passes on only what a neighbour says of itself.
bool MeshRole::IsInAnothersName(Time now, const Peer& peer, const wire::Message& message) const {
  const std::string* subject = SubjectOf(message);
  if (subject == nullptr || peer.IsControl()) return false;
  if (!IsControl(self_.kind())) return *subject != peer.hello.name() || *subject == self_.name();
  return *subject != peer.hello.name() && names_.SpeaksForItself(now, *subject);
}

void MeshRole::OnBeat(Time now, Peer& peer) {
  NoteTip(peer.beat);
  peer.serving = peer.beat.serving();
  if (!peer.beat.scorers().empty()) *peer.hello.mutable_scorers() = peer.beat.scorers();
  peer.gathering = peer.beat.cell().gathering() && peer.beat.cell().capacity() > 0;
  peer.version = Version{peer.beat.version()};
  peer.offered = std::max(peer.offered, peer.version);
  peer.clock.Observe(now, peer.beat.sent_us());
  if (peer.beat.has_echo_us()) peer.clock.OnEcho(now, peer.beat.echo_us());
  if (const Duration wish = std::chrono::milliseconds(peer.beat.period_ms()); wish > Duration::zero())
    peer.beat_period = std::clamp(wish, peer.wished_period, kLongestPeriod);
  if (wide_ && !peer.Is(wire::Hello::HOST)) OfferLater(now, peer);
  // A host is awake now anyway, and its matcher reads all its hosts' answers in a few turns.
  const bool due =
      self_.kind() == wire::Hello::HOST && !peer.pulser.owes() && now - peer.beat_at > kHostBeatPeriod / 2;
  const bool sends_work =
      self_.kind() == wire::Hello::GATEWAY ? peer.Is(wire::Hello::MATCHER) : peer.Is(wire::Hello::HOST);
  const bool asks = sends_work && peer.beat.has_echo_us() && peer.clock.standing().in_doubt();
  if (peer.beat.urgent() || due || asks) SendBeat(now, peer, asks);
  if (PassesVersions(peer.hello.kind(), self_.kind()) && signatures_.OnBeat(peer.beat)) {
    for (Peer* other : peers_) SendSignatures(now, *other);
  }
  SendSignatures(now, peer);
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

void MeshRole::OnState(Time now, LinkId link, SnapshotPtr snapshot) {
  NoticeStop(now);
  Peer* peer = FindPeer(link);
  if (peer != nullptr && peer->recalled_at != kNever) {
    if (snapshot->state().slice() || (snapshot_ && snapshot->state().fleet() != self_.fleet()) ||
        !signatures_.Verify(*snapshot, snapshot->signature()).ok())
      return Refuse(now, link, "no coordinator of this fleet vouches for the version that it handed back");
    return OnHandedBack(now, snapshot->With({}));
  }
  // Only a host can live on a slice.
  if (peer == nullptr || !PassesVersions(peer->hello.kind(), self_.kind()) ||
      snapshot->state().slice() != (self_.kind() == wire::Hello::HOST)) {
    return Drop(now, link);
  }
  if (RefuseStranger(now, link, snapshot->state().fleet())) return;
  // Its sender no longer has signatures of the earlier one.
  if (const auto doubt = doubts_.find(link); doubt != doubts_.end())
    return Refuse(now, link, std::string(signatures_.Check(*doubt->second.offer).message()));
  peer->heard_at = now;
  if (const absl::Status vouched = signatures_.Check(*snapshot); !vouched.ok()) {
    // What follows on the link counts on this version, so the link cannot go on without it.
    if (!signatures_.MayWait(*snapshot)) return Refuse(now, link, std::string(vouched.message()));
    doubts_[link] = {std::move(snapshot), now};
    return SendBeat(now, *peer);
  }
  TakeState(now, *peer, std::move(snapshot));
  SettleDoubts(now);
}

void MeshRole::Recall(Time now, Peer& router) {
  router.recalled_at = now;
  wire::Message message;
  message.mutable_read_request();
  Send(router, std::move(message));
}

void MeshRole::WaitBehind(Time now, LinkId link, wire::Message&& message) {
  Doubt& doubt = doubts_[link];
  if (message.beat().has_signature()) doubt.offer = doubt.offer->With(message.beat().signature());
  const bool signature = message.beat().has_signature();
  doubt.bytes += message.SpaceUsedLong();
  doubt.behind.push_back(std::move(message));
  if (doubt.bytes > kMostBytesInDoubt) return Drop(now, link);
  if (signature) SettleDoubts(now);
}

void MeshRole::SettleDoubts(Time now) {
  const auto passes = [&](const Doubt& doubt) { return signatures_.Check(*doubt.offer).ok(); };
  // A sender that hears of a later version here signs only that one, so its offer is dropped unused.
  const auto ends = [&](const auto& doubt) {
    return doubt.second.offer->version() < version() || passes(doubt.second);
  };
  for (auto found = std::ranges::find_if(doubts_, ends); found != doubts_.end();
       found = std::ranges::find_if(doubts_, ends)) {
    const auto settled = doubts_.extract(found);
    if (passes(settled.mapped())) TakeState(now, *FindPeer(settled.key()), std::move(settled.mapped().offer));
    for (wire::Message& message : settled.mapped().behind) OnMessage(now, settled.key(), std::move(message));
  }
}

void MeshRole::NoteTip(const wire::Beat& beat) {
  const uint64_t described = beat.tip().version();
  if (self_.kind() == wire::Hello::HOST && described > tip().version() && Version{described} <= version())
    *self_.mutable_tip() = beat.tip();
}

void MeshRole::FillTip(const Peer& peer, wire::Beat& beat) const {
  const auto is_news = [&] {
    return tip().change() != peer.tip().change() && !DivergesFrom(*snapshot_, peer.tip());
  };
  if (snapshot_ && (self_.kind() == wire::Hello::HOST || (peer.Is(wire::Hello::HOST) && is_news())))
    *beat.mutable_tip() = tip();
}

void MeshRole::TakeState(Time now, Peer& peer, SnapshotPtr snapshot) {
  peer.offered = std::max(peer.offered, snapshot->version());
  peer.hello.set_fleet(snapshot->state().fleet());
  peer.signatures.Add(snapshot->version(), snapshot->signature());
  if (snapshot->version() == version() && signatures_.Keep(snapshot->signature())) {
    for (Peer* other : peers_) SendSignatures(now, *other);
  }
  // A store that has lost versions counts on without their changes. Coordinators weigh that themselves, and
  // matchers do so for their hosts.
  const bool declined = self_.kind() != wire::Hello::COORDINATOR && self_.kind() != wire::Hello::HOST &&
                        DivergesFrom(*snapshot, tip());
  // That peer's work follows it, though another has brought a newer one.
  if (declined || snapshot->version() < version())
    layouts_.Remember(snapshot->pipelines(), snapshot_->pipelines());
  if (!declined) OnPeerState(now, std::move(snapshot));
}

void MeshRole::Adopt(Time now, SnapshotPtr snapshot) {
  if (!snapshot || snapshot->version() <= version()) return;
  if (snapshot_ && snapshot->state().fleet() != self_.fleet()) return;
  if (!snapshot_) {
    self_.set_fleet(snapshot->state().fleet());
    for (size_t place = 0; place < peers_.size();) {
      if (!RefuseStranger(now, peers_[place]->link, peers_[place]->hello.fleet())) ++place;
    }
  }
  if (snapshot_) layouts_.Remember(snapshot_->pipelines(), snapshot->pipelines());
  snapshot_ = std::move(snapshot);
  if (!snapshot_->state().slice()) *self_.mutable_tip() = TipOf(snapshot_->state());
  adopted_at_ = now;
  wide_ = IsWide(snapshot_->policy());
  signatures_.Adopt(snapshot_);
  OnVersion(now);
  OfferVersion();
  for (const LinkId id : std::vector(greeting_)) {
    const auto found = links_.find(id);
    if (found == links_.end()) continue;
    Link& link = *found->second;
    if (!link.greeted) {
      Greet(now, link);
    } else if (link.parked && !HasNoPlaceFor(link.peer.hello)) {
      Drop(now, id);
    }
  }
}

void MeshRole::OfferVersion() {
  for (Peer* peer : peers_) {
    if (peer->offered >= version()) continue;
    if (!CanWait(*peer)) Offer(*peer);
    if (peer->skipped <= peer->offered)
      std::tie(peer->skipped, peer->skipped_at) = std::pair(version(), adopted_at_);
  }
}

void MeshRole::OfferLater(Time now, Peer& peer) {
  if (peer.offered >= version()) return;
  if (peer.skipped <= peer.offered)
    std::tie(peer.skipped, peer.skipped_at) = std::pair(version(), adopted_at_);
  if (!CanWait(peer) || now >= peer.skipped_at + peer.round_trip() + kOwnWay) Offer(peer);
}

void MeshRole::CollectBasics(MetricSink& sink, size_t open_requests) const {
  sink.Gauge("tariff_version", "The version that this node has applied.",
             static_cast<double>(Number(version())));
  sink.Gauge("tariff_serving", "1 while this node takes work.", Serving() ? 1 : 0);
  sink.Gauge("tariff_open_requests", "Requests in flight at this node.", static_cast<double>(open_requests));
  sink.Gauge("tariff_links", "Links to other nodes.", static_cast<double>(peers_.size()));
}

SnapshotPtr MeshRole::StateFor(const Peer& peer) const {
  return peer.Is(wire::Hello::HOST) ? nullptr : snapshot_;
}

void MeshRole::Offer(Peer& peer) {
  if (peer.offered >= version() || !PassesVersions(self_.kind(), peer.hello.kind())) return;
  const SnapshotPtr state = StateFor(peer);
  if (!state || state->version() <= peer.offered) return;
  const SnapshotPtr sent = peer.Is(wire::Hello::COORDINATOR) ? state : signatures_.Signed(state);
  network_.SendState(peer.link, sent);
  peer.offered = sent->version();
  peer.signatures.Add(sent->version(), sent->signature());
}

// A coordinator that has restarted may be unable to release a version that routers have had for long.
SnapshotPtr MeshRole::SharedWith(const Peer& peer) const {
  if (!PassesVersions(self_.kind(), peer.hello.kind())) return nullptr;
  SnapshotPtr state = !peer.Is(wire::Hello::HOST) && peer.offered == version() ? snapshot_ : StateFor(peer);
  return state && state->version() == peer.offered ? state : nullptr;
}

void MeshRole::SendSignatures(Time now, Peer& peer) {
  if (!peer.beat.has_signer_issued() || peer.beat.signer_issued() != 0) return;
  const SnapshotPtr state = SharedWith(peer);
  if (!state) return;
  while (std::optional<wire::Signature> another = signatures_.Another(state, peer.signatures))
    SendBeat(now, peer, /*urgent=*/false, std::move(another));
}

void MeshRole::SendBeat(Time now, Peer& peer, bool urgent) {
  const bool lasts = !wide_ || now >= adopted_at_ + kLastingVersion;
  const SnapshotPtr state = lasts && peer.beat.has_signer_issued() ? SharedWith(peer) : nullptr;
  SendBeat(now, peer, urgent, state ? signatures_.Another(state, peer.signatures) : std::nullopt);
}

void MeshRole::SendBeat(Time now, Peer& peer, bool urgent, std::optional<wire::Signature> signature) {
  wire::Message message;
  wire::Beat& beat = *message.mutable_beat();
  beat.set_version(Number(version()));
  beat.set_sent_us(Stamp(now));
  if (const std::optional<int64_t> echo = peer.clock.Echo(now)) beat.set_echo_us(*echo);
  beat.set_received(peer.received);
  beat.set_serving(Serving());
  beat.set_urgent(urgent);
  if (self_.kind() != wire::Hello::HOST && !peer.Is(wire::Hello::HOST)) {
    if (snapshot_)
      signatures_.FillBeat(peer.beat, peer.version == version() ? snapshot_ : StateFor(peer), beat);
    beat.set_period_ms(static_cast<uint32_t>(Millis(peer.wished_period)));
  }
  if (signature) *beat.mutable_signature() = *std::move(signature);
  if (doubts_.contains(peer.link)) beat.set_signer_issued(0);
  FillTip(peer, beat);
  FillBeat(now, peer, beat);
  peer.beat_at = now;
  peer.beat_waits = false;
  peer.pulser.Spoke(now);
  Send(peer, std::move(message));
}

void MeshRole::SendBeatSoon(Time now, Peer& peer) {
  if (!std::exchange(peer.beat_waits, true)) waiting_beats_.push_back(peer.link);
  SendWaitingBeats(now);
}

void MeshRole::SendWaitingBeats(Time now) {
  if (now >= next_beats_at_ && !waiting_beats_.empty()) {
    next_beats_at_ = now + kBeatsApart;
    // However many links there are, each can have its beat within a period.
    beats_left_ =
        std::max(kBeatsAtOnce, static_cast<int>(std::ssize(peers_) * kBeatsApart / kBeatPeriod) + 1);
  }
  for (; beats_left_ > 0 && !waiting_beats_.empty(); waiting_beats_.pop_front()) {
    Peer* peer = FindPeer(waiting_beats_.front());
    if (peer == nullptr || !peer->beat_waits) continue;
    --beats_left_;
    SendBeat(now, *peer);
  }
}

void MeshRole::SendReply(Time now, Peer& peer, wire::Message&& message) {
  message.mutable_reply()->set_received(peer.received);
  message.mutable_reply()->set_sent_us(Stamp(now));
  peer.pulser.Spoke(now);
  Send(peer, std::move(message));
  if (self_.kind() == wire::Hello::HOST) BeatAlong(now, peer);
}

void MeshRole::BeatAlong(Time now, Peer& peer) {
  Offer(peer);
  if (now - peer.beat_at > kHostBeatPeriod * 2 / 3) SendBeat(now, peer);
}

void MeshRole::SendCancel(LinkId link, const wire::Work& work) {
  wire::Message message;
  message.mutable_cancel()->set_id(work.id());
  message.mutable_cancel()->set_key(work.key());
  network_.Send(link, std::move(message));
}

void MeshRole::SendBeats(Time now) {
  for (Peer* peer : peers_) peer->Is(wire::Hello::GATEWAY) ? SendBeatSoon(now, *peer) : SendBeat(now, *peer);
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

void MeshRole::Sweep(Time now) {
  const bool is_host = self_.kind() == wire::Hello::HOST;
  swept_at_ = now;
  sweep_at_ = now + (is_host ? kHostBeatPeriod : kBeatPeriod);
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
  int asked = 0;
  for (Peer* peer : peers_) {
    if (now - peer->heard_at > DeadAfter(peer->beat_period)) {
      dead.push_back(peer->link);
    } else if (peer->beat_period > kBeatPeriod && asked < kBeatsAtOnce && ReliesOn(now, *peer)) {
      ++asked;
      SendBeat(now, *peer, /*urgent=*/true);
    } else {
      SweepLink(now, *peer);
    }
  }
  for (const LinkId link : dead) Drop(now, link);
  for (Peer* peer : names_.Probe(now)) SendBeat(now, *peer, /*urgent=*/true);
  for (const LinkId link : names_.TakeOusted())
    Refuse(now, link, "an earlier process in its name answers again");
  SettleDoubts(now);
  const auto lapsed = [&](const auto& doubt) { return now - doubt.second.since >= kLongestDoubt; };
  for (auto found = std::ranges::find_if(doubts_, lapsed); found != doubts_.end();
       found = std::ranges::find_if(doubts_, lapsed))
    Refuse(now, found->first, std::string(signatures_.Check(*found->second.offer).message()));
}

void MeshRole::SweepLink(Time now, Peer& peer) {
  const Duration quiet = now - peer.beat_at;
  if (self_.kind() == wire::Hello::HOST) {
    if (quiet > kHostBeatPeriod + kBeatPeriod / 2) SendBeat(now, peer);
  } else if (peer.Is(wire::Hello::HOST)) {
    if (quiet <= kHostBeatPeriod - kBeatPeriod / 2) return;
    Offer(peer);
    SendBeat(now, peer);
  } else {
    const Duration wish =
        peer.beat.period_ms() > 0 ? std::min(WishedPeriod(now, peer), kLongestPeriod) : kBeatPeriod;
    // The period falls only with the answer, which shows that the peer has heard.
    if (wish < std::exchange(peer.wished_period, wish)) return SendBeat(now, peer, /*urgent=*/true);
    // The next sweep would be too late.
    if (quiet + kBeatPeriod * 9 / 10 > peer.beat_period || peer.beat_period == kBeatPeriod ||
        wish > peer.beat_period)
      SendBeatSoon(now, peer);
    peer.beat_period = std::max(peer.beat_period, wish);
  }
}

}  // namespace tariff
