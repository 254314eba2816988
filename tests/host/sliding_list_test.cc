#include "tariff/host/sliding_list.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

TEST(SlidingList, AgreesWithAVector) {
  SlidingList<int> list;
  std::vector<int> plain;
  Random random(3);
  for (int step = 0; step < 20'000; ++step) {
    const bool grows = plain.empty() || random.Uniform() < (step / 1000 % 2 == 0 ? 0.6 : 0.4);
    const size_t index = random.Next() % (plain.size() + (grows ? 1 : 0));
    if (grows) {
      list.Insert(index, step);
      plain.insert(plain.begin() + static_cast<ptrdiff_t>(index), step);
    } else {
      list.Erase(index);
      plain.erase(plain.begin() + static_cast<ptrdiff_t>(index));
    }
    ASSERT_TRUE(std::ranges::equal(list.items(), plain)) << step;
    ASSERT_EQ(list.empty(), plain.empty());
  }
}

}  // namespace
}  // namespace tariff
