#include "tariff/policy/validate.h"

#include <gmock/gmock.h>

#include <cmath>

#include "policy/sample_policy.h"
#include "tariff/economy/random.h"
#include "tariff/policy/routing.h"

namespace tariff {
namespace {

using testing::HasSubstr;

std::string FaultOf(const wire::Policy& policy) { return std::string(ValidatePolicy(policy).message()); }

TEST(Validate, RejectsWhatOnlyAMessageCanHold) {
  EXPECT_THAT(FaultOf({}), HasSubstr("scorers: there must be 1 to"));
  wire::Policy policy = SamplePolicy();
  *policy.add_regions() = SamplePolicy().regions(0);
  EXPECT_EQ(FaultOf(policy), "regions.west: is given twice");
  policy = SamplePolicy();
  policy.mutable_cells(0)->mutable_pools(1)->set_hardware("old");
  EXPECT_EQ(FaultOf(policy), "cells.west-0.hosts.old: is given twice");
  policy = SamplePolicy();
  policy.mutable_classes(0)->set_name("a\nb");
  EXPECT_THAT(FaultOf(policy), HasSubstr(R"(classes."a\nb": a name is)"));
}

TEST(Validate, KeepsListsWithinTheirBitSets) {
  wire::Policy policy = SamplePolicy();
  while (policy.depths_size() <= kMaxDepths) {
    EXPECT_EQ(FaultOf(policy), "");
    wire::Policy::Depth& depth = *policy.add_depths() = policy.depths(1);
    depth.set_name(std::to_string(policy.depths_size()));
    depth.mutable_stages(0)->set_items(1000 + policy.depths_size());
  }
  EXPECT_EQ(FaultOf(policy), "depths: there must be 1 to 64, not 65");
  policy = SamplePolicy();
  while (policy.regions_size() <= kMaxRegions) policy.add_regions();
  EXPECT_EQ(FaultOf(policy), "regions: there must be 1 to 32, not 33");
}

TEST(Validate, AcceptsEachRegionsSlice) {
  wire::Policy policy = SamplePolicy();
  policy.add_drained("east/old/3");
  policy.add_price_floors()->set_region("east");
  const SnapshotPtr whole = Snapshot::Make(FirstState(policy)).value();
  for (int region = 0; region < policy.regions_size(); ++region) {
    EXPECT_TRUE(Snapshot::Parse(whole->SliceFor(region)->bytes()).ok());
  }
}

TEST(Validate, AcceptsRangesOnlyIfNoHostIsInTwo) {
  Random random(3);
  for (int round = 0; round < 2000; ++round) {
    wire::Policy policy = SamplePolicy();
    std::set<std::string> hosts;
    bool shared = false;
    for (auto& cell : *policy.mutable_cells()) {
      cell.set_region(random.Next() % 4 == 0 ? "east" : "west");
      for (auto& pool : *cell.mutable_pools()) {
        pool.set_first(random.Next() % 12);
        pool.set_count(1 + random.Next() % 5);
        for (uint32_t place = 0; place < pool.count(); ++place) {
          shared |= !hosts.insert(HostName(cell.region(), pool.hardware(), pool.first() + place)).second;
        }
      }
    }
    ASSERT_EQ(ValidatePolicy(policy).ok(), !shared) << FormatPolicy(policy);
    const std::string host = HostName("west", "old", random.Next() % 18);
    ASSERT_TRUE(shared || KnownPlaces(policy, {host}).size() == hosts.count(host));
  }
}

TEST(Validate, WhateverPassesIsSafeToServe) {
  const std::string bytes = SamplePolicy().SerializeAsString();
  Random random(11);
  int passed = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string damaged = bytes;
    damaged[random.Next() % bytes.size()] = static_cast<char>(random.Next() % 128);
    wire::Policy policy;
    const google::protobuf::LogSilencer quiet;
    if (!policy.ParseFromString(damaged) || !ValidatePolicy(policy).ok()) continue;
    ++passed;
    const absl::StatusOr<SnapshotPtr> snapshot = Snapshot::Make(FirstState(policy));
    ASSERT_TRUE(snapshot.ok()) << snapshot.status();
    ASSERT_TRUE(Has((*snapshot)->pipelines().first().catalog().enabled(), kBaseline));
    for (const Depth& depth : (*snapshot)->pipelines().first().catalog().depths())
      ASSERT_TRUE(std::isfinite(depth.blind_gain));
  }
  EXPECT_GT(passed, 1000);
}

}  // namespace
}  // namespace tariff
