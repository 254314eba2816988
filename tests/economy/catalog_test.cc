#include "tariff/economy/catalog.h"

#include <gtest/gtest.h>

#include <vector>

namespace tariff {
namespace {

// Depth n has the heavy scorer score n of the baseline's 100 items.
Catalog WithDepths(int count) {
  wire::Policy policy;
  for (const char* name : {"light", "heavy"}) policy.add_scorers()->set_name(name);
  for (int number = 0; number < count; ++number) {
    auto& depth = *policy.add_depths();
    depth.set_name("d" + std::to_string(number));
    depth.add_stages()->set_scorer("light");
    depth.mutable_stages(0)->set_items(100);
    if (number == 0) continue;
    depth.add_stages()->set_scorer("heavy");
    depth.mutable_stages(1)->set_items(number);
  }
  return Catalog(policy);
}

TEST(Catalog, CostsEachOfAnyNumberOfDepthsAndWritesNoMore) {
  const std::vector<Compute> items = {{1}, {8}};
  const std::vector<Compute> calls = {{0.5F}, {2}};
  for (int count = 1; count <= kMaxDepths; ++count) {
    const Catalog catalog = WithDepths(count);
    std::vector<Compute> plain(count + 1, {-1});
    std::vector<Compute> with_calls = plain;
    catalog.Costs(items, plain);
    catalog.Costs(items, calls, with_calls);
    for (int depth = 0; depth < count; ++depth) {
      ASSERT_EQ(plain[depth].amount, 100 + 8 * depth) << count;
      ASSERT_EQ(with_calls[depth].amount, plain[depth].amount + (depth > 0 ? 2.5 : 0.5)) << count;
    }
    ASSERT_EQ(plain.back().amount, -1);
    ASSERT_EQ(with_calls.back().amount, -1);
  }
}

}  // namespace
}  // namespace tariff
