#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/dialer.h"
#include "tariff/mesh/layouts.h"
#include "tariff/mesh/link_map.h"
#include "tariff/mesh/name_claims.h"
#include "tariff/mesh/signatures.h"
#include "tariff/mesh/upstream.h"

namespace tariff {

inline constexpr uint32_t kProtocol = 3;
// As in `Hello`. An older node would drop settings that it cannot read, such as a budget in kilowatts.
inline constexpr uint32_t kRelease = 7;
inline constexpr uint32_t kOldestRelease = 6;

// A fleet's identity, as messages show it.
std::string FleetName(uint64_t fleet);

inline bool IsControl(wire::Hello::Kind kind) {
  return kind == wire::Hello::COORDINATOR || kind == wire::Hello::RELAY;
}

// A node at the other end of a link, once it has said hello.
struct Peer : Upstream {
  Credential credential;
  wire::Hello hello;
  wire::Beat beat;  // its latest
  // The address that was dialled; empty if the peer dialled.
  std::string address;
  // What it says it has applied, and the newest that it has or has been sent.
  Version version{};
  Version offered{};
  // The first version above `offered` that it was left to get elsewhere, and when.
  Version skipped{};
  Time skipped_at;
  Time beat_at;  // when it was last sent a beat
  // What that beat wished for, and whether another waits for its turn.
  Duration wished_period = kBeatPeriod;
  bool beat_waits = false;
  // Another process holds its name here. It is sent versions and may read, but the role hears nothing else of
  // it.
  bool namesake = false;
  // The newest that a host had from which this one took its name. It is not heard until it has that too.
  Version inherited{};
  // Work read from it, and the first answers that it is owed.
  uint64_t received = 0;
  Pulser pulser;
  Signatures::Crossed signatures;
  // When it was asked to hand its version back.
  Time recalled_at = kNever;

  bool Is(wire::Hello::Kind kind) const { return hello.kind() == kind; }
  // Of a host: the latest that it has stated.
  const wire::LineageTip& tip() const { return beat.has_tip() ? beat.tip() : hello.tip(); }
  // Beats and reports each come at least twice a second over a link that reports depend on.
  bool IsFresh(Time now) const { return now - heard_at < FromMillis(600); }
  bool IsControl() const { return tariff::IsControl(hello.kind()); }
};

// What every node does with its links: hello, beats, closing silent links, dialling again, and passing
// versions from the newer end to the older before any work. The node's own version only rises, and each
// descends from the one before unless a restore or a refill has told of the loss. Its first version makes it
// part of a fleet for good, and it keeps no link to a node of another.
class MeshRole : public virtual Role {
 public:
  void OnOpen(Time now, LinkId link, const Credential& peer) final;
  void OnClose(Time now, LinkId link) final;
  void OnMessage(Time now, LinkId link, wire::Message&& message) final;
  void OnFrame(Time now, LinkId link, frame::Any frame) final;
  void OnState(Time now, LinkId link, SnapshotPtr snapshot) final;
  Time NextWake() const final;
  void OnWake(Time now) final;
  Duration LongestRequest() const final { return snapshot_ ? snapshot_->longest_deadline() : Duration{}; }

  const wire::Hello& self() const { return self_; }
  // A digest that only this process can work out. It is the same for the same purpose.
  std::string SecretFor(std::string_view purpose) const;
  // Null until the first version arrives.
  const SnapshotPtr& snapshot() const { return snapshot_; }
  Version version() const { return snapshot_ ? snapshot_->version() : Version{}; }
  // Of that version. A host's is of the latest that a matcher has described.
  const wire::LineageTip& tip() const { return self_.tip(); }
  // The last changes that this version lacks, of hosts below this node. A host may only be a moment ahead.
  const std::vector<wire::LineageTip>& lost_tips() const { return lost_tips_; }
  // Its product's in snapshot(), or null if that has gone. Work that has waited here is made to follow it, as
  // work that arrives already does.
  const PipelinePtr& PipelineFor(frame::Work& work) const {
    return layouts_.PipelineFor(snapshot_->pipelines(), work);
  }

  // The links, for the role and its parts.
  void Send(const Peer& peer, wire::Message&& message) { network_.Send(peer.link, std::move(message)); }
  void SendCopy(const Peer& peer, const wire::Message& message) { network_.SendCopy(peer.link, message); }
  // Sends work, after the version that it follows.
  void SendWork(Peer& peer, const frame::Work& work) {
    Offer(peer);
    network_.SendFrame(peer.link, &work);
  }
  // Sends a reply, which doubles as a pulse. It fills in `sent_at` and `received`.
  void SendReply(Time now, Peer& peer, frame::Reply& reply);
  // Sends a beat ahead of its time, when something in it has changed.
  void SendBeat(Time now, Peer& peer, bool urgent = false);
  // The same, but of many such beats only a few go at a time, so that requests are served in between.
  void SendBeatSoon(Time now, Peer& peer);
  // On a link between a host and its matcher: a version or a beat that is due shares the write of this turn.
  void BeatAlong(Time now, Peer& peer);
  void SendBeats(Time now);
  // Tells a peer that the work it was sent needs no more replies.
  void SendCancel(LinkId link, const frame::Work& work);
  Peer* FindPeer(LinkId link);
  // In the order that they came up.
  const std::vector<Peer*>& peers() const { return peers_; }
  // To a router, a relay is one of these.
  const std::vector<Peer*>& coordinators() const { return coordinators_; }
  // Sends the version to the peers that lack it, as happens anyway once OnVersion returns.
  void OfferVersion();
  // Keeps one link to each of these addresses, and to no others that it dialled.
  void KeepLinks(Time now, const std::vector<std::string>& addresses);
  // One peer is back, so the others may be.
  void Redial(Time now) { dialer_.Hasten(now); }
  Network& network() { return network_; }

 protected:
  // `self` needs no protocol, version or time.
  MeshRole(Network& network, wire::Hello self, uint64_t seed);

  // Whether such a peer is of no use before the first version. It is then not greeted until that comes: if
  // it were refused, it would be back for another TLS handshake four times a second.
  virtual bool NeedsVersion(const Credential& /*peer*/) const { return false; }
  // Whether the version has no place for such a peer. One that keeps coming back is left with its link open
  // and unread, which is closed when it has a place. So it needs few handshakes to wait, and does not back
  // off.
  virtual bool HasNoPlaceFor(const wire::Hello& /*peer*/) const { return false; }
  // A peer's reference holds from OnPeerUp until OnPeerDown returns. Its kind matches its credential.
  // Returning false closes the link, without OnPeerDown.
  virtual bool OnPeerUp(Time now, Peer& peer) = 0;
  virtual void OnPeerDown(Time now, Peer& peer) = 0;
  // Everything but hellos. For a beat, `peer.beat` is already set.
  virtual void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) = 0;
  // Work follows this node's layout by now. A peer of any kind may send any of these.
  virtual void OnPeerWork(Time /*now*/, Peer& /*peer*/, frame::Work& /*work*/) {}
  virtual void OnPeerReply(Time /*now*/, Peer& /*peer*/, frame::Reply& /*reply*/) {}
  virtual void OnPeerCancel(Time /*now*/, Peer& /*peer*/, const frame::Cancel& /*cancel*/) {}
  // Links of clients and operators, which have no hello and no beats. `caller` holds until the link is
  // dropped.
  virtual void OnCallerCall(Time now, LinkId link, const Credential& caller, frame::Call& call);
  virtual void OnCallerMessage(Time now, LinkId link, const Credential& caller, wire::Message&& message);
  virtual void OnCallerGone(Time now, LinkId link);
  // snapshot() has risen. Peers are sent it right after.
  virtual void OnVersion(Time now) = 0;
  // A peer of this fleet has sent a state. Coordinators are sent none by routers.
  virtual void OnPeerState(Time now, SnapshotPtr snapshot) { Adopt(now, std::move(snapshot)); }
  // A coordinator or relay asks a router for its version, and is handed it if a coordinator has signed it.
  void Recall(Time now, Peer& router);
  // A copy that this node's own version names needs no signature.
  bool WasReleased(const Snapshot& copy) const {
    return snapshot_ && !copy.state().slice() &&
           copy.packing().digest() == snapshot_->state().released_digest();
  }
  virtual void OnHandedBack(Time /*now*/, const SnapshotPtr& /*snapshot*/) {}
  // What to send a peer that is behind, or null. By default, the whole state to all but hosts.
  virtual SnapshotPtr StateFor(const Peer& peer) const;
  // Sends that now.
  void Offer(Peer& peer);
  // Whether a peer that is behind may wait for the version: a host until its next work or beat, and any other
  // until its next work, or until its beats show that the version has not come by another way.
  virtual bool CanWait(const Peer& /*peer*/) const { return false; }
  // See IsWide.
  bool wide() const { return wide_; }
  // Whether the fleet is wide, and the peer has its own way to the store and lacks only plans.
  bool GetsPlansElsewhere(const Peer& peer) const {
    return wide_ && peer.beat.reaches_control() &&
           Version{snapshot_->state().change().version()} <= peer.offered;
  }
  // How far apart this end would have the link's beats. Not asked of a link to or from a host.
  virtual Duration WishedPeriod(Time /*now*/, const Peer& /*peer*/) const { return kBeatPeriod; }
  // Whether it needs to hear from that peer at every sweep for now, whatever their link's period.
  virtual bool ReliesOn(Time /*now*/, const Peer& /*peer*/) const { return false; }
  // Beats go out in sweeps. What else is periodic shares their wake-up and their writes if it keeps to these.
  Time swept_at() const { return swept_at_; }
  Time next_sweep() const { return sweep_at_; }
  virtual void FillBeat(Time now, const Peer& peer, wire::Beat& beat) = 0;
  // The process was stopped for so long that its peers gave it up. Comes before anything that it missed.
  virtual void OnResume(Time /*now*/) {}
  // The role's own timer.
  virtual Time NextTick() const = 0;
  virtual void OnTick(Time now) = 0;

  // The metrics that every role has.
  void CollectBasics(MetricSink& sink, size_t open_requests) const;
  // Does nothing unless `snapshot` is newer, and of this fleet.
  void Adopt(Time now, SnapshotPtr snapshot);
  // For the hellos of later links.
  void RestateScorers(const std::vector<std::string>& names) {
    self_.mutable_scorers()->Assign(names.begin(), names.end());
  }
  void RestateRegion(const std::string& region) { self_.set_region(region); }
  void RestateAddress(const std::string& address) { self_.set_address(address); }
  // Closes the link and calls OnPeerDown.
  void Drop(Time now, LinkId link);
  void Refuse(Time now, LinkId link, const std::string& why);

 private:
  struct Link {
    Peer peer;
    // Whether it has been sent a hello, and has sent one.
    bool greeted = false;
    bool heard = false;
    bool up = false;
    // It is kept waiting for a place.
    bool parked = false;
    Time parked_at;
  };

  // An offer whose signer is not trusted here. What follows on its link counts on it, and so waits too, as it
  // would in a slow network.
  struct Doubt {
    SnapshotPtr offer;
    Time since;
    // Each delivers a message or a frame.
    std::vector<std::function<void(Time)>> behind;
    size_t bytes = 0;
  };

  // A slice has no lineage, so a host and its matchers keep that in their beats.
  void NoteTip(const wire::Beat& beat);
  void FillTip(const Peer& peer, wire::Beat& beat) const;
  void CollectLostTips();
  void TakeState(Time now, Peer& peer, SnapshotPtr snapshot);
  void WaitBehind(Time now, LinkId link, wire::Message&& message);
  void WaitBehind(Time now, LinkId link, frame::Any frame);
  // Goes on with each link whose offer now passes the check.
  void SettleDoubts(Time now);
  // Also closes the links whose offer has waited too long.
  void SweepDoubts(Time now);
  // The version that a signature for this peer would be of, or null.
  SnapshotPtr SharedWith(const Peer& peer) const;
  void SendBeat(Time now, Peer& peer, bool urgent, std::optional<wire::Signature> signature);
  // All that have not crossed the link, if the peer trusts none that has.
  void SendSignatures(Time now, Peer& peer);
  // After a beat from the peer, which may bring a signature or ask for one.
  void TradeSignatures(Time now, Peer& peer);
  void OnHello(Time now, Link& link, wire::Hello&& hello);
  void Greet(Time now, Link& link);
  // Once both ends have said hello.
  void Admit(Time now, Link& link);
  // Notes the attempt. The first few are refused as usual, which makes both ends' logs say why.
  bool KeepsComing(Time now, const std::string& name);
  // Closes the link if `fleet` is known, and is not this node's.
  bool RefuseStranger(Time now, LinkId link, uint64_t fleet);
  void Forget(Time now, LinkId link);
  // Whether it is a report or a holding in a name that this peer may not use.
  bool IsInAnothersName(Time now, const Peer& peer, const wire::Message& message) const;
  void Sweep(Time now);
  // Keeps open the links that are not yet up, and returns those that have waited too long.
  std::vector<LinkId> SweepGreetings(Time now);
  void SweepLink(Time now, Peer& peer);
  void SendWaitingBeats(Time now);
  void OnBeat(Time now, Peer& peer);
  // Leaves the peer to get the version elsewhere, unless it has had time to.
  void OfferLater(Time now, Peer& peer);
  void NoticeStop(Time now);
  static bool IsUnheard(const Peer& peer) { return peer.namesake || peer.version < peer.inherited; }

  Network& network_;
  wire::Hello self_;
  std::string secret_;
  SnapshotPtr snapshot_;
  std::vector<wire::LineageTip> lost_tips_;
  Signatures signatures_;
  std::map<LinkId, Doubt> doubts_;
  NameClaims names_;
  Layouts layouts_;
  Dialer dialer_;
  LinkMap<std::unique_ptr<Link>> links_;
  // Each unary call is a link, so these are kept light.
  LinkMap<Credential> callers_;
  std::vector<Peer*> peers_;
  std::vector<Peer*> coordinators_;
  std::vector<LinkId> greeting_;  // open, and not yet up
  // By name, the first and the last of recent attempts by peers that have no place.
  absl::flat_hash_map<std::string, std::pair<Time, Time>> placeless_;
  Time sweep_at_ = kNever;
  Time swept_at_ = kLongAgo;
  // Beats that wait for their turn, and how many more may go before `next_beats_at_`.
  std::deque<LinkId> waiting_beats_;
  int beats_left_ = 0;
  Time next_beats_at_ = kLongAgo;
  Time adopted_at_ = kLongAgo;
  bool wide_ = false;
  Time ran_at_ = kNever;
};

}  // namespace tariff
