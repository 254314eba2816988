#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "tariff/budget/terms.h"
#include "tariff/wire/budget.pb.h"

namespace tariff::budget {

// How grants and escrows name an heir.
uint32_t HeirId(std::string_view matcher);

// Rule 14: the part of a floor that an heir may lend with `lodged` of `all` lanes. Only one can have most.
constexpr double Portion(double lodged, double all) { return all > 0 ? Within(2 * lodged / all - 1, 1) : 0; }

// A matcher's account of what its heirs may be lending of one cap (rules 14 to 16). An escrow that names
// heirs is a *will*. Every will counts the lanes of all hosts that have an escrow, and every escrow those of
// all that have a will. Deposits are numbered from 1.
class Estate {
 public:
  enum class Attendance { kPresent, kUnanswering, kAbsent };

  // It is `unsettled` if an earlier process of this name may have left wills.
  Estate(Time started, bool unsettled) : started_(started), unsettled_(unsettled) {}

  // Escrows count the session from now on. `deposits` have been made so far.
  void Add(Time heard_at, uint64_t session, uint32_t lanes, uint64_t deposits);
  // The host shows an escrow that this process did not deposit.
  void OnEscrow(uint64_t session, uint32_t lanes, const wire::Escrow& escrow);
  // The host keeps that deposit, or with 0 none of this process. Returns whether an update is due.
  bool OnHeard(Time now, Time sent_after, uint64_t session, uint64_t deposit);
  // The host has given its escrow up, and may still be lent to.
  void OnLast(uint64_t session);
  void Forget(uint64_t session) { members_.erase(session); }
  // For one that cannot be admitted soon, and would only lessen an heir's part.
  void ForgetUnlessItHasAnEscrow(uint64_t session);
  void OnGrant(const wire::Grant& grant);

  // Note every session, and then call Update. The calls below go by that.
  void Note(uint64_t session, Attendance attendance);
  void Update(Time now);
  // The share that the matcher must leave unspent.
  double bequeathed() const { return bequeathed_; }
  // The wills until this time are to be revoked.
  std::optional<Time> revokes() const { return revokes_; }
  // An heir that has all hosts of a will lends at once. So a new host waits until one of those knows of it.
  bool MayLend(uint64_t session) const;
  // Whether a host waits for this one to get its next deposit.
  bool OwesDeposit(uint64_t session) const;
  // The session may not be forgotten before then.
  Time WillEnds(uint64_t session) const;

  // The session must be admitted. If the host may have an escrow, the second call completes it.
  bool MayDeposit(uint64_t session) const;
  void Deposit(Time now, uint64_t session, uint64_t number, Time until, wire::Escrow& escrow);
  void Show(wire::Holding& holding) const;

 private:
  struct Will {
    // The most in any that the host may keep, and in those from the deposit `recent_from` on.
    wire::Terms most;
    wire::Terms recent;
    uint64_t recent_from = 0;
    // For each that the host may keep: one over the lanes that it counts.
    Outstanding lane_part;
    // Until when the host may take the earlier ones to an heir, and any.
    Time earlier_until = kLongAgo;
    Time until = kLongAgo;
    // No earlier than an heir would date it.
    Time dated = kLongAgo;
    Time ends = kLongAgo;
  };
  struct Member {
    uint32_t lanes = 0;
    // Deposits after this one count its lanes.
    uint64_t joined = 0;
    uint64_t sent = 0;
    uint64_t kept = 0;
    Attendance attendance = Attendance::kPresent;
    Time heard_at = kLongAgo;
    bool has_escrow = false;
    // Some host with an escrow knows of it, and all of them do.
    bool witnessed = false;
    bool known = false;
    std::optional<Will> will{};
  };

  // The lanes that its predecessor's escrows count, and that have not come back.
  double Missing() const { return unsettled_ ? std::max(0.0, former_lanes_ - returned_lanes_) : 0; }
  // Hosts of which it knows nothing may have wills.
  bool InDoubt() const { return unsettled_ && (Missing() > 0 || (former_lanes_ == 0 && bound_)); }
  // The fewest lanes that the will of a missing host can count, or that of a member that passes the test.
  template <class Test>
  double FewestLanes(Test test) const;
  // The largest floor on which the wills of most lanes could agree.
  double AgreedFloor() const;

  Time started_;
  bool unsettled_;
  // The planner's bound on what its predecessor's heirs can lend.
  std::optional<double> bound_;
  double former_lanes_ = 0;
  double former_floor_ = 0;
  double returned_lanes_ = 0;
  std::set<uint64_t> returned_;

  std::map<uint64_t, Member> members_;
  // The heirs of new wills. For those of any will, the last deposit that named each.
  std::vector<uint32_t> heirs_;
  std::map<uint32_t, uint64_t> named_;
  Time revoked_ = kLongAgo;

  double lanes_ = 0;
  // The last `joined` of a member that is not yet known to all.
  std::optional<uint64_t> awaited_;
  bool deserted_ = false;
  double bequeathed_ = 0;
  std::optional<Time> revokes_;
};

}  // namespace tariff::budget
