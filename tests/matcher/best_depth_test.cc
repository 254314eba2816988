#include "tariff/matcher/best_depth.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

BestDepth OneAtATime(const DepthFigures& table, const Rates& rates, DepthSet offered, Compute most) {
  BestDepth best;
  for (int depth = 0; depth < table.count; ++depth) {
    const float surplus = table.worth[depth].amount - rates.Charge(table.cost[depth].amount);
    if (Has(offered, depth) && table.cost[depth] <= most && surplus > best.surplus) best = {depth, surplus};
  }
  return best;
}

// One table serves all counts, as it does all products, and its few values make many ties.
TEST(BestDepth, IsTheFirstOfTheBestForAnyCountOfDepths) {
  Random random(1);
  const auto one_of = [&](int values) { return static_cast<float>(random.Next() % values); };
  const std::vector<PoolView> pools = {{.deadline = FromMillis(50), .published = {1}, .floor = {0.6F}}};
  PriceLoop loop;
  loop.Adopt(pools, std::array{0}, {}, false);
  loop.Seed(pools, {});
  DepthFigures table;
  for (int round = 0; round < 20'000; ++round) {
    frame::Bid bid;
    bid.value = 2;
    bid.gain.resize(1 + random.Next() % kMaxDepths);
    for (float& gain : bid.gain) gain = one_of(5) - 1;
    table.SetWorths(bid);
    ASSERT_EQ(table.worth[kBaseline], Worth{});
    for (int depth = 0; depth < table.count; ++depth) {
      ASSERT_TRUE(depth == kBaseline || table.worth[depth].amount == 2 * bid.gain[depth]);
      table.cost[depth] = {1 + one_of(4)};
    }
    const Rates rates(loop, pools[0], 0, {.rate = 1}, one_of(30));
    const DepthSet offered = round % 2 == 0 ? ~DepthSet{0} : random.Next();
    const Compute most{one_of(6)};
    const BestDepth expected = OneAtATime(table, rates, offered, most);
    const BestDepth found = BestDepthOf(table, rates, offered, most);
    ASSERT_EQ(found.surplus, expected.surplus) << round;
    ASSERT_TRUE(found.surplus == kNoSurplus || found.depth == expected.depth) << round;
  }
}

}  // namespace
}  // namespace tariff
