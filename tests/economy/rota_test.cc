#include "tariff/economy/rota.h"

#include <gtest/gtest.h>

#include <map>

namespace tariff {
namespace {

TEST(Rota, GivesEveryProductATurnInEvenMessages) {
  constexpr size_t kBytes = 1000;
  std::vector<Rota::Entry> waiting;
  for (uint64_t product = 0; product < 160; ++product)
    waiting.push_back({ProductId{product}, 1.0 / static_cast<double>(product + 1), kBytes});
  Rota rota;
  std::map<ProductId, Time> last;
  for (Time now; now < Time{} + FromSeconds(30); now += FromMillis(500)) {
    const std::vector<ProductId> picked = rota.Pick(now, waiting, 4 * kBytes);
    EXPECT_EQ(picked.front(), ProductId{0});
    EXPECT_LE(picked.size(), 22U);
    for (const ProductId product : picked) last[product] = now;
    for (const auto& entry : waiting) EXPECT_LE(now - last[entry.product], Rota::kLongestWait);
  }
}

TEST(Rota, SendsAllThatFit) {
  const std::vector<Rota::Entry> waiting = {{ProductId{1}, 1, 10}, {ProductId{2}, 2, 10}};
  EXPECT_EQ(Rota().Pick(Time{}, waiting, 20).size(), 2U);
  EXPECT_EQ(Rota().Pick(Time{}, waiting, 5), std::vector{ProductId{2}});
}

}  // namespace
}  // namespace tariff
