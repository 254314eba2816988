#pragma once

#include <memory>
#include <span>
#include <vector>

#include "tariff/matcher/price_loop.h"

namespace tariff {

// A matcher's prices. Pools that share a product are connected, and each connected set has a loop of its own.
// So a surge on one product's own hosts moves no other price.
class Prices {
 public:
  struct Set {
    PriceLoop loop;
    // When the loop next wants a request's whole demand.
    Time sample_at = kLongAgo;
    // A sum over its products' layouts and enabled depths.
    uint64_t choices = 0;
  };

  // Every pool keeps its price, however the sets split or merge.
  void Adopt(std::span<const PoolView> pools, std::span<const ProductView> products);
  // False for a pool that serves no product.
  bool Has(int pool) const { return sets_[firsts_[pool]] != nullptr; }
  Set& SetOf(int pool) { return *sets_[firsts_[pool]]; }
  Price Of(int pool) const { return Has(pool) ? sets_[firsts_[pool]]->loop.price(pool) : Price{}; }

 private:
  // All three are by pool. A set is kept under the first of its pools.
  std::vector<PoolKey> keys_;
  std::vector<int> firsts_;
  std::vector<std::unique_ptr<Set>> sets_;
};

}  // namespace tariff
