#include "tariff/host/matcher_links.h"

#include <algorithm>
#include <utility>

#include "tariff/budget/terms.h"
#include "tariff/membership/groups.h"
#include "tariff/mesh/tenant_load.h"

namespace tariff {
namespace {

using membership::Vigil;

// Its own matcher, and the one that would take over.
constexpr int kLinks = 2;
// A matcher beats to a host at least this often.
constexpr Duration kMissedBeat = FromMillis(800);
// How long a new link may take before the next matcher is dialled too. A whole fleet that starts is slow, and
// more handshakes would only make it slower.
constexpr Duration kHandshake = FromMillis(100);
constexpr Duration kFirstHandshake = FromMillis(500);
// By then gateways have gone back to a matcher that only stalled, if they ever will.
constexpr Duration kTakeOver = FromMillis(500);

}  // namespace

void MatcherLinks::OnVersion(Time now) {
  const Snapshot& state = *mesh_.snapshot();
  const std::optional<int> region = state.FindRegion(mesh_.self().region());
  if (!region) return;
  capped_ = state.RegionCap(*region) || state.FleetCap();
  std::vector<membership::Group> groups = membership::GroupsOf(state, *region);
  const wire::Hello& self = mesh_.self();
  const absl::StatusOr<Inventory> inventory =
      Inventory::Parse(std::vector<std::string>(self.scorers().begin(), self.scorers().end()));
  const membership::Pool pool = inventory.ok()
                                    ? membership::PoolOf(state, *region, inventory->KeyOn(self.hardware()))
                                    : membership::Pool{};
  if (std::exchange(pool_, pool) == pool && groups == groups_) return;
  groups_ = std::move(groups);
  Reorder();
  wake_at_ = now;
}

void MatcherLinks::OnPeerDown(Time now, const Peer& peer) {
  directory_.OnPeerDown(peer);
  if (&peer == attached_) orphaned_at_ = now;
  if (&peer == attached_ && capped_) {
    for (Peer* other : mesh_.peers()) mesh_.SendBeat(now, *other, /*urgent=*/true);
  }
  if (&peer == attached_) attached_ = nullptr;
  if (!order_.empty()) wake_at_ = now;
}

void MatcherLinks::OnMessage(Time now, const Peer& peer, const wire::Message& message) {
  if (&peer != attached_ && message.beat().urgent()) doubted_at_ = now;
  if (message.has_matcher_lists()) directory_.OnLists(peer, message.matcher_lists());
  OnHeard(now, peer);
  if (message.has_beat() && !order_.empty()) wake_at_ = now;
  if (!message.beat().has_tenants()) return;
  for (Peer* other : mesh_.peers()) {
    if (other != &peer && other->beat.has_tenants()) mesh_.SendBeat(now, *other);
  }
}

// A standby that some hosts have moved to goes on feeding the rest, and gateways prefer it since it has all.
// Those would then stay for good with a matcher that has no work for them.
void MatcherLinks::OnOthersWork(Time now, const Peer& from) {
  doubted_at_ = now;
  if (std::exchange(feeder_, from.link) != from.link) feeder_since_ = now;
  const bool has_own_hosts = from.beat.cell().stands_by_for().empty();
  const bool taken_over = !capped_ && has_own_hosts && now >= feeder_since_ + kTakeOver;
  if (!std::exchange(taken_over_, taken_over) && taken_over) wake_at_ = now;
}

void MatcherLinks::FillBeat(Time now, const Peer& to, wire::Beat& beat) const {
  beat.set_matcher(matcher());
  for (const Peer* other : mesh_.peers()) {
    if (other != &to && other->beat.has_tenants() && Answers(now, other))
      AddTenantLoad(other->beat.tenants(), 1, *beat.mutable_tenants());
  }
}

// Under a cap, a stopped matcher's share is idle until the last of its hosts have left it.
Time MatcherLinks::AskAt() const {
  const Time usual = vigil_.AskAt(attached_->heard_at);
  return capped_ && doubted_at_ > attached_->heard_at ? std::min(usual, doubted_at_) : usual;
}

Time MatcherLinks::NextWake() const {
  const bool may_ask = attached_ != nullptr && asked_at_ == kNever && order_.size() > 1;
  return may_ask ? std::min(wake_at_, AskAt()) : wake_at_;
}

void MatcherLinks::OnWake(Time now) {
  if (now < NextWake()) return;
  wake_at_ = kNever;
  if (directory_.revision() != ordered_) Reorder();
  Watch(now);
  Relink(now);
  Attach(now);
}

Peer* MatcherLinks::Find(const std::string& name) const {
  const auto found = std::ranges::find_if(mesh_.peers(), [&](const Peer* peer) {
    return peer->Is(wire::Hello::MATCHER) && peer->hello.name() == name;
  });
  return found == mesh_.peers().end() ? nullptr : *found;
}

bool MatcherLinks::Answers(Time now, const Peer* peer) const {
  if (peer == nullptr || now - peer->heard_at > kMissedBeat) return false;
  return now - Timeout() < asked_at_ || peer->heard_at > asked_at_;
}

// Where the others are slow to answer too, a move would cure nothing.
Duration MatcherLinks::Timeout() const {
  Duration quickest = Duration::max();
  for (const Peer* peer : mesh_.peers()) {
    if (peer != attached_ && peer->heard_at > asked_at_ && peer->clock.round_trip().known())
      quickest = std::min(quickest, peer->clock.round_trip().latest());
  }
  return Vigil::Timeout(quickest == Duration::max() ? Duration{} : quickest);
}

bool MatcherLinks::HasCurrentVersion(Time now) const {
  return !order_.empty() && std::ranges::any_of(mesh_.peers(), [&](const Peer* peer) {
    return peer->beat.trusted() && peer->version <= mesh_.version() && Answers(now, peer);
  });
}

void MatcherLinks::Reorder() {
  ordered_ = directory_.revision();
  const wire::Hello& self = mesh_.self();
  const std::vector<membership::Member> matchers = directory_.Of(self.region());
  const membership::Placement placement = membership::PlacementOf(matchers, groups_);
  shard_key_ = placement.Key(self.name(), placement.GroupOf(self.name(), pool_, self.region()), pool_);
  own_key_ = placement.Key(self.name(), "");
  order_.clear();
  for (const size_t index : placement.Order(shard_key_)) order_.push_back(matchers[index]);
  second_is_spare_ = order_.size() > 1 && std::ranges::none_of(placement.shards(), [&](const auto& shard) {
                       return matchers[shard.second.home].name == order_[1].name;
                     });
}

// The others are asked too, so that it moves only to one that runs, and not at all if everything has stalled.
void MatcherLinks::Watch(Time now) {
  if (attached_ == nullptr) {
    attached_ = Find(matcher());
    asked_at_ = kNever;
  }
  if (attached_ == nullptr) return;
  if (asked_at_ == kNever) {
    if (order_.size() < 2 || now < AskAt()) return;
    // A gateway has already waited for that long.
    const bool doubted = capped_ && doubted_at_ > attached_->heard_at;
    asked_at_ = doubted ? std::max(attached_->heard_at, now - Vigil::kTimeout / 4) : now;
    asked_others_ = false;
    mesh_.SendBeat(now, *attached_, /*urgent=*/true);
  }
  if (now >= asked_at_ + Vigil::kTimeout / 2 && !std::exchange(asked_others_, true)) {
    for (Peer* peer : mesh_.peers()) {
      if (peer != attached_) mesh_.SendBeat(now, *peer, /*urgent=*/true);
    }
  }
  const Time next = asked_at_ + (asked_others_ ? Timeout() : Vigil::kTimeout / 2);
  if (next > now) wake_at_ = std::min(wake_at_, next);
}

void MatcherLinks::Relink(Time now) {
  int answering = 0;
  int awaited = 0;
  int failed = 0;
  for (const membership::Member& member : order_) {
    // While none answers, each round dials as many more as have failed.
    const bool enough = answering + awaited >= std::max(kLinks, answering == 0 ? failed : 0);
    if (enough && member.name != matcher()) continue;
    const auto [entry, is_new] = wanted_.try_emplace(member.name);
    Wanted& wanted = entry->second;
    if (is_new) wanted.awaited_until = now + (matcher().empty() ? kFirstHandshake : kHandshake);
    const Peer* peer = Find(member.name);
    // A first contact may have been dialled by another of its addresses.
    wanted.address = peer != nullptr ? peer->address : member.address;
    wanted.kept_until = now + kDeadAfter + mesh_.LongestRequest();
    if (Answers(now, peer)) {
      if (!peer->beat.leaving()) ++answering;
      wanted.awaited_until = kLongAgo;
    } else if (now < wanted.awaited_until) {
      ++awaited;
      wake_at_ = std::min(wake_at_, wanted.awaited_until);
    } else {
      ++failed;
    }
  }
  std::erase_if(wanted_, [&](const auto& entry) { return now >= entry.second.kept_until; });
  std::vector<std::string> addresses = answering == 0 || groups_.empty() || hooks_.needs_contacts(now)
                                           ? contacts_
                                           : std::vector<std::string>();
  for (const auto& [name, wanted] : wanted_) addresses.push_back(wanted.address);
  mesh_.KeepLinks(now, addresses);
}

// Matchers that start together are reached, catch up and are granted their shares moments apart. Hosts that
// each took the first would scatter, and under a cap idle again as they moved to their own.
bool MatcherLinks::AwaitsBetter(Time now, std::span<const Candidate> candidates) {
  const auto taker = std::ranges::find_if(candidates, &Candidate::takes_hosts);
  // One that has just lost its matcher still has work to save.
  const bool idle = attached_ == nullptr && !matcher().empty() && now > orphaned_at_ + kHandshake;
  if (!idle || taker == candidates.end() || taker->name == order_.front().name) {
    awaiting_since_ = kNever;
    return false;
  }
  if (awaiting_since_ == kNever) {
    awaiting_since_ = now;
    for (const Candidate& better : std::span(candidates.begin(), taker))
      mesh_.SendBeat(now, *Find(better.name), /*urgent=*/true);
  }
  const Time until =
      taker == candidates.begin() ? in_touch_since_ + kHandshake / 4 : awaiting_since_ + kHandshake;
  if (now < until) wake_at_ = std::min(wake_at_, until);
  return now < until;
}

bool MatcherLinks::Shuns(Time now, const Peer& other) const {
  // Matchers are near, so one that seems far has a slow link.
  const bool slow = std::ranges::any_of(mesh_.peers(), [&](const Peer* peer) {
    return peer->beat.takes_hosts() && peer->clock.round_trip().known() &&
           peer->trip() + StandingDelay::kLeast < other.round_trip();
  });
  if (slow) return true;
  if (taken_over_) return other.link != feeder_;
  if (&other == attached_) return false;
  // One that has stalled may well again.
  if (other.hello.name() == stalled_ && now < stalled_at_ + membership::kRegistration) return true;
  // The whole shard has a matcher to itself, and the two would only change places.
  return second_is_spare_ && matcher() == order_[1].name && other.beat.cell().stands_by_for() == matcher() &&
         !Shuns(now, *attached_);
}

void MatcherLinks::Attach(Time now) {
  // Without a version, it does not know where it belongs.
  if (groups_.empty()) return;
  if (matcher().empty() && !resumed_.matcher.empty()) {
    attachment_.Resume(resumed_);
    attached_ = Find(matcher());
    mesh_.SendBeats(now);
  }
  const bool fed = Answers(now, attached_);
  // A starting fleet's list grows for a moment. A new host follows it, if it can before it is lent anything.
  const bool is_new = now < new_until_;
  const bool waits_anyway = is_new && fed && !attached_->beat.takes_hosts();
  // After a restore, the planner may have room for no matcher until it hears of the hosts. One whose escrow
  // has ended has nothing to wait for at its old matcher.
  unfed_since_ = fed ? kNever : std::min(unfed_since_, now);
  const bool deserted = capped_ && !attachment_.place().lodges &&
                        now - budget::kEscrowTerm > std::max(unfed_since_, in_touch_since_);
  std::vector<Candidate> candidates;
  for (const membership::Member& member : order_) {
    const auto wanted = wanted_.find(member.name);
    if (wanted == wanted_.end()) continue;
    if (matcher().empty() && now < wanted->second.awaited_until) break;
    const Peer* peer = Find(member.name);
    if (!Answers(now, peer) || (peer->beat.leaving() && !capped_)) continue;
    // A lodger that leaves its heir waits for over a second to come back, and its will may end meanwhile.
    if (attachment_.place().lodges && peer != attached_ && peer->heard_at < stalled_at_) continue;
    const bool shunned =
        fed && !attachment_.place().lodges && attached_->beat.takes_hosts() && Shuns(now, *peer);
    const bool fresh = !capped_ || peer->beat.echo_us() >= Stamp(orphaned_at_);
    const bool may_wait = waits_anyway || (deserted && peer->beat.trusted() && peer->beat.unheard_us() == 0);
    const bool takes_hosts = peer->beat.takes_hosts() || (may_wait && !peer->beat.leaving());
    candidates.push_back({member.name, true, fresh && takes_hosts && !shunned && hooks_.can_feed(*peer),
                          hooks_.shelter(now, *peer)});
  }
  if (in_touch_since_ == kNever && !candidates.empty()) mesh_.Redial(now);
  // A host that was away itself would give up its admission, or its company, for whichever matcher answered
  // first.
  in_touch_since_ = candidates.empty() ? kNever : std::min(in_touch_since_, now);
  if (!fed && (capped_ || hooks_.needs_company()) && !matcher().empty() &&
      now - kHandshake < in_touch_since_) {
    if (!candidates.empty()) wake_at_ = std::min(wake_at_, in_touch_since_ + kHandshake);
    return;
  }
  if (AwaitsBetter(now, candidates)) return;
  // Under a cap a host idles while it moves, so those of a shard take turns.
  attachment_.SetKey(capped_ ? own_key_ : shard_key_);
  // Hosts that lost all their matchers wait at whichever they saw fail last, and must find each other again.
  const bool regroups = !capped_ && now - membership::kMoveHold < in_touch_since_;
  const bool first = matcher().empty();
  const bool moved = attachment_.Update(now, candidates, /*settled=*/!is_new && !regroups && !taken_over_);
  wake_at_ = std::min(wake_at_, attachment_.NextWake());
  // Lodgers go back together. Each one's next beat could part them, and the heir can lend nothing to half.
  if (const Time at = hooks_.leaves_heir_at(); attachment_.place().lodges && now < at)
    wake_at_ = std::min(wake_at_, at);
  if (!moved) return;
  if (first) new_until_ = now + membership::kMoveHold;
  if (attached_ != nullptr && (!fed || taken_over_))
    std::tie(stalled_, stalled_at_) = std::pair(attached_->hello.name(), now);
  feeder_ = {};
  taken_over_ = false;
  attached_ = Find(matcher());
  hooks_.on_move(now, attachment_.place());
  // Matchers fail together, so the new one must show at once that it runs.
  asked_at_ = now;
  asked_others_ = false;
  wake_at_ = std::min(wake_at_, now + Vigil::kTimeout / 2);
  for (Peer* peer : mesh_.peers()) mesh_.SendBeat(now, *peer, /*urgent=*/peer == attached_);
  if (attached_ != nullptr) hooks_.on_attached(now, *attached_);
}

}  // namespace tariff
