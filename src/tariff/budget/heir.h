#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tariff/budget/lender.h"

namespace tariff::budget {

// Rule 14. Lends the floor of another matcher, its *owner*, to those of the owner's hosts that lodge here.
// The planner goes on counting that floor and those hosts for the owner. A host that has ended its session
// with the owner is a *guest*. Its part goes to this matcher's own lender, until the planner has made that
// whole.
class Heir {
 public:
  // `since` is no later than the first lodger's message was sent.
  Heir(Time since, Lender::Identity owner);

  // Call Update before asking it for a sublease.
  Lender& lender() { return lender_; }
  const Lender& lender() const { return lender_; }
  double portion() const { return portion_; }
  // Nothing rests on it any more, apart from the stays of silent hosts. And not even those.
  bool Deserted(Time now) const { return now >= std::max(needed_until_, lender_.leased_until()); }
  bool Ended(Time now) const { return now >= needed_until_ + kFloorTerm; }

  // Takes the host in if its wills name `self`, and were deposited after `cut`.
  void OnSession(Time now, const wire::Session& message, std::string_view hardware, uint64_t stay,
                 uint32_t self, Time cut);
  bool Knows(uint64_t stay) const { return lodgers_.contains(stay); }
  // Whether that id is a stay's, and no session's.
  bool Lodges(uint64_t id) const { return Knows(id) && lodgers_.at(id).session != id; }
  wire::Deposit Deposit(Time now, uint64_t stay);
  // The answer to a host that wants to go back.
  wire::Deposit CheckOut(Time now, uint64_t stay);
  // The host has ended its session with the owner.
  void OnEnded(Time now, uint64_t stay);
  // Returns when nothing will rest on such wills any more.
  Time Disinherit(Time now, Time cut);
  // The guest of that session has gone, or with 0 all of them.
  void DismissGuests(Time now, uint64_t session);
  void AddGuests(Time now, Lender::Bequest& bequest) const;
  // Adds what the owner still leaves unspent for the guests.
  void Surrender(Time now, const std::string& owner, wire::Holding& holding) const;

  Time NextWake() const { return std::min(update_at_, lender_.NextUpdate()); }
  // Returns whether the guests' part may have changed.
  bool Update(Time now);

 private:
  enum class State { kRefused, kLodging, kLeft, kGuest };
  struct Lodger {
    State state = State::kRefused;
    uint32_t lanes = 0;
    Time dated = kLongAgo;
    Time present_until = kLongAgo;
    // From then on, none of the owner's subleases rests on its presence.
    Time counts_from = kNever;
    // Its session here, once it has ended that with the owner.
    uint64_t session = 0;
  };

  void Dismiss(Time now, uint64_t stay, State state);

  Lender lender_;
  std::map<uint64_t, Lodger> lodgers_;
  // The most that any of their wills counts.
  uint32_t lanes_ = 0;
  // The lodgers' part of the floor, the guests', and what that is to rise to.
  double portion_ = 0;
  double guests_portion_ = 0;
  double guests_aim_ = 0;
  // If it has not waited for its lodgers' presence at the owner to end: when that does.
  Time early_until_ = kLongAgo;
  // Subleases rest on lodgers that have gone until then.
  Time dismissed_until_ = kLongAgo;
  Time needed_until_;
  // Those that all the wills name, for the owner's successor.
  std::optional<std::vector<uint32_t>> heirs_;
  Time update_at_ = kNever;
};

}  // namespace tariff::budget
