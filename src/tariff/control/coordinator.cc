#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"
#include "tariff/control/mesh_coordinator.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

// A gap between ticks that means that the process was stopped.
constexpr Duration kStall = FromMillis(700);
// At a start, the store has this long to say which fleet this is, before a colleague may.
constexpr Duration kStoreFirst = FromMillis(500);
// A folder that is empty or cannot be read may be mounted or mended at any time.
constexpr Duration kReadFolderAgain = FromMillis(1000);
// A save that takes longer counts as failed until it ends, so that reads need not wait for its vote.
constexpr Duration kLongestSave = FromMillis(3000);
constexpr size_t kMostDoubts = 32;

wire::Hello HelloOf(const CoordinatorConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::COORDINATOR);
  hello.set_name(config.name);
  hello.set_region(config.region);
  hello.mutable_peers()->Assign(config.peers.begin(), config.peers.end());
  return hello;
}

}  // namespace

MeshCoordinator::MeshCoordinator(CoordinatorConfig config, Network& network, Store& store)
    : MeshRole(network, HelloOf(config), config.seed),
      config_(std::move(config)),
      store_(
          store, config_.new_fleet,
          {[this](Time now, uint64_t identity) { return quorum_.CheckShared(now, identity); },
           [this](Time now, const SnapshotPtr& first) { TakeUpSaved(now, first); },
           [this](Time now, SnapshotPtr stored) { Adopt(now, std::move(stored)); },
           [this](Time now) { OnStoreRead(now); },
           [this](Time now) {
             quorum_.OnLossAccepted(now);
             Save();
           },
           [this] { return quorum_.released(); }, [this](Time now) { return TimeOfDay(now).latest_ms(); }}),
      quorum_(*this, network, config_),
      learning_(*this, store, config_.name, config_.learning),
      desk_(config_, network, store, store_, quorum_, learning_, reports_),
      ahead_(store_),
      former_(store),
      forgotten_(store),
      refill_(config_, *this, store_, quorum_, reports_, former_),
      tenure_(*this, store_, quorum_),
      post_(*this),
      rolls_(*this, quorum_, Random::Mix(ProcessSeed(network.notary(), config_.seed))),
      leasing_(*this, quorum_, tenure_, rolls_, post_, reports_) {
  store.OnDoubt([this](Time now, Store::Assurance assurance) {
    if (doubts_.size() == kMostDoubts) doubts_.pop_front();
    doubts_.emplace_back(now, std::move(assurance));
    quorum_.PollForItself(now);
  });
}

void MeshCoordinator::OnStoreRead(Time now) {
  using enum Quorum::StoreWord;
  quorum_.OnStoreRead(now, store_.complete() ? kComplete : store_.IsFormer() ? kFormer : kDoubted);
  if (store_.complete()) Save();
}

void MeshCoordinator::AssureStore() {
  while (!doubts_.empty() && quorum_.current_at() >= doubts_.front().first && !refill_.AwaitsChoice()) {
    doubts_.front().second(snapshot()->state().fleet(), tip());
    doubts_.pop_front();
  }
}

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
  if (message.has_beat()) SeekReleased(now, peer);
  if (message.has_holding()) return OnHolding(now, peer, message);
  if (message.has_read_request()) return OnReadRequest(now, peer.link, message.read_request());
  if (message.has_cell_report()) return OnCellReport(now, *message.mutable_cell_report());
  if (message.has_gateway_report()) return OnGatewayReport(now, *message.mutable_gateway_report());
  if (!peer.Is(wire::Hello::RELAY)) return;
  if (message.has_control()) OnRelayed(now, *message.mutable_control());
  if (message.has_gateway_list()) gateway_lists_.OnRelayList(peer, message.gateway_list());
}

// A coordinator that has restarted and cannot release the stored version must still be able to sign the
// routers'.
void MeshCoordinator::SeekReleased(Time now, Peer& router) {
  if (quorum_.released() || router.version == Version{} || router.version >= version() ||
      router.recalled_at != kNever ||
      now < std::max(started_at_ + Quorum::kWordLasts, sought_at_ + kBeatPeriod))
    return;
  sought_at_ = now;
  Recall(now, router);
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

void MeshCoordinator::OnColleagueMessage(Time now, const Peer& peer, wire::Message& message) {
  if (message.has_holding()) return OnHolding(now, peer, message);
  if (message.has_grant()) return post_.PassDown(message);
  if (message.has_rolls()) return leasing_.OnRolls(now, peer, message.rolls());
  if (message.has_beat() || !IsOutsideHistory()) quorum_.OnColleagueMessage(now, peer, message);
  colleagues_.OnMessage(now, peer, message);
  if (peer.hello.name() == config_.name || !message.has_control()) return;
  const wire::Control& control = message.control();
  clock_.Hear(now, control);
  ahead_.Hear(now, control);
  desk_.turns().OnColleague(now, control.turn());
  for (const wire::GatewayReport& report : control.gateways()) File(now, report);
  for (const std::string& report : control.cells()) FileEncoded(now, report);
  if (!snapshot()) return;
  for (const auto& part : control.demand()) demand_.AddCurves(*snapshot(), part);
}

void MeshCoordinator::OnReadRequest(Time now, LinkId link, const wire::ReadRequest& request) {
  // A node that has restarted may have had either history, so neither is sure to be as new.
  if (refill_.AwaitsChoice()) return;
  store_.Read(now, [this, link, request](Time at, const absl::StatusOr<SnapshotPtr>& read) {
    if (read.ok() && *read && !store_.Behind() && store_.complete())
      quorum_.Answer(at, link, request, **read);
  });
  // The store may be down, and is slow to say so.
  if (!IsOutsideHistory()) quorum_.Poll(now, link, request);
}

void MeshCoordinator::OnVersion(Time now) {
  if (!store_.known() && version() > Version{1}) first_version_at_ = now;
  store_.Know(snapshot());
  if (config_.on_version) config_.on_version(snapshot());
  refill_.OnVersion();
  election_.OnVersion(now, *snapshot());
  const uint64_t change = snapshot()->state().change().version();
  if (std::exchange(change_version_, change) != change) changed_at_ = now;
  if (in_folder_ && in_folder_->state().fleet() == self().fleet()) {
    quorum_.NoteFolder(in_folder_->version(), /*adopted=*/IdOf(in_folder_) == IdOf(snapshot()));
  } else if (in_folder_ || (quorum_.folder_is_unknown() && folder_read_at_ == kLongAgo)) {
    // The folder's last fleet may be a former one, or the folder may not have known which that was.
    ReadFolderAgain(now);
  }
  in_folder_ = nullptr;
  if (changed_at_ == now && ChangeMayIdleLanes(now)) tick_at_ = now;
  stages_.Adopt(snapshot());
  // What makes a whole fleet at once has given every coordinator the first policy, so it cannot be lost.
  if (config_.KnowsFleetIsNew() && version() == Version{1}) quorum_.NoteReleased(snapshot());
  quorum_.OnVersion(now);
  Save();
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
  if (snapshot() && quorum_.folder_is_unknown() && now >= folder_read_at_ + kReadFolderAgain)
    ReadFolderAgain(now);
  TakeOffer(now);
  TakeUpSavedForRouters(now);
  // Its own stall says nothing of the disk.
  if (saving_since_ < now - kLongestSave && now >= warm_at_) quorum_.OnSaveFailed(now);
  Save();
  if (now >= shown_at_ + kHeardWithin && (IsOutsideHistory() || quorum_.HearsAnotherHistory(now)))
    ShowVersion(now);
  if (slept_on_ && now >= resumed_at_ + kHeardWithin) {
    slept_on_ = nullptr;
    OfferVersion();
  }
  quorum_.SetReadStore(store_.VouchesForKnown());
  quorum_.OnTick(now);
  AssureStore();
  if (const Time since = store_.DoubtedSince();
      since != kNever && !store_.Behind() && quorum_.HasAllThatMembersHold(now, since))
    store_.CheckComplete(now);
  // One that has restarted among too few colleagues has released nothing.
  if (const SnapshotPtr& in_force = quorum_.released() ? quorum_.released() : snapshot())
    overdue_caps_.Update(now, TimeOfDay(now), *in_force, reports_, demand_);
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
  if (store_.Behind()) {
    // A colleague's state that is on offer may be newer.
    std::optional<wire::State> next = offered_ || store_.TriedToReplace()
                                          ? std::nullopt
                                          : refill_.Propose(now, TimeOfDay(now), LostVersions());
    if (!next) return;
    tenure_.Claim(*next);
    rolls_.Sign(now, *next);
    writing_ = true;
    return Replace(now, *std::move(next), [this](Time, const absl::Status&) { writing_ = false; });
  }
  // A version that cannot be released would only hold up the nodes that catch up from the store.
  if (!snapshot() || !CanWrite(now)) return;
  if (std::optional<wire::State> next = refill_.GiveUpEarlier(now, LostVersions()))
    return Write(now, version(), *std::move(next));
  if (std::optional<wire::State> next = refill_.StoreRoutersCopy())
    return Write(now, version(), *std::move(next));
  if (std::optional<wire::State> next = lost_hosts_.Propose(now))
    return Write(now, version(), *std::move(next));
  if (std::optional<wire::State> next = forgotten_.Propose(now, *snapshot(), LostVersions()))
    return Write(now, version(), *std::move(next));
  Govern(now);
}

// A restore may be a move too. An operator has ordered it, so it does not wait for the tombstone.
void MeshCoordinator::Replace(Time now, wire::State next, Store::Callback<absl::Status> done) {
  if (snapshot() && !store_.EverMatched()) former_.Leave(now, snapshot()->state(), Version{next.version()});
  store_.Replace(now, std::move(next), std::move(done));
}

void MeshCoordinator::OnPeerState(Time now, SnapshotPtr state) {
  if (!offered_ || offered_->version() < state->version()) offered_ = std::move(state);
  TakeOffer(now);
}

// One at a time. After a failure, the next round tries again.
void MeshCoordinator::Save() {
  const SnapshotPtr unsaved = quorum_.Unsaved();
  if (!unsaved || saving_since_ != kNever) return;
  saving_since_ = ticked_at_;
  config_.save(unsaved, [this, number = unsaved->version()](Time at, bool saved) {
    saving_since_ = kNever;
    if (!saved) return quorum_.OnSaveFailed(at);
    quorum_.OnSaved(at, number);
    Save();
  });
}

// Without the store, only its own copy lets it sign the routers' version again. Theirs may be the work of a
// key that has since been revoked. They do show that the folder is not that of a former fleet.
void MeshCoordinator::TakeUpSavedForRouters(Time now) {
  if (!in_folder_ || store_.EverReached() || now < started_at_ + kWarmUp) return;
  const auto follows_it = [&](const Peer* peer) {
    return !peer->Is(wire::Hello::HOST) && peer->hello.fleet() == in_folder_->state().fleet() &&
           peer->version <= in_folder_->version();
  };
  if (std::ranges::any_of(peers(), follows_it)) store_.BeforeFirst(now, nullptr);
}

// The folder counts only once the coordinator's version has all of its changes, since beats state that one.
void MeshCoordinator::ReadFolderAgain(Time now) {
  folder_read_at_ = now;
  const absl::StatusOr<SnapshotPtr> held = config_.load(self().fleet());
  const SnapshotPtr saved = held.value_or(nullptr);
  if (!saved || !SurelyLacks(snapshot()->state(), TipOf(saved->state())))
    return quorum_.SetFolder(FolderWith(held));
  quorum_.SetFolder(Quorum::Folder::kDamaged);
  if (!offered_) offered_ = saved;
}

// It then acts as if it had never been restarted.
void MeshCoordinator::TakeUpSaved(Time now, const SnapshotPtr& first) {
  const SnapshotPtr saved =
      config_.load(first ? std::optional(first->state().fleet()) : std::nullopt).value_or(nullptr);
  if (!saved) return;
  // No node takes a bare restore, and one without a version is not heard.
  if (!first || SurelyLacks(first->state(), TipOf(saved->state())) ||
      (IsBareRestore(first->state()) && AccountsFor(*first, *saved)))
    Adopt(now, saved);
}

void MeshCoordinator::TakeOffer(Time now) {
  if (!offered_ || (!snapshot() && !store_.EverReached() && now - started_at_ < kStoreFirst)) return;
  const SnapshotPtr offered = std::exchange(offered_, nullptr);
  // A bare restore is not adopted, but says which fleet this is as any stored version does.
  if (const SnapshotPtr restored = store_.BareRestore();
      restored && restored->state().fleet() != offered->state().fleet())
    return;
  if (!snapshot()) TakeUpSaved(now, offered);
  if (store_.IsFork(*offered)) {
    ShowVersion(now);
  } else {
    Adopt(now, offered);
  }
  store_.Weigh(now, offered);
}

std::unique_ptr<Coordinator> MakeCoordinator(CoordinatorConfig config, Network& network, Store& store) {
  return std::make_unique<MeshCoordinator>(std::move(config), network, store);
}

}  // namespace tariff
