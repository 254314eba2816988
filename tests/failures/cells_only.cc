#include "failures/cells_only.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <string_view>

namespace tariff::lab {
namespace {

// The beginnings of names. These tests go when that ledger does.
constexpr std::string_view kNeedCells[] = {
    // Hosts claim no numbers, and wait for no place in the policy.
    "AnyNumber.",
    "KnownBugOfNumbers.",
    // No edit moves a host, and every restarted host reads. Amnesia and OrdinaryLife look for reverts.
    "Handover.",
    "Handovers.",
    "KnownBugOfHandovers.",
    // These list, move or remove cells, or read the plan's grants and holds. SilentPart and SilentAtARestore
    // ask the same of leases.
    "Reshaping.",
    "RandomReshaping.",
    "SilentCell.",
    "ManyCuts.BesideADeadCell",
    "KnownBug.RetiringOneOfTwoRemovedCells",
    "KnownBug.TheFirstPolicyFundsACell",
    // Nobody confirms, vouches or pledges. LeaseWatch shows that a weakened rule is still caught.
    "WeakenedRule.",
    "ConfirmingInTurn.IsUnsafe",
    "PartialRead.IsUnsafe",
    "Pledges.KeepTheAllowance",
    "KnownBug.MatchersThatRestartWithoutARead",
    "WithoutControlPlane.ARestartedHostWaitsForAMatcher",
    "Restart.AMatcherThatIsSilentMayHaveFed",
};
// Of those, these speak only of hosts and budgets.
constexpr std::string_view kNeedNone[] = {
    "Reshaping.ALostRegion",
    "SilentCell.ThatCouldSpendTheWholeBudget",
    "SilentCell.ThatHoldsARegionsBudget",
    "SilentCell.ThatStartsAfterARestore",
};

}  // namespace

bool ThisTestNeedsCells() {
  const ::testing::TestInfo* test = ::testing::UnitTest::GetInstance()->current_test_info();
  if (test == nullptr) return false;
  const std::string name = std::string(test->test_suite_name()) + "." + test->name();
  const auto begins_name = [&](std::string_view start) { return name.starts_with(start); };
  return std::ranges::any_of(kNeedCells, begins_name) && std::ranges::none_of(kNeedNone, begins_name);
}

}  // namespace tariff::lab
