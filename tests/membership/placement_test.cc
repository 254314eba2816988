#include "tariff/membership/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "tariff/economy/random.h"

namespace tariff::membership {
namespace {

std::vector<std::string> Names(const std::string& prefix, size_t count) {
  std::vector<std::string> names;
  names.reserve(count);
  for (size_t i = 0; i < count; ++i) names.push_back(prefix + std::to_string(i));
  return names;
}

struct Host {
  std::string name;
  std::string group;
  bool scarce = false;
};

struct Region {
  std::vector<std::string> matchers;
  std::vector<Group> groups;
  std::vector<Host> hosts;

  // By host: the name of the matcher at that place in its order.
  std::vector<std::string> Choices(size_t place = 0) const {
    const Placement placement(matchers, groups);
    std::vector<std::string> choices;
    choices.reserve(hosts.size());
    for (const Host& host : hosts)
      choices.push_back(matchers[placement.Order(placement.Key(host.name, host.group))[place]]);
    return choices;
  }
  double MostOverMean() const {
    const std::vector<std::string> choices = Choices();
    int64_t most = 0;
    for (const std::string& matcher : matchers) most = std::max(most, std::ranges::count(choices, matcher));
    return static_cast<double>(most * matchers.size()) / static_cast<double>(hosts.size());
  }
};

// 25 matchers and 2,500 hosts.
Region Plain(uint64_t seed) {
  Region region{Names("10." + std::to_string(seed) + ".0.", 25)};
  for (const std::string& name : Names("host-", 2500)) region.hosts.push_back({name});
  return region;
}

// As many, in pools of mostly a few accelerators, each with twice as many other hosts.
Region Grouped(uint64_t seed) {
  Random random(seed);
  Region region{Plain(seed).matchers};
  while (region.hosts.size() < 2500) {
    const auto cards =
        static_cast<uint32_t>(random.Next() % 10 == 0 ? 16 + random.Next() % 60 : 1 + random.Next() % 10);
    const std::string name = "product-" + std::to_string(region.groups.size());
    region.groups.push_back({name, 3 * cards, cards});
    for (uint32_t i = 0; i < 3 * cards; ++i)
      region.hosts.push_back({name + "-" + std::to_string(i), name, i < cards});
  }
  return region;
}

double Moved(const std::vector<std::string>& before, const std::vector<std::string>& after) {
  double moved = 0;
  for (size_t i = 0; i < before.size(); ++i) moved += before[i] != after[i] ? 1 : 0;
  return moved / static_cast<double>(before.size());
}

class Placements : public testing::TestWithParam<uint64_t> {};

TEST_P(Placements, AreBalanced) {
  // Four standard deviations of a hundred hosts.
  EXPECT_LT(Plain(GetParam()).MostOverMean(), 1.4);
  EXPECT_LT(Grouped(GetParam()).MostOverMean(), 1.4);
}

TEST_P(Placements, OnlyTheHostsOfALostMatcherMoveAndToTheirSecondChoice) {
  Region region = Plain(GetParam());
  const std::vector<std::string> first = region.Choices();
  const std::vector<std::string> second = region.Choices(1);
  const std::string lost = region.matchers[GetParam()];
  std::erase(region.matchers, lost);
  const std::vector<std::string> after = region.Choices();
  std::set<std::string> takers;
  for (size_t i = 0; i < after.size(); ++i) {
    ASSERT_EQ(after[i], first[i] == lost ? second[i] : first[i]);
    if (first[i] == lost) takers.insert(after[i]);
  }
  EXPECT_GT(takers.size(), 20);
}

TEST_P(Placements, ALostMatcherMovesFewShardsButItsOwn) {
  Region region = Grouped(GetParam());
  const std::vector<std::string> before = region.Choices();
  region.matchers.erase(region.matchers.begin() + static_cast<int64_t>(GetParam()));
  // Its own are 0.04.
  EXPECT_LT(Moved(before, region.Choices()), 0.16);
}

TEST_P(Placements, EveryHostOfAGroupMeetsAnAcceleratorAlsoDownTheList) {
  const Region region = Grouped(GetParam());
  for (const size_t place : {0, 1, 2}) {
    const std::vector<std::string> choices = region.Choices(place);
    std::map<std::string, std::set<std::string>> with_cards;
    for (size_t i = 0; i < choices.size(); ++i) {
      if (region.hosts[i].scarce) with_cards[region.hosts[i].group].insert(choices[i]);
    }
    for (size_t i = 0; i < choices.size(); ++i)
      ASSERT_TRUE(with_cards[region.hosts[i].group].contains(choices[i]));
    for (const Group& group : region.groups) {
      if (group.scarcest < 2 * kScarcestInAShard) {
        EXPECT_EQ(with_cards[group.name].size(), 1);
      }
    }
  }
}

TEST_P(Placements, DoNotDependOnTheOrderOfTheLists) {
  Region region = Grouped(GetParam());
  const std::vector<std::string> before = region.Choices();
  std::ranges::reverse(region.matchers);
  std::ranges::reverse(region.groups);
  EXPECT_EQ(region.Choices(), before);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Placements, testing::Range<uint64_t>(0, 6));

TEST(Placement, WithoutMatchersTheOrderIsEmpty) {
  const std::vector<Group> groups = {{"ads", 6, 2}};
  const Placement placement({}, groups);
  EXPECT_TRUE(placement.Order(placement.Key("host", "ads")).empty());
}

TEST(Placement, APoolKeepsToOneShardForEveryEightOfItsHosts) {
  const std::vector<Group> groups = {{"east", 1600, 1600}};
  const Placement placement(Names("matcher-", 16), groups);
  std::set<uint64_t> of_all;
  for (const auto& [hosts, expected] : {std::pair(2U, 1U), {8U, 1U}, {15U, 1U}, {32U, 4U}}) {
    std::set<uint64_t> shards;
    for (const std::string& host : Names("host-", hosts))
      shards.insert(placement.Key(host, "east", {Random::Mix(hosts), hosts}));
    EXPECT_EQ(shards.size(), expected) << hosts;
    of_all.merge(shards);
  }
  EXPECT_GT(of_all.size(), 4U);
}

TEST(Placement, DealsAFewFastNumberedHostsEvenly) {
  for (const uint32_t hosts : {4U, 6U, 16U}) {
    Region region{Names("matcher", hosts / 2), {{"east", hosts, hosts, hosts * kBaselinesInAShard}}, {}};
    for (const std::string& name : Names("east/card/", hosts)) region.hosts.push_back({name, "east"});
    const std::vector<std::string> choices = region.Choices();
    for (const std::string& matcher : region.matchers) EXPECT_EQ(std::ranges::count(choices, matcher), 2);
  }
}

TEST(Placement, HostsJoinPublishedGroupsByTheirPoolsPartsAndFewMoveWhenThoseChange) {
  const std::vector<Group> groups = {{.name = "a", .hosts = 3000, .id = 7, .shards = 3},
                                     {.name = "b", .hosts = 1000, .id = 9, .shards = 1}};
  const Placement placement(Names("matcher-", 4), groups);
  const auto joined = [&](const Pool& pool) {
    std::vector<std::string> ids;
    for (const std::string& host : Names("host-", 2000))
      ids.push_back(
          std::to_string(GroupOfShard(placement.Key(host, placement.GroupOf(host, pool, "east"), pool))));
    return ids;
  };
  const std::vector<std::string> before = joined({.parts = {{7, 20}, {9, 80}}});
  EXPECT_NEAR(std::ranges::count(before, "7"), 400, 60);
  EXPECT_NEAR(std::ranges::count(before, "9"), 1600, 60);
  EXPECT_NEAR(Moved(before, joined({.parts = {{7, 30}, {9, 70}}})), 0.1, 0.025);
  EXPECT_NEAR(std::ranges::count(joined({}), "7"), 1500, 60) << "a new pool goes by the groups' sizes";
}

}  // namespace
}  // namespace tariff::membership
