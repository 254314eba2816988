#include "tariff/host/progress.h"

#include <gtest/gtest.h>

#include <limits>
#include <map>
#include <vector>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

constexpr Progress::Costs kCosts{.item = {{{1}, {10}, {100}}}, .call = {{{1}, {2}, {3}}}};

void Do(Progress& progress, const Depth& depth) {
  while (const auto claim = progress.Next(depth)) {
    progress.Take(depth, *claim);
    progress.Return(claim->items, claim->items.size());
  }
}

TEST(Progress, AFirstStageGrowsUntilTheNextOneOpens) {
  const Depth baseline{"", {{0, 200}}};
  const Depth wide{"", {{0, 800}}};
  const Depth deep{"", {{0, 400}, {1, 100}}};
  Progress progress;
  Do(progress, baseline);
  progress.Commit();
  EXPECT_EQ(progress.Remaining(wide, kCosts), Compute{601});
  EXPECT_EQ(progress.Remaining(deep, kCosts), Compute{1203});
  Do(progress, deep);
  EXPECT_TRUE(progress.Completes(deep));
  EXPECT_TRUE(progress.Completes(baseline));
  EXPECT_EQ(progress.Remaining(wide, kCosts), std::nullopt);
}

TEST(Progress, LanesThatStopEarlyLeaveEveryItemScoredExactlyOnce) {
  const Depth depth{"", {{0, 300}, {1, 50}, {2, 7}}};
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    Progress progress;
    std::map<std::pair<int, int>, int> scored;
    std::vector<Progress::Claim> running;
    while (!progress.Completes(depth)) {
      std::optional<Progress::Claim> claim = progress.Next(depth);
      if (claim && running.size() < 4 && (running.empty() || random.Next() % 2 == 0)) {
        claim->items.end = claim->items.begin + 1 + static_cast<int>(random.Next() % claim->items.size());
        ASSERT_TRUE(running.empty() || running.front().stage == claim->stage);
        progress.Take(depth, *claim);
        running.push_back(*claim);
        continue;
      }
      ASSERT_FALSE(running.empty()) << "seed " << seed;
      const auto done = running.begin() + static_cast<int>(random.Next() % running.size());
      const auto count = static_cast<int>(random.Next() % (done->items.size() + 1));
      for (int item = 0; item < count; ++item)
        ASSERT_EQ(++(scored[{done->stage, done->items.begin + item}]), 1);
      progress.Return(done->items, count);
      running.erase(done);
    }
    EXPECT_EQ(scored.size(), 357);
  }
}

// Few kinds of stage, so that depths share their beginnings.
Catalog DrawCatalog(Random& random) {
  wire::Policy::Product product;
  for (const char* name : {"a", "b", "c"}) product.add_scorers()->set_name(name);
  for (uint64_t depths = 2 + random.Next() % (kMaxDepths - 1); depths > 0; --depths) {
    auto& depth = *product.add_depths();
    for (uint64_t stages = 1 + random.Next() % 4; stages > 0; --stages) {
      auto& stage = *depth.add_stages();
      stage.set_scorer(product.scorers(static_cast<int>(random.Next() % 3)).name());
      stage.set_items(20 << random.Next() % 3);
    }
  }
  return Catalog(product);
}

TEST(Progress, CostsAllDepthsAtOnceAsItCostsEachAlone) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(seed);
    const Catalog catalog = DrawCatalog(random);
    Progress::Costs costs{
        .item = {{{0.1F}, {0.7F}, {1.3F}}}, .call = {{{0.3F}, {2}, {0}}}, .full_call = {{{1}, {3}, {5}}}};
    if (seed % 3 == 0) costs.batch_items.fill(costs.least_batch_items = 16);
    if (seed % 21 == 0) costs.batch_items[0] = 40;
    Progress progress;
    if (seed % 5 == 0) progress.SetListwise(1);
    if (seed % 4 == 0) progress.SplitAt(20);
    for (int call = 0; call < 12; ++call) {
      Progress::DepthCosts all{};
      progress.RemainingOfAll(catalog, costs, all);
      std::vector<const Depth*> in_reach;
      for (int index = 0; const Depth& depth : catalog.depths()) {
        const std::optional<Compute> alone = progress.Remaining(depth, costs);
        ASSERT_EQ(all[index++], alone ? alone->amount : std::numeric_limits<float>::infinity())
            << "seed " << seed;
        if (alone > Compute{}) in_reach.push_back(&depth);
      }
      if (in_reach.empty()) break;
      const Depth& aim = *in_reach[random.Next() % in_reach.size()];
      const std::optional<Progress::Claim> claim = progress.Next(aim);
      if (!claim) continue;
      progress.Take(aim, *claim);
      progress.Return(claim->items, claim->items.size() / (random.Next() % 4 == 0 ? 2 : 1));
      if (random.Next() % 3 == 0) progress.Commit();
    }
  }
}

}  // namespace
}  // namespace tariff
