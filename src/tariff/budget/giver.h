#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "tariff/budget/lanes.h"
#include "tariff/budget/roll.h"
#include "tariff/budget/terms.h"
#include "tariff/wire/budget.pb.h"

namespace tariff::budget {

// One planner's term of office.
struct Office {
  // The version that named this process the planner. No two terms share one.
  Version epoch{};
  // When that version was released, or later. kLongAgo if the store has never named another planner.
  Time since;
};

// The planner's account of one cap. It counts each matcher for the most that it can be spending, and raises
// nobody unless those counts then sum to at most 1. Aims only steer: no aim can make it give too much.
class Giver {
 public:
  // A matcher that has lately taken a grant. Amounts are in lanes.
  struct Bidder {
    std::string matcher;
    std::string region;
    double need = 0;
    double most = 0;
    // The part of its floor that it cannot give up yet.
    double floor = 0;
    // What it has now, as far as all its hosts could spend that, silent or not.
    double held = 0;
  };

  // Rule 18: what the census says of a region's hosts that have not been found with a live matcher.
  struct Elsewhere {
    // The most that they can spend.
    WeightedLanes lanes;
    // Some matcher may have missed that there is a cap, so the cap rests on the census anyway.
    bool first_cut = false;
  };

  // `floors` and `lanes` are the cap's in the planner's version.
  Giver(Time now, Office office, wire::CapId cap, double lanes, const wire::Floors& floors);

  // For each later version. A matcher that it no longer lists is taken to spend nothing.
  void OnVersion(Time now, double lanes, const wire::Floors& floors);
  // A store that loses its disks is refilled with any version from the last released one on. So it grants
  // no floor above those of these earlier versions either. Each call replaces the last.
  void KeepTo(std::span<const wire::Floors* const> earlier);
  // A read that began at this time found the office still this planner's.
  void OnRead(Time began) { read_at_ = std::max(read_at_, began); }
  void OnHolding(Time now, const wire::Holding& holding);

  const wire::CapId& cap() const { return cap_; }
  double lanes() const { return lanes_; }
  std::vector<Bidder> Bidders(Time now) const;
  // In lanes: what cannot be given to them, since the others count for it.
  double Withheld(Time now) const;
  // In lanes: what matchers that have fallen silent are known to hold, or may be spending if they have missed
  // a cut. Of one region, or of all if that is empty.
  double Stranded(Time now, const std::string& region = {}) const;
  // The share of the cap that one region's silent matchers may hold, or be lending as heirs. Those that this
  // planner has yet to hear are among them.
  double SilentShare(Time now, const std::string& region) const;
  // By region: the lanes that silent hosts may be spending, if they have missed a cut.
  void SetSilentSpend(std::map<std::string, WeightedLanes> lanes) { silent_spend_ = std::move(lanes); }
  // Whether no roll or holding says which hosts some matcher of the region has admitted.
  bool HasUnknownHosts(const std::string& region) const;
  // How many of the region's hosts are in session with its live matchers, and spend no other matcher's floor.
  size_t FoundHosts(Time now, const std::string& region) const;
  // By region. Each call replaces the last.
  void SetElsewhere(Time now, std::map<std::string, Elsewhere> regions);
  // Whether a matcher that is heard waits for its name or its floor to be stored.
  bool AwaitsEntry(Time now) const;
  // Whether a live matcher's stored floor leaves its baselines no headroom, and the cap has room for more.
  bool StoresTooLittle(Time now) const;
  // In lanes. The lease includes the floor.
  void Aim(const std::string& matcher, double lease, double floor);

  // Answers the holdings since the last call, and moves matchers towards their aims.
  std::vector<wire::Grant> Grants(Time now);
  // The floors to store, if they should change. They must be stored by compare-and-swap on the last version
  // that this has seen, or not at all. It keeps to them from now on, so call it only while the store answers.
  std::optional<wire::Floors> Propose(Time now);

  // Rule 10. Makes the rolls that its aims call for, and returns whether those are new. It keeps to them from
  // now on, and to the earlier ones too until a majority of the coordinators have these.
  bool ProposeRolls(Time now);
  const Rolls& proposed_rolls() const { return rolls_.back(); }
  void OnRollsKept();
  // The store says that no successor may go by them.
  void ForgetRolls() { rolls_.clear(); }
  // Its predecessor's last, as found after that one's tenure had ended.
  void Inherit(Time now, const Rolls& rolls);

 private:
  struct Admission {
    uint32_t lanes = 0;
    uint64_t serial = 0;
  };
  // What live matchers leave unspent: a part of their shares, and a part of the rest unless baselines need
  // it.
  struct Withholding {
    double wholly = 0;
    double from_depth = 0;
  };
  // Rule 15: a matcher's wish that its heirs use none of its wills until some time.
  struct Revocation {
    uint64_t process = 0;
    // By its clock, and no earlier by the giver's.
    int64_t until_us = 0;
    Time until;
    // Every grant to an heir from this one on carries it, until the heir has taken one.
    uint64_t serial = 0;
    // When the last heir had.
    Time taken_at = kNever;
    bool done = false;
  };
  struct Account {
    // Each is at least what the matcher, its hosts or its successor can hold.
    Outstanding lease;
    Outstanding floor;
    Outstanding per_lane;
    Outstanding spread;
    // If `complete`, only these sessions can spend any of it, and these hosts of a predecessor's roll.
    // `lanes` is their sum.
    absl::flat_hash_map<uint64_t, Admission> sessions;
    Roll::Hosts rolled;
    double lanes = 0;
    bool complete = true;
    // Rule 12. Lanes that have left, and for which it may still lend to the others until then.
    double leaving = 0;
    Time left_at = kLongAgo;
    // Rule 14: what it can lend with a lost matcher's floor, while any session that it then had remains.
    Outstanding brought;
    absl::flat_hash_set<uint64_t> guests;
    // By heir: the lanes of its own hosts that have gone there as guests.
    std::map<std::string, double> gone_to;
    // Sessions that their hosts have ended, and that the matcher may still list.
    absl::flat_hash_set<uint64_t> ended;
    // The lanes of the sessions that it lists, and that are neither counted nor ended.
    double waiting = 0;

    // Holdings under earlier grants than this one are stale.
    uint64_t acknowledged = 0;
    Time acknowledged_at = kLongAgo;
    // By its holdings, and by the last version.
    std::string region;
    std::string listed_region;
    wire::Holding last;
    // By its own clock, when that process sent the first that arrived.
    Time first_sent;
    // The most that its predecessors had.
    double former_spread = 0;
    Echo echo;
    bool answered = true;

    // Its floor in the last version, and the least in that or any write under way. Absent if it is not
    // listed.
    std::optional<double> entry;
    std::optional<double> stored;
    // The least in those earlier versions, and whether all of them list it.
    double released = 1;
    bool listed_before = true;
    // In the version that this planner began with.
    double first_entry = 0;
    // Rule 6: what an earlier planner may have granted it of others' stored floors, while it is `inherited`.
    double borrowed = 0;
    // Since when it has been aimed at a floor above the stored one.
    Time unstored_since = kNever;
    // The same above the released one, and whether it has been granted that from others' released floors.
    Time unreleased_since = kNever;
    bool borrows_released = false;
    // It was listed when this planner took office, and has yet to show what it holds.
    bool inherited = false;
    // It stands for a retired matcher's floor, which these others may be lending. Its `heirs` are those of
    // them that it still waits for.
    std::vector<std::string> successors;
    bool legacy = false;
    // Rule 19: where its last process was, and the same by the last version.
    uint32_t seat = 0;
    uint32_t listed_seat = 0;
    // It stands for the matchers that a restore may have lost.
    bool stand_in = false;
    // Its name as an heir. The heirs that its wills may name, each with the last grant that did.
    uint32_t id = 0;
    absl::flat_hash_map<uint32_t, uint64_t> heirs;
    std::optional<Revocation> revocation;
    // No revocation has been done since one was asked for then.
    Time revoking_since = kNever;
    // The revocations that it has yet to take, by owner.
    std::vector<std::pair<std::string, Time>> disinherited;
    // Rule 11, in lanes. Only the process that stated it can lower it before its assurances have ended.
    Outstanding assured;
    uint64_t assurer = 0;
    Time assured_until = kLongAgo;

    double aimed_lease = 0;
    double aimed_floor = 0;
    double aimed_spread = 0;
    Withholding aimed_withheld;
    // What it was last sent.
    wire::Terms granted;
    Withholding withheld;
    bool admitted = false;
    bool blind = false;
    uint64_t last_serial = 0;

    bool Live(Time now) const { return now < acknowledged_at + kSilence; }
    // It is silent, and may have admitted any host.
    bool Unknown(Time now) const { return !complete && !legacy && !stand_in && !Live(now); }
    bool Took(const Revocation& passed) const {
      return acknowledged_at != kLongAgo && acknowledged >= passed.serial;
    }
    // The share that it leaves to heirs that do not answer.
    double WithSilentHeirs(Time now) const {
      return revoking_since <= now - kSilence ? Within(last.bequeathed(), Count(now)) : 0;
    }
    // The most of `share` that its sessions can spend.
    double Bound(Time now, double share) const;
    // The same by its spread too.
    double Shrunk(Time now, double share) const;
    double FloorCount(Time now) const;
    double Count(Time now) const;
    void CountWaiting();
    void Admit(Time now, uint64_t serial, bool only_admitted);
    double Leaving(Time now) const { return now < left_at ? leaving : 0; }
    // So many lanes of its hosts, weighted as they are on average. No bound rests on that.
    double Weighted(double plain) const {
      return plain * (last.has_lane_weight() ? Within(last.lane_weight(), 1) : 1);
    }
    void Leave(Time now, double host_lanes, const wire::Holding& finder);
  };

  struct Silent {
    double held = 0;
    // It is counted for live matchers.
    double bequeathed = 0;
    double beyond = 0;
  };

  struct Counts {
    std::map<std::string, double> regions;
    double live = 0;
    double silent = 0;

    // Rolls lag behind a share that moves. Any more than this is ignorance.
    bool Plausible() const { return silent < 1 && live + silent <= 1.1; }
  };

  // Visits each account with its count, as far as the bounds of its region leave room for that.
  void ForEachCount(Time now, absl::FunctionRef<void(const Account&, double)> visit) const;
  Counts Count(Time now) const;
  Silent SumSilent(Time now, const std::string& region) const;
  Account& Open(const std::string& matcher);
  // Rule 19. Counts what a name holds for its former processes too, until its hosts have left those.
  void KeepForFormer(Time now, const std::string& matcher, const Account& account);
  void LeaveFormer(Time now, const wire::Holding& holding);
  void Acknowledge(Time now, Account& account) const;
  // Of a matcher that it has never heard, it knows only what is stored and what heirs say.
  void LowerUnheard(Time now, Account& account, double floor) const;
  // Counts that part of its stored floor for a matcher of its region that has not been heard, if there is
  // one.
  void PassOn(Time now, const Account& account, double floor);
  // The part of its stored floor that an earlier planner may have granted to another matcher.
  double Lent(Time now, const Account& account) const;
  void FindUnstored(Time now);
  // The most floor that the store covers for it.
  double Covered(Time now, const Account& account) const;
  // The same for the earlier versions, to which a refill may go back.
  double Released(Time now, const Account& account) const;
  void OnEstate(Time now, Account& account);
  void PassRevocations(Time now);
  // A retired matcher has ended, but an heir may still lend its floor until it has revoked the wills.
  void CountLegacy(Time now, const wire::Floors::Entry& entry, Account& account);
  void FreeLegacies();
  // The most that heirs can lend to those of its hosts that its last holding does not list.
  double Bequeathed(Time now, const Account& account) const;
  // Fills in what a grant says about heirs.
  void Bequeath(Time now, Account& account, wire::Grant& grant) const;
  // The most that the census lets the region's hosts that were not found spend, as a share.
  double ShareElsewhere(const std::string& region) const;
  void FindHosts(Time now, const Account& finder);
  // The most share and spread that the rolls allow its region, if they allow it all its sessions.
  std::optional<Roll> Rolled(const Account& account) const;
  // Whether a predecessor's leases may still be held by matchers that this planner has not heard.
  bool Recovering(Time now) const;
  // The terms nearest to its aim that keep the account within `room` with all its sessions admitted, if any
  // do.
  std::optional<wire::Terms> Fit(Time now, const Account& account, double room) const;
  // What it holds, lowered towards its aim unless it is to `keep` that.
  wire::Terms Renewal(Time now, const Account& account, bool keep) const;
  // The share that stands for one lane in new grants.
  double PerLane() const { return Within(stretch_ / lanes_, 1); }
  void Stretch(Time now);
  void MakeUp(Time now, bool stuck);
  wire::Grant Give(Time now, Account& account, wire::Terms terms, bool admits);

  Office office_;
  wire::CapId cap_;
  Time opened_at_;
  double lanes_ = 0;
  // Under a cap that its hosts cannot fill, shares are this many times larger than their lanes call for. A
  // cut scales all shares, and would otherwise leave the hosts next to nothing. It goes by how full the cap
  // has been.
  double stretch_ = 1;
  Outstanding filled_;
  Time read_at_ = kLongAgo;
  uint64_t serial_ = 0;
  // Some account has more floor than is stored for it, or should.
  bool borrows_ = false;
  std::map<std::string, Account> accounts_;
  std::map<std::string, WeightedLanes> silent_spend_;
  std::map<std::string, Elsewhere> elsewhere_;
  // By region: the most that its silent matchers with unknown hosts count for together, if the census lowers
  // that.
  std::map<std::string, double> unknown_shares_;
  // It grants nothing beyond any of these. A successor finds one of them, or none at all.
  std::vector<Rolls> rolls_;
  // By region: the shares that its rolls have lately needed, and the most that its inherited accounts hold.
  std::map<std::string, Outstanding> lately_;
  std::map<std::string, double> inherited_shares_;
};

}  // namespace tariff::budget
