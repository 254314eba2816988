#include "tariff/store/guard/guard.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <fstream>

#include "absl/random/random.h"
#include "absl/time/clock.h"
#include "tariff/net/errands.h"
#include "tariff/net/loop.h"
#include "tariff/store/guard/auditor.h"
#include "tariff/store/guard/checked_credential.h"
#include "tariff/store/guard/child.h"
#include "tariff/store/guard/desk.h"
#include "tariff/store/guard/disk.h"
#include "tariff/store/guard/etcd_command.h"
#include "tariff/store/guard/lookout.h"
#include "tariff/store/guard/partner_watch.h"
#include "tariff/store/guard/programs.h"
#include "tariff/store/guard/seed.h"
#include "tariff/store/guard/upkeep.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 25ms;
constexpr Duration kAfterRefusal = 100ms;
constexpr Duration kAfterFailure = 1s;
constexpr Duration kOfferLasts = 60s;
constexpr Duration kOrderLasts = 60s;
// A copy that gave no seed counts as damaged for this long, so that one as good gets its turn.
constexpr Duration kDoubtLasts = 5s;
// Time for a leader to hand over.
constexpr Duration kGrace = 2s;

constexpr const char* kStaleMembers =
    "the store's database has a stale list of members, which etcd 3.6 would believe. First run every member "
    "on "
    "etcd 3.5.26 or a later 3.5, which mends it";

wire::Uptime ReadUptime() {
  wire::Uptime uptime;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> *uptime.mutable_boot();
  uptime.set_ms(std::chrono::steady_clock::now().time_since_epoch() / 1ms);
  return uptime;
}

// How long a value has stayed the same.
template <class T>
class Age {
 public:
  Duration Of(T value, Time now) {
    if (std::exchange(value_, value) != value) since_ = now;
    return now - since_;
  }

 private:
  T value_{};
  Time since_ = Now();
};

class Guard {
 public:
  Guard(const GuardOptions& options, int lock, Desk& desk, CheckedCredential& credential)
      : options_(options), lock_(lock), desk_(desk), credential_(credential), rpc_(options.access) {
    view_.election_timeout = std::chrono::milliseconds(options.election_ms);
    self_.set_format(kReportFormat);
    self_.set_address(options.listen);
    self_.set_folder(std::filesystem::current_path());
    self_.set_may_create(options.may_create);
    self_.mutable_members()->Add(options.access.members.begin(), options.access.members.end());
  }

  absl::Status Run(const std::function<bool()>& stopping, const std::function<void(bool)>& on_turn) {
    // The others can stop their etcd meanwhile, if they must.
    Publish();
    const absl::StatusOr<int> release = FindEtcd(lock_, options_.access.members.size() == 1);
    if (!release.ok()) return release.status();
    options_.etcd_release = *release;
    Stop();
    if (ReadsMembersFromDatabase(*release) && !copies_.empty() && copies_.back().holdings.stale_members())
      return absl::FailedPreconditionError(kStaleMembers);
    while (fatal_.ok() && !stopping()) {
      Observe();
      Supervise();
      if (Now() >= act_at_) Act();
      const bool votes = self_.phase() == Report::VOTING && self_.quorum();
      if (votes) Maintain();
      on_turn(votes);
    }
    if (etcd_) etcd_->Terminate(kGrace);
    return fatal_;
  }

 private:
  void Observe() {
    lookout_.Ask(self_);
    rpc_.Poll(self_.phase() == Report::VOTING && self_.quorum() ? 4 * kTick : kTick);
    lookout_.Describe(view_);
    const Time now = Now();
    view_.in_phase = now - phase_began_;
    const bool stalled = IsStalled(view_);
    const Duration age = stall_.Of(stalled, now);
    view_.stalled = stalled ? age : Duration(0);
    view_.had_quorum = view_.had_quorum || self_.quorum();
    WatchForRecovery(now);
    if (const std::optional<uint64_t> paired = PairedAt(view_)) paired_at_ = paired;
    if (self_.phase() == Report::VOTING) self_.set_holds_all(paired_at_ && !self_.partner().empty());
    if (view_.in_phase > kOfferLasts) EndOffer();
    if (self_.quorum()) {
      self_.clear_former_partner();
      founder_pair_.reset();
    }
    view_.founds_with = founder_pair_ ? founder_pair_->partner : "";
    if (const uint64_t cluster = lookout_.Cluster()) cluster_ = cluster;
    if (auto order = desk_.TakeOrder(); order && !IsVoid(order->recover())) {
      if (MayPair(self_) && !order->recover().without().empty()) found_at_ = now + kRecoveryShown;
      SetOrder(*std::move(order), now + kOrderLasts);
    }
    if (now > order_ends_ || (order_.recover().has_keeps() && !MayGoOnByWord(view_))) SetOrder({}, kNever);
    if (now > doubt_ends_) {
      doubt_ends_ = kNever;
      if (self_.phase() == Report::WAITING) Stop();
    }
    if (self_.phase() == Report::WAITING && self_.full() == CheckRoomToFound(copies_).ok()) Describe();
    credential_.Refresh(now);
    self_.set_expires_at(credential_.expires_at());
    if (etcd_) Examine();
    view_.since_snapshot = caught_up_at_ ? std::optional(Now() - *caught_up_at_) : std::nullopt;
    const Duration unfit = unfit_.Of(IsUnfit(self_), now);
    view_.unfit = IsUnfit(self_) ? unfit : Duration(0);
    Publish();
  }

  bool IsVoid(const wire::GuardOrder::Recover& order) const {
    return order.has_keeps() && (order.ticket() != self_.ticket() || !MayGoOnByWord(view_));
  }

  void WatchForRecovery(Time now) {
    const auto [partner, answered] =
        lookout_.LastAnswer(founder_pair_ ? founder_pair_->partner : self_.partner());
    const bool lapsed = watch_.Lapsed(now, partner, answered);
    if (founder_pair_ && lapsed) founder_pair_->holds_all = false;
    if (founder_pair_ && founder_pair_->holds_all && SeesRecovery(view_)) founder_pair_.reset();
    if (self_.holds_all() && (lapsed || SeesRecovery(view_))) {
      const std::string former = lapsed ? self_.partner() : "";
      Unpair();
      self_.set_former_partner(former);
      DrawTicket();
      lookout_.Forget();
      lookout_.Describe(view_);
    }
  }

  void Examine() {
    // etcd takes up a new certificate by itself, but reads its authorities only as it starts.
    self_.set_stale_trust(credential_.authorities() != trusted_);
    const bool learns = self_.phase() == Report::JOINING && !view_.caught_up;
    if (learns) self_.set_received(SizeOf(*running_));
    // Not by asking etcd: it may serve nothing for 7 s after its first snapshot, though it can already vote.
    if (learns ? !LogHasEntries(running_->data()) : !self_.quorum()) return;
    const std::optional<Holdings> found =
        auditor_.Poll(running_->database(), learns || (!copies_.empty() && self_.harm() == Holdings::NONE));
    // The snapshot is in the log a moment before it is the database.
    if (!found || (learns && found->harm() == Holdings::NONE && found->version() < joined_at_)) return;
    running_->holdings = *found;
    self_.set_harm(found->harm());
    self_.set_stale_members(found->stale_members());
    if (learns) caught_up_at_ = Now();
    view_.caught_up = true;
    if (self_.phase() != Report::VOTING || !running_->sound()) return;
    for (const Copy& earlier : std::exchange(copies_, {})) Discard(earlier, *running_);
  }

  void Supervise() {
    if (!etcd_ || etcd_->IsRunning()) return;
    absl::Status ended = etcd_->Wait();
    ended.Update(absl::AbortedError("etcd ended"));
    Fail(ended);
  }

  void Act() {
    view_.roster.reset();
    if (NeedsRoster(view_)) ReadRoster();
    Action action = Decide(view_);
    // A learner is sent the leader's database.
    if (action.kind == Action::kAddLearner && ReadsMembersFromDatabase(options_.etcd_release) &&
        Sponsor(view_)->stale_members()) {
      action = {.kind = Action::kWait, .note = kStaleMembers};
    }
    if (action.note.empty() && lookout_.Alarmed())
      action.note = "the quota is full, so nothing is stored; making room";
    const std::string complaint = self_.quorum() ? "" : lookout_.Complaint();
    Note(complaint.empty() ? action.note : action.note + " (" + complaint + ")");
    const absl::Status status = Perform(action);
    if (status.ok()) return;
    const bool etcd_refused =
        action.kind != Action::kFound && action.kind != Action::kAdopt && !absl::IsResourceExhausted(status);
    if (!etcd_refused) return Fail(status);
    spdlog::debug("{}", status.ToString());
    act_at_ = Now() + kAfterRefusal;
  }

  absl::Status Perform(const Action& action) {
    etcd::MemberRequest seat;
    seat.set_id(action.seat.id);
    switch (action.kind) {
      case Action::kWait:
        break;
      case Action::kFound:
        return Now() < found_at_ ? absl::OkStatus() : Found();
      case Action::kAdopt:
        return Adopt(*action.founder);
      case Action::kRefuse:
        ++view_.refusals;
        Change(kMoveLeader, seat).IgnoreError();
        [[fallthrough]];
      case Action::kStop:
        if (self_.leader() && IsUnfit(self_)) etcd_->Terminate(kGrace);
        Stop();
        break;
      case Action::kUnpair:
        Unpair();
        DrawTicket();
        break;
      case Action::kRetire:
        // An invitation that is still on its way would be for the seat that is now retired.
        DrawTicket();
        return Change(kMemberUpdate, Retirement(options_, action.seat, action.alone));
      case Action::kRemove:
        return Change(kMemberRemove, seat);
      case Action::kAddLearner:
        return AddLearner();
      case Action::kRestart:
        caught_up_at_.reset();
        etcd_.reset();
        if (const absl::Status started = StartEtcd(); !started.ok()) Fail(started);
        break;
      case Action::kPromote:
        caught_up_at_.reset();
        if (absl::Status labelled = WriteLabel(*running_); !labelled.ok()) return labelled;
        return Change(kMemberPromote, seat);
      case Action::kVote:
        view_.refusals = 0;
        Enter(Report::VOTING);
        break;
    }
    return absl::OkStatus();
  }

  // A change that went to a dead leader is lost without an error. These are safe to repeat, or to land late.
  absl::Status Change(Method<etcd::MemberRequest, etcd::Empty> method, const etcd::MemberRequest& seat) {
    return rpc_.Await(sponsor_, method, seat, 2 * view_.election_timeout).status();
  }

  absl::Status Found() {
    std::vector<std::string> members;
    std::vector<uint64_t> tickets;
    for (const Report* report : Participants(view_)) {
      members.push_back(report->address());
      tickets.push_back(report->ticket());
    }
    // The reports so far were made at different times. If none has changed, all held at once.
    const auto same = [](const auto& report, uint64_t ticket) {
      return report.ok() && report->ticket() == ticket;
    };
    if (!std::ranges::equal(Survey(rpc_, members), tickets, same)) return absl::OkStatus();
    if (absl::Status room = CheckRoomToFound(copies_); !room.ok()) return room;

    // An absent member may be of any earlier generation, and must never outrank this one. Generations are far
    // rarer than milliseconds.
    const uint64_t clock = std::max<uint64_t>(absl::ToUnixMillis(absl::Now()), order_.above() / 1000);
    const wire::Founding founding = NextFounding(view_, Draw(), order_.has_recover() ? clock : 0);
    SeedSource source{std::nullopt, order_.restore().snapshot(), std::nullopt};
    for (const Report& peer : view_.peers) {
      if (peer.has_holdings() && peer.holdings_of() == self_.holdings_of())
        source.witnesses.push_back(peer.holdings());
    }
    if (!copies_.empty()) source.copy = copies_.back();
    if (order_.recover().has_keeps()) {
      source.keeps = order_.recover().keeps();
    } else if (order_.has_recover() || (order_.has_restore() && !source.copy)) {
      source.above = Version{order_.above()};
    }
    Enter(Report::FOUNDING);
    absl::StatusOr<std::string> seed = MakeSeed(options_, rpc_, source, lock_);
    if (source.keeps && absl::IsOutOfRange(seed.status())) {
      self_.set_lacks_version(true);
      SetOrder({}, kNever);
      return seed.status();
    }
    if (!seed.ok()) {
      doubt_ends_ = Now() + kDoubtLasts;
      return seed.status();
    }
    seed_ = std::make_shared<const std::string>(*std::move(seed));
    *self_.mutable_founding() = founding;
    self_.mutable_invited()->Add(tickets.begin() + 1, tickets.end());
    Publish();
    if (source.above) completion_ = Completion{};
    return Vote(*seed_);
  }

  absl::Status Adopt(const Report& founder) {
    if (absl::Status room = CheckRoom(0); !room.ok()) return room;
    // The ticket is spent first, so that no other founding can count on this member meanwhile.
    Enter(Report::FOUNDING);
    *self_.mutable_founding() = founder.founding();
    const auto seed = rpc_.Await(UrlOf(founder.address(), Port::kGuard), kSeed, founder.founding());
    const absl::Status room = seed.ok() ? CheckRoom(2 * seed->snapshot().size()) : seed.status();
    return room.ok() ? Vote(seed->snapshot()) : room;
  }

  absl::Status Vote(const std::string& seed) {
    absl::StatusOr<Copy> copy = PlantSeed(options_, self_.founding(), seed, lock_);
    if (!copy.ok()) return copy.status();
    running_ = *std::move(copy);
    if (self_.holds_all()) {
      completion_ = Completion{cluster_};
      founder_pair_ = {self_.partner(), true};
    } else if (!self_.former_partner().empty() && order_.recover().has_keeps()) {
      founder_pair_ = {self_.former_partner(), false};
    }
    Unpair();
    SetOrder({}, kNever);
    Enter(Report::VOTING);
    return StartEtcd();
  }

  absl::Status AddLearner() {
    const absl::StatusOr<etcd::StatusResponse> source = rpc_.Await(sponsor_, kStatus, {});
    if (absl::Status room = source.ok() ? CheckRoom(source->db_size()) : source.status(); !room.ok())
      return room;
    etcd::MemberAddRequest request;
    request.add_peer_urls(UrlOf(options_.listen, Port::kPeer));
    request.set_learner(true);
    const absl::StatusOr<etcd::MemberAddResponse> added = rpc_.Await(sponsor_, kMemberAdd, request);
    if (!added.ok()) return added.status();
    absl::StatusOr<Copy> copy = MakeCopy(added->member().id(), Sponsor(view_)->founding());
    if (!copy.ok()) return absl::ResourceExhaustedError(copy.status().message());
    running_ = *std::move(copy);
    Unpair();
    *self_.mutable_founding() = running_->founding;
    self_.set_member_id(added->member().id());
    joined_at_ = Sponsor(view_)->version();
    Enter(Report::JOINING);
    absl::Status started = BeginLog(running_->data(), added->header().cluster_id(), added->member().id());
    if (started.ok()) started = StartEtcd();
    if (!started.ok()) Fail(started);
    return absl::OkStatus();
  }

  absl::Status StartEtcd() {
    trusted_ = credential_.authorities();
    auto etcd = Child::Start(RunMember(options_, running_->data()), lock_, ".", Child::kHeard,
                             credential_.descriptors());
    if (!etcd.ok()) return etcd.status();
    etcd_ = *std::move(etcd);
    self_.set_may_create(false);
    return absl::OkStatus();
  }

  void ReadRoster() {
    sponsor_ = UrlOf(Sponsor(view_)->address(), Port::kClient);
    const auto list = rpc_.Await(sponsor_, kMemberList, {}, 1500ms);
    if (!list.ok()) return;
    view_.roster = RosterOf(options_, *list);
    const auto learner = std::ranges::find_if(*view_.roster, &Seat::learner);
    std::pair<uint64_t, uint64_t> progress(learner == view_.roster->end() ? 0 : learner->id, 0);
    for (const Report* report : Participants(view_)) {
      if (report->member_id() == progress.first) progress.second = report->received();
    }
    view_.learner_age = learner_.Of(progress, Now());
  }

  void Maintain() {
    if (Now() < upkeep_at_) return;
    DeleteDrafts();
    upkeep_.Begin(running_->database());
    upkeep_at_ = Now() + Upkeep::kPeriod;
    if (!completion_) return;
    rpc_.Start(UrlOf(options_.listen, Port::kClient), kTxn, WriteComplete(cluster_, completion_->before),
               Upkeep::kPeriod, [this](const auto& written) {
                 if (written.ok()) completion_.reset();
               });
  }

  // Ends etcd, and only then reports what is on the disk.
  void Stop() {
    etcd_.reset();
    completion_.reset();
    upkeep_at_ = kLongAgo;
    const std::optional<Copy> stopped = std::exchange(running_, std::nullopt);
    view_.had_quorum = false;
    view_.caught_up = false;
    caught_up_at_.reset();
    self_.clear_harm();
    self_.clear_stale_members();
    self_.clear_stale_trust();
    self_.clear_received();
    EndOffer();
    lookout_.Forget();
    lookout_.Describe(view_);
    DeleteDrafts();
    absl::StatusOr<std::vector<Copy>> copies = ReadCopies();
    fatal_.Update(copies.status());
    if (!copies.ok()) return;
    copies_ = *std::move(copies);
    const std::optional<Pair> pair = std::exchange(founder_pair_, std::nullopt);
    const bool pair_stands = stopped && pair && HadNoLeader(*stopped);
    if (doubt_ends_ == kNever) DeleteOutdone(copies_);
    if (stopped && self_.holds_all() && !HoldsAll(*stopped)) Unpair();
    if (pair_stands) {
      self_.set_holds_all(pair->holds_all);
      *(pair->holds_all ? self_.mutable_partner() : self_.mutable_former_partner()) = pair->partner;
    }
    self_.clear_founding();
    self_.clear_member_id();
    Describe();
  }

  bool HoldsAll(const Copy& stopped) const {
    return paired_at_ && !copies_.empty() && copies_.back().folder == stopped.folder &&
           copies_.back().sound() && KeepsMembershipAfter(stopped.data(), *paired_at_);
  }

  // A pair's generation commits nothing without an entry in both logs.
  bool HadNoLeader(const Copy& stopped) const {
    const auto copy = std::ranges::find(copies_, stopped.folder, &Copy::folder);
    return copy != copies_.end() && copy->sound() && Rank(copy->position) == Rank(copy->founding.origin());
  }

  void Unpair() {
    paired_at_.reset();
    self_.clear_holds_all();
    self_.clear_partner();
    self_.clear_former_partner();
    self_.clear_lacks_version();
    self_.clear_paired_at();
  }

  void Describe() {
    DescribeDisk(copies_, doubt_ends_ != kNever, self_);
    Enter(Report::WAITING);
  }

  void Fail(const absl::Status& status) {
    if (self_.note() != std::string(status.message())) spdlog::error("{}", std::string(status.message()));
    self_.set_note(std::string(status.message()));
    if (self_.phase() != Report::WAITING) Stop();
    Publish();
    act_at_ = Now() + kAfterFailure;
  }

  void Enter(Report::Phase phase) {
    self_.set_phase(phase);
    phase_began_ = Now();
    stall_ = {};
    DrawTicket();
  }

  void SetOrder(wire::GuardOrder order, Time ends) {
    order_ = std::move(order);
    order_ends_ = ends;
    self_.set_accepts_loss(order_.has_recover());
    *self_.mutable_ordered_at() = ReadUptime();
    *self_.mutable_excused() = order_.recover().without();
    self_.set_has_backup(order_.has_restore());
    DrawTicket();
  }

  void EndOffer() {
    seed_.reset();
    self_.clear_invited();
  }

  void Note(const std::string& note) {
    if (note != self_.note() && !note.empty()) spdlog::info("{}", note);
    self_.set_note(note);
  }

  void DrawTicket() {
    self_.set_ticket(Draw());
    Publish();
  }

  void Publish() { desk_.Publish(self_, seed_); }
  uint64_t Draw() { return absl::Uniform<uint64_t>(random_); }

  GuardOptions options_;
  int lock_;
  Desk& desk_;
  CheckedCredential& credential_;
  Rpc rpc_;
  Lookout lookout_{options_, rpc_};
  Upkeep upkeep_{options_};
  Auditor auditor_;
  absl::BitGen random_;

  View view_;
  Report& self_ = view_.self;
  Time phase_began_ = Now();
  Age<bool> stall_;
  Age<bool> unfit_;
  // Its identity, and the bytes that it has.
  Age<std::pair<uint64_t, uint64_t>> learner_;
  // The store's version as this member became a learner.
  uint64_t joined_at_ = 0;
  // Of a learner that may still be restarted.
  std::optional<Time> caught_up_at_;
  // The last PairedAt of this identity.
  std::optional<uint64_t> paired_at_;
  // What it knew as it began a generation with its partner alone, until that has had a quorum.
  struct Pair {
    std::string partner;
    bool holds_all = false;
  };
  std::optional<Pair> founder_pair_;
  // When it last knew that the other two were in no recovery.
  PartnerWatch watch_;
  Time found_at_ = kLongAgo;
  // The last cluster in which it had a quorum.
  uint64_t cluster_ = 0;
  // Set until the running generation is marked complete. One that an operator has ordered always is, and one
  // that a pair has founded is if the one `before` it was. Only the coordinators can tell of any other.
  struct Completion {
    std::optional<uint64_t> before;
  };
  std::optional<Completion> completion_;
  // store-ca.crt as etcd started.
  std::string trusted_;
  Time act_at_ = kLongAgo;
  Time upkeep_at_ = kLongAgo;
  // The etcd through which the membership was last read.
  std::string sponsor_;
  wire::GuardOrder order_;
  Time order_ends_ = kNever;

  // Best last, and without the running one.
  std::vector<Copy> copies_;
  Time doubt_ends_ = kNever;
  std::optional<Copy> running_;
  std::shared_ptr<const std::string> seed_;
  std::unique_ptr<Child> etcd_;
  absl::Status fatal_;
};

}  // namespace

absl::Status RunGuard(const GuardOptions& given, const std::function<bool()>& stopping,
                      const std::function<void(bool)>& on_turn) {
  ReserveErrandThreads();
  absl::StatusOr<GuardOptions> options = Complete(given);
  if (!options.ok()) return options.status();
  const auto credential =
      CheckedCredential::Make(options->credential, options->listen, options->access.members.size() > 1);
  if (!credential.ok()) return credential.status();
  options->authority_file = (*credential)->authority_file();
  options->certificate_file = options->key_file = (*credential)->identity_file();
  const absl::StatusOr<int> lock = EnterFolder(options->data);
  if (!lock.ok()) return lock.status();
  const absl::StatusOr<std::unique_ptr<Desk>> desk = Desk::Open(*options);
  if (!desk.ok()) return desk.status();
  return Guard(*options, *lock, **desk, **credential).Run(stopping, on_turn);
}

}  // namespace tariff::store
