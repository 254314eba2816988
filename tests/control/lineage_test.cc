#include "tariff/policy/lineage.h"

#include <gtest/gtest.h>

#include <set>

#include "control/paper_fleet.h"
#include "tariff/admin/change.h"
#include "tariff/economy/random.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

class Lineage : public testing::Test {
 protected:
  static SnapshotPtr First() {
    const lab::Scenario scenario =
        lab::ParseScenario("seed = 1\nduration_s = 20\nregions.east = { hosts = { gen2 = 1 }, rate = 1 }")
            .value();
    return Snapshot::Make(FirstState(lab::FirstPolicy(scenario, lab::Layout(scenario)))).value();
  }

  // Without a run, as release 0.2.0 does it.
  SnapshotPtr Make(const SnapshotPtr& base, ChangeRun* run, wire::ChangeRequest request) {
    request.set_id(random_.Next());
    request.set_unix_ms(++unix_ms_);
    const Proposal proposal = Propose(*base, request, "ann").value();
    wire::State next = WithPolicy(base->state(), proposal.policy.value_or(base->policy()));
    *next.mutable_change() = proposal.change;
    if (run != nullptr) run->Extend(base->state(), random_.Next(), unix_ms_, next);
    return Snapshot::Make(next).value();
  }
  SnapshotPtr Change(const SnapshotPtr& base, ChangeRun* run) {
    wire::ChangeRequest request;
    request.mutable_budget()->set_share(0.3);
    return Make(base, run, request);
  }
  SnapshotPtr ApplyIdly(const SnapshotPtr& base, ChangeRun* run) {
    wire::ChangeRequest request;
    *request.mutable_apply()->mutable_policy() = base->policy();
    return Make(base, run, request);
  }
  SnapshotPtr Refill(const SnapshotPtr& kept) {
    wire::State state = RestoredState(kept->state(), Version{leap_ += 1 << 20});
    CarryLineage(kept->state(), state);
    EnterInHistory(state, "coordinator", "refilled");
    return Snapshot::Make(state).value();
  }
  // It is blind unless it has heard the fleet's version.
  SnapshotPtr Restore(const SnapshotPtr& backup, const SnapshotPtr& heard = nullptr) {
    wire::State state = RestoredState(backup->state(), Version{leap_ += 1 << 30});
    EnterInHistory(state, "store", "restored");
    state.mutable_change()->set_unix_ms(++unix_ms_);
    heard ? GiveUp(heard->state(), state) : MarkAsBlind(state);
    EnterRestore(random_.Next(), unix_ms_, state);
    return Snapshot::Make(state).value();
  }
  // As its witnesses do when a node returns with `held`.
  static SnapshotPtr Witnessed(const SnapshotPtr& stored, const SnapshotPtr& held) {
    wire::State state = stored->state();
    const wire::LineageTip tip = TipOf(held->state());
    if (LacksBlindRestore(tip, state, TipOf(state).restore())) GiveUpLater(tip, state);
    return Snapshot::Make(state).value();
  }
  // As release 0.4.0 takes one up.
  SnapshotPtr RestoreUnentered(const SnapshotPtr& backup) {
    wire::State bare = RestoredState(backup->state(), Version{1000 * static_cast<uint64_t>(++unix_ms_)});
    EnterInHistory(bare, "store", "restored");
    bare.mutable_change()->set_unix_ms(unix_ms_);
    leap_ = bare.version();
    return Snapshot::Make(TakeUpRestore(bare, backup->state())).value();
  }
  static bool Supersedes(const Snapshot& stored, const Snapshot& held) {
    return Replaces(stored.state(), TipOf(held.state()));
  }

  const SnapshotPtr first_ = First();
  ChangeRun run_;
  Random random_{1};
  int64_t unix_ms_ = 5000;
  uint64_t leap_ = 0;
};

// Every version is built on any earlier one, by one of a few processes that restart now and then.
TEST_F(Lineage, TellsExactlyWhichChangesAVersionHas) {
  std::vector<std::pair<SnapshotPtr, std::set<int>>> versions = {{first_, {}}};
  std::array<ChangeRun, 3> runs;
  for (int step = 0; step < 400; ++step) {
    const size_t back = random_.Uniform() < 0.1 ? random_.Next() % versions.size() : 0;
    auto [version, changes] = versions[versions.size() - 1 - back];
    ChangeRun& run = runs[random_.Next() % runs.size()];
    if (random_.Uniform() < 0.05) run = {};
    if (random_.Uniform() < 0.1) {
      version = Refill(version);
    } else {
      version = Change(version, &run);
      changes.insert(step);
    }
    versions.emplace_back(version, changes);
  }
  for (const auto& [next, has] : versions) {
    for (const auto& [held, had] : versions)
      ASSERT_EQ(AccountsFor(*next, *held), std::ranges::includes(has, had));
  }
}

TEST_F(Lineage, AWriteThatLostARaceStartsNoRun) {
  const SnapshotPtr base = Change(first_, &run_);
  run_.Withdraw(Number(Change(base, &run_)->version()));
  ChangeRun other;
  EXPECT_EQ(Change(Change(base, &other), &run_)->state().lineage().runs_size(), 2);
}

TEST_F(Lineage, AChangeInAForgottenRunCountsAsLostUntilARestore) {
  const SnapshotPtr held = Change(first_, &run_);
  SnapshotPtr next = held;
  for (int restarts = 0; restarts < kRememberedRuns; ++restarts) {
    ASSERT_TRUE(AccountsFor(*next, *held));
    run_ = {};
    next = Change(next, &run_);
  }
  EXPECT_FALSE(AccountsFor(*next, *held));
  EXPECT_FALSE(Supersedes(*held, *next));
  EXPECT_TRUE(Supersedes(*Witnessed(Restore(next), held), *held));
}

TEST_F(Lineage, OnlyARestoreJoinsTwoHistoriesWhicheverReleaseMadeTheChanges) {
  for (ChangeRun* run : {&run_, static_cast<ChangeRun*>(nullptr)}) {
    const SnapshotPtr lost = Change(first_, run);
    const SnapshotPtr kept = Change(first_, run);
    EXPECT_FALSE(Supersedes(*Refill(kept), *lost));
    const SnapshotPtr restored = Witnessed(Restore(kept), lost);
    for (const SnapshotPtr& held : {lost, kept}) {
      EXPECT_TRUE(Supersedes(*restored, *held));
      EXPECT_FALSE(Supersedes(*held, *restored));
    }
  }
}

TEST_F(Lineage, NoChangeIsGivenUpWhateverTheClocksSay) {
  const SnapshotPtr lost = Change(first_, &run_);
  unix_ms_ = 1;
  EXPECT_FALSE(Supersedes(*lost, *Change(first_, &run_)));
}

TEST_F(Lineage, ARestoreAccountsForEarlierChangesButNotOneThatAnOldDiskTakesAfterIt) {
  const SnapshotPtr given_up = Change(first_, &run_);
  const SnapshotPtr restored = Refill(Change(Restore(first_, given_up), &run_));
  EXPECT_TRUE(AccountsFor(*restored, *given_up));
  EXPECT_TRUE(Supersedes(*restored, *given_up));
  EXPECT_FALSE(Supersedes(*restored, *Change(given_up, &run_)));
  for (const int64_t unix_ms : {1, 9000}) {
    unix_ms_ = unix_ms;
    EXPECT_FALSE(Supersedes(*restored, *Change(given_up, &run_)));
  }
}

TEST_F(Lineage, NoRestoreGivesUpUnnamedChangesWhicheverReleaseMadeIt) {
  for (const bool entered : {true, false}) {
    const SnapshotPtr unheard = Change(first_, &run_);
    const SnapshotPtr restored = entered ? Restore(first_) : RestoreUnentered(first_);
    const SnapshotPtr on_old_disk = Change(unheard, &run_);
    const SnapshotPtr changed = Change(restored, &run_);
    for (const SnapshotPtr& stored : {restored, Refill(restored), changed, Restore(first_, changed)}) {
      EXPECT_TRUE(AccountsFor(*stored, *restored));
      EXPECT_FALSE(Supersedes(*stored, *unheard));
      EXPECT_FALSE(Supersedes(*unheard, *stored));
      EXPECT_FALSE(Supersedes(*stored, *on_old_disk));
    }
  }
}

TEST_F(Lineage, WhatWitnessesGiveUpStaysSo) {
  const SnapshotPtr unheard = Change(first_, &run_);
  const SnapshotPtr on_old_disk = Change(unheard, &run_);
  const SnapshotPtr named = Witnessed(Refill(Change(Restore(first_), &run_)), unheard);
  for (const SnapshotPtr& stored : {named, Refill(named), Change(named, &run_), Restore(first_, named)}) {
    EXPECT_TRUE(Supersedes(*stored, *unheard));
    EXPECT_FALSE(Supersedes(*stored, *on_old_disk));
  }
}

TEST_F(Lineage, ABlindRestoreGivesUpNoLaterChangeThoughAllClocksAreSetBack) {
  const SnapshotPtr restored = Restore(first_);
  unix_ms_ = 1;
  EXPECT_FALSE(Supersedes(*restored, *Change(first_, &run_)));
}

TEST_F(Lineage, NorDoesARestoreOfTheFourthRelease) {
  const SnapshotPtr restored = RestoreUnentered(first_);
  unix_ms_ = 1;
  EXPECT_FALSE(Supersedes(*restored, *Change(first_, &run_)));
}

TEST_F(Lineage, ARestoreNamesAsManyRunsAsALineageHoldsAndKeepsItsOwn) {
  SnapshotPtr other = Change(first_, &run_);
  const SnapshotPtr oldest = other;
  for (int restarts = 0; restarts < 2 * kRememberedRuns; ++restarts) {
    run_ = {};
    other = Change(other, &run_);
    if (restarts == kRememberedRuns - 3) {
      EXPECT_TRUE(AccountsFor(*Restore(first_, other), *oldest));
    }
  }
  const SnapshotPtr kept = Change(first_, &run_);
  for (const SnapshotPtr& held : {kept, other}) EXPECT_TRUE(AccountsFor(*Restore(kept, other), *held));
}

TEST_F(Lineage, ANodeKeepsAChangeThatFollowedARestore) {
  const auto tip = [](const SnapshotPtr& held) { return TipOf(held->state()); };
  const SnapshotPtr unheard = Change(first_, &run_);
  const SnapshotPtr restored = Restore(first_);
  const uint64_t id = TipOf(restored->state()).restore();
  EXPECT_TRUE(LacksBlindRestore(tip(unheard), restored->state(), id));
  const wire::LineageTip later = tip(Change(restored, &run_));
  EXPECT_FALSE(LacksBlindRestore(later, restored->state(), id));
  EXPECT_FALSE(Replaces(restored->state(), later));
}

TEST_F(Lineage, OfTwoRestoresThatKnowNothingOfEachOtherNeitherWins) {
  const SnapshotPtr lower = Change(Restore(first_), &run_);
  const SnapshotPtr higher = Restore(first_);
  EXPECT_FALSE(Supersedes(*higher, *lower));
  EXPECT_FALSE(Supersedes(*lower, *higher));
  EXPECT_TRUE(AccountsFor(*Restore(lower, higher), *higher));
}

TEST_F(Lineage, AnApplyThatMakesNoDifferenceDoesNotHideAChangeFromALateRefill) {
  const SnapshotPtr lost = Refill(first_);
  const SnapshotPtr idle = ApplyIdly(first_, nullptr);
  EXPECT_TRUE(Supersedes(*lost, *idle));
  for (ChangeRun* run : {&run_, static_cast<ChangeRun*>(nullptr)})
    EXPECT_FALSE(Supersedes(*lost, *ApplyIdly(Change(idle, run), run)));
}

TEST_F(Lineage, AnApplyThatMakesNoDifferenceCostsNoLostChangeItsPlace) {
  const SnapshotPtr lost = Change(first_, &run_);
  const SnapshotPtr idle = ApplyIdly(first_, &run_);
  EXPECT_TRUE(Supersedes(*lost, *idle));
  EXPECT_TRUE(AccountsFor(*lost, *idle));
}

TEST_F(Lineage, ARefillThatHasForgottenTheReceiptsGivesUpNoChange) {
  SnapshotPtr lost = first_;
  for (int changes = 0; changes < 2 * kRememberedChanges; ++changes) lost = Change(lost, nullptr);
  lost = Refill(lost);
  for (const int64_t unix_ms : {4000, 6000}) {
    unix_ms_ = unix_ms;
    EXPECT_FALSE(Supersedes(*lost, *Change(first_, nullptr)));
  }
}

TEST_F(Lineage, TheLastChangeWithoutARunOutlastsItsReceipt) {
  const SnapshotPtr held = Change(first_, nullptr);
  SnapshotPtr next = held;
  for (int changes = 0; changes < 2 * kRememberedChanges; ++changes) next = Change(next, &run_);
  EXPECT_TRUE(AccountsFor(*next, *held));
}

}  // namespace
}  // namespace tariff
