// How a MeshRole sends and reads beats, and closes the links that have gone silent.
#include <algorithm>
#include <utility>

#include "tariff/mesh/mesh_role.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// Requests notice silence far sooner. Beats are for idle links, and hosts are many, so theirs are rare.
constexpr Duration kHostBeatPeriod = 500ms;
// Each takes a write, so this is about 3 ms, the shortest pulse, and a fifth of the thread's time.
constexpr int kBeatsAtOnce = 128;
constexpr Duration kBeatsApart = 16ms;
constexpr Duration kLongestPeriod = 60'000ms;
// Further signatures are for a version that must outlive its signer. Most plans are replaced before this.
constexpr Duration kLastingVersion = 1000ms;

}  // namespace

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
  TradeSignatures(now, peer);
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

void MeshRole::BeatAlong(Time now, Peer& peer) {
  Offer(peer);
  if (now - peer.beat_at > kHostBeatPeriod * 2 / 3) SendBeat(now, peer);
}

void MeshRole::SendBeats(Time now) {
  for (Peer* peer : peers_) peer->Is(wire::Hello::GATEWAY) ? SendBeatSoon(now, *peer) : SendBeat(now, *peer);
}

void MeshRole::Sweep(Time now) {
  const bool is_host = self_.kind() == wire::Hello::HOST;
  swept_at_ = now;
  sweep_at_ = now + (is_host ? kHostBeatPeriod : kBeatPeriod);
  std::vector<LinkId> dead = SweepGreetings(now);
  int asked = 0;
  for (Peer* peer : peers_) {
    // On a slow link, beats wait behind a large version for as long as that takes.
    const Time silent_since =
        peer->IsControl() ? std::max(peer->heard_at, network_.ReceivedAt(peer->link)) : peer->heard_at;
    if (now - silent_since > DeadAfter(peer->beat_period)) {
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
  SweepDoubts(now);
  CollectLostTips();
}

void MeshRole::SweepLink(Time now, Peer& peer) {
  const Duration quiet = now - peer.beat_at;
  if (self_.kind() == wire::Hello::HOST) {
    if (quiet > kHostBeatPeriod + kBeatPeriod / 2) SendBeat(now, peer);
  } else if (peer.Is(wire::Hello::HOST)) {
    const bool due = quiet > kHostBeatPeriod - kBeatPeriod / 2;
    // Other beats, such as probes, can keep this one from ever being due.
    if (due || now > peer.skipped_at + kHostBeatPeriod) Offer(peer);
    if (due) SendBeat(now, peer);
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
