#include "tariff/matcher/crews.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

std::vector<CrewHost> Fit(size_t count) { return {count, CrewHost{.most = 1, .fitness = Fitness::kFit}}; }

auto Are(const std::vector<double>& shares) { return Pointwise(DoubleNear(1e-9), shares); }

double Sum(const std::vector<double>& shares) { return std::reduce(shares.begin(), shares.end()); }

int64_t Working(const std::vector<double>& shares) {
  return std::ssize(shares) - std::ranges::count(shares, 0.0);
}

TEST(Crews, StandUntilTheyAreFarFromTheBestSize) {
  std::vector<CrewHost> hosts = Fit(20);
  const auto form = [&](double lanes) {
    const std::vector<double> shares = FormCrews(lanes, hosts, {{CrewPool{.wish = 1, .best = 0.3}}});
    for (size_t index = 0; index < hosts.size(); ++index) hosts[index].member = shares[index] > 0;
    return Working(shares);
  };
  EXPECT_EQ(form(3), 10);
  EXPECT_EQ(form(3.6), 10);
  EXPECT_EQ(form(2.5), 10);
  EXPECT_EQ(form(2.1), 7);
  EXPECT_EQ(form(6), 16);
}

TEST(Crews, APoolThatThePlanClosesComesBeforeSlowHosts) {
  std::vector<CrewHost> hosts = Fit(4);
  hosts[1].fitness = Fitness::kSlow;
  hosts[2].pool = 1;
  hosts[3].pool = 2;
  const std::vector<CrewPool> pools{{1, 3, 1}, {0, 1, 1}, {0, 2, 1}};
  EXPECT_THAT(FormCrews(0.5, hosts, pools), Are({0.5, 0, 0, 0}));
  EXPECT_THAT(FormCrews(1.5, hosts, pools), Are({1, 0, 0, 0.5}));
  EXPECT_THAT(FormCrews(3.5, hosts, pools), Are({1, 0.5, 1, 1}));
}

TEST(Crews, AHostThatIsOutKeepsItsShareOnlyWhileItsSubleaseRuns) {
  std::vector<CrewHost> hosts = Fit(2);
  hosts[0] = {.share = 0.4, .most = 1, .leased = true};
  EXPECT_THAT(FormCrews(0.8, hosts, {{CrewPool{.wish = 1}}}), Are({0.4, 0.4}));
  hosts[0].leased = false;
  EXPECT_THAT(FormCrews(0.8, hosts, {{CrewPool{.wish = 1}}}), Are({0, 0.8}));
}

TEST(Crews, AHostThatHasJustReturnedRestsUnlessItIsNeeded) {
  std::vector<CrewHost> hosts = Fit(2);
  hosts[0].returned = true;
  EXPECT_THAT(FormCrews(1, hosts, {{CrewPool{.wish = 1}}}), Are({0, 1}));
  EXPECT_THAT(FormCrews(1.2, hosts, {{CrewPool{.wish = 1}}}), Are({0.6, 0.6}));
}

TEST(Crews, GetAllThatTheyCanSpendAndAStepIdlesNoMoreThanItMay) {
  Random random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<CrewPool> pools(3);
    for (CrewPool& pool : pools)
      pool = {std::max(0.0, random.Uniform() - 0.3), random.Uniform(), random.Uniform()};
    std::vector<CrewHost> hosts(random.Next() % 12);
    double room = 0;
    double held = 0;
    for (CrewHost& host : hosts) {
      host.pool = static_cast<int>(random.Next() % 3);
      room += host.most = random.Uniform();
      held += host.share = host.most * random.Uniform();
      host.fitness = random.Next() % 4 == 0 ? Fitness::kSlow : Fitness::kFit;
      for (bool* flag : {&host.returned, &host.leased, &host.member}) *flag = random.Next() % 2 == 0;
    }
    const double lanes = held + random.Uniform();
    std::vector<double> shares = FormCrews(lanes, hosts, pools);
    ASSERT_NEAR(Sum(shares), std::min(lanes, room), 1e-6) << round;
    LimitStep(lanes, 0.2, hosts, shares);
    ASSERT_NEAR(Sum(shares), std::min(lanes, room), 1e-6) << round;
    double idle = 0;
    for (size_t index = 0; index < hosts.size(); ++index) {
      ASSERT_LE(shares[index], hosts[index].most + 1e-9) << round;
      idle += hosts[index].leased ? std::max(0.0, hosts[index].share - shares[index]) : 0;
    }
    ASSERT_LE(idle, 0.2 + 1e-6) << round;
  }
}

TEST(Crews, EachPoolGetsItsBaselinesWithHeadroomWhateverThePlanWishes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    std::vector<CrewPool> pools(2 + random.Next() % 4);
    std::vector<CrewHost> hosts;
    std::vector<CrewNeed> needs;
    double lanes = 3 * random.Uniform();
    for (int pool = 0; pool < std::ssize(pools); ++pool) {
      pools[pool] = {.wish = random.Next() % 4 == 0 ? 0 : 10 * random.Uniform(), .best = 0.5};
      const size_t size = 1 + random.Next() % 12;
      hosts.insert(hosts.end(), size, {.pool = pool, .most = 1, .fitness = Fitness::kFit});
      needs.push_back({{{pool, (0.01 + 0.7 * random.Uniform()) * static_cast<double>(size)}}});
      lanes += 1.3 * needs.back().pools.front().lanes;
    }
    std::vector<double> got(pools.size());
    for (size_t host = 0; const double share : FormCrews(lanes, hosts, pools, needs))
      got[hosts[host++].pool] += share;
    EXPECT_LE(Sum(got), lanes + 1e-6);
    for (size_t pool = 0; pool < pools.size(); ++pool)
      EXPECT_GE(got[pool], 1.299 * needs[pool].pools.front().lanes) << "seed " << seed;
  }
}

TEST(Crews, AProductThatAnyPoolCanServeLeavesThePlansDivisionAlone) {
  std::vector<CrewHost> hosts = Fit(3);
  hosts[1].pool = 1;
  hosts[2].pool = 2;
  const std::vector<CrewPool> pools{{3, 1, 1}, {1, 1, 1}, {0, 1, 1}};
  const std::vector<CrewNeed> needs{{{{0, 0.5}, {1, 1}, {2, 2}}}};
  EXPECT_THAT(FormCrews(1, hosts, pools, needs), Pointwise(DoubleNear(1e-6), {0.75, 0.25, 0.0}));
}

TEST(Crews, GoToTheMostValuableBaselinesWhereNotAllFit) {
  std::vector<CrewHost> hosts = Fit(16);
  for (size_t host = 8; host < hosts.size(); ++host) hosts[host].pool = 1;
  const std::vector<CrewPool> pools{{1, 1, 0.5}, {9, 1, 0.5}};
  const std::vector<CrewNeed> needs{{.pools = {{0, 1.5}}, .by_value = {0.5, 0.5}},
                                    {.pools = {{1, 6}}, .by_value = {0.05, 0, 0.95}}};
  const std::vector<double> shares = FormCrews(4, hosts, pools, needs);
  EXPECT_NEAR(Sum({shares.begin(), shares.begin() + 8}), 1.3 * 1.5, 1e-6);
  EXPECT_NEAR(Sum(shares), 4, 1e-6);
}

TEST(Crews, TakeSlowHostsForBaselinesBeforeAnotherProductGetsDepth) {
  std::vector<CrewHost> hosts = Fit(12);
  for (size_t host = 6; host < hosts.size(); ++host) hosts[host].pool = 1;
  for (size_t host = 8; host < hosts.size(); ++host) {
    hosts[host].fitness = Fitness::kSlow;
    hosts[host].speed = 0.4;
  }
  const std::vector<CrewPool> pools{{1, 1, 0.5}, {1, 1, 0.5}};
  const std::vector<CrewNeed> needs{{{{0, 0.5}}}, {{{1, 2.2}}}};
  double work = 0;
  for (size_t host = 0; const double share : FormCrews(7, hosts, pools, needs)) {
    work += hosts[host].pool == 1 ? share * hosts[host].speed : 0;
    ++host;
  }
  EXPECT_GE(work, 1.3 * 2.2);
}

TEST(Crews, LeaveAnIdleProductAFootholdAndNoMore) {
  std::vector<CrewHost> hosts = Fit(9);
  hosts.back().pool = 1;
  const std::vector<CrewPool> pools{{1, 1, 0.5}, {0, 1, 0.5}};
  for (const double busy : {1.0, 2.4, 9.0}) {
    const std::vector<CrewNeed> needs{{.pools = {{0, busy}}, .foothold = 0.04},
                                      {.pools = {{1, 3e-5}}, .foothold = 0.04}};
    EXPECT_NEAR(FormCrews(3, hosts, pools, needs).back(), 0.04, 0.005) << busy;
  }
}

TEST(Crews, StarveNoCheaperProductForAPassingPeak) {
  std::vector<CrewHost> hosts = Fit(16);
  for (size_t host = 12; host < hosts.size(); ++host) hosts[host].pool = 1;
  const std::vector<CrewPool> pools{{1, 1, 0.5}, {1, 1, 0.5}};
  const std::vector<CrewNeed> needs{{.pools = {{0, 7.5}}, .lasting = 0.8},
                                    {.pools = {{1, 1.2}}, .by_value = {0, 0, 0, 1}, .lasting = 0.7}};
  const std::vector<double> shares = FormCrews(8, hosts, pools, needs);
  EXPECT_GT(Sum({shares.begin() + 12, shares.end()}), 1);
}

TEST(Crews, LeaveLittleOfABudgetToManyIdleProducts) {
  std::vector<CrewHost> hosts = Fit(16);
  std::vector<CrewPool> pools{{1, 1, 0.5}};
  std::vector<CrewNeed> needs{{.pools = {{0, 1}}}};
  for (int idle = 1; idle <= 8; ++idle) {
    hosts[7 + idle].pool = idle;
    pools.push_back({0, 1, 0.5});
    needs.push_back({.pools = {{idle, 1e-6}}, .foothold = 0.5});
  }
  const std::vector<double> shares = FormCrews(6, hosts, pools, needs);
  EXPECT_GT(Sum({shares.begin(), shares.begin() + 8}), 5);
}

TEST(Crews, KeepRoomForBurstsOnceForProductsThatShareAPool) {
  std::vector<CrewHost> hosts = Fit(40);
  for (size_t host = 30; host < hosts.size(); ++host) hosts[host].pool = 1;
  const std::vector<CrewPool> pools{{1, 1, 0.5}, {1, 1, 0.5}};
  const std::vector<CrewNeed> needs(300, {.pools = {{0, 0.01}}, .per_baseline = 0.06});
  const std::vector<double> shares = FormCrews(20, hosts, pools, needs);
  EXPECT_NEAR(Sum({shares.begin() + 30, shares.end()}), 10, 1e-6) << "the pool that runs no baselines";
}

TEST(Crews, LetNoValuableFloodShutAModestProductOut) {
  std::vector<CrewHost> hosts = Fit(16);
  for (size_t host = 8; host < hosts.size(); ++host) hosts[host].pool = 1;
  const std::vector<CrewPool> pools{{1, 1, 0.5}, {9, 1, 0.5}};
  const std::vector<CrewNeed> needs{{.pools = {{0, 1.5}}, .by_value = {0, 0, 1}}, {.pools = {{1, 6}}}};
  const std::vector<double> shares = FormCrews(4, hosts, pools, needs);
  EXPECT_NEAR(Sum({shares.begin(), shares.begin() + 8}), 1.3 * 1.5, 1e-6);
}

}  // namespace
}  // namespace tariff
