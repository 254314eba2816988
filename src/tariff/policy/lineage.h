#pragma once

#include <span>

#include "tariff/policy/snapshot.h"

// A store that has lost versions gives their numbers to others, so a number does not say what a version
// descends from. Its lineage does. Operators' changes form *runs*: one process makes them, each on top of the
// one before. A version names the last change that it has of each run, and so all earlier ones too.
namespace tariff {

inline constexpr int kRememberedRuns = 64;

// Whether `next` has every change of `held`, or has told of their loss, as an operator's restore does for all
// versions below it. False if its lineage no longer reaches back that far.
bool AccountsFor(const Snapshot& next, const Snapshot& held);

// What another node needs to know of `state` for the check below.
wire::LineageTip TipOf(const wire::State& state);
// Whether `next` has reached the number of the version that `held` describes, and yet does not account for
// it. To follow it would give up an acknowledged change that no operator has given up.
bool DivergesFrom(const Snapshot& next, const wire::LineageTip& held);

// Whether `one` has a change that `other` lacks, and was changed after any that only `other` has. `stored`
// says that the store holds `one`. Operators' clocks decide only where nothing else can.
bool HasLaterChange(const Snapshot& one, const Snapshot& other, bool stored);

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

// Sets the lineage of a refill, which has the policy of `kept` and tells of the loss of the `lost`.
void EnterRefill(const Snapshot& kept, std::span<const SnapshotPtr> lost, uint64_t fresh_id,
                 wire::State& refill);

}  // namespace tariff
