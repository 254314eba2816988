#pragma once

#include "tariff/admin/price_moves.h"
#include "tariff/control/colleagues.h"
#include "tariff/control/coordinator.h"
#include "tariff/control/election.h"
#include "tariff/control/fleet_clock.h"
#include "tariff/control/forgotten_changes.h"
#include "tariff/control/gateway_lists.h"
#include "tariff/control/inventories.h"
#include "tariff/control/learning_desk.h"
#include "tariff/control/leasing.h"
#include "tariff/control/lost_hosts.h"
#include "tariff/control/operator_desk.h"
#include "tariff/control/overdue_caps.h"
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
#include "tariff/policy/stored_form.h"

namespace tariff {

// The coordinator's parts, wired together. coordinator.cc has its links and rounds, and the files named
// coordinator_JOB.cc have its jobs: reports, planning and operators' commands.
class MeshCoordinator final : public Coordinator, public MeshRole {
 public:
  MeshCoordinator(CoordinatorConfig config, Network& network, Store& store);

  void Start(Time now) override {
    started_at_ = ticked_at_ = tick_at_ = now;
    Restart(now);
    const absl::StatusOr<SnapshotPtr> held = config_.load(std::nullopt);
    in_folder_ = held.value_or(nullptr);
    KeepLinks(now, config_.peers);
    quorum_.Start(now, config_.KnowsFleetIsNew() ? Quorum::Folder::kTrusted : FolderWith(held));
    // With a vote it would help to store a version that it cannot save, and reads would wait for that.
    if (in_folder_ && config_.folder_fails) quorum_.OnSaveFailed(now);
    store_.Start(now);
  }

  // One that is no member is of use only while it hears the members.
  bool Serving() const override {
    return snapshot() && !draining_ &&
           (quorum_.members().Has(config_.name) || quorum_.HearsMajority(ticked_at_));
  }
  std::string Trouble() const override {
    return snapshot() && ticked_at_ >= warm_at_ && !quorum_.CanRelease(ticked_at_)
               ? "takes no change: " + quorum_.Shortfall(ticked_at_)
               : "";
  }
  void ReloadModels() override { learning_.Reload(); }
  void Drain(Time now) override {
    draining_ = true;
    SendBeats(now);
  }
  bool Drained() const override { return draining_ && !desk_.changing(); }

  wire::FleetStatus Status(Time now) const override { return Status(now, ""); }
  wire::FleetStatus Status(Time now, const std::string& product) const;
  void Collect(MetricSink& sink) const override;

 private:
  static constexpr Duration kTick = kBeatPeriod / 2;
  // Between two in a wide fleet that both leave the planning to a third.
  static constexpr Duration kFollowersPeriod = 2 * kBeatPeriod;
  // Of the second link to a colleague, while the first works.
  static constexpr Duration kSpareLinkPeriod = FromMillis(2000);
  // An urgent report waits this long for others like it.
  static constexpr Duration kHurry = FromMillis(30);
  static constexpr Duration kHeardWithin = Colleagues::kHeardWithin;
  // After a start, a stall or a cut, the time for links to come up and for every matcher to report.
  static constexpr Duration kWarmUp = FromMillis(1500);

  bool OnPeerUp(Time /*now*/, Peer& peer) override {
    gateway_lists_.OnPeerUpOrDown(peer);
    matchers_.OnPeerUp(peer);
    return true;
  }
  void OnPeerDown(Time now, Peer& peer) override;
  void OnPeerState(Time now, SnapshotPtr state) override;
  // A router's key must not choose between two histories, so it may only add to the store's.
  void OnHandedBack(Time now, const SnapshotPtr& copy) override {
    const SnapshotPtr state = copy->With({});
    if (!snapshot()) {
      const SnapshotPtr restored = store_.BareRestore();
      if (restored && restored->state().fleet() == state->state().fleet()) OnPeerState(now, state);
      return;
    }
    if (WasReleased(*state)) return quorum_.NoteReleased(state);
    if (AccountsFor(*state, *snapshot())) return OnPeerState(now, state);
    // The store has only to pass its number.
    if (Replaces(snapshot()->state(), TipOf(state->state()))) return store_.Weigh(now, state);
    refill_.KeepRoutersCopy(state);
  }
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnCallerMessage(Time now, LinkId link, const Credential& caller, wire::Message&& message) override;
  void OnCallerGone(Time /*now*/, LinkId link) override {
    desk_.OnCallerGone(link);
    quorum_.OnLinkGone(link);
  }
  void OnVersion(Time now) override;
  void OnResume(Time now) override {
    slept_on_ = quorum_.released();
    resumed_at_ = now;
  }
  SnapshotPtr StateFor(const Peer& peer) const override {
    if (peer.Is(wire::Hello::COORDINATOR)) return snapshot();
    // A router that took a version of another history would be cut off from the planner.
    if (IsOutsideHistory() || quorum_.released() == slept_on_) return nullptr;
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
    beat.set_apart(!quorum_.HearsMajority(now));
    // Colleagues must not wait for a planner that hears them and cannot count on their folders.
    beat.set_reaches_control(peer.Is(wire::Hello::COORDINATOR)
                                 ? store_.Reachable(now) && (beat.apart() || quorum_.CanRelease(now))
                                 : AnswersReads(now));
    overdue_caps_.FillBeat(now, peer.hello.region(), beat);
    beat.set_vouches(quorum_.caught_up() && !IsOutsideHistory());
    if (!peer.Is(wire::Hello::COORDINATOR)) return;
    *beat.mutable_tip() = tip();
    beat.set_store(store_.Identity(now));
    quorum_.FillBeat(IdOf(in_folder_).number, beat);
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
  void SeekReleased(Time now, Peer& router);
  bool IsAhead(Time now, const Peer& router);
  void OnColleagueMessage(Time now, const Peer& peer, wire::Message& message);
  void OnCellReport(Time now, wire::CellReport& report);
  void OnGatewayReport(Time now, wire::GatewayReport& report);
  void OnRelayed(Time now, wire::Control& batch);
  void OnReadRequest(Time now, LinkId link, const wire::ReadRequest& request);
  // Returns whether the report is news.
  bool File(Time now, const wire::CellReport& report);
  bool File(Time now, const wire::GatewayReport& report);
  bool FileEncoded(Time now, const std::string& report);
  void Restart(Time now) {
    election_.Restart(now);
    warm_at_ = now + kWarmUp;
  }
  void Save();
  void AssureStore();
  static Quorum::Folder FolderWith(const absl::StatusOr<SnapshotPtr>& held) {
    using enum Quorum::Folder;
    return !held.ok() ? kDamaged : *held ? kMayBeOld : kEmpty;
  }
  void ReadFolderAgain(Time now);
  void OnStoreRead(Time now);
  void Replace(Time now, wire::State next, Store::Callback<absl::Status> done);
  void TakeUpSavedForRouters(Time now);
  void TakeUpSaved(Time now, const SnapshotPtr& first);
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
  Refill::Claims LostVersions() const;
  void Govern(Time now);
  void MakeDueChange(Time now);
  std::optional<wire::ChangeRequest> FindElapsed(Time now);
  wire::FleetTime TimeOfDay(Time now) const { return clock_.Read(now, quorum_.others()); }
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
    const bool releases = quorum_.released() == snapshot() || quorum_.CanRelease(now) ||
                          (quorum_.IsStuckAtReleased(now) && !IsOutsideHistory());
    return releases &&
           ((store_.Reachable(now) && store_.complete()) || (quorum_.CanPoll(now) && !IsOutsideHistory()));
  }
  bool ChangeUnderWay(Time now) const { return desk_.changing() || colleagues_.AreChanging(now); }
  // What a drain leaves of a divided budget is idle until the next plan.
  bool ChangeMayIdleLanes(Time now) const {
    return now - changed_at_ < kTick && HasDrains(snapshot()->policy()) && snapshot()->DividesBudgets();
  }

  CoordinatorConfig config_;
  StoreLink store_;
  Quorum quorum_;
  LearningDesk learning_;
  ReportBook reports_;
  OperatorDesk desk_;
  RoutersAhead ahead_;
  FormerStore former_;
  ForgottenChanges forgotten_;
  Refill refill_;
  LostHosts lost_hosts_{*this, reports_};
  Tenure tenure_;
  LeasePost post_;
  RollCall rolls_;
  Leasing leasing_;
  GatewayLists gateway_lists_;
  MatcherDirectory matchers_{*this};
  Registrar registrar_;
  Election election_;
  Colleagues colleagues_{*this};
  FleetClock clock_{config_.name, config_.unix_ms};
  // By region, for caps whose start is not stored in time.
  OverdueCaps overdue_caps_;
  DemandTracker demand_;
  Planner planner_{config_.learning};
  StageWatch stages_;
  ReportBatch unshared_;
  wire::Control only_planner_has_;
  absl::flat_hash_set<size_t> filed_;
  Time filed_since_ = kLongAgo;
  wire::CellReport parsed_;  // kept for its memory
  // What its folder held at the start, until it has a version.
  SnapshotPtr in_folder_;
  Time folder_read_at_ = kLongAgo;
  Time saving_since_ = kNever;
  // The store's questions and when each came, until a poll that began after it has ended.
  std::deque<std::pair<Time, Store::Assurance>> doubts_;
  // A colleague's state, until it may be adopted.
  SnapshotPtr offered_;
  // What it had released when it was last stopped, until the store and its colleagues have had time to speak.
  SnapshotPtr slept_on_;
  Time resumed_at_;
  Time started_at_;
  // When it first had a version, unless that began the fleet.
  Time first_version_at_ = kLongAgo;
  Time warm_at_;
  // Until routers have spoken, nothing shows that the store has not gone back.
  Time first_report_at_ = kNever;
  Time sought_at_ = kLongAgo;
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

}  // namespace tariff
