#include "tariff/control/refill.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/control/doubted_floors.h"
#include "tariff/control/openings.h"
#include "tariff/policy/cap_times.h"
#include "tariff/policy/named.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

// Colleagues that run have linked and spoken by then.
constexpr Duration kLinkUp = FromMillis(1500);
// In the year 2286. A clock that is wrong by more must not use up the numbers.
constexpr int64_t kLatestUnixMs = 10'000'000'000'000;
// A change is written twice, and etcd takes 1.5 MiB at once by default.
constexpr size_t kMostBytesWithCopy = 512 << 10;

std::string Describe(const wire::State& copy) {
  return absl::StrCat("version ", copy.version(), " (last changed by ", copy.change().author(), ": ",
                      copy.change().summary(), ")");
}

std::string Choice(const std::string& coordinator, const wire::State& own, const wire::State& other) {
  return absl::StrCat("it has since taken other changes. ", coordinator, " has ", Describe(own),
                      ", and the other history has ", Describe(other),
                      ". Hosts that start serve nothing until you keep the other with ", CommandToKeep(other),
                      ", or this one with ", CommandToKeep(own));
}

}  // namespace

Version Refill::Highest() const {
  Version highest = std::max(mesh_.version(), store_.Behind().value_or(Version{}));
  for (const SnapshotPtr& rival : store_.rivals()) highest = std::max(highest, rival->version());
  return highest;
}

// The store may only have lost its disks, and any colleague may be the last to hold the policy. One that has
// yet to start looks just like one behind a firewall.
bool Refill::MayStartFleet(Time now) const {
  if (config_.KnowsFleetIsNew()) return true;
  if (!quorum_.WithFault(now, wire::Beat::DAMAGED).empty()) return false;
  std::set<std::string_view> others;
  for (const Peer* peer : mesh_.coordinators()) {
    if (peer->version != Version{} || peer->beat.saved_version() != 0 ||
        peer->beat.folder_fault() == wire::Beat::DAMAGED)
      return false;
    // Only a beat tells of its folder.
    if (peer->hello.name() != config_.name && peer->beat.ByteSizeLong() > 0)
      others.insert(peer->hello.name());
  }
  const std::optional<Members::Names> listed = quorum_.members().Listed();
  return listed && std::ranges::all_of(*listed, [&](const auto& member) {
           return member.first == config_.name || others.contains(member.first);
         });
}

const std::string* Refill::SilentColleague() const {
  const auto silent = std::ranges::find_if(config_.peers, [&](const std::string& address) {
    return std::ranges::none_of(mesh_.coordinators(),
                                [&](const Peer* peer) { return peer->address == address; });
  });
  return silent == config_.peers.end() ? nullptr : &*silent;
}

// Whatever is written now replaces what the others hold, so it must be the newest that they have.
bool Refill::HasSeenTheNewest(Time now, const Snapshot& kept) const {
  // The store's own version is weighed too, so this replaces no more than an operator's change would.
  if (store_.LacksOnlyRival() && quorum_.CanRelease(now)) return true;
  // A member that is left on a former store would go on answering reads from that.
  if (!store_.EverMatched() && !quorum_.AllUse(now, store_.Identity(now))) return false;
  using Assent = Quorum::Assent;
  const Time since = store_.behind_since();
  const Assent assent = quorum_.HoldsNewest(now, since, Highest(), kept);
  // The rest, and routers that hold more, may only be slow to link.
  return assent == Assent::kAll || (assent == Assent::kMajority && now - since >= kLinkUp);
}

std::vector<SnapshotPtr> Refill::Copies() const {
  std::vector<SnapshotPtr> copies = {mesh_.snapshot()};
  copies.insert(copies.end(), store_.rivals().begin(), store_.rivals().end());
  if (store_.Behind()) copies.push_back(store_.last_read());
  std::erase(copies, nullptr);
  return copies;
}

std::vector<SnapshotPtr> Refill::Standing() const {
  std::vector<SnapshotPtr> copies = Copies();
  const SnapshotPtr& stored = store_.last_read();
  std::erase_if(copies, [&](const SnapshotPtr& copy) {
    return stored && Replaces(stored->state(), TipOf(copy->state())) && !AccountsFor(*stored, *copy) &&
           !AccountsFor(*copy, *stored);
  });
  return copies;
}

SnapshotPtr Refill::Fullest() const {
  const std::vector<SnapshotPtr> copies = Standing();
  const auto fullest = std::ranges::find_if(copies, [&](const SnapshotPtr& one) {
    return std::ranges::all_of(copies, [&](const SnapshotPtr& other) { return AccountsFor(*one, *other); });
  });
  return fullest == copies.end() ? nullptr : *fullest;
}

std::vector<SnapshotPtr> Refill::Choices() const {
  std::vector<SnapshotPtr> copies = Copies();
  copies.insert(copies.end(), {routers_copy_, stored_copy_});
  std::erase(copies, nullptr);
  return copies;
}

void Refill::OnVersion() {
  const wire::State& own = mesh_.snapshot()->state();
  if (stored_bytes_ != own.other_history()) {
    stored_bytes_ = own.other_history();
    stored_copy_ = Snapshot::Unpack(stored_bytes_, nullptr).value_or(nullptr);
  }
  for (SnapshotPtr* copy : {&routers_copy_, &stored_copy_}) {
    if (*copy && Replaces(own, TipOf((*copy)->state()))) *copy = nullptr;
  }
}

std::optional<wire::State> Refill::StoreRoutersCopy() const {
  if (!routers_copy_) return std::nullopt;
  const wire::State& own = mesh_.snapshot()->state();
  const wire::LineageTip tip = TipOf(routers_copy_->state());
  if (!SurelyLacks(own, tip)) return std::nullopt;
  wire::State next = own;
  next.set_version(own.version() + 1);
  // Only a copy that adds to the kept one takes its place.
  if (AwaitsRestore(own, kRoutersAsHolder)) {
    const wire::LineageTip& kept = own.lost_versions().at(kRoutersAsHolder);
    if (SameHistory(kept, tip) || !AccountsFor(routers_copy_->state(), kept)) return std::nullopt;
  }
  (*next.mutable_lost_versions())[kRoutersAsHolder] = tip;
  next.set_other_history(routers_copy_->packing().abridged() + routers_copy_->packing().tables());
  if (next.other_history().size() + mesh_.snapshot()->Record().size() > kMostBytesWithCopy)
    next.clear_other_history();
  return next;
}

std::optional<wire::State> Refill::GiveUpEarlier(Time now, const Claims& claims) const {
  const wire::State& own = mesh_.snapshot()->state();
  std::optional<wire::State> next;
  const auto weigh = [&](const wire::LineageTip& tip) {
    if (Replaces(next ? *next : own, tip) || !witness_.CameBefore(now, tip)) return;
    if (!next) next.emplace(own).set_version(own.version() + 1);
    GiveUpLater(tip, *next);
  };
  for (const SnapshotPtr& copy : Choices()) weigh(TipOf(copy->state()));
  for (const auto& [holder, tip] : Histories(now, claims)) weigh(tip);
  return next;
}

wire::State Refill::Refilled(const Snapshot& kept) const {
  const Version stored = store_.Behind().value_or(Version{});
  wire::State state = RestoredState(kept.state(), Version{Number(Highest()) + kLostVersions});
  CarryLineage(kept.state(), state);
  // Another planner has leased meanwhile, or the copy may be from a folder that lacks the last plans.
  const SnapshotPtr& found = store_.last_read();
  if ((found && found->plan().epoch() > kept.plan().epoch()) || kept.version() == store_.recalled() ||
      !quorum_.caught_up())
    DoubtFloors(found ? found->policy() : kept.policy(), state);
  EnterInHistory(
      state, config_.name,
      absl::StrCat("refilled from the coordinator's version ", Number(kept.version()), "; the store had ",
                   stored == Version{} ? "none" : absl::StrCat(Number(stored))));
  return state;
}

Refill::Claims Refill::Histories(Time now, Claims claims) const {
  claims.merge(quorum_.Tips(now));
  const wire::State& own = mesh_.snapshot()->state();
  if (AwaitsRestore(own, kRoutersAsHolder))
    claims.emplace("a router", own.lost_versions().at(kRoutersAsHolder));
  return claims;
}

absl::StatusOr<const wire::State*> Refill::Find(Time now, const Request& request,
                                                const Claims& claims) const {
  const bool will_be_taken_up = store_.BareRestore() && (store_.complete() || quorum_.CanRelease(now));
  if (!mesh_.snapshot() || !store_.Reachable(now) || will_be_taken_up || !quorum_.CanRestore(now))
    return absl::UnavailableError(
        "a restore needs the store, and a majority of the coordinators with a version");
  // Plans may have followed since the operator looked.
  const auto is_meant = [&](const wire::LineageTip& tip, uint64_t changed) {
    return changed <= request.version() && request.version() <= tip.version() &&
           (request.history().empty() || request.history() == HistoryName(tip));
  };
  std::map<std::string, std::string> histories;
  const wire::State* found = nullptr;
  for (const SnapshotPtr& held : Choices()) {
    const wire::State* copy = &held->state();
    if (!is_meant(TipOf(*copy), copy->change().version())) continue;
    histories.emplace(HistoryName(TipOf(*copy)), Describe(*copy));
    if (copy->has_policy() && (found == nullptr || found->version() < copy->version())) found = copy;
  }
  for (const auto& [router, tip] : Histories(now, claims)) {
    if (is_meant(tip, tip.change()))
      histories.emplace(HistoryName(tip), absl::StrCat("the one that ", router, " holds"));
  }
  if (histories.size() > 1) {
    std::string text = absl::StrCat("at least two histories have a version ", request.version());
    for (const auto& [name, what] : histories)
      absl::StrAppend(&text, "; add --history ", name, " for ", what);
    return absl::FailedPreconditionError(text);
  }
  if (found != nullptr) return found;
  return absl::UnavailableError(absl::StrCat("no coordinator that answered has a copy of version ",
                                             request.version(),
                                             request.history().empty() ? "" : " of that history",
                                             "; this one has ", Describe(mesh_.snapshot()->state())));
}

absl::StatusOr<Refill::Request> Refill::Preview(Time now, Request request, const Claims& claims) const {
  const absl::StatusOr<const wire::State*> found = Find(now, request, claims);
  if (!found.ok()) return found.status();
  std::map<std::string, wire::LineageTip> given_up;
  const auto weigh = [&](const wire::LineageTip& tip) {
    if (!AccountsFor(**found, tip)) given_up[HistoryName(tip)] = tip;
  };
  for (const SnapshotPtr& copy : Choices()) weigh(TipOf(copy->state()));
  // A router's bare claim is left out, since its key may be stolen.
  for (const auto& [holder, tip] : Histories(now, {})) weigh(tip);
  request.set_history(HistoryName(TipOf(**found)));
  request.clear_preview();
  request.clear_seen();
  for (const auto& [name, tip] : given_up) *request.add_seen() = tip;
  return request;
}

absl::StatusOr<wire::State> Refill::Restore(Time now, const wire::FleetTime& time, const Request& request,
                                            const std::string& author, const Claims& claims) const {
  const absl::StatusOr<Request> terms = Preview(now, request, claims);
  if (!terms.ok()) return terms.status();
  for (const wire::LineageTip& tip : terms->seen()) {
    if (std::ranges::count(request.seen(), HistoryName(tip), HistoryName) > 0) continue;
    return absl::FailedPreconditionError(
        absl::StrCat("the restore would also give up the change of version ", tip.change(),
                     ", which has appeared since the command began; see `tariff status`"));
  }
  const wire::State& copy = **Find(now, request, claims);
  Version highest = Highest();
  for (const SnapshotPtr& other : Choices()) highest = std::max(highest, other->version());
  for (const wire::LineageTip& tip : terms->seen()) highest = std::max(highest, Version{tip.version()});
  // The clock is as a rule above any version that a node which is not heard may hold. If not, a refill
  // follows.
  const uint64_t version = std::max<uint64_t>(
      Number(highest) + kLostVersions, 1000 * std::clamp<int64_t>(request.unix_ms(), 0, kLatestUnixMs));
  wire::State present = mesh_.snapshot()->state();
  present.set_version(version - 1);
  wire::Policy policy = copy.policy();
  AdvancePowerCaps(time, policy);
  wire::State state = WithPolicy(present, policy);
  *state.mutable_change() = copy.change();
  CarryLineage(copy, state);
  state.mutable_lineage()->clear_recovery();
  EnterInHistory(state, author,
                 absl::StrCat("restored from version ", copy.version(), "; changes that it lacks are lost"));
  state.mutable_change()->set_unix_ms(std::max<int64_t>(request.unix_ms(), 1));
  for (const SnapshotPtr& other : Choices()) GiveUp(other->state(), state);
  for (const wire::LineageTip& tip : terms->seen()) GiveUp(tip, state);
  for (const auto& [node, tip] : claims) GiveUpClaim(tip, state);
  EnterRestore(request.id(), time.latest_ms(), state);
  OpenFloors(now, reports_, state);
  // With one history the floors are right, and the planner's leases can go on.
  if (Choices().size() == 1 && !store_.Behind() && terms->seen().empty() && claims.empty()) return state;
  state.mutable_plan()->set_restored_version(version);
  state.mutable_plan()->clear_planner();
  DoubtFloors(present.policy(), state);
  return state;
}

SnapshotPtr Refill::OtherHistory() const {
  const bool forked = Forked();
  for (const SnapshotPtr& copy : forked ? Standing() : std::vector{routers_copy_, stored_copy_}) {
    if (copy && (forked ? !AccountsFor(*mesh_.snapshot(), *copy)
                        : SurelyLacks(mesh_.snapshot()->state(), TipOf(copy->state()))))
      return copy;
  }
  return nullptr;
}

std::string Refill::Awaited() const {
  if (const SnapshotPtr restored = store_.BareRestore()) {
    std::string text =
        "it has been restored, and a majority of the coordinators must hear each other to take that up";
    if (store_.complete()) return text;
    return absl::StrCat(text,
                        ". It has restarted since, so if one is gone for good or has lost its folder, run ",
                        CommandToKeep(restored->state()));
  }
  if (const SnapshotPtr other = OtherHistory())
    return Choice(config_.name, mesh_.snapshot()->state(), other->state());
  if (AwaitsChoice()) {
    return absl::StrCat("routers, or thousands of hosts, held version ",
                        mesh_.snapshot()->state().lost_versions().at(kRoutersAsHolder).version(),
                        ", with changes that it lacks. Hosts that start serve "
                        "nothing until you make those again, and then run ",
                        CommandToKeep(mesh_.snapshot()->state()));
  }
  if (!mesh_.snapshot() || !store_.Behind()) return "";
  return absl::StrCat(
      !former_.trouble().empty()
          ? "it is refilled once the former store has been told of the move (" + former_.trouble() +
                "). If that is gone for good, run "
          : "it is refilled once the coordinators that may hold a later change have shown their folders. If "
            "those are gone for good, run ",
      CommandToKeep(mesh_.snapshot()->state()));
}

std::optional<wire::State> Refill::First(Time now) const {
  if (!MayStartFleet(now)) return std::nullopt;
  if (!config_.first_policy) {
    if (config_.on_no_policy) config_.on_no_policy();
    return std::nullopt;
  }
  wire::State state = FirstState(*config_.first_policy);
  state.set_fleet(config_.new_fleet);
  NameMembers(quorum_.members().Listed().value_or(Members::Names()), state);
  EnterInHistory(state, config_.name, "the first policy");
  return state;
}

// Only a majority that has caught up is sure to know the last floors and the last change. Otherwise routers
// are given the time to hand theirs back.
std::optional<wire::State> Refill::TakenUp(Time now, const wire::FleetTime& time, const Snapshot& restored,
                                           const Claims& claims) const {
  const SnapshotPtr& present = mesh_.snapshot();
  const bool sure =
      present && quorum_.CanPoll(now) &&
      quorum_.HoldsNewest(now, store_.behind_since(), mesh_.version(), *present) >= Quorum::Assent::kMajority;
  // These coordinators know the fleet only from its routers, if at all, so its members may all be gone.
  const bool all_new = !present || (!store_.GaveAVersion() && quorum_.AllAreBlank(now));
  // The order to recover covers the folders too, while the store shows that it has not gone back to it.
  const bool is_ordered =
      restored.state().lineage().recovery() && store_.complete() && quorum_.CanRestore(now);
  const bool may_write = quorum_.CanRelease(now) || is_ordered || (present && all_new);
  if (!sure && (now < store_.behind_since() + kLinkUp || !may_write)) return std::nullopt;
  const Snapshot& before = present ? *present : restored;
  const bool below = restored.version() < Highest() || restored.version() == mesh_.version();
  wire::State backup =
      below ? RestoredState(restored.state(), Version{Number(Highest()) + kLostVersions}) : restored.state();
  AdvancePowerCaps(time, *backup.mutable_policy());
  wire::State state = TakeUpRestore(backup, before.state());
  if (const auto listed = quorum_.members().Listed(); listed && all_new) NameMembers(*listed, state);
  if (below) {
    const wire::Change& change = restored.state().change();
    EnterInHistory(state, change.author(), change.summary());
    state.mutable_change()->set_unix_ms(change.unix_ms());
  }
  if (!restored.state().lineage().recovery()) {
    for (const SnapshotPtr& other : Choices()) GiveUp(other->state(), state);
    if (present) {
      for (const auto& [node, tip] : Histories(now, claims)) {
        if (!AccountsFor(state, tip)) GiveUpClaim(tip, state);
      }
    }
    if (!sure) MarkAsBlind(state);
    EnterRestore(IdOfRestore(restored.state()), time.latest_ms(), state);
  }
  OpenFloors(now, reports_, state);
  if (!sure) DoubtFloors(before.policy(), state);
  return state;
}

bool Refill::IsAtThirdSite() const {
  if (quorum_.others() == 0) return false;
  if (const SnapshotPtr& known = mesh_.snapshot() ? mesh_.snapshot() : store_.last_read())
    return !known->FindRegion(config_.region);
  return config_.first_policy && Named(config_.first_policy->regions(), config_.region) == nullptr;
}

std::optional<wire::State> Refill::Propose(Time now, const wire::FleetTime& time, const Claims& claims) {
  const SnapshotPtr restored = store_.BareRestore();
  if (restored && store_.Reachable(now)) witness_.OnBareRestore(IdOfRestore(restored->state()));
  // Whoever writes becomes the planner, so one at a third site lets the others go first.
  if (IsAtThirdSite() && now < store_.behind_since() + 2 * kLinkUp) return std::nullopt;
  if (restored) return TakenUp(now, time, *restored, claims);
  if (!mesh_.snapshot()) return First(now);
  if (store_.LacksOnlyRival() && store_.Behind() == mesh_.version()) {
    if (std::optional<wire::State> next = GiveUpEarlier(now, claims)) return next;
  }
  const SnapshotPtr kept = Fullest();
  if (!kept || !HasSeenTheNewest(now, *kept)) return std::nullopt;
  wire::State refilled = Refilled(*kept);
  if (!store_.EverMatched() && !former_.Leave(now, kept->state(), Version{refilled.version()}))
    return std::nullopt;
  return refilled;
}

absl::Status Refill::CheckCanStart(Time now) const {
  if (mesh_.snapshot() || !store_.Behind() || store_.BareRestore()) return absl::OkStatus();
  if (const std::vector<std::string> damaged = quorum_.WithFault(now, wire::Beat::DAMAGED);
      !damaged.empty()) {
    return absl::UnavailableError(absl::StrCat(
        "the store is empty, and the folder of ", damaged.front(),
        " may hold the policy but is damaged or cannot be read; mend it, restore a backup, or empty it to "
        "start a new fleet"));
  }
  const std::string* silent = SilentColleague();
  if (silent == nullptr) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat(
      "the store is empty, and the coordinator at ", *silent,
      " may hold the policy but does not answer; start it, reach it, or take it out of --peers"));
}

}  // namespace tariff
