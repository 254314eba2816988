#include "tariff/control/coordinator.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"
#include "tariff/admin/metrics.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/permission.h"
#include "tariff/admin/power_caps.h"
#include "tariff/admin/price_moves.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/response.h"
#include "tariff/control/colleagues.h"
#include "tariff/control/election.h"
#include "tariff/control/ended_drains.h"
#include "tariff/control/gateway_lists.h"
#include "tariff/control/inventories.h"
#include "tariff/control/learning_desk.h"
#include "tariff/control/leasing.h"
#include "tariff/control/operator_desk.h"
#include "tariff/control/planner.h"
#include "tariff/control/quorum.h"
#include "tariff/control/refill.h"
#include "tariff/control/registrar.h"
#include "tariff/control/report_batch.h"
#include "tariff/control/report_book.h"
#include "tariff/control/routers_ahead.h"
#include "tariff/control/stage_watch.h"
#include "tariff/control/store_link.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kTick = kBeatPeriod / 2;
// Between two in a wide fleet that both leave the planning to a third.
constexpr Duration kFollowersPeriod = 2 * kBeatPeriod;
// Of the second link to a colleague, while the first works.
constexpr Duration kSpareLinkPeriod = 2000ms;
// An urgent report waits this long for others like it.
constexpr Duration kHurry = 30ms;
constexpr Duration kHeardWithin = Colleagues::kHeardWithin;
// A gap between ticks that means that the process was stopped.
constexpr Duration kStall = 700ms;
// Plans wait for operators' changes, but a stream of changes must not stop them for good.
constexpr Duration kLongestYield = 2000ms;
// After a start, a stall or a cut, the time for links to come up and for every matcher to report.
constexpr Duration kWarmUp = 1500ms;
// At a start, the store has this long to say which fleet this is, before a colleague may.
constexpr Duration kStoreFirst = 500ms;

// Summing demand takes longer in a large fleet, so it is rarer there.
Duration SumGap(int matchers) {
  const Duration gap = Duration(35) * matchers;
  return gap > kHurry ? gap : Duration::zero();
}

wire::Hello HelloOf(const CoordinatorConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::COORDINATOR);
  hello.set_name(config.name);
  hello.set_region(config.region);
  hello.mutable_peers()->Assign(config.peers.begin(), config.peers.end());
  return hello;
}

class MeshCoordinator final : public Coordinator, public MeshRole {
 public:
  MeshCoordinator(CoordinatorConfig config, Network& network, Store& store)
      : MeshRole(network, HelloOf(config), config.seed),
        config_(std::move(config)),
        store_(store, config_.new_fleet,
               [this](Time now, SnapshotPtr stored) { Adopt(now, std::move(stored)); }),
        quorum_(*this, network, config_.name, config_.region, config_.peers.size()),
        learning_(*this, store, config_.name, config_.learning),
        desk_(network, store, store_, quorum_, learning_, reports_),
        ahead_(store_),
        refill_(config_, *this, store_, quorum_, reports_),
        tenure_(*this, store_, quorum_),
        post_(*this),
        rolls_(*this, quorum_, Random::Mix(config_.seed)),
        leasing_(*this, tenure_, rolls_, post_, reports_) {}

  void Start(Time now) override {
    started_at_ = ticked_at_ = tick_at_ = now;
    Restart(now);
    KeepLinks(now, config_.peers);
    quorum_.Start(now);
    store_.Start(now);
  }

  bool Serving() const override { return snapshot() && !draining_; }
  void Drain(Time now) override {
    draining_ = true;
    SendBeats(now);
  }
  bool Drained() const override { return draining_ && !desk_.changing(); }

  wire::FleetStatus Status(Time now) const override { return Status(now, ""); }
  wire::FleetStatus Status(Time now, const std::string& product) const;
  void Collect(MetricSink& sink) const override;

 private:
  bool OnPeerUp(Time /*now*/, Peer& peer) override {
    gateway_lists_.OnPeerUpOrDown(peer);
    matchers_.OnPeerUp(peer);
    return true;
  }
  void OnPeerDown(Time now, Peer& peer) override;
  void OnPeerState(Time now, SnapshotPtr state) override;
  // A router's key must not choose between two histories, so it may only add to the store's.
  void OnHandedBack(Time now, const SnapshotPtr& state) override {
    if (!snapshot()) {
      const SnapshotPtr restored = store_.BareRestore();
      if (restored && restored->state().fleet() == state->state().fleet()) OnPeerState(now, state);
      return;
    }
    AccountsFor(*state, *snapshot()) ? OnPeerState(now, state) : refill_.KeepRoutersCopy(state);
  }
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnCallerMessage(Time now, LinkId link, const Credential& caller, wire::Message&& message) override;
  void OnCallerGone(Time /*now*/, LinkId link) override {
    desk_.OnCallerGone(link);
    quorum_.OnLinkGone(link);
  }
  void OnVersion(Time now) override;
  SnapshotPtr StateFor(const Peer& peer) const override {
    if (peer.Is(wire::Hello::COORDINATOR)) return snapshot();
    return ahead_.IsAhead(peer.hello.name(), peer.version) ? nullptr : quorum_.released();
  }
  // Colleagues have each plan from its planner and from the store.
  bool CanWait(const Peer& peer) const override {
    return peer.Is(wire::Hello::COORDINATOR) && !IsPlanner() && GetsPlansElsewhere(peer);
  }
  Duration WishedPeriod(Time now, const Peer& peer) const override {
    if (peer.address.empty()) return kBeatPeriod;
    if (IsSpare(now, peer)) return kSpareLinkPeriod;
    return FollowsPlanner(now) && peer.hello.name() != snapshot()->plan().planner() ? kFollowersPeriod
                                                                                    : kBeatPeriod;
  }
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override {
    beat.set_reaches_control(peer.Is(wire::Hello::COORDINATOR) ? store_.Reachable(now) : AnswersReads(now));
    beat.set_apart(!quorum_.HearsMajority(now));
    beat.set_vouches(quorum_.caught_up() && !IsOutsideHistory());
  }
  Time NextTick() const override { return std::min(NextRound(), leasing_.NextWake()); }
  void OnTick(Time now) override {
    leasing_.Tick(now);
    if (now >= NextRound()) DoRound(now);
  }

  Time NextRound() const { return SharesWithBeats() ? swept_at() : tick_at_; }
  void DoRound(Time now);
  void OnHolding(Time now, const Peer& from, wire::Message& message);
  // Beats have just been sent, whose writes the reports can share.
  bool SharesWithBeats() const { return wide() && swept_at() > ticked_at_; }
  bool FollowsPlanner(Time now) const { return wide() && HearsPlanner(now); }
  bool IsSpare(Time now, const Peer& link) const;
  bool IsAhead(Time now, const Peer& router);
  void OnColleagueMessage(Time now, const Peer& peer, wire::Message& message);
  void OnCellReport(Time now, wire::CellReport& report);
  void OnGatewayReport(Time now, wire::GatewayReport& report);
  void OnRelayed(Time now, wire::Control& batch);
  void OnReadRequest(Time now, LinkId link, uint64_t id);
  // Returns whether the report is news.
  bool File(Time now, const wire::CellReport& report);
  bool File(Time now, const wire::GatewayReport& report);
  bool FileEncoded(Time now, const std::string& report);
  void Restart(Time now) {
    election_.Restart(now);
    warm_at_ = now + kWarmUp;
  }
  void TakeOffer(Time now);
  // Only higher numbers are offered unasked. Its colleagues can now refill the store, or stop writing to it.
  void ShowVersion(Time now) {
    shown_at_ = now;
    for (const Peer* colleague : coordinators()) network().SendState(colleague->link, snapshot());
  }
  // Only the planner is in a hurry for reports. The others have them with their next beat.
  enum class Audience { kPlanner, kAll };
  void Share(Time now, Audience audience);
  wire::State NextVersion() const {
    wire::State next = snapshot()->state();
    next.set_version(next.version() + 1);
    return next;
  }
  void Write(Time now, Version expected, wire::State next) {
    writing_ = true;
    store_.Swap(now, expected, std::move(next), [this](Time, const absl::Status&) { writing_ = false; });
  }
  void Restore(Time now, LinkId link, const std::string& author, const wire::AdminRequest& request);
  void Govern(Time now);
  void MakeDueChange(Time now);
  std::optional<wire::State> Replan(Time now, const Election::Hearing& hearing);
  void Publish(Time now, wire::State next, const Election::Hearing& hearing);
  bool HearsPlanner(Time now) const { return colleagues_.HearsPlanner(now); }
  double ShareHeard(Time now) const { return snapshot() ? reports_.ShareHeard(now, *snapshot()) : 0; }
  // Its version is of another history than the store's. It then has no part in polls, so that only one of the
  // two has reads and a planner.
  bool IsOutsideHistory() const { return refill_.Forked() && !store_.LacksOnlyRival(); }
  bool IsPlanner() const { return tenure_.held(); }
  bool CanWrite(Time now) const {
    return store_.Reachable(now) && !store_.Behind() && quorum_.CanRelease(now);
  }
  // Routers turn to their neighbours otherwise, for reports too. What it cannot release is of no use to them.
  bool AnswersReads(Time now) const {
    const bool releases = quorum_.released() == snapshot() || quorum_.CanRelease(now);
    return (store_.Reachable(now) && releases) || (quorum_.CanPoll(now) && !IsOutsideHistory());
  }
  bool ChangeUnderWay(Time now) const { return desk_.changing() || colleagues_.AreChanging(now); }
  // What a drain leaves of a divided budget is idle until the next plan.
  bool ChangeMayIdleLanes(Time now) const {
    return now - changed_at_ < kTick && !snapshot()->policy().drained().empty() &&
           snapshot()->DividesBudgets();
  }

  CoordinatorConfig config_;
  StoreLink store_;
  Quorum quorum_;
  LearningDesk learning_;
  ReportBook reports_;
  OperatorDesk desk_;
  RoutersAhead ahead_;
  Refill refill_;
  Tenure tenure_;
  LeasePost post_;
  RollCall rolls_;
  Leasing leasing_;
  GatewayLists gateway_lists_;
  MatcherDirectory matchers_{*this};
  Registrar registrar_;
  Election election_;
  Colleagues colleagues_{*this};
  DemandTracker demand_;
  Planner planner_{config_.learning};
  EndedDrains drains_;
  StageWatch stages_;
  ReportBatch unshared_;
  wire::Control only_planner_has_;
  absl::flat_hash_set<size_t> filed_;
  Time filed_since_ = kLongAgo;
  wire::CellReport parsed_;  // kept for its memory
  // A colleague's state, until it may be adopted.
  SnapshotPtr offered_;
  Time started_at_;
  // When it first had a version, unless that began the fleet.
  Time first_version_at_ = kLongAgo;
  Time warm_at_;
  Time shown_at_ = kLongAgo;
  Time tick_at_ = kNever;
  Time ticked_at_;
  PriceMoves price_moves_;
  Time share_at_ = kLongAgo;
  Time told_all_at_ = kLongAgo;
  Time summed_at_ = kLongAgo;
  Time published_at_ = kLongAgo;
  Time unopposed_at_ = kLongAgo;
  uint64_t change_version_ = 0;
  Time changed_at_ = kLongAgo;
  bool shared_changing_ = false;
  bool writing_ = false;
  bool draining_ = false;
  uint64_t plans_ = 0;
  uint64_t failed_plans_ = 0;
};

// Each of two colleagues dials the other. They speak over the link that the first by name has dialled.
bool MeshCoordinator::IsSpare(Time now, const Peer& link) const {
  const auto is_main = [&](const Peer* peer) {
    return peer->address.empty() == (peer->hello.name() < config_.name);
  };
  return wide() && link.Is(wire::Hello::COORDINATOR) && !is_main(&link) &&
         std::ranges::any_of(coordinators(), [&](const Peer* other) {
           return other->hello.name() == link.hello.name() && is_main(other) &&
                  now - other->heard_at < other->beat_period + kBeatPeriod;
         });
}

void MeshCoordinator::OnPeerDown(Time now, Peer& peer) {
  gateway_lists_.OnPeerUpOrDown(peer);
  matchers_.OnPeerDown(peer);
  quorum_.OnLinkGone(peer.link);
  if (peer.Is(wire::Hello::COORDINATOR)) rolls_.OnLost(peer.hello.name());
  const auto same = [&](const Peer* other) {
    return other->Is(wire::Hello::COORDINATOR) && other->hello.name() == peer.hello.name();
  };
  for (Peer* other : coordinators()) {
    if (same(&peer) && same(other) && other->beat_period > kBeatPeriod)
      SendBeat(now, *other, /*urgent=*/true);
  }
  if (same(&peer) && std::ranges::none_of(peers(), same)) colleagues_.OnLost(peer.hello.name());
}

void MeshCoordinator::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  // A host is here only for the list of matchers.
  if (peer.Is(wire::Hello::HOST)) return;
  if (message.has_learning()) return learning_.OnMessage(now, peer, message.learning());
  if (peer.Is(wire::Hello::COORDINATOR)) return OnColleagueMessage(now, peer, message);
  // What it confirms would be taken for the versions that will have those numbers.
  if (IsAhead(now, peer)) {
    if ((snapshot() || store_.BareRestore()) && peer.recalled_at == kNever) Recall(now, peer);
    if (peer.recalled_at != kNever && now < peer.recalled_at + kHeardWithin) return;
    return Refuse(now, peer.link,
                  absl::StrCat("it has version ", Number(peer.version), ", which the store lacks"));
  }
  if (message.has_holding()) return OnHolding(now, peer, message);
  if (message.has_read_request()) return OnReadRequest(now, peer.link, message.read_request().id());
  if (message.has_cell_report()) return OnCellReport(now, *message.mutable_cell_report());
  if (message.has_gateway_report()) return OnGatewayReport(now, *message.mutable_gateway_report());
  if (!peer.Is(wire::Hello::RELAY)) return;
  if (message.has_control()) OnRelayed(now, *message.mutable_control());
  if (message.has_gateway_list()) gateway_lists_.OnRelayList(peer, message.gateway_list());
}

// A version that it took after its hello is judged by its reports, since one that is only a moment ahead
// must not cost it the link.
bool MeshCoordinator::IsAhead(Time now, const Peer& router) {
  const std::string& name = router.hello.name();
  if (router.version != Version{router.hello.version()}) return ahead_.IsAhead(name, router.version);
  return ahead_.Check(now, name, router.hello.region(), router.version, router.hello.tip());
}

void MeshCoordinator::OnHolding(Time now, const Peer& from, wire::Message& message) {
  if (!snapshot() || !post_.OnHolding(now, from.link, message.holding())) return;
  if (IsPlanner()) return leasing_.OnHolding(now, message.holding());
  if (const Peer* way = colleagues_.WayToPlanner(now)) SendCopy(*way, message);
}

void MeshCoordinator::OnRelayed(Time now, wire::Control& batch) {
  for (std::string& report : *batch.mutable_cells()) {
    if (FileEncoded(now, report)) unshared_.AddEncoded(std::move(report));
  }
  for (wire::GatewayReport& report : *batch.mutable_gateways()) OnGatewayReport(now, report);
  if (!snapshot()) return;
  for (const auto& part : batch.demand()) unshared_.Sum(*snapshot(), part);
}

void MeshCoordinator::OnGatewayReport(Time now, wire::GatewayReport& report) {
  if (File(now, report)) unshared_.Add(std::move(report));
}

void MeshCoordinator::OnColleagueMessage(Time now, const Peer& peer, wire::Message& message) {
  if (message.has_holding()) return OnHolding(now, peer, message);
  if (message.has_grant()) return post_.PassDown(message);
  if (message.has_rolls()) return leasing_.OnRolls(now, peer, message.rolls());
  if (message.has_beat() || !IsOutsideHistory()) quorum_.OnColleagueMessage(now, peer, message);
  colleagues_.OnMessage(now, peer, message);
  if (peer.hello.name() == config_.name || !message.has_control()) return;
  const wire::Control& control = message.control();
  for (const wire::GatewayReport& report : control.gateways()) File(now, report);
  for (const std::string& report : control.cells()) FileEncoded(now, report);
  if (!snapshot()) return;
  for (const auto& part : control.demand()) demand_.AddCurves(*snapshot(), part);
}

bool MeshCoordinator::File(Time now, const wire::GatewayReport& report) {
  if (ahead_.Check(now, report.name(), report.region(), Version{report.version()}, report.tip()) ||
      store_.Disowns(Version{report.version()}, report.mark()))
    return false;
  reports_.Add(now, report);
  stages_.OnReport(now, report);
  return true;
}

bool MeshCoordinator::File(Time now, const wire::CellReport& report) {
  if (ahead_.Check(now, report.matcher(), report.region(), Version{report.version()}, report.tip()) ||
      store_.Disowns(Version{report.version()}, report.mark()))
    return false;
  if (!reports_.Add(now, report)) return false;
  registrar_.OnReport(now, report);
  if (ReportBatch::IsUrgent(report)) {
    share_at_ = std::min(share_at_, now + kHurry);
    tick_at_ = std::min(tick_at_, share_at_);
  }
  return true;
}

// Most come twice, and the second copy need not be parsed.
bool MeshCoordinator::FileEncoded(Time now, const std::string& report) {
  const size_t hash = std::hash<std::string>()(report);
  if (now - filed_since_ > kHeardWithin) {
    filed_since_ = now;
    filed_.clear();
  }
  return filed_.insert(hash).second && parsed_.ParseFromString(report) && File(now, parsed_);
}

void MeshCoordinator::OnCellReport(Time now, wire::CellReport& report) {
  unshared_.Sum(snapshot().get(), report);
  if (File(now, report)) unshared_.Add(report);
}

void MeshCoordinator::OnReadRequest(Time now, LinkId link, uint64_t id) {
  store_.Read(now, [this, link, id](Time /*at*/, const absl::StatusOr<SnapshotPtr>& read) {
    if (read.ok() && *read && !store_.Behind()) quorum_.Answer(link, id, (*read)->version());
  });
  // The store may be down, and is slow to say so.
  if (!IsOutsideHistory()) quorum_.Poll(now, link, id);
}

void MeshCoordinator::OnCallerMessage(Time now, LinkId link, const Credential& caller,
                                      wire::Message&& message) {
  if (!message.has_admin_request()) return Drop(now, link);
  const wire::AdminRequest& request = message.admin_request();
  const auto fail = [&](const absl::Status& why) { desk_.Respond(link, request.tag(), FailedResponse(why)); };
  if (absl::Status allowed = MayAsk(caller, request); !allowed.ok()) return fail(allowed);
  if (draining_) return fail(absl::UnavailableError("the coordinator is shutting down"));
  if (absl::Status started = refill_.CheckCanStart(); !started.ok()) return fail(started);
  if (request.has_status()) {
    if (!snapshot()) return fail(absl::UnavailableError("the coordinator knows no version yet"));
    const std::string& product = request.status().product();
    if (!product.empty() && !snapshot()->pipelines().Named(product))
      return fail(FindProduct(snapshot()->policy(), product).status());
    wire::AdminResponse response;
    *response.mutable_status() = Status(now, product);
    if (request.status().with_nodes()) {
      FleetView view;
      reports_.Fill(now, view);
      ListNodes(*snapshot(), view, *response.mutable_status());
      ListInventories(now, reports_, *response.mutable_status());
      reports_.usage().Describe(now, *response.mutable_status());
    }
    return desk_.Respond(link, request.tag(), std::move(response));
  }
  // Routers may hold a change that the store has lost, and to make another first would fork the history. A
  // cut would also leave nothing to the matchers that have yet to report.
  if (request.has_change() && snapshot() && now < std::max(warm_at_, first_version_at_ + kWarmUp) &&
      (now < warm_at_ - kWarmUp + kHeardWithin || ShareHeard(now) < 1))
    return fail(absl::UnavailableError("the coordinator has yet to hear every region"));
  if (request.has_restore()) return Restore(now, link, caller.name, request);
  const bool was_changing = desk_.changing();
  desk_.OnRequest(now, link, caller, request);
  if (desk_.changing() && !was_changing) Share(now, Audience::kAll);
}

void MeshCoordinator::Restore(Time now, LinkId link, const std::string& author,
                              const wire::AdminRequest& request) {
  absl::StatusOr<wire::State> next = refill_.Restore(now, request.restore(), author);
  if (!next.ok()) return desk_.Respond(link, request.tag(), FailedResponse(next.status()));
  tenure_.Claim(*next);
  rolls_.Sign(now, *next);
  wire::Message done;
  done.mutable_admin_response()->set_tag(request.tag());
  done.mutable_admin_response()->mutable_changed()->set_version(next->version());
  store_.Swap(now, store_.Behind().value_or(version()), *std::move(next),
              [this, link, done](Time, const absl::Status& stored) {
                const wire::AdminResponse& response = done.admin_response();
                if (stored.ok()) return quorum_.SendAfter(Version{response.changed().version()}, link, done);
                desk_.Respond(link, response.tag(),
                              FailedResponse(absl::UnavailableError(absl::StrCat(
                                  "the store did not confirm the restore: ", stored.message()))));
              });
}

void MeshCoordinator::OnVersion(Time now) {
  if (!store_.known() && version() > Version{1}) first_version_at_ = now;
  store_.Know(snapshot());
  election_.OnVersion(now, *snapshot());
  const uint64_t change = snapshot()->state().change().version();
  if (std::exchange(change_version_, change) != change) changed_at_ = now;
  if (changed_at_ == now && ChangeMayIdleLanes(now)) tick_at_ = now;
  stages_.Adopt(snapshot());
  quorum_.OnVersion(now);
  leasing_.Tick(now);
  if (IsPlan(snapshot()->state())) desk_.OnVersion(now);
}

void MeshCoordinator::DoRound(Time now) {
  const bool reaches_store = store_.Reachable(now);
  // If only the store is away, what the fleet says stays good, and planning resumes as soon as it is back.
  if (now - ticked_at_ > kStall || (!reaches_store && ShareHeard(now) <= 0.5)) Restart(now);
  if (!reaches_store) election_.AwaitStore(now);
  const bool swept = SharesWithBeats();
  ticked_at_ = now;
  if (snapshot() && price_moves_.Due(now)) price_moves_.Add(now, Status(now));
  tick_at_ = now + (ChangeMayIdleLanes(now) ? kHurry : kTick);
  // Whoever may have to write must know at once that it cannot.
  store_.SetProbers(HearsPlanner(now) ? quorum_.others() + 1 : 1);
  store_.Tick(now);
  TakeOffer(now);
  if (IsOutsideHistory() && now >= shown_at_ + kHeardWithin) ShowVersion(now);
  quorum_.SetReadStore(store_.VouchesForKnown());
  quorum_.OnTick(now);
  gateway_lists_.Tick(now, *this);
  registrar_.Tick(now, matchers_);
  learning_.Tick(now, reaches_store && !store_.Behind());
  const bool all_are_due = !FollowsPlanner(now) || now - told_all_at_ > kFollowersPeriod - kTick;
  if ((swept && all_are_due) || (shared_changing_ && !desk_.changing() && ChangeMayIdleLanes(now))) {
    Share(now, Audience::kAll);
  } else if (swept || now >= share_at_) {
    Share(now, wide() ? Audience::kPlanner : Audience::kAll);
  }
  if (!ChangeUnderWay(now)) unopposed_at_ = now;
  if (writing_ || draining_) return;
  if (const std::optional<Version> stored = store_.Behind()) {
    // A colleague's state that is on offer may be newer.
    std::optional<wire::State> next = offered_ ? std::nullopt : refill_.Propose(now);
    if (!next) return;
    tenure_.Claim(*next);
    rolls_.Sign(now, *next);
    return Write(now, *stored, *std::move(next));
  }
  // A version that cannot be released would only hold up the nodes that catch up from the store.
  if (snapshot() && CanWrite(now)) Govern(now);
}

void MeshCoordinator::OnPeerState(Time now, SnapshotPtr state) {
  if (!offered_ || offered_->version() < state->version()) offered_ = std::move(state);
  TakeOffer(now);
}

void MeshCoordinator::TakeOffer(Time now) {
  if (!offered_ || (!snapshot() && !store_.EverReached() && now - started_at_ < kStoreFirst)) return;
  const SnapshotPtr offered = std::exchange(offered_, nullptr);
  if (store_.IsFork(*offered)) {
    ShowVersion(now);
  } else {
    Adopt(now, offered);
  }
  store_.Weigh(now, offered);
}

void MeshCoordinator::Share(Time now, Audience audience) {
  // In a wide fleet the next sweep comes first, unless there are no links.
  share_at_ = now + kBeatPeriod + (wide() ? kTick : -kTick / 2);
  if (snapshot() && now - summed_at_ >= SumGap(reports_.CountMatchers())) {
    summed_at_ = now;
    reports_.Prune(now, *snapshot());
    demand_.Update(now, *snapshot(), reports_);
  }
  wire::Message message;
  wire::Control& control = *message.mutable_control() = unshared_.Take();
  for (const auto& part : control.demand()) demand_.AddCurves(*snapshot(), part);
  google::protobuf::RepeatedPtrField<wire::Control::RegionDemand> sums;
  sums.Swap(control.mutable_demand());
  const std::string planner = HearsPlanner(now) ? snapshot()->plan().planner() : "";
  control.set_heard_planner(planner);
  shared_changing_ = desk_.changing();
  // A refill must get in between the plans of a store that has counted on.
  control.set_changing(shared_changing_ || (snapshot() && store_.Behind() >= version()));
  const bool to_all = audience == Audience::kAll || (planner.empty() && !IsPlanner()) || peers().empty();
  if (to_all) told_all_at_ = now;
  wire::Message for_others;
  if (to_all) *for_others.mutable_control() = std::exchange(only_planner_has_, {});
  (to_all ? *for_others.mutable_control() : only_planner_has_).MergeFrom(control);
  only_planner_has_.clear_heard_planner();
  only_planner_has_.clear_changing();
  *control.mutable_demand() = std::move(sums);
  if (planner.empty() && !IsPlanner()) *for_others.mutable_control()->mutable_demand() = control.demand();
  std::vector<std::string> told = {config_.name};
  for (Peer* peer : coordinators()) {
    if (IsSpare(now, *peer) || std::ranges::count(told, peer->hello.name()) > 0) continue;
    told.push_back(peer->hello.name());
    if (peer->hello.name() == planner) {
      SendCopy(*peer, message);
    } else if (to_all) {
      SendCopy(*peer, for_others);
      if (peer->beat_period == kFollowersPeriod && peer->beat_at < swept_at()) SendBeat(now, *peer);
    }
  }
}

void MeshCoordinator::Govern(Time now) {
  Election::Hearing hearing = colleagues_.Listen(now);
  hearing.planner = hearing.planner || IsPlanner();
  // Its predecessor planned, and the others will wait for it.
  if (!IsPlanner() && snapshot()->plan().planner() == config_.name)
    return Publish(now, NextVersion(), hearing);
  if (const Election::Move move = election_.Decide(now, hearing);
      move != Election::Move::kWait && !IsPlanner()) {
    wire::State next = NextVersion();
    if (move == Election::Move::kStand) return Publish(now, std::move(next), hearing);
    next.set_challenge(next.version());
    return Write(now, version(), std::move(next));
  }
  if (IsPlanner() && !desk_.changing()) MakeDueChange(now);
  if (!IsPlanner() || (ChangeUnderWay(now) && now - unopposed_at_ < kLongestYield)) return;
  std::optional<wire::State> next = now < warm_at_ ? std::nullopt : Replan(now, hearing);
  if (auto caps = leasing_.ProposeFloors(now, next.has_value())) {
    if (!next) next = NextVersion();
    *next->mutable_caps() = *std::move(caps);
  }
  if (next) Publish(now, *std::move(next), hearing);
}

void MeshCoordinator::MakeDueChange(Time now) {
  const int64_t unix_ms = config_.unix_ms ? config_.unix_ms() : snapshot()->state().change().unix_ms();
  std::optional<wire::ChangeRequest> move =
      now < warm_at_ ? std::nullopt : DuePowerCap(unix_ms, snapshot()->state());
  if (!move) move = stages_.Decide(now);
  if (!move) return;
  move->set_unix_ms(unix_ms);
  wire::AdminRequest request;
  *request.mutable_change() = *std::move(move);
  desk_.OnRequest(now, LinkId{}, {Credential::Kind::kOperator, kStageAuthor}, request);
}

std::optional<wire::State> MeshCoordinator::Replan(Time now, const Election::Hearing& hearing) {
  const Duration period = hearing.peers < hearing.all_peers ? Election::kSignOfLife : Planner::kPeriod;
  const bool due = now - published_at_ >= period || election_.challenged();
  std::optional<wire::State> next =
      planner_.Replan(now, snapshot(), reports_, demand_, due, leasing_.Stranded(now));
  if (auto counts = reports_.RecountGateways(*snapshot(), now - kReportLife)) {
    if (!next) next = NextVersion();
    *next->mutable_gateway_counts() = *std::move(counts);
  }
  for (const std::string& name : drains_.Find(now, *snapshot(), reports_)) {
    if (!next) next = NextVersion();
    auto& drained = *next->mutable_policy()->mutable_drained();
    drained.erase(std::ranges::find(drained, name));
  }
  return next;
}

void MeshCoordinator::Publish(Time now, wire::State next, const Election::Hearing& hearing) {
  tenure_.Claim(next);
  rolls_.Sign(now, next);
  if (now - changed_at_ > budget::kFloorTerm) next.mutable_plan()->clear_former_deadline_ms();
  next.mutable_plan()->set_planner_peers(hearing.peers);
  quorum_.NoteMembers(next);
  writing_ = true;
  unopposed_at_ = now;
  store_.Swap(now, version(), std::move(next), [this](Time at, const absl::Status& status) {
    writing_ = false;
    ++(status.ok() ? plans_ : failed_plans_);
    if (status.ok()) published_at_ = at;
  });
}

wire::FleetStatus MeshCoordinator::Status(Time now, const std::string& product) const {
  if (!snapshot()) {
    wire::FleetStatus status;
    status.set_coordinator(config_.name);
    return status;
  }
  FleetView view;
  view.coordinator = config_.name;
  view.product = product;
  view.reaches_store = store_.Reachable(now);
  view.change_age = now - changed_at_;
  reports_.Fill(now, view);
  colleagues_.Fill(now, quorum_.others(), view);
  ahead_.Fill(view);
  wire::FleetStatus status = MakeStatus(*snapshot(), view);
  status.set_hears_too_few(!quorum_.CanRelease(now));
  status.set_store_awaits(refill_.Awaited());
  status.set_store_behind(!status.store_awaits().empty());
  learning_.Describe(now, status);
  price_moves_.Describe(now, status);
  stages_.Describe(status);
  return status;
}

void MeshCoordinator::Collect(MetricSink& sink) const {
  CollectFleet(Status(ticked_at_), sink);
  sink.Gauge("tariff_planner_elected", "1 on the coordinator that plans.",
             IsPlanner() && CanWrite(ticked_at_) ? 1 : 0);
  sink.Gauge("tariff_store_behind", "1 while the store lacks a version that coordinators hold.",
             refill_.Awaited().empty() ? 0 : 1);
  sink.Counter("tariff_planner_solves_total", "Times that this coordinator solved for prices.",
               static_cast<double>(planner_.solves()));
  constexpr std::string_view kHelp = "Plans that this coordinator tried to store.";
  sink.Counter("tariff_planner_plans_total", kHelp, static_cast<double>(plans_), {{"outcome", "stored"}});
  sink.Counter("tariff_planner_plans_total", kHelp, static_cast<double>(failed_plans_),
               {{"outcome", "failed"}});
}

}  // namespace

std::unique_ptr<Coordinator> MakeCoordinator(CoordinatorConfig config, Network& network, Store& store) {
  return std::make_unique<MeshCoordinator>(std::move(config), network, store);
}

}  // namespace tariff
