#include "tariff/host/progress.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tariff
