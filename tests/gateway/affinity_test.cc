#include <gmock/gmock.h>

#include <algorithm>

#include "wide_fleet.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

constexpr const char* kProduct = "p100";
constexpr int kUsers = 1000;

// One product, so only affinity takes a gateway beyond its aperture.
std::unique_ptr<WideFleet> Fleet(uint32_t gateway, bool saves = true) {
  static const SnapshotPtr kSnapshot = Snapshot::Make(WideFleet::StateWith(1)).value();
  auto fleet = std::make_unique<WideFleet>(kSnapshot, 0, gateway);
  for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher) {
    fleet->AddPool(matcher, "cpu", "p100/*", 100);
    wire::CellLoad& load = *fleet->Edit(matcher).mutable_cell();
    load.clear_pools();
    if (saves) load.add_warm_products(static_cast<uint64_t>(IdOfProduct(kProduct)));
  }
  fleet->Wait(3s);
  return fleet;
}

std::vector<uint64_t> Received(const WideFleet& fleet) {
  std::vector<uint64_t> received(WideFleet::kInRegion);
  for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher)
    received[matcher] = fleet.matcher(matcher).received;
  return received;
}

int MatcherOf(WideFleet& fleet, uint64_t user, uint64_t affinity_key = 0) {
  const std::vector<uint64_t> before = Received(fleet);
  fleet.Ask(kProduct, user, affinity_key);
  fleet.Turn();
  const std::vector<uint64_t> after = Received(fleet);
  return static_cast<int>(std::ranges::mismatch(before, after).in1 - before.begin());
}

std::vector<int> MatchersOfUsers(WideFleet& fleet) {
  std::vector<int> matchers(kUsers);
  for (int user = 0; user < kUsers; ++user) matchers[user] = MatcherOf(fleet, user + 1);
  return matchers;
}

TEST(KeyedPicks, AreTheSameAtEveryGateway) {
  const std::vector<int> first = MatchersOfUsers(*Fleet(0));
  for (const uint32_t gateway : {7, 19}) EXPECT_EQ(MatchersOfUsers(*Fleet(gateway)), first);
  for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher)
    EXPECT_NEAR(std::ranges::count(first, matcher), 40, 20);
}

TEST(KeyedPicks, GoByTheAffinityKeyBeforeTheUser) {
  const auto fleet = Fleet(0);
  for (int key = 1; key <= 50; ++key) EXPECT_EQ(MatcherOf(*fleet, 100 + key, key), MatcherOf(*fleet, key));
}

TEST(KeyedPicks, AMatcherThatDiesMovesOnlyItsOwnUsers) {
  const auto fleet = Fleet(0);
  const std::vector<int> before = MatchersOfUsers(*fleet);
  fleet->Kill(11);
  const std::vector<int> after = MatchersOfUsers(*fleet);
  for (int user = 0; user < kUsers; ++user) EXPECT_EQ(after[user] != before[user], before[user] == 11);
  EXPECT_EQ(fleet->answers(), 2 * kUsers);
}

TEST(KeyedPicks, FollowAShardToItsNextMatcher) {
  const auto fleet = Fleet(0);
  const auto seat = [&](int matcher, uint64_t shard) {
    wire::Seat& added = *fleet->Edit(matcher).mutable_cell()->add_seats();
    added.set_shard(Random::Mix(shard));
    added.set_weight(100);
  };
  for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher) seat(matcher, matcher);
  fleet->Turn();
  std::vector<int> expected = MatchersOfUsers(*fleet);
  std::ranges::replace(expected, 11, 3);
  fleet->Kill(11);
  seat(3, 11);
  fleet->Edit(3).mutable_cell()->set_capacity(200);
  fleet->Wait(1s);
  EXPECT_EQ(MatchersOfUsers(*fleet), expected);
}

TEST(KeyedPicks, AUserWithATenthOfTheTrafficOverloadsNoMatcher) {
  constexpr int kRequests = 4000;
  std::vector<uint64_t> received(WideFleet::kInRegion);
  for (int gateway = 0; gateway < WideFleet::kInRegion; ++gateway) {
    const auto fleet = Fleet(gateway);
    for (int request = 0; request < kRequests; ++request) {
      fleet->Ask(kProduct, request % 10 == 0 ? 1 : gateway * kRequests + request + 1);
      if (request % 10 == 0) fleet->Turn();
    }
    std::ranges::transform(received, Received(*fleet), received.begin(), std::plus());
  }
  EXPECT_LT(std::ranges::max(received), 1.2 * kRequests);
}

TEST(KeyedPicks, AreNotMadeWithoutASavingOrOnceItHasGone) {
  const auto unused = [](WideFleet& fleet) {
    std::vector<int> counts(WideFleet::kInRegion);
    for (const int matcher : MatchersOfUsers(fleet)) ++counts.at(matcher);
    return std::ranges::count(counts, 0);
  };
  const auto outside_the_aperture = unused(*Fleet(0, false));
  EXPECT_GT(outside_the_aperture, 0);
  const auto fleet = Fleet(0);
  EXPECT_EQ(unused(*fleet), 0);
  for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher)
    fleet->Edit(matcher).mutable_cell()->clear_warm_products();
  fleet->Wait(12s);
  EXPECT_EQ(unused(*fleet), outside_the_aperture);
}

}  // namespace
}  // namespace tariff
