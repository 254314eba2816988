#pragma once

#include <array>
#include <bitset>

#include "tariff/economy/catalog.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// What one request's items may cost, where its gateway planned by a guess. Calls of such a scorer are short
// even at that cost, and are metered by it, until one of them has shown the truth. Costs are by the job's own
// scorers, and before the host's pace counts.
class FearedCosts {
 public:
  FearedCosts() = default;
  explicit FearedCosts(const wire::Work& work);

  // How long such a call is, where any call costs `fixed`.
  static Compute ShortCall(Compute fixed);

  bool any() const { return (alone_ | doubted_).any(); }
  bool insistent() const { return insistent_; }
  // Its next call is to be shared with no other request, and to have no other call beside it.
  bool Alone(int scorer) const { return alone_[scorer]; }
  // Its planned cost was a guess, and so can teach the host's pace nothing.
  bool Doubted(int scorer) const { return doubted_[scorer]; }
  // 0 once nothing is feared.
  Compute Of(int scorer) const { return items_[scorer]; }
  Compute Stated(int scorer) const { return stated_[scorer]; }
  // As much of that as its caller said itself.
  Compute Claimed(int scorer) const { return claimed_[scorer]; }

  void Set(int scorer, Compute item) { items_[scorer] = item; }
  // An item of the `shown` scorer took `at_most`, so the caller's unit is no smaller for the other.
  void BoundByUnit(int scorer, int shown, Compute at_most);
  // A call's items took `each`, and at most `at_most` even if the call itself cost nothing. Returns whether
  // that can be relied on, which a very short call's figure cannot.
  bool OnCall(int scorer, Compute planned, Compute each, Compute at_most);

 private:
  std::array<Compute, kMaxScorers> items_{};
  std::array<Compute, kMaxScorers> stated_{};
  std::array<Compute, kMaxScorers> claimed_{};
  std::bitset<kMaxScorers> alone_;
  std::bitset<kMaxScorers> doubted_;
  bool insistent_ = false;
};

}  // namespace tariff
