// The store, the coordinators and the routers return from older disks, while the hosts run on.
#include "control/small_fleet.h"

namespace tariff {
namespace {

enum StayDown { kNone, kHalfOfTheCoordinators, kThoseAndAMatcher };
class HostsAheadOfTheStore : public SmallFleet, public testing::WithParamInterface<StayDown> {};
INSTANTIATE_TEST_SUITE_P(, HostsAheadOfTheStore,
                         testing::Values(kNone, kHalfOfTheCoordinators, kThoseAndAMatcher));

TEST_P(HostsAheadOfTheStore, AreNamedAndNoChangeIsInForceUntilTheyHaveIt) {
  const size_t old_disk = store().versions().size();
  for (int step = 0; step < 30; ++step) SetBudget(0.99 - step * 0.001);
  RunFor(1s);
  const double held = Metric(Kind::kHost, "tariff_version") / 6;
  std::vector<NodeId> restarted = coordinators_;
  for (const Kind kind : {Kind::kMatcher, Kind::kGateway})
    std::ranges::copy(All(kind), back_inserter(restarted));
  for (const NodeId node : restarted) engine().Kill(node);
  store().Rewind(old_disk);
  if (GetParam() == kThoseAndAMatcher) std::erase(restarted, All(Kind::kMatcher)[1]);
  if (GetParam() != kNone)
    std::erase_if(restarted,
                  [&](NodeId node) { return node == coordinators_[1] || node == coordinators_[3]; });
  Restart(restarted);
  RunFor(4s);
  int changes = 0;
  for (uint64_t version = SetBudget(0.95); static_cast<double>(version) <= held; version = SetBudget(0.95)) {
    ASSERT_NE(version, 0);
    RunFor(600ms);
    if (static_cast<double>(Number(store().newest()->version())) > held) break;
    ++changes;
    ASSERT_THAT(DescribeLacking(StatusAt(coordinators_[0]), Version{version}),
                testing::ContainsRegex("east/gen2/0 is at version [0-9]+ that the store has lost"));
  }
  EXPECT_GT(changes, 5);

  const uint64_t version = SetBudget(0.96);
  RunFor(2s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), Version{version}), "");
  EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), GetParam() == kNone                    ? 0
                                                        : GetParam() == kHalfOfTheCoordinators ? 2
                                                                                               : 3);
}

}  // namespace
}  // namespace tariff
