#pragma once

#include <array>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tariff/budget/class_lanes.h"
#include "tariff/budget/estate.h"
#include "tariff/budget/holder.h"

namespace tariff::budget {

// A divided budget, as a matcher's version states it.
struct Cap {
  Version since{};
  double lanes = 0;
  // Present if it is listed, and this process has made a read of a version before `since`.
  std::optional<Opening> opening;
};

struct Caps {
  std::optional<Cap> region;
  std::optional<Cap> fleet;
  LaneWeights weights{};
};

// By the matcher's clock, times before which a host's message was not sent, and its escrow not deposited.
Time SentAfter(Time now, const wire::Session& message);
Time DateOf(Time now, const wire::Session& message, const wire::Escrow& escrow);

// A matcher's budget. It holds a share of each cap, and sets a part of the tighter one aside for each host.
// Those parts, or the hosts' running subleases where they are more, never sum to more than it shows the
// planner. Caps, the pool and the need are in weighted lanes, and one host's amounts are in plain ones.
class Lender {
 public:
  struct Identity {
    std::string name;
    std::string region;
    // Random.
    uint64_t process = 0;
    // Where it is reached. Only one process at a time may have both this and the name.
    std::string address{};
  };

  // The region's, and the fleet's.
  static constexpr size_t kScopes = 2;
  // Rule 14: what hosts that have come from a lost matcher have brought of its floor.
  struct Bequest {
    struct Share {
      // What may be lent, and what that can rise to without another guest.
      double now = 0;
      double most = 0;
      double per_lane = 0;
    };
    std::array<Share, kScopes> shares{};
    // By session and scope: each lane's even part of what its own former matcher has left.
    std::map<uint64_t, std::array<double, kScopes>> guests;
    double lanes = 0;
    int owners = 0;
  };

  Lender(Time now, Identity identity);

  // `longest` is the longest sublease that the version's deadlines call for.
  void OnVersion(Time now, const Caps& caps, Duration longest);
  // A read has shown that no version which its predecessor can have had called for more. Without that or an
  // escrow's word, it waits out kLongestSublease.
  void OnRead(Time now, Duration longest_lately);
  // If not, hosts need no sublease, and nothing else need be called.
  bool capped() const { return scopes_[0].holder || scopes_[1].holder; }
  // Whether a planner would hear of new hosts, and whether its last grants were more than renewals.
  bool TakesHosts(Time now) const;
  bool Admits() const;
  // It can lend, and knows of no planner that would soon admit a host.
  bool TakesLodgers(Time now) const {
    return capped() && now >= opens_at() && !(TakesHosts(now) && Planned(now));
  }
  // A planner answers that is not waiting for its predecessor's leases to end.
  bool Planned(Time now) const;

  // `need` is the lanes that its baselines take, or would if all were served.
  void SetNeed(double need) { need_ = need; }
  // Makes a holding due, to find out whether a planner still answers.
  void Probe(Time now) { holdings_at_ = std::min(holdings_at_, now); }
  void HoldBack(Time until) { held_back_until_ = std::max(held_back_until_, until); }
  // What is due to be sent to the planner.
  std::vector<wire::Holding> Holdings(Time now);
  void OnGrant(Time now, const wire::Grant& grant);
  // Rule 13. It will lend no more. It is closed once the planner knows that it holds nothing, or cannot be
  // told.
  void Close(Time now);
  bool Closed(Time now) const;

  void OnSession(Time now, const wire::Session& message, std::string_view hardware = {});
  bool Knows(uint64_t session) const { return sessions_.contains(session); }
  // What the host is to keep in escrow.
  wire::Deposit Deposit(Time now, uint64_t session);
  // Whether its last one keeps budget from the planner, so that the next should not wait.
  bool OwesDeposit(Time now, uint64_t session) const;
  // For the message of a host that has left.
  void OnEnded(Time now, const wire::Session& message);
  // Gives the host nothing more, and forgets it when its sublease ends.
  void Evict(Time now, uint64_t session);
  // The pool is divided by weight, and `most` is in lanes. A resting host has no weight. A silent one has
  // neither, nor has a new one.
  void Aim(Time now, uint64_t session, double weight, double most);
  // No floor waits for a drained host, however long it is until its next beat.
  void SetDrained(uint64_t session, bool drained);
  // The parts are to sum to no more than this.
  void AimBelow(Time now, double lanes) {
    if (std::exchange(ceiling_, lanes) != lanes) update_at_ = std::min(update_at_, now);
  }
  // For an heir: the pool is this part of the floor for so many lanes.
  void LendOnly(Time now, double portion, double lanes) {
    portion_ = {portion, lanes};
    update_at_ = std::min(update_at_, now);
  }
  // Adds these parts of that floor.
  void Bequeath(Time now, double portion, double most, Bequest& bequest) const;
  // It lends that beside its own floor, while its share is less. Each call replaces the last.
  void Inherit(Time now, Bequest bequest);
  // When the last sublease ends that rests on a bequest.
  Time inherited_until() const { return inherited_until_; }
  // For `length`, up to the longest. Takes constant time unless an update is due.
  wire::Sublease Lease(Time now, uint64_t session, Duration length);
  // In lanes: all that it can lend if its hosts are present, and what is set aside for one host.
  double Pool(Time now) const;
  double Part(uint64_t session) const;
  // The most lanes that the planner lets it set aside for that host.
  double Reach(Time now, uint64_t session) const;
  // When the host's last sublease ends.
  Time LeasedUntil(uint64_t session) const;
  Time leased_until() const { return leased_until_; }
  // At the last update, running subleases took more than the pool.
  bool overdrawn() const { return overdrawn_; }
  // The host's lanes, if all that are present shared `pool` evenly.
  double EvenPart(uint64_t session, double pool) const;
  double Floor(Time now, const wire::CapId& cap) const;

  // Call Update and Holdings then. Any other call may move it.
  Time NextWake() const { return capped() ? std::min(update_at_, NextHoldings()) : kNever; }
  Time NextUpdate() const { return update_at_; }
  // Moves the parts towards their aims, if that is due.
  void Update(Time now);

 private:
  // The steps of a close, in order.
  struct Closing {
    // The planner has stopped granting.
    bool known = false;
    // The first holding after that which showed nothing.
    std::optional<uint64_t> emptied_in;
    bool done = false;
  };
  struct Scope {
    std::optional<Holder> holder;
    // Present with the holder.
    std::optional<Estate> estate;
    double lanes = 0;
    bool admits = false;
    bool admits_nobody = false;
    // Its least floor since the first guest came, and what subleases may still have of that and a bequest.
    double base = 0;
    Outstanding brought;
    double brought_per_lane = 0;
    // The lanes of the admitted hosts that are present.
    double present = 0;
    // The same, with those that still count towards a lease.
    double lately = 0;
    // `present`, in weighted lanes.
    double present_weight = 0;
    Closing closing;
  };
  struct Session {
    uint32_t lanes = 0;
    // Its host's class, and that one's weight in the matcher's version.
    std::string hardware;
    double lane_weight = 1;
    // Its last message, by each clock.
    Time heard_at = kLongAgo;
    int64_t sent_us = 0;
    // Its host is stopping.
    bool last = false;
    // Rule 12. Its host was still in the session so lately that it counts until then.
    Time present_until = kLongAgo;
    // The end of its next deposit, and of any that it may keep.
    Time deposit_until = kLongAgo;
    Time escrow_until = kLongAgo;
    // The last that had escrows of the longer term.
    uint64_t longest_deposit = 0;
    Time longest_until = kLongAgo;
    // Of the recent message that came quickest. One that lay unread would shorten every sublease.
    Echo echo;
    // The first holding that listed it.
    uint64_t listed_in = 0;
    // By scope: the planner counts it, or counts this matcher without regard to sessions.
    std::array<bool, kScopes> admitted{};
    std::vector<wire::EndedSession> ended;
    // Escrows of an earlier process, for caps that this one's version does not have yet.
    std::vector<wire::Escrow> early;
    // By scope: the floors of the deposits that the host may still keep, and of the last.
    std::array<Outstanding, kScopes> escrowed;
    std::array<double, kScopes> deposited{};
    // The last epoch that the host was told of, and that it has named.
    uint64_t told_epoch = 0;
    uint64_t epoch = 0;
    // Until then its last matcher may lend on its presence.
    Time leaving_until = kLongAgo;

    double weight = 0;
    double most = 0;
    // When that became 0, if it is.
    Time out_at = kLongAgo;
    bool drained = false;
    double part = 0;
    uint64_t rise = 0;
    // How far below its lanes the part has been during the last window.
    Outstanding shortfall;
    Outstanding leased;
    // The end of its last sublease, by each clock. Neither falls.
    Time until = kLongAgo;
    int64_t until_us = Stamp(kLongAgo);

    bool Silent() const { return most == 0 && heard_at <= out_at; }
  };

  // Until then, a predecessor's subleases may run.
  Time opens_at() const { return started_ + NoShorter(predecessors_longest_); }
  Time NextHoldings() const { return std::max({holdings_at_, opens_at(), held_back_until_}); }
  // The planner waits for the longest sublease of any deadline. A lease uses the rest of that time, which
  // takes it through a takeover.
  Time CountsUntil(const Session& session) const {
    return session.present_until + kLongestSublease - longest_;
  }
  // The scope that it names, if that is current.
  std::optional<size_t> Find(const wire::CapId& cap) const;
  wire::CapId IdOf(size_t scope) const;
  void Admit(size_t scope, uint64_t id, Session& session);
  void OnEscrow(Time now, uint64_t id, Session& session, const wire::Escrow& escrow);
  void UpdateEstates(Time now);
  // The share that it may lend to the hosts that are present, by its grants and with a bequest.
  double Granted(Time now, size_t scope) const;
  double Inherited(Time now, size_t scope) const;
  double Reach(Time now, uint64_t id, const Session& session) const;
  // When it is to be forgotten, unless it is heard again.
  Time EndOf(Time now, uint64_t id, const Session& session) const;
  void Forget(uint64_t id);
  void Raise(Time now, Session& session, double part);
  wire::Holding Show(Time now, size_t scope) const;

  Identity identity_;
  Time started_;
  Duration predecessors_longest_ = kLongestSublease;
  Duration longest_{};
  // When that last passed kUsualSublease, either way. Longer ones wait for the escrows that deny them.
  Time unusual_changed_at_ = kLongAgo;
  bool has_version_ = false;
  std::array<Scope, kScopes> scopes_;
  LaneWeights weights_;
  std::map<uint64_t, Session> sessions_;
  double ceiling_ = std::numeric_limits<double>::infinity();
  std::optional<std::pair<double, double>> portion_;
  Bequest bequest_;
  bool inherits_ = false;
  Time inherited_until_ = kLongAgo;
  double need_ = 0;
  // The part of each sublease that only baselines may spend.
  double baselines_only_ = 0;
  // When it stops waiting for the planner, and the first holding that said it was closed.
  Time closes_by_ = kNever;
  uint64_t closed_in_ = 0;
  // The hosts that answer cannot spend the pool, so it waits longer for those that are silent.
  bool short_handed_ = false;
  bool overdrawn_ = false;
  uint64_t holdings_ = 0;
  uint64_t deposits_ = 0;
  uint64_t rises_;
  // The latest of any grant, and until when that planner may be looking for its predecessor's hosts.
  uint64_t epoch_ = 0;
  Time sought_until_ = kLongAgo;
  Time leased_until_ = kLongAgo;
  // The parts fit the pool until then.
  Time update_at_ = kNever;
  Time holdings_at_ = kLongAgo;
  Time held_back_until_ = kLongAgo;
};

}  // namespace tariff::budget
