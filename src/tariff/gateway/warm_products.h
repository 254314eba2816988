#pragma once

#include <array>
#include <cstdint>

#include "absl/container/node_hash_map.h"
#include "tariff/economy/pipeline.h"
#include "tariff/frame/types.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// A key that would be over this share of a region's or a matcher's requests is spread like those without a
// key. It comes often enough to be warm in several places.
inline constexpr float kBusyKey = 0.02F;

// The products that some matcher has lately found to save on warm hosts. A gateway routes those by key.
class WarmProducts {
 public:
  struct Key {
    // 0 if the request is to be routed like any other.
    uint64_t hash = 0;
    // Of the product's recent requests, if that is more than chance explains; otherwise 0.
    float share = 0;
  };

  void OnBeat(Time now, const wire::CellLoad& load);
  // A few times a second.
  void Expire(Time now);
  bool any() const { return !products_.empty(); }

  // Counts the request.
  Key KeyOf(const frame::Request& request, ProductId product);

 private:
  static constexpr size_t kCounters = 2048;
  struct Product {
    Time named_at;
    // Requests by their hash, and in all. They are halved together.
    std::array<uint16_t, kCounters> counts{};
    uint32_t total = 0;
  };

  absl::node_hash_map<ProductId, Product> products_;
};

}  // namespace tariff
