// Open bug: what an operator's change costs each router of a large fleet.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ctime>

#include "absl/strings/str_cat.h"
#include "policy/sample_policy.h"

namespace tariff {
namespace {

SnapshotPtr FleetOf(int cells) {
  wire::Policy policy = SamplePolicy();
  for (int index = 1; index <= cells; ++index) {
    wire::Policy::Cell& cell = *policy.add_cells() = policy.cells(0);
    cell.set_name(absl::StrCat("more-", index));
    for (std::string& matcher : *cell.mutable_matchers()) matcher = absl::StrCat("m", index, "-", matcher);
    for (auto& pool : *cell.mutable_pools()) pool.set_first(50 * index);
  }
  return Snapshot::Make(FirstState(policy)).value();
}

// A router does this between requests. The cells have not changed, but are decoded, checked and indexed
// again.
TEST(KnownBugOfPacking, AnOperatorsChangeStallsARouterOfALargeFleetFarLongerThanANewPlan) {
  const SnapshotPtr before = FleetOf(3000);
  const auto least_time = [&](const wire::State& state) {
    const SnapshotPtr after = Snapshot::Make(state, before).value();
    std::clock_t least = CLOCKS_PER_SEC * 60;
    for (int run = 0; run < 9; ++run) {
      const std::clock_t began = std::clock();
      EXPECT_TRUE(Snapshot::Unpack(after->packing().abridged(), before).ok());
      least = std::min(least, std::clock() - began);
    }
    return least;
  };
  wire::State state = before->state();
  state.set_version(state.version() + 1);
  const std::clock_t plan = least_time(state);
  state.mutable_policy()->add_drained("east");
  const std::clock_t change = least_time(state);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(change, 3 * plan), "change");
}

}  // namespace
}  // namespace tariff
