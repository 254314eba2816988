// How a MeshRole takes versions and their signatures from its peers, and passes them on.
#include <algorithm>
#include <tuple>
#include <utility>

#include "tariff/frame/kept.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/fleet_size.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// Another coordinator's signature comes with its own copy of the version, or with its next beat.
constexpr Duration kLongestDoubt = 500ms;
constexpr size_t kMostBytesInDoubt = 16 << 20;
constexpr size_t kMostLostTips = 4;
// Regions get a version from their own coordinators within a round trip of each other, and this much more.
constexpr Duration kOwnWay = 150ms;

// Hosts do not speak for the store, and routers' word must not reach it through a coordinator.
bool PassesVersions(wire::Hello::Kind from, wire::Hello::Kind to) {
  if (to == wire::Hello::HOST) return from == wire::Hello::MATCHER;
  return IsControl(to) ? from == wire::Hello::COORDINATOR : from != wire::Hello::HOST;
}

}  // namespace

void MeshRole::OnState(Time now, LinkId link, SnapshotPtr snapshot) {
  NoticeStop(now);
  Peer* peer = FindPeer(link);
  if (peer != nullptr && (peer->recalled_at != kNever ||
                          (peer->Is(wire::Hello::RELAY) && self_.kind() == wire::Hello::COORDINATOR))) {
    if (snapshot->state().slice() || (snapshot_ && snapshot->state().fleet() != self_.fleet()) ||
        (!WasReleased(*snapshot) && !signatures_.Verify(*snapshot, snapshot->signature()).ok())) {
      // The signer may have been trusted when a relay got the copy, or when an earlier version was released.
      if (peer->recalled_at == kNever ||
          (snapshot->version() < version() && AccountsFor(*snapshot_, *snapshot)))
        return;
      return Refuse(now, link, "no coordinator of this fleet vouches for the version that it handed back");
    }
    return OnHandedBack(now, snapshot);
  }
  // Only a host can live on a slice.
  if (peer == nullptr || !PassesVersions(peer->hello.kind(), self_.kind()) ||
      snapshot->state().slice() != (self_.kind() == wire::Hello::HOST)) {
    return Drop(now, link);
  }
  if (RefuseStranger(now, link, snapshot->state().fleet())) return;
  // Its sender no longer has signatures of the earlier one, so this waits in its place, and for no longer.
  if (const auto doubt = doubts_.find(link); doubt != doubts_.end()) {
    doubt->second.offer = std::move(snapshot);
    SendBeat(now, *peer);
    return SettleDoubts(now);
  }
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
  doubt.behind.emplace_back(
      [this, link, held = std::move(message)](Time then) mutable { OnMessage(then, link, std::move(held)); });
  if (doubt.bytes > kMostBytesInDoubt) return Drop(now, link);
  if (signature) SettleDoubts(now);
}

void MeshRole::WaitBehind(Time now, LinkId link, frame::Any frame) {
  Doubt& doubt = doubts_[link];
  const auto keep = [&]<class Frame>(Frame* given) {
    doubt.bytes += sizeof(frame::Kept<Frame>) + frame::Measure(*given).value_or(kMostBytesInDoubt);
    auto held = std::make_shared<frame::Kept<Frame>>(std::move(*given));
    doubt.behind.emplace_back(
        [this, link, held](Time then) { OnFrame(then, link, static_cast<Frame*>(held.get())); });
  };
  std::visit(keep, frame);
  if (doubt.bytes > kMostBytesInDoubt) Drop(now, link);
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
    for (const auto& deliver : settled.mapped().behind) deliver(now);
  }
}

void MeshRole::SweepDoubts(Time now) {
  SettleDoubts(now);
  const auto lapsed = [&](const auto& doubt) { return now - doubt.second.since >= kLongestDoubt; };
  for (auto found = std::ranges::find_if(doubts_, lapsed); found != doubts_.end();
       found = std::ranges::find_if(doubts_, lapsed))
    Refuse(now, found->first, std::string(signatures_.Check(*found->second.offer).message()));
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
  if (peer.IsControl()) beat.mutable_lost()->Add(lost_tips_.begin(), lost_tips_.end());
}

// Hosts' last changes that this node's version lacks go up to the coordinators, who can ask the store about
// them.
void MeshRole::CollectLostTips() {
  lost_tips_.clear();
  if (!snapshot_ || self_.kind() == wire::Hello::HOST || self_.kind() == wire::Hello::GATEWAY) return;
  const auto note = [&](const wire::LineageTip& held) {
    const auto is_same = [&](const wire::LineageTip& other) { return SameHistory(held, other); };
    if (!is_same(tip()) && lost_tips_.size() < kMostLostTips && std::ranges::none_of(lost_tips_, is_same) &&
        !Replaces(snapshot_->state(), held))
      lost_tips_.push_back(held);
  };
  for (const Peer* peer : peers_) {
    if (peer->Is(wire::Hello::HOST) && self_.kind() == wire::Hello::MATCHER) {
      wire::LineageTip held = peer->tip();
      held.set_version(Number(peer->version));
      note(held);
    } else if (peer->Is(wire::Hello::MATCHER) || peer->Is(wire::Hello::RELAY)) {
      std::ranges::for_each(peer->beat.lost(), note);
    }
  }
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
  const bool judges = self_.kind() != wire::Hello::COORDINATOR && self_.kind() != wire::Hello::HOST;
  // A neighbour may return with a restore that the store has lost, so it speaks for the store only if nobody
  // else does.
  const bool speaks_for_store =
      peer.IsControl() || std::ranges::none_of(coordinators_, [](const Peer* coordinator) {
        return coordinator->beat.reaches_control();
      });
  const bool declined =
      judges && snapshot->version() >= version() &&
      !(speaks_for_store ? Replaces(snapshot->state(), tip()) : AccountsFor(snapshot->state(), tip()));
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

void MeshRole::TradeSignatures(Time now, Peer& peer) {
  if (PassesVersions(peer.hello.kind(), self_.kind()) && signatures_.OnBeat(peer.beat)) {
    for (Peer* other : peers_) SendSignatures(now, *other);
  }
  SendSignatures(now, peer);
}

}  // namespace tariff
