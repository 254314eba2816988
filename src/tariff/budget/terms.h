#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "tariff/economy/meter.h"
#include "tariff/economy/units.h"

// Leased budgets. README.md in this folder states the invariant, and numbers the rules that keep it.
namespace tariff::budget {

// The most that any clock runs fast or slow.
inline constexpr double kDrift = 1e-3;
// How often a matcher shows the planner its holding, and after how long without a new one it counts as
// silent.
inline constexpr Duration kHoldingPeriod = FromMillis(500);
inline constexpr Duration kSilence = 2 * kHoldingPeriod + FromMillis(200);
// How long a read lets a planner grant. It reads four times as often.
inline constexpr Duration kTenure = std::chrono::seconds(1);
// What the election usually takes to replace a planner.
inline constexpr Duration kElection = std::chrono::seconds(2);
inline constexpr Duration kLeaseTerm = std::chrono::seconds(6);
// Baselines must outlast ten minutes without a planner.
inline constexpr Duration kFloorTerm = std::chrono::minutes(15);
// A matcher that restarts within this time keeps its floor. A floor takes as long to move to another matcher.
inline constexpr Duration kEscrowTerm = std::chrono::seconds(5);
// The same while a planner answers it. A matcher that is away for longer finds that planner, or the next.
inline constexpr Duration kShortEscrowTerm = kElection;
// A floor that has waited this long for the store is granted from what is stored for other matchers.
inline constexpr Duration kUnstored = std::chrono::seconds(3);
// Without a cap, matchers that all restart within this time need no read.
inline constexpr Duration kAssuranceTerm = std::chrono::seconds(10);

// For a deadline of up to 200 ms, and for any. A restarted matcher waits out one or the other.
inline constexpr Duration kUsualSublease = LongestLease(FromMillis(200));
inline constexpr Duration kLongestSublease = LongestLease(kWindow);

// A host that has left may count towards its matcher's spread, and subleases rest on that, for this long.
inline constexpr Duration kLeaving = kSilence + kLongestSublease;

static_assert(kShortEscrowTerm > kLongestSublease, "a session must outlast its subleases");
static_assert(kLeaseTerm > kElection + 2 * kTenure + 2 * kHoldingPeriod, "a lease must outlast a takeover");
static_assert(kElection + kLeaseTerm + kHoldingPeriod < std::chrono::seconds(10),
              "a silent region's lease must be in use within 10 s, also if the planner was there");

// Baselines need this much more than their mean, to fit in every second.
inline constexpr double kHeadroom = 1.3;
// A lease that moves by less than this part of itself waits for the next regular message.
inline constexpr double kWorthSending = 0.02;
// Sums of shares are off by this much at most.
inline constexpr double kRounding = 1e-9;

// The low bits of a session's id count its host's moves. The rest stand for the host's process.
inline constexpr int kMoveBits = 20;
constexpr uint64_t HostOf(uint64_t session) { return session >> kMoveBits; }

// A length by one clock, as another must time it so as to end no later, or no sooner.
constexpr Duration NoLonger(Duration length) {
  return Duration(
      static_cast<int64_t>(Micros(length) * (length.count() < 0 ? 1 + 3 * kDrift : 1 - 2 * kDrift)));
}
constexpr Duration NoShorter(Duration length) {
  return Duration(static_cast<int64_t>(Micros(length) * (1 + 3 * kDrift)));
}

// A stamp from the wire, brought into the range in which sums of times cannot overflow.
constexpr Time FromStamp(int64_t us) {
  return Time(Duration(std::clamp(us, Stamp(kLongAgo), -Stamp(kLongAgo))));
}
// An amount from the wire, brought into range. NaN is 0.
constexpr double Within(double amount, double most) { return amount > 0 ? std::min(amount, most) : 0; }

// States a giver's times by a holder's clock (rule 1). The holder stamped a message before the giver heard
// it, so a lease ends at the holder first, however long either message takes.
struct Echo {
  Time stamp = kLongAgo;
  Time heard_at = kLongAgo;

  int64_t Translate(Time until) const { return Stamp(stamp + NoLonger(until - heard_at)); }
};

// The largest of some amounts, each of which is outstanding until its time, or until its serial is dropped.
class Outstanding {
 public:
  void Add(Time now, double amount, Time until, uint64_t serial = 0) {
    Erase([&](const Entry& old) {
      return old.until <= now || (old.amount <= amount && old.until <= until && old.serial <= serial);
    });
    if (amount > 0) entries_.push_back({amount, until, serial});
  }
  void Clear() { entries_.clear(); }
  void DropThrough(uint64_t serial) {
    Erase([&](const Entry& entry) { return entry.serial <= serial; });
  }
  double At(Time now) const {
    double most = 0;
    for (const Entry& entry : entries_) most = entry.until > now ? std::max(most, entry.amount) : most;
    return most;
  }
  // The next time at which an amount above `level` ends.
  Time NextFall(Time now, double level) const {
    Time next = kNever;
    for (const Entry& entry : entries_)
      next = entry.until > now && entry.amount > level ? std::min(next, entry.until) : next;
    return next;
  }

 private:
  struct Entry {
    double amount;
    Time until;
    uint64_t serial;
  };

  template <class Test>
  void Erase(Test test) {
    entries_.erase(std::remove_if(entries_.begin(), entries_.end(), test), entries_.end());
  }

  std::vector<Entry> entries_;
};

}  // namespace tariff::budget
