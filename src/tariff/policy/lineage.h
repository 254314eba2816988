#pragma once

#include <string>

#include "tariff/policy/snapshot.h"

// A store that has lost versions gives their numbers to others, so a number does not say what a version
// descends from. Its lineage does. Operators' changes form *runs*: one process makes them, each on top of the
// one before. A version names the last change that it has of each run, and so all earlier ones too.
//
// A restore names the histories that it gives up. Any other is a fork, and an operator must choose. The
// restore of a backup is *blind* if too few coordinators have outlived it to know the last change. Its
// witnesses may name more histories later (control/restore_witness.h), which count only in a version that
// comes from the store.
namespace tariff {

inline constexpr int kRememberedRuns = 64;

// Whether `next` has every change of `held`, or a restore has given those up by name. False if its lineage no
// longer reaches back that far.
bool AccountsFor(const wire::State& next, const wire::LineageTip& held);
bool AccountsFor(const Snapshot& next, const Snapshot& held);
// Whether the store's version may take the place of `held`: it accounts for that, or a restore has
// given it up as a claim.
bool Replaces(const wire::State& stored, const wire::LineageTip& held);

// What another node needs to know of `state` for these checks.
wire::LineageTip TipOf(const wire::State& state);
// Whether `next` has reached the number of the version that `held` describes, and yet does not replace
// it. To follow it would give up an acknowledged change that no operator has given up.
bool DivergesFrom(const Snapshot& next, const wire::LineageTip& held);
// Whether `state` is below that version or is known to lack its last change, and no restore has settled that.
bool SurelyLacks(const wire::State& state, const wire::LineageTip& held);
// The same, whatever the numbers.
bool SurelyLacksChange(const wire::State& state, const wire::LineageTip& held);
// Whether `state` lists that host, or `kRoutersAsHolder`, as having held a change which it still lacks.
bool AwaitsRestore(const wire::State& state, const std::string& holder);
inline constexpr const char* kRoutersAsHolder = "routers";
inline bool SameHistory(const wire::LineageTip& one, const wire::LineageTip& other) {
  return one.run() == other.run() && one.change() == other.change();
}
// For operators. Two versions have the same one if they have the same last change.
std::string HistoryName(const wire::LineageTip& tip);

// A restore calls these for each history that it gives up, and then enters itself under a random id.
void GiveUp(const wire::State& other, wire::State& restore);
void GiveUp(const wire::LineageTip& other, wire::State& restore);
// One that a node only claims to hold. Its key may be stolen, so this enters no run.
void GiveUpClaim(const wire::LineageTip& claim, wire::State& restore);
void MarkAsBlind(wire::State& restore);
void EnterRestore(uint64_t id, int64_t unix_ms, wire::State& restore);
// For a version with a new entry in the history. Release 0.4.0 leaves its last restore and the time of its
// last change in the entry of `base`, and they move into the lineage.
void CarryLineage(const wire::State& base, wire::State& next);
// Whether the last restore of `state` is blind and has that id, and `held` has none or another.
bool LacksBlindRestore(const wire::LineageTip& held, const wire::State& state, uint64_t id);
// Has the last restore give up one more history.
void GiveUpLater(const wire::LineageTip& held, wire::State& state);
bool HasRestore(const wire::State& state, uint64_t id);
// The version that first held that restore, or that of `state` if the lineage has forgotten which.
Version VersionOfRestore(const wire::State& state, uint64_t id);

// One process's run of changes.
class ChangeRun {
 public:
  // Enters `next`, the version after `base`, unless it is a plan or an apply that made no difference.
  // `fresh_id` is random, and names a new run if `base` lacks the last change of this one. `unix_ms` is the
  // coordinators' time.
  void Extend(const wire::State& base, uint64_t fresh_id, int64_t unix_ms, wire::State& next);
  // The change that was entered as that version is known not to be stored.
  void Withdraw(uint64_t version);

 private:
  uint64_t id_ = 0;
  uint64_t last_ = 0;
  uint64_t before_last_ = 0;
};

}  // namespace tariff
