#include "tariff/economy/hull.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <limits>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

TEST(ConcaveHull, BuyingTheStepsAboveAnyPriceGivesTheBestDepthAtThatPrice) {
  Random random(7);
  const auto draw = [&](double most) { return static_cast<float>(most * random.Uniform()); };
  for (int round = 0; round < 2000; ++round) {
    std::array<Worth, 20> worth{};
    std::array<Compute, 20> cost{};
    for (Worth& one : worth) one = {draw(10) - 1};
    for (Compute& one : cost) one = {0.1F + draw(100)};
    const DepthSet allowed = random.Next() % (1 << 20);
    const Price price{draw(0.5)};

    Worth best;
    for (int depth = 0; depth < 20; ++depth) {
      if (Has(allowed, depth)) best = std::max(best, worth[depth] - price * cost[depth]);
    }
    Worth bought;
    Price last{1e9F};
    for (const Step& step : ConcaveHull(worth, cost, allowed, Worth{})) {
      ASSERT_TRUE(Has(allowed, step.depth));
      ASSERT_LE(step.yield(), last);
      last = step.yield();
      if (step.yield() >= price) bought += step.worth - price * step.cost;
    }
    ASSERT_NEAR(bought.amount, best.amount, 1e-4);
  }
}

TEST(ConcaveHull, OfDepthsOnOneLineTheFirstIsTheStep) {
  const std::array<Worth, 7> worth{{{0}, {1}, {1}, {4}, {1}, {2}, {8}}};
  const std::array<Compute, 7> cost{{{1}, {9}, {9}, {2}, {9}, {1}, {4}}};
  const Hull hull = ConcaveHull(worth, cost, 0b111'1110, Worth{});
  ASSERT_EQ(hull.size(), 2);
  EXPECT_EQ(hull[0].depth, 3);
  EXPECT_EQ(hull[1].depth, 6);
}

TEST(BuildHull, GivesTheWholeHullsStepsUpToTheFirstBelowThePrice) {
  Random random(8);
  const auto draw = [&](double most) { return static_cast<float>(most * random.Uniform()); };
  for (int round = 0; round < 2000; ++round) {
    const int count = 1 + round % kMaxDepths;
    std::array<Worth, kMaxDepths> worth{};
    std::array<Compute, kMaxDepths> cost{};
    cost.fill({std::numeric_limits<float>::infinity()});
    for (int depth = 0; depth < count; ++depth) {
      worth[depth] = {draw(10)};
      cost[depth] = {0.1F + draw(100)};
    }
    const Hull whole = ConcaveHull(worth, cost, ~DepthSet{0} >> (kMaxDepths - count), Worth{});
    const Price price{draw(1)};
    Hull part;
    BuildHull({worth, cost, count}, Worth{}, price, part);
    const auto bought =
        std::ranges::count_if(whole, [&](const Step& step) { return !IsClearlyBelow(step, price); });
    ASSERT_EQ(std::ssize(part), std::min(bought + 1, std::ssize(whole)));
    for (size_t step = 0; step < part.size(); ++step) ASSERT_EQ(part[step].depth, whole[step].depth);
  }
}

}  // namespace
}  // namespace tariff
