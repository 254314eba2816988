#include "tariff/policy/packing.h"

#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "policy/sample_policy.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

std::string Whole(const Snapshot& snapshot) {
  return snapshot.packing().abridged() + snapshot.packing().tables();
}

SnapshotPtr ManyCells(int cells) {
  wire::Policy policy = SamplePolicy();
  for (int index = 1; index <= cells; ++index) {
    wire::Policy::Cell& cell = *policy.add_cells() = policy.cells(0);
    cell.set_name(absl::StrCat("more-", index));
    for (std::string& matcher : *cell.mutable_matchers()) matcher = absl::StrCat("m", index, "-", matcher);
    for (auto& pool : *cell.mutable_pools()) {
      pool.set_first(50 * index);
      pool.set_count(50);
    }
  }
  return Snapshot::Make(FirstState(policy)).value();
}

TEST(Packing, EditedCellsCannotBeLeftOut) {
  const SnapshotPtr before = ManyCells(10);
  wire::Policy policy = before->policy();
  policy.mutable_cells()->DeleteSubrange(5, 1);
  policy.mutable_cells(0)->mutable_pools(0)->set_count(3);
  policy.mutable_classes(1)->set_lanes(5);
  const SnapshotPtr after = Snapshot::Make(WithPolicy(before->state(), policy), before).value();
  EXPECT_EQ(Snapshot::Unpack(Whole(*after), before).value()->bytes(), after->bytes());
  EXPECT_FALSE(Snapshot::Unpack(after->packing().abridged(), before).ok());
}

TEST(Packing, ThreeThousandCellsCostARouterLittleAndFitTheStoreManyTimes) {
  const SnapshotPtr state = ManyCells(3000);
  EXPECT_GT(state->bytes().size(), 150'000);
  EXPECT_LT(state->Record().size(), 70'000);
  EXPECT_LT(state->packing().abridged().size(), 1000);
  EXPECT_EQ(Snapshot::Unpack(state->packing().abridged(), state).value()->bytes(), state->bytes());
}

TEST(Packing, ARestoreDoesNotStoreTheNamesOfManyCellsAgain) {
  wire::Policy policy = ManyCells(3000)->policy();
  Random random(1);
  for (wire::Policy::Cell& cell : *policy.mutable_cells())
    cell.set_name(absl::StrCat("cell-", absl::Hex(random.Next()), absl::Hex(random.Next())));
  const SnapshotPtr restored = Snapshot::Make(RestoredState(FirstState(policy), Version{1000})).value();
  EXPECT_LT(restored->packing().abridged().size(), 2000);
  EXPECT_EQ(Snapshot::Unpack(Whole(*restored), nullptr).value()->bytes(), restored->bytes());
}

}  // namespace
}  // namespace tariff
