#pragma once

#include <string>

#include "tariff/policy/snapshot.h"

// A store that has lost versions gives their numbers to others, so a number does not say what a version
// descends from. Its lineage does. Operators' changes form *runs*: one process makes them, each on top of the
// one before. A version names the last change that it has of each run, and so all earlier ones too.
namespace tariff {

inline constexpr int kRememberedRuns = 64;

// Whether `next` has every change of `held`, or has given them up, as an operator's restore does for all
// versions below it. False if its lineage no longer reaches back that far.
bool AccountsFor(const Snapshot& next, const Snapshot& held);

// What another node needs to know of `state` for the check below.
wire::LineageTip TipOf(const wire::State& state);
// Whether `next` has reached the number of the version that `held` describes, and yet does not account for
// it. To follow it would give up an acknowledged change that no operator has given up.
bool DivergesFrom(const Snapshot& next, const wire::LineageTip& held);
// Whether `state` is below that version or is known to lack its last change, and no restore has settled that.
bool SurelyLacks(const wire::State& state, const wire::LineageTip& held);
// For operators. Two versions have the same one if they have the same last change.
std::string HistoryName(const wire::LineageTip& tip);

// Whether `next` may be stored in place of `held` though no operator has asked for that. It must account for
// it, and not by a restore that came before the other's last change. Operators' clocks can only say no.
bool Supersedes(const Snapshot& next, const Snapshot& held);

// Keeps the mark of the last operator's restore, which the entry of a refill of `kept` would hide.
void EnterRefill(const wire::State& kept, wire::State& refill);

// One process's run of changes.
class ChangeRun {
 public:
  // Enters `next`, the version after `base`, unless it is a plan or an apply that made no difference.
  // `fresh_id` is random, and names a new run if `base` lacks the last change of this one.
  void Extend(const wire::State& base, uint64_t fresh_id, wire::State& next);
  // The change that was entered as that version is known not to be stored.
  void Withdraw(uint64_t version);

 private:
  uint64_t id_ = 0;
  uint64_t last_ = 0;
  uint64_t before_last_ = 0;
};

}  // namespace tariff
