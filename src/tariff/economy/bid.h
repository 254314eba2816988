#pragma once

#include <cstdint>
#include <optional>

#include "absl/container/inlined_vector.h"
#include "tariff/economy/catalog.h"
#include "tariff/economy/rare.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Lists that lie within their owner. Only a catalog of over 32 depths needs an allocation.
using ByDepthList = absl::InlinedVector<float, 32>;
using ByScorerList = absl::InlinedVector<float, kMaxScorers>;

namespace frame {

// The gateway's estimate of a request, made once.
struct Bid {
  // The `Catalog::layout()` that the request's lists by depth or by scorer follow.
  uint64_t layout = 0;
  // The worth of a unit of quality, with the surface's weight.
  float value = 0;
  // The estimate is the fallback that ignores the request.
  bool blind = false;
  // The learned model that made or corrected the estimate, or 0.
  uint64_t model = 0;
  // While the product explores: the chance of the study's `explored_depth`, or of there being none.
  std::optional<float> propensity;
  Rare<wire::Study> study;
  // Quality over the baseline's.
  ByDepthList gain;
  // Microseconds an item at speed 1.
  ByScorerList item_cost_us;

  bool operator==(const Bid&) const = default;
};

}  // namespace frame
}  // namespace tariff
