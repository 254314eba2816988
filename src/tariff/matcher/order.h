#pragma once

#include <optional>

#include "absl/container/inlined_vector.h"
#include "tariff/matcher/trader.h"
#include "tariff/mesh/requests.h"

namespace tariff {

// A request in flight at a matcher.
struct Order : OpenRequest {
  LinkId gateway{};
  uint64_t gateway_id = 0;
  // How long it lay unread.
  Duration waited{};
  // As the gateway sent them.
  Duration margin{};
  bool may_bounce = false;
  absl::InlinedVector<float, 32> predicted;
  Trader::Trade trade;
  Time matched_at;
  bool explored = false;
  // The gateway has been sent a reply of any kind.
  bool replied = false;
  std::optional<float> baseline_quality;
};

}  // namespace tariff
