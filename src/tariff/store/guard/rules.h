#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/wire/guard.pb.h"

// What a guard does next, as a pure function of what it sees. Safety rests on three rules.
//  1. No etcd identity starts again once it has asked for a vote, or its guard has stopped. So no voter can
//     have forgotten a vote or an entry.
//  2. A former identity is removed only if a quorum will still be a majority of all members.
//  3. A new generation starts only from the best log of all members, seen while all were stopped at once. A
//     damaged log counts for all that it held, and only an operator may go on from less.
//  4. A database is checked whole before it founds or votes, and before another is deleted in its favour.
//  5. Two of three members take the seat of the third once it is gone. Every write then needs both, so rule 3
//     may leave out the third while the guard of either has run ever since. That one `holds_all`.
// Seats retire one at a time where they can, so that a quorum is also never more than a majority of all
// members. Stopping etcd is always safe. No duration in this file affects safety.
namespace tariff::store {

using Report = wire::GuardReport;

// One identity in etcd's membership.
struct Seat {
  uint64_t id = 0;
  std::string member;
  bool learner = false;
  // It has given up its address for good, and nobody counts on its vote.
  bool retired = false;

  bool operator==(const Seat&) const = default;
};

struct View {
  Report self;
  // Recent reports of other guards.
  std::vector<Report> peers;
  // etcd's membership, if NeedsRoster() and Sponsor() has just given it.
  std::optional<std::vector<Seat>> roster;
  // The learner has the leader's snapshot. etcd itself refuses to promote one that lags.
  bool caught_up = false;
  // For how long it has had that. Absent once it has been restarted, or has asked for a vote.
  std::optional<Duration> since_snapshot;
  // Its etcd answers clients.
  bool serves = false;
  // How many times in a row it has given up a learner for having been sent a damaged one.
  int refusals = 0;
  // For how long it has reported harm or stale trust.
  Duration unfit{};
  Duration in_phase{};
  // For how long IsStalled() has held.
  Duration stalled{};
  // Since its etcd started.
  bool had_quorum = false;
  // For how long the roster has shown its present learner, and that has received nothing more.
  Duration learner_age{};
  // A member whose guard has ended, or has long been silent. May be empty.
  std::string gone;
  // The partner with which alone it has begun its generation, until that has had a quorum. May be empty.
  std::string founds_with;
  Duration election_timeout = std::chrono::seconds(1);
};

struct Action {
  enum Kind {
    kWait,
    // Check that no ticket has changed, then make a generation's seed and offer it.
    kFound,
    // Fetch the seed that `founder` offers, and vote from it.
    kAdopt,
    kStop,
    // Give up `holds_all`, so that all members can found.
    kUnpair,
    // Ask for `seat` to lead, and stop.
    kRefuse,
    kRetire,
    kRemove,
    kAddLearner,
    // Start the learner's etcd again, on the same files.
    kRestart,
    kPromote,
    kVote,
  };
  Kind kind = kWait;
  // Why, in words for an operator.
  std::string note = {};
  Seat seat = {};
  const Report* founder = nullptr;
  // Of kRetire: it is to fail while another seat that was so retired remains.
  bool alone = false;
};

Action Decide(const View& view);

// A member with a quorum, through which to read and change the membership.
const Report* Sponsor(const View& view);
bool NeedsRoster(const View& view);
// Every guard is there, and none has a quorum or is about to.
bool IsStalled(const View& view);
// Only a restart can mend it.
inline bool IsUnfit(const Report& report) {
  return report.harm() != wire::Holdings::NONE || report.stale_trust();
}
// Whether rule 5 applies. With more members, a quorum outlasts a restart beside a loss.
inline bool MayPair(const Report& self) { return self.members_size() == 3; }
// For `GuardReport.partner`.
std::string PartnerIn(const std::vector<Seat>& roster, const Report& self);
// An entry by which both of a pair, as they now report, had applied the removal of the third seat. This
// member holds all if its log has no later change of membership.
std::optional<uint64_t> PairedAt(const View& view);
// A peer has the order to recover, or has been in a later generation than this member.
bool SeesRecovery(const View& view);
// A coordinator's order ends once the third member is back, or the partner has failed it.
inline bool MayGoOnByWord(const View& view) {
  return view.peers.size() < 2 && (view.peers.empty() || !view.peers.front().lacks_version());
}
// This guard and its peers, but those excused.
std::vector<const Report*> Participants(const View& view);
// Of these waiting members, one whose damaged log may be the last to hold an acknowledged write, or null.
const Report* LastHolderIfDamaged(const std::vector<const Report*>& reports);
// A retired seat that rule 2 lets go. That stays true, however old the roster or late the removal.
std::optional<Seat> Removable(const std::vector<Seat>& roster, int members);

// A restored etcd has entries of term 1, and its first leader has a later term.
inline constexpr uint64_t kSeedTerm = 1;

// Better logs rank higher.
inline auto Rank(const wire::LogPosition& log) {
  return std::tuple(log.generation(), log.term(), log.index());
}
inline bool Precedes(const wire::LogPosition& a, const wire::LogPosition& b) { return Rank(a) < Rank(b); }
// Where a log stands among all generations. Until one has elected a leader, it is only a copy of its origin.
wire::LogPosition PositionOf(const wire::Founding& founding, uint64_t term, uint64_t index);
wire::Founding NextFounding(const View& view, uint64_t id, uint64_t least_generation = 0);

constexpr int Majority(int members) { return members / 2 + 1; }

}  // namespace tariff::store
