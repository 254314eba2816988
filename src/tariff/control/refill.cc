#include "tariff/control/refill.h"

#include <algorithm>
#include <set>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/control/openings.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

// Colleagues that run have linked and spoken by then.
constexpr Duration kLinkUp = FromMillis(1500);

}  // namespace

Version Refill::Highest() const {
  const SnapshotPtr& rival = store_.rival();
  return std::max(
      {mesh_.version(), store_.Behind().value_or(Version{}), rival ? rival->version() : Version{}});
}

// The store may only have lost its disks, and any colleague may be the last to hold the policy. One that has
// yet to start looks just like one behind a firewall.
bool Refill::MayStartFleet() const {
  // Only what makes a whole fleet at once, and so knows it to be new, leaves the identity as it is.
  if (config_.new_fleet == CoordinatorConfig().new_fleet) return true;
  std::set<std::string_view> others;
  for (const Peer* peer : mesh_.coordinators()) {
    if (peer->version != Version{}) return false;
    if (peer->hello.name() != config_.name) others.insert(peer->hello.name());
  }
  return others.size() >= quorum_.others();
}

const std::string* Refill::SilentColleague() const {
  const auto silent = std::ranges::find_if(config_.peers, [&](const std::string& address) {
    return std::ranges::none_of(mesh_.coordinators(), [&](const Peer* peer) {
      return peer->address == address && (peer->hello.name() != config_.name || quorum_.lists_itself());
    });
  });
  return silent == config_.peers.end() ? nullptr : &*silent;
}

// Whatever is written now replaces what the others hold, so it must be the newest that they have.
bool Refill::MayRefill(Time now) const {
  // The store's own version is weighed too, so this replaces no more than an operator's change would.
  if (store_.LacksOnlyRival()) return quorum_.CanRelease(now);
  using Assent = Quorum::Assent;
  const Time since = store_.behind_since();
  const Assent assent = quorum_.HoldsNewest(now, since, Highest());
  if (assent == Assent::kContradicted) return false;
  if (assent == Assent::kAll) return true;
  // The rest may only be slow to link, and those that answer may have restarted.
  return assent == Assent::kMajority && now - since >= kLinkUp;
}

// Of all that the store has had, this keeps what was changed last.
wire::State Refill::Refilled(Time now, Version stored) {
  SnapshotPtr kept = mesh_.snapshot();
  const SnapshotPtr& rival = store_.rival();
  const SnapshotPtr& read = store_.last_read();
  if (rival && HasLaterChange(*rival, *kept, false)) kept = rival;
  if (read && HasLaterChange(*read, *kept, true)) kept = read;
  std::vector<SnapshotPtr> lost = {mesh_.snapshot(), rival, read};
  std::erase_if(lost, [&](const SnapshotPtr& other) { return !other || AccountsFor(*kept, *other); });
  wire::State state = RestoredState(kept->state(), Version{Number(Highest()) + kLostVersions});
  if (!lost.empty()) DoubtFloors(state);
  EnterRefill(*kept, lost, store_.Draw(now), state);
  EnterInHistory(
      state, config_.name,
      lost.empty()
          ? absl::StrCat("refilled from the coordinator's version ", Number(kept->version()),
                         "; the store had ", stored == Version{} ? "none" : absl::StrCat(Number(stored)))
          : absl::StrCat("kept version ", Number(kept->version()),
                         ", which was changed after the store had lost version ",
                         Number(lost.front()->version()), "; any changes that only that one had are lost"));
  return state;
}

std::optional<wire::State> Refill::First() const {
  if (!MayStartFleet()) return std::nullopt;
  if (!config_.first_policy) {
    if (config_.on_no_policy) config_.on_no_policy();
    return std::nullopt;
  }
  wire::State state = FirstState(*config_.first_policy);
  state.set_fleet(config_.new_fleet);
  EnterInHistory(state, config_.name, "the first policy");
  return state;
}

// As for any change, half of the coordinators suffice. But the rest, or any that has restarted, may have
// known later floors.
std::optional<wire::State> Refill::TakenUp(Time now, const Snapshot& restored) const {
  using Assent = Quorum::Assent;
  const Assent assent = quorum_.HoldsNewest(now, store_.behind_since(), mesh_.version());
  if (assent != Assent::kAll && (now < store_.behind_since() + kLinkUp || !quorum_.CanRelease(now)))
    return std::nullopt;
  const SnapshotPtr& present = mesh_.snapshot();
  wire::State state = TakeUpRestore(restored.state(), (present ? *present : restored).state());
  OpenFloors(now, reports_, state);
  // Nothing then bounds what a silent matcher holds, until it is heard or retired or its floor has ended.
  for (wire::Cap& cap : *state.mutable_caps()) {
    for (wire::Floors::Entry& entry : *cap.mutable_floors()->mutable_entries()) {
      if (!present) entry.set_floor(std::max(1.0, entry.floor()));
    }
  }
  if (!present || assent != Assent::kAll) DoubtFloors(state);
  return state;
}

std::optional<wire::State> Refill::Propose(Time now) {
  if (const SnapshotPtr restored = store_.BareRestore()) return TakenUp(now, *restored);
  if (!mesh_.snapshot()) return First();
  return MayRefill(now) ? std::optional(Refilled(now, store_.Behind().value_or(Version{}))) : std::nullopt;
}

absl::Status Refill::CheckCanStart() const {
  const std::string* silent =
      !mesh_.snapshot() && store_.Behind() && !store_.BareRestore() ? SilentColleague() : nullptr;
  if (silent == nullptr) return absl::OkStatus();
  // Only a link to itself leaves an address silent.
  const bool own =
      std::ranges::any_of(mesh_.coordinators(), [&](const Peer* peer) { return peer->address == *silent; });
  return absl::UnavailableError(
      own ? absl::StrCat("the store is empty, and ", *silent,
                         " leads to this coordinator itself, but may be meant for another that holds the "
                         "policy; take it out of --peers, or give all coordinators the same list")
          : absl::StrCat("the store is empty, and the coordinator at ", *silent,
                         " may hold the policy but does not answer; start it, reach it, or take it out of "
                         "--peers"));
}

}  // namespace tariff
