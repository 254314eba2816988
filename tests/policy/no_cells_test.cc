#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/slice_tree.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

constexpr char kFile[] = R"(format = 1
[scorers]
light = { item_cost_us = 15 }
[depths]
base = { stages = [{ light = 200 }] }
[classes.small]
[classes.big]
lanes = 4
[regions.east]
hosts = { small = 20, big = 5 }
rtt_ms = { west = 60 }
[regions.west]
budget = 0.5
hosts = { small = 10 }
)";

wire::Policy NoCells() { return ParsePolicy(kFile, "policy.toml").value(); }

TEST(NoCells, IsShownAsItWasRead) {
  EXPECT_EQ(SerializeInOrder(ParsePolicy(FormatPolicy(NoCells()), "shown").value()),
            SerializeInOrder(NoCells()));
  EXPECT_EQ(AllLanes(NoCells()).fleet, 50);
}

TEST(NoCells, ExpectsOnlyClassesThatExist) {
  const auto policy =
      ParsePolicy(std::string(kFile) + "[regions.north]\nhosts = { huge = 1 }", "policy.toml");
  EXPECT_THAT(std::string(policy.status().message()),
              testing::HasSubstr("regions.north.hosts.huge: there is no class"));
}

TEST(NoCells, ACapLastsWhileItsBudgetIsDivided) {
  wire::Policy policy = NoCells();
  wire::State state = FirstState(policy);
  wire::Floors::Entry& entry = *state.mutable_caps(0)->mutable_floors()->add_entries();
  entry.set_matcher("m");
  entry.set_floor(0.25);
  policy.mutable_regions(1)->set_budget(0.2);
  // More hosts than expected could pass it.
  policy.set_fleet_budget_lanes(1000);
  SnapshotPtr next = Snapshot::Make(WithPolicy(state, policy)).value();
  EXPECT_FALSE(next->RegionCap(0));
  EXPECT_EQ(next->RegionCap(1).value().since, Version{1});
  EXPECT_EQ(next->RegionCap(1).value().lanes, 2);
  EXPECT_EQ(next->RegionCap(1).value().FloorOf("m"), 0.25);
  EXPECT_EQ(next->FleetCap().value().since, Version{2});
  EXPECT_EQ(next->FleetCap().value().lanes, 1000);

  policy.mutable_regions(1)->set_budget(1);
  next = Snapshot::Make(WithPolicy(WithPolicy(next->state(), policy), NoCells())).value();
  EXPECT_EQ(next->RegionCap(1).value().since, Version{4});
  EXPECT_FALSE(next->RegionCap(1).value().FloorOf("m"));
}

TEST(NoCells, PacksAndIsSlicedByRegion) {
  wire::State state = FirstState(NoCells());
  state.mutable_caps(0)->mutable_floors()->add_entries()->set_matcher("m");
  state.mutable_plan()->mutable_regions(1)->add_pools()->set_hosts(8);
  const SnapshotPtr made = Snapshot::Make(state).value();
  const SnapshotPtr whole =
      Snapshot::Unpack(made->packing().abridged() + made->packing().tables(), nullptr).value();
  EXPECT_EQ(whole->bytes(), made->bytes());
  const SliceTree tree(*whole);
  for (const int region : {0, 1}) {
    const SnapshotPtr slice = Snapshot::Parse(whole->SliceFor(region)->bytes()).value();
    EXPECT_EQ(slice->RegionCap(1).value().lanes, 5);
    EXPECT_EQ(slice->RegionCap(1).value().since, Version{1});
    EXPECT_FALSE(slice->RegionCap(1).value().FloorOf("m"));
    EXPECT_EQ(SliceTree::RootOf(*slice, tree.PathFrom(region)), tree.root());
    wire::State forged = slice->state();
    forged.mutable_plan()->mutable_regions(1)->add_pools();
    EXPECT_NE(SliceTree::RootOf(*Snapshot::Make(forged).value(), tree.PathFrom(region)), tree.root());
  }
}

}  // namespace
}  // namespace tariff
