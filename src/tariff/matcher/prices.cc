#include "tariff/matcher/prices.h"

#include <numeric>
#include <utility>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

// By pool: the first that it is connected to.
std::vector<int> Connect(size_t pools, std::span<const ProductView> products) {
  std::vector<int> firsts(pools);
  std::iota(firsts.begin(), firsts.end(), 0);
  for (const ProductView& product : products) {
    for (size_t at = 0; at < product.size(); ++at) {
      const auto [low, high] = std::minmax({firsts[product.stocks.front().pool], firsts[product[at].pool]});
      if (low != high) std::ranges::replace(firsts, high, low);
    }
  }
  return firsts;
}

}  // namespace

void Prices::Adopt(std::span<const PoolView> pools, std::span<const ProductView> products) {
  std::vector<Price> former(pools.size());
  for (int pool = 0; pool < std::min(std::ssize(pools), std::ssize(keys_)); ++pool) {
    if (keys_[pool] == pools[pool].key) former[pool] = Of(pool);
  }
  const std::vector<int> old_firsts = std::exchange(firsts_, Connect(pools.size(), products));
  std::vector<std::unique_ptr<Set>> old_sets =
      std::exchange(sets_, std::vector<std::unique_ptr<Set>>(pools.size()));
  keys_.clear();
  std::vector<std::vector<int>> members(pools.size());
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    keys_.push_back(pools[pool].key);
    members[firsts_[pool]].push_back(pool);
  }
  std::vector<uint64_t> choices(pools.size());
  for (const ProductView& product : products) {
    if (!product.stocks.empty())
      choices[firsts_[product.stocks.front().pool]] +=
          Random::Mix(product.catalog().layout() + product.catalog().enabled());
  }
  for (size_t first = 0; first < pools.size(); ++first) {
    if (choices[first] == 0) continue;
    std::unique_ptr<Set>& set = sets_[first];
    for (const int pool : members[first]) {
      if (!set && former[pool] > Price{}) set = std::move(old_sets[old_firsts[pool]]);
    }
    if (!set) set = std::make_unique<Set>();
    set->loop.Adopt(pools, members[first], former,
                    std::exchange(set->choices, choices[first]) != choices[first]);
  }
}

}  // namespace tariff
