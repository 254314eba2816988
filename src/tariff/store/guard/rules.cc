#include "tariff/store/guard/rules.h"

#include <algorithm>
#include <tuple>

#include "absl/algorithm/container.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

// Longer than a report takes to arrive.
constexpr Duration kSettle = 500ms;
constexpr Duration kTurn = 10s;
constexpr Duration kUnclaimedLearner = 3s;
constexpr Duration kSlowLearner = 60s;
// Time for the others to notice the same, and to say so.
constexpr Duration kCompareUnfit = 1500ms;
constexpr Duration kLongestStale = 15s;

const Report* FindPeer(const View& view, const std::string& member) {
  const auto found = std::ranges::find(view.peers, member, &Report::address);
  return found == view.peers.end() ? nullptr : &*found;
}

uint64_t GenerationOf(const Report& report) {
  return report.phase() == Report::WAITING ? report.position().generation() : report.founding().generation();
}

// Whether it and the only peer that it hears can found by rule 5. A partner of another generation may have
// been in a recovery, of which the one that holds all knows nothing.
bool IsPair(const View& view) {
  if (view.peers.size() != 1) return false;
  const Report& peer = view.peers.front();
  const auto vouches = [](const Report& one, const Report& other) {
    return one.holds_all() && one.partner() == other.address();
  };
  return (vouches(view.self, peer) || vouches(peer, view.self)) &&
         GenerationOf(peer) == GenerationOf(view.self);
}

bool IsExcused(const View& view, const std::string& member) {
  return absl::c_linear_search(view.self.excused(), member);
}

std::vector<std::string> Missing(const View& view) {
  std::vector<std::string> missing;
  if (IsPair(view)) return missing;
  for (const std::string& member : view.self.members()) {
    if (member == view.self.address() || IsExcused(view, member)) continue;
    if (FindPeer(view, member) == nullptr) missing.push_back(member);
  }
  return missing;
}

const Report* Inviter(const View& view, const Report& guest) {
  if (absl::c_linear_search(view.self.invited(), guest.ticket())) return &view.self;
  for (const Report& peer : view.peers) {
    if (absl::c_linear_search(peer.invited(), guest.ticket())) return &peer;
  }
  return nullptr;
}

// Whether `a` has less claim to found than `b`.
bool Yields(const Report* a, const Report* b) {
  const auto claim = [](const Report* report) {
    return std::tuple(Rank(report->position()), report->has_position(), report->damage() == Report::INTACT,
                      report->has_backup(), !report->full());
  };
  return std::tuple(claim(a), b->address()) < std::tuple(claim(b), a->address());
}

// Once loss is accepted, a damaged database gives way to a sound one that has got as far, whatever their
// logs.
const Report& Founder(std::vector<const Report*> all) {
  std::erase_if(all, [others = all](const Report* report) {
    return report->accepts_loss() && report->holdings().harm() != wire::Holdings::NONE &&
           std::ranges::any_of(others, [&](const Report* other) {
             return other->has_holdings() && other->damage() == Report::INTACT &&
                    other->holdings().harm() == wire::Holdings::NONE &&
                    other->holdings().version() >= report->holdings().version();
           });
  });
  return **std::ranges::max_element(all, Yields);
}

// Whether the last recovery behind `other` is also behind `log`, or is known to have come before one that is.
bool Follows(const wire::LogPosition& log, const wire::LogPosition& other) {
  if (other.recoveries().empty() || absl::c_linear_search(log.recoveries(), *other.recoveries().rbegin()))
    return true;
  return std::ranges::any_of(log.recovered_at(), [&](const wire::Uptime& later) {
    return !later.boot().empty() &&
           std::ranges::any_of(other.recovered_at(), [&](const wire::Uptime& earlier) {
             return earlier.boot() == later.boot() && earlier.ms() < later.ms();
           });
  });
}

// A recovery gives up what the absent members have recovered before it, but not what they recover later.
const Report* UnrelatedRecovery(const std::vector<const Report*>& all) {
  const wire::LogPosition& best = Founder(all).position();
  const auto unrelated =
      std::ranges::find_if(all, [&](const Report* report) { return !Follows(best, report->position()); });
  return unrelated == all.end() ? nullptr : *unrelated;
}

// Why these logs cannot be compared or trusted, or nothing.
std::string Objection(const std::vector<const Report*>& all) {
  const auto first = std::ranges::find_if(all, &Report::has_lineage);
  for (const Report* report : all) {
    if (!report->has_lineage() || report->lineage() == (*first)->lineage()) continue;
    return absl::StrCat((*first)->address(), " and ", report->address(),
                        " hold data of two different stores; move the unwanted folders away");
  }
  if (const Report* other = UnrelatedRecovery(all)) {
    return absl::StrCat(other->address(), " has been through a recovery without ", Founder(all).address(),
                        ", and either may hold later changes; move the unwanted folders away");
  }
  const Report* damaged = all.front()->accepts_loss() ? nullptr : LastHolderIfDamaged(all);
  if (damaged == nullptr) return "";
  return damaged->address() + " is damaged, and may be the last to hold a change; see `tariff store recover`";
}

Action DecideFounding(const View& view) {
  if (const auto missing = Missing(view); !missing.empty()) {
    const bool stuck = view.self.has_position() && view.in_phase > kTurn;
    return {.note = absl::StrCat(
                "no quorum; waiting for ", absl::StrJoin(missing, ", "),
                stuck ? ", which may hold a change that the others lack; see `tariff store recover`" : "")};
  }
  const bool by_pair = IsPair(view) && !view.self.accepts_loss();
  if (view.self.holds_all() && !by_pair) return {Action::kUnpair, "comparing logs with all members"};
  const std::vector<const Report*> all = Participants(view);
  for (const Report* report : all) {
    if (report->phase() != Report::WAITING || (report->holds_all() && !by_pair))
      return {.note = "no quorum; waiting for " + report->address()};
    // Taking the order draws a new ticket, so an invitation sent before that would be lost.
    if (view.self.accepts_loss() && !report->accepts_loss()) {
      return {.note = "waiting for " + report->address() + " to take the order to recover"};
    }
  }
  if (std::string objection = Objection(all); !objection.empty()) return {.note = std::move(objection)};
  const Report& best = Founder(all);
  if (!best.has_position() && !best.has_backup() && !std::ranges::all_of(all, &Report::may_create)) {
    return {.note = "every disk is empty; restore a backup, or start every member with --new"};
  }
  for (const std::string& former : best.former_members()) {
    if (!absl::c_linear_search(view.self.members(), former) && !IsExcused(view, former)) {
      return {.note = former + " is no longer listed; `tariff store recover` goes on without it"};
    }
  }
  if (&best != &view.self) return {.note = "waiting for " + best.address() + ", whose log is best"};
  return {Action::kFound, "every member is stopped, and no log is better than this one"};
}

// etcd drops a change of membership while another is pending, so guards go one at a time.
const Report* Ahead(const View& view) {
  if (view.in_phase > kTurn) return nullptr;
  for (const Report& peer : view.peers) {
    const bool earlier = peer.phase() == Report::WAITING && peer.address() < view.self.address();
    if (earlier || peer.phase() == Report::JOINING) return &peer;
  }
  return nullptr;
}

// etcd allows one learner at a time. An abandoned one is retired before it is removed, so that nobody can
// have counted on its vote if its promotion is still on the way.
Action DecideOnLearner(const View& view, const Seat& learner) {
  if (learner.retired)
    return {Action::kRemove, "removing an abandoned learner of " + learner.member, learner};
  const Report* owner = FindPeer(view, learner.member);
  const bool claimed = owner != nullptr && owner->member_id() == learner.id;
  if (learner.member == view.self.address() ||
      view.learner_age > (claimed ? kSlowLearner : kUnclaimedLearner)) {
    return {Action::kRetire, "retiring an abandoned learner of " + learner.member, learner};
  }
  return {.note = "waiting for " + learner.member + " to join"};
}

// Of two seats that are retired together, neither may go before its successor votes, and that member then has
// two. But a retired seat that has to stay must not keep a member from a quorum that could take it in.
Action RetireOwn(const View& view, const Seat& own) {
  const auto votes = [&](const Seat& seat) { return !seat.retired && seat != own; };
  const bool alone = std::ranges::none_of(*view.roster, &Seat::retired) ||
                     std::ranges::count_if(*view.roster, votes) < Majority(view.self.members_size());
  return {Action::kRetire, "retiring this member's former identity", own, nullptr, alone};
}

Action DecideWaiting(const View& view) {
  if (const Report* founder = Inviter(view, view.self)) {
    return {Action::kAdopt, "taking a new generation from " + founder->address(), {}, founder};
  }
  if (Sponsor(view) == nullptr) return DecideFounding(view);
  if (const Report* ahead = Ahead(view)) return {.note = "waiting for " + ahead->address() + " to join"};
  if (!view.roster) return {.note = "asking for the membership"};
  const auto learner = std::ranges::find_if(*view.roster, &Seat::learner);
  if (learner != view.roster->end()) return DecideOnLearner(view, *learner);
  // First, if it can be: a member that died with two voters' seats would count as two failures.
  if (const auto former = Removable(*view.roster, view.self.members_size())) {
    return {Action::kRemove, "removing a former identity", *former};
  }
  for (const Seat& seat : *view.roster) {
    if (seat.member == view.self.address() && !seat.retired) return RetireOwn(view, seat);
  }
  return {Action::kAddLearner, "joining as a learner"};
}

// A snapshot comes from the leader, so another member must lead. If none has a better one, this will have to
// do.
std::optional<Action> RefuseSnapshot(const View& view) {
  if (view.self.harm() == wire::Holdings::NONE || view.refusals >= view.self.members_size())
    return std::nullopt;
  std::vector<Seat> others;
  for (const Seat& seat : *view.roster) {
    const Report* peer = FindPeer(view, seat.member);
    if (!seat.retired && peer != nullptr && peer->phase() == Report::VOTING && !peer->leader() &&
        peer->harm() == wire::Holdings::NONE) {
      others.push_back(seat);
    }
  }
  if (others.empty()) return std::nullopt;
  return Action{Action::kRefuse, "the leader sent a damaged database", others[view.refusals % others.size()]};
}

// etcd serves once it has applied a proposal of its own. If the leader's snapshot already had that, as is
// usual far from the others, it would wait 7 s before it made another.
Action DecideCaughtUp(const View& view, const Seat& own) {
  if (view.serves || !view.since_snapshot) return {Action::kPromote, "caught up; asking for a vote", own};
  if (*view.since_snapshot < view.election_timeout / 2) return {.note = "catching up"};
  return {Action::kRestart, "caught up but not serving; restarting the learner"};
}

Action DecideJoining(const View& view) {
  if (!view.roster) return {.note = "asking for the membership"};
  const auto own = std::ranges::find(*view.roster, view.self.member_id(), &Seat::id);
  if (own == view.roster->end() || own->retired) {
    if (view.in_phase > kUnclaimedLearner) return {Action::kStop, "the learner was removed"};
  } else if (own->learner) {
    if (view.caught_up) return RefuseSnapshot(view).value_or(DecideCaughtUp(view, *own));
    if (view.learner_age > kSlowLearner) return {Action::kStop, "the learner is not catching up"};
  } else if (const auto former = Removable(*view.roster, view.self.members_size())) {
    return {Action::kRemove, "removing a former identity", *former};
  } else {
    return {Action::kVote, "current, and voting"};
  }
  return {.note = "catching up"};
}

// How long to wait for an election before a new generation is the better hope.
Duration TimeToElect(const View& view) {
  const auto runs = [&](const Report* report) {
    const Report* source = report->phase() == Report::WAITING ? Inviter(view, *report) : report;
    return source != nullptr && source->founding().id() == view.self.founding().id();
  };
  const auto votes = [&](const Report* report) { return runs(report) && report->phase() == Report::VOTING; };
  const std::vector<const Report*> all = Participants(view);
  // In a new generation, a peer that is about to run may still seem stopped.
  if (std::ranges::count_if(all, runs) < Majority(view.self.members_size())) {
    return view.had_quorum ? Duration(0) : kSettle;
  }
  // Only former identities can keep a majority from electing. Otherwise it is slow, and would be as slow
  // again.
  const bool may_be_stuck =
      view.self.phase() == Report::JOINING || (view.had_quorum && !std::ranges::all_of(all, votes));
  return view.election_timeout * (may_be_stuck ? 6 : 100);
}

// A restart gives a member a sound database and the present authorities. It waits until it can be spared.
Action DecideUnfit(const View& view) {
  const bool harmed = view.self.harm() != wire::Holdings::NONE;
  const std::string why = harmed ? "its database is damaged" : "store-ca.crt has changed";
  Action stop{Action::kStop, why + "; restarting"};
  if (view.self.harm() == wire::Holdings::MISCOUNTS) return stop;
  if (view.unfit < kCompareUnfit) return {.note = why};
  const auto sound = [](const Report& peer) { return peer.quorum() && peer.harm() == wire::Holdings::NONE; };
  if (harmed && std::ranges::none_of(view.peers, sound))
    return {.note =
                why + ", and no other member has a sound one; restart all, and see `tariff store recover`"};
  const auto stays = [&](const Report& peer) {
    return peer.phase() == Report::VOTING && peer.quorum() &&
           !(IsUnfit(peer) && peer.address() < view.self.address());
  };
  const int majority = Majority(view.self.members_size());
  if (std::ranges::count_if(view.peers, stays) >= majority) return stop;
  // In turn would take so long that new certificates might come first. A new generation takes a moment.
  const bool most_are_stale = 1 + std::ranges::count_if(view.peers, &Report::stale_trust) >= majority;
  if (view.self.stale_trust() && Missing(view).empty() && (most_are_stale || view.unfit > kLongestStale))
    return stop;
  return {.note = why + "; restarting once the others can spare it"};
}

bool MustUnseat(const View& view) {
  return MayPair(view.self) && view.self.phase() == Report::VOTING && view.self.leader() &&
         !view.gone.empty() && view.self.partner().empty() && view.peers.size() == 1 &&
         view.peers.front().phase() == Report::VOTING && view.peers.front().quorum();
}

Action Unseat(const std::vector<Seat>& roster, const View& view) {
  const std::string note = "taking the seat of " + view.gone + ", which is gone";
  if (const auto former = Removable(roster, view.self.members_size()))
    return {Action::kRemove, note, *former};
  const auto seat = std::ranges::find(roster, view.gone, &Seat::member);
  if (seat == roster.end() || std::ranges::any_of(roster, &Seat::retired)) return {};
  return {Action::kRetire, note, *seat, nullptr, !seat->learner};
}

Action DecideRunning(const View& view) {
  if (!view.self.quorum()) {
    const Report* sponsor = Sponsor(view);
    if (sponsor != nullptr && sponsor->founding().id() != view.self.founding().id() &&
        view.in_phase > kSettle) {
      return {Action::kStop, "the others have gone on to another generation"};
    }
    if (sponsor != nullptr && !sponsor->partner().empty() && sponsor->partner() != view.self.address() &&
        view.in_phase > kUnclaimedLearner) {
      return {Action::kStop, "the others have taken this member's seat"};
    }
    if (const Report* partner = FindPeer(view, view.founds_with);
        partner != nullptr && partner->phase() == Report::WAITING && Inviter(view, *partner) == nullptr &&
        view.in_phase > kSettle) {
      return {Action::kStop, view.founds_with + " has not taken the new generation; stopping to try again"};
    }
    if (view.stalled > TimeToElect(view)) {
      return {Action::kStop, "every guard is here and there is no quorum; stopping to compare logs"};
    }
    if (sponsor == nullptr) return {.note = "no quorum"};
  }
  if (view.self.phase() == Report::JOINING) return DecideJoining(view);
  if (view.roster && MustUnseat(view) && view.self.harm() == wire::Holdings::NONE) {
    if (Action unseat = Unseat(*view.roster, view); unseat.kind != Action::kWait) return unseat;
  }
  if (IsUnfit(view.self)) return DecideUnfit(view);
  return {.note = view.self.quorum() ? "" : "not serving yet, or cut off from the quorum"};
}

}  // namespace

Action Decide(const View& view) {
  switch (view.self.phase()) {
    case Report::WAITING:
      return DecideWaiting(view);
    case Report::JOINING:
    case Report::VOTING:
      return DecideRunning(view);
    default:
      return {};
  }
}

const Report* Sponsor(const View& view) {
  const Report* sponsor = view.self.quorum() ? &view.self : nullptr;
  for (const Report& peer : view.peers) {
    if (peer.quorum() && (sponsor == nullptr || peer.leader())) sponsor = &peer;
  }
  return sponsor;
}

bool NeedsRoster(const View& view) {
  if (Sponsor(view) == nullptr) return false;
  if (view.self.phase() == Report::JOINING || MustUnseat(view)) return true;
  return view.self.phase() == Report::WAITING && Ahead(view) == nullptr &&
         Inviter(view, view.self) == nullptr;
}

bool IsStalled(const View& view) {
  const auto founding = [](const Report& peer) { return peer.phase() == Report::FOUNDING; };
  return Sponsor(view) == nullptr && Missing(view).empty() && std::ranges::none_of(view.peers, founding);
}

std::string PartnerIn(const std::vector<Seat>& roster, const Report& self) {
  const auto votes = [](const Seat& seat) { return !seat.retired && !seat.learner; };
  if (!MayPair(self) || roster.size() != 2 || !std::ranges::all_of(roster, votes) ||
      std::ranges::count(roster, self.address(), &Seat::member) != 1)
    return "";
  return roster[roster.front().member == self.address() ? 1 : 0].member;
}

// etcd counts votes by the membership that it has applied, so a partner that lags could still go on with the
// third.
std::optional<uint64_t> PairedAt(const View& view) {
  const Report* partner = FindPeer(view, view.self.partner());
  if (view.self.phase() != Report::VOTING || partner == nullptr || partner->phase() != Report::VOTING ||
      partner->partner() != view.self.address() || partner->founding().id() != view.self.founding().id())
    return std::nullopt;
  return std::min(view.self.paired_at(), partner->paired_at());
}

bool SeesRecovery(const View& view) {
  return std::ranges::any_of(view.peers, [&](const Report& peer) {
    return peer.accepts_loss() || peer.position().generation() > GenerationOf(view.self);
  });
}

std::vector<const Report*> Participants(const View& view) {
  std::vector<const Report*> all = {&view.self};
  for (const Report& peer : view.peers) {
    if (!IsExcused(view, peer.address())) all.push_back(&peer);
  }
  return all;
}

const Report* LastHolderIfDamaged(const std::vector<const Report*>& reports) {
  const Report* best = *std::ranges::max_element(reports, Yields);
  if (best->damage() != Report::INTACT) return best;
  // Every acknowledged write is in one of the logs of any majority.
  const auto intact = [](const Report* report) {
    return report->has_position() && report->damage() == Report::INTACT;
  };
  if (std::ranges::count_if(reports, intact) >= Majority(best->members_size())) return nullptr;
  const auto unknown = std::ranges::find(reports, Report::END_LOST, &Report::damage);
  return unknown == reports.end() ? nullptr : *unknown;
}

std::optional<Seat> Removable(const std::vector<Seat>& roster, int members) {
  const auto votes = [](const Seat& seat) { return !seat.retired && !seat.learner; };
  // An odd number of members can spare one seat. Retiring is for good, so of two members that both try, the
  // later sees that the other has, and keeps its seat until its successor votes.
  const bool spare =
      Majority(members - 1) == Majority(members) && std::ranges::count_if(roster, votes) >= members - 1;
  for (const Seat& former : roster) {
    const auto succeeds = [&](const Seat& seat) { return seat.member == former.member && votes(seat); };
    if (former.retired && (spare || std::ranges::any_of(roster, succeeds))) return former;
  }
  return std::nullopt;
}

wire::LogPosition PositionOf(const wire::Founding& founding, uint64_t term, uint64_t index) {
  if (term <= kSeedTerm) return founding.origin();
  wire::LogPosition position;
  position.set_generation(founding.generation());
  position.set_term(term);
  position.set_index(index);
  *position.mutable_recoveries() = founding.recoveries();
  *position.mutable_recovered_at() = founding.recovered_at();
  return position;
}

wire::Founding NextFounding(const View& view, uint64_t id, uint64_t least_generation) {
  wire::Founding founding;
  founding.set_generation(least_generation);
  founding.set_id(id);
  founding.set_lineage(view.self.has_lineage() ? view.self.lineage() : id);
  *founding.mutable_origin() = view.self.position();
  *founding.mutable_recoveries() = view.self.position().recoveries();
  if (view.self.accepts_loss()) {
    founding.add_recoveries(id);
    for (const Report* report : Participants(view)) *founding.add_recovered_at() = report->ordered_at();
  } else {
    *founding.mutable_recovered_at() = view.self.position().recovered_at();
  }
  *founding.mutable_members() = view.self.members();
  for (const Report* report : Participants(view)) {
    founding.set_generation(std::max(founding.generation(), report->newest_generation() + 1));
  }
  return founding;
}

}  // namespace tariff::store
