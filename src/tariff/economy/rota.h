#pragma once

#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/pipeline.h"

namespace tariff {

// Picks the products that one periodic message carries, so that its size does not follow their number.
class Rota {
 public:
  // No product waits longer, whatever that makes of the size.
  static constexpr Duration kLongestWait = FromMillis(4000);

  struct Entry {
    ProductId product{};
    double urgency = 0;
    size_t bytes = 0;
  };

  // The most urgent always goes. So do enough of the longest waiting for all to have a turn within
  // kLongestWait. Others follow by urgency while they fit. The result is in the order of `waiting`.
  std::vector<ProductId> Pick(Time now, std::span<const Entry> waiting, size_t most_bytes);

 private:
  // When each product that has been passed over first was.
  absl::flat_hash_map<ProductId, Time> since_;
  std::optional<Time> last_pick_;
};

}  // namespace tariff
