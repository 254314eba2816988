#include "tariff/control/relay.h"

#include <algorithm>
#include <utility>

#include "tariff/control/gateway_lists.h"
#include "tariff/control/learning_desk.h"
#include "tariff/control/lease_post.h"
#include "tariff/control/report_batch.h"
#include "tariff/mesh/matcher_directory.h"
#include "tariff/mesh/router_role.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

constexpr Duration kTick = FromMillis(125);
constexpr Duration kPassAgain = FromMillis(1000);
constexpr Duration kHurry = FromMillis(20);

wire::Hello HelloOf(const RelayConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::RELAY);
  hello.set_name(config.name);
  hello.set_region(config.region);
  return hello;
}

class Relay final : public RouterRole {
 public:
  Relay(RelayConfig config, Network& network)
      : RouterRole(network, HelloOf(config), config.seed), config_(std::move(config)), learning_(*this) {}

  void Start(Time now) override {
    tick_at_ = now;
    KeepLinks(now, config_.coordinators);
  }
  bool Serving() const override { return snapshot() && !draining_; }
  void Drain(Time now) override {
    draining_ = true;
    SendBeats(now);
  }
  bool Drained() const override { return draining_; }
  void Collect(MetricSink& sink) const override { CollectBasics(sink, 0); }

 private:
  bool OnPeerUp(Time /*now*/, Peer& peer) override {
    gateway_lists_.OnPeerUpOrDown(peer);
    matchers_.OnPeerUp(peer);
    return !peer.Is(wire::Hello::RELAY);
  }
  void OnPeerDown(Time /*now*/, Peer& peer) override {
    gateway_lists_.OnPeerUpOrDown(peer);
    matchers_.OnPeerDown(peer);
  }
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnVersion(Time /*now*/) override {}
  void OnHandedBack(Time /*now*/, const SnapshotPtr& copy) override {
    if (!routers_copy_ || !AccountsFor(*routers_copy_, *copy)) routers_copy_ = copy;
  }
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override {
    beat.set_reaches_control(!draining_ && ReachesControl(now));
    beat.set_apart(IsApart(now));
    if (peer.hello.region() != self().region()) return;
    beat.set_ceiling(Ceiling(now));
    cap_clock().FillBeat(now, peer, beat);
  }
  Time NextTick() const override { return std::min(tick_at_, NextUplinkTick()); }
  void OnTick(Time now) override;

  void OnCoordinatorBeat(Time now);
  void PassCopyUp(Time now);

  RelayConfig config_;
  LearningDesk learning_;
  GatewayLists gateway_lists_;
  LeasePost post_{*this};
  MatcherDirectory matchers_{*this};
  ReportBatch batch_;
  // A version with a change that its own lacks. The store may have lost that.
  SnapshotPtr routers_copy_;
  Time passed_up_at_ = kLongAgo;
  bool reached_control_ = false;
  Time tick_at_ = kNever;
  bool draining_ = false;
};

void Relay::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  // A host is here only for the list of matchers.
  if (peer.Is(wire::Hello::HOST)) return;
  if (message.has_learning()) return learning_.OnMessage(now, peer, message.learning());
  if (peer.Is(wire::Hello::COORDINATOR)) {
    if (message.has_beat()) OnCoordinatorBeat(now);
    if (message.has_gateway_list()) gateway_lists_.PassDown(*this, peer, message);
    if (message.has_grant()) post_.PassDown(message);
    if (message.has_matcher_lists()) matchers_.OnLists(peer, message.matcher_lists());
    if (message.has_read_reply()) OnUplinkMessage(now, peer, message);
    return;
  }
  // The store may have lost its version. Coordinators find that out from its reports.
  const bool ahead = snapshot() && Version{peer.hello.version()} > version();
  if (message.has_read_request() && !ahead) return OnUplinkMessage(now, peer, message);
  if (!snapshot()) return;
  if (message.has_beat() && peer.recalled_at == kNever && peer.version == Version{peer.hello.version()} &&
      !Replaces(snapshot()->state(), peer.hello.tip()))
    Recall(now, peer);
  if (message.has_holding() && post_.OnHolding(now, peer.link, message.holding()))
    SendToCoordinators(now, message);
  if (message.has_gateway_report()) return batch_.Add(std::move(*message.mutable_gateway_report()));
  if (!message.has_cell_report()) return;
  wire::CellReport& report = *message.mutable_cell_report();
  if (ReportBatch::IsUrgent(report)) tick_at_ = std::min(tick_at_, now + kHurry);
  batch_.Sum(snapshot().get(), report);
  batch_.Add(report);
}

void Relay::OnCoordinatorBeat(Time now) {
  const bool reaches_control = ReachesControl(now);
  // Restarted matchers wait for this.
  if (std::exchange(reached_control_, reaches_control) != reaches_control) SendBeats(now);
}

// Again and again, since coordinators may restart.
void Relay::PassCopyUp(Time now) {
  if (routers_copy_ && Replaces(snapshot()->state(), TipOf(routers_copy_->state()))) routers_copy_ = nullptr;
  if (!routers_copy_ || now < passed_up_at_ + kPassAgain) return;
  passed_up_at_ = now;
  for (const Peer* coordinator : coordinators()) network().SendState(coordinator->link, routers_copy_);
}

void Relay::OnTick(Time now) {
  OnUplinkTick(now);
  if (now < tick_at_) return;
  tick_at_ = now + kTick;
  gateway_lists_.Tick(now, *this);
  PassCopyUp(now);
  const auto freshest = std::ranges::max_element(coordinators(), {}, &Peer::heard_at);
  if (freshest != coordinators().end()) learning_.PassUp(now, *freshest);
  if (batch_.empty()) return;
  wire::Message message;
  *message.mutable_control() = batch_.Take();
  SendToCoordinators(now, message);
}

}  // namespace

std::unique_ptr<Role> MakeRelay(RelayConfig config, Network& network) {
  return std::make_unique<Relay>(std::move(config), network);
}

}  // namespace tariff
