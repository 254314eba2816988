#include "tariff/policy/packing.h"

#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "policy/sample_policy.h"
#include "tariff/economy/random.h"
#include "tariff/wire/packed.pb.h"

namespace tariff {
namespace {

std::string Whole(const Snapshot& snapshot) {
  return snapshot.packing().abridged() + snapshot.packing().cells();
}

// After two cuts that nobody has confirmed, with every third host at rest.
SnapshotPtr TwiceCut(int cells) {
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
  wire::State state = FirstState(policy);
  for (int cell = 0; cell < policy.cells_size(); ++cell) {
    const wire::Policy::Pool& hosts = policy.cells(cell).pools(0);
    for (uint32_t host = 1; host < hosts.count(); host += 3)
      state.mutable_plan()->mutable_cells(cell)->mutable_pools(0)->add_excluded(hosts.first() + host);
  }
  for (const double budget : {0.4, 0.1}) {
    policy.set_fleet_budget(budget);
    state = WithPolicy(state, policy);
  }
  return Snapshot::Make(state).value();
}

TEST(Packing, HoldsOnHostsThatHaveLeftKeepTheirPlaces) {
  const SnapshotPtr before = TwiceCut(10);
  wire::Policy policy = before->policy();
  policy.mutable_cells()->DeleteSubrange(5, 1);
  policy.mutable_cells(0)->mutable_pools(0)->set_count(3);
  policy.mutable_classes(1)->set_lanes(5);
  const SnapshotPtr after = Snapshot::Make(WithPolicy(before->state(), policy), before).value();
  EXPECT_EQ(Snapshot::Unpack(Whole(*after), before).value()->bytes(), after->bytes());
  EXPECT_FALSE(Snapshot::Unpack(after->packing().abridged(), before).ok());
}

TEST(Packing, ThreeThousandCellsCostARouterLittleAndFitTheStoreManyTimes) {
  const SnapshotPtr state = TwiceCut(3000);
  EXPECT_GT(state->bytes().size(), 700'000);
  EXPECT_LT(state->Record().size(), 70'000);
  EXPECT_LT(state->packing().abridged().size(), 1000);
  EXPECT_EQ(Snapshot::Unpack(state->packing().abridged(), state).value()->bytes(), state->bytes());
}

TEST(Packing, ARestoreDoesNotStoreTheNamesOfManyCellsAgain) {
  wire::Policy policy = TwiceCut(3000)->policy();
  Random random(1);
  for (wire::Policy::Cell& cell : *policy.mutable_cells())
    cell.set_name(absl::StrCat("cell-", absl::Hex(random.Next()), absl::Hex(random.Next())));
  const SnapshotPtr restored = Snapshot::Make(RestoredState(FirstState(policy), Version{1000})).value();
  EXPECT_LT(restored->packing().abridged().size(), 2000);
  EXPECT_EQ(Snapshot::Unpack(Whole(*restored), nullptr).value()->bytes(), restored->bytes());
}

TEST(Packing, NumbersThatPointNowhereAreRefused) {
  const SnapshotPtr state = SampleSnapshot();
  wire::PackedState packed;
  ASSERT_TRUE(packed.ParseFromString(state->packing().abridged()));
  const auto unpacks = [&](uint32_t pool_grant, int step, uint32_t hold_grant) {
    wire::Remainder remainder;
    *remainder.mutable_state() = state->state();
    remainder.mutable_state()->mutable_policy()->clear_cells();
    remainder.mutable_state()->mutable_plan()->clear_cells();
    remainder.add_grants();
    remainder.mutable_pool_grants()->Resize(4, pool_grant);
    remainder.add_hold_steps(step);
    remainder.add_hold_ages(0);
    remainder.add_hold_grants(hold_grant);
    packed.set_remainder(Deflate(remainder.SerializeAsString()));
    return Snapshot::Unpack(packed.SerializeAsString(), state).ok();
  };
  EXPECT_TRUE(unpacks(0, 3, 0));
  EXPECT_FALSE(unpacks(1, 3, 0));
  EXPECT_FALSE(unpacks(0, 4, 0));
  EXPECT_FALSE(unpacks(0, -1, 0));
  EXPECT_FALSE(unpacks(0, 3, 1));
}

}  // namespace
}  // namespace tariff
