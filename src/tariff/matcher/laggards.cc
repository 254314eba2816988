#include "tariff/matcher/laggards.h"

#include <string_view>

#include "absl/container/flat_hash_map.h"

namespace tariff {
namespace {

// A request is hedged after this part of its time, so a slower link would only have it run twice.
constexpr int kLongestDelayPart = 3;

}  // namespace

void Laggards::Observe(Time now, const Peer& host) {
  if (host.Unsteady(now) || host.trip() > StandingDelay::kLeast) any_until_ = now + kDeadAfter;
}

std::optional<std::vector<PoolView>> Laggards::Without(Time now, const Pools& pools,
                                                       const ProductView& product, float value,
                                                       Duration time_left) {
  ranks_.Add(value);
  if (now >= any_until_) return std::nullopt;
  const bool wants_steady = ranks_.Of(value) > kNeedsSteadyPeer;
  // A host of another class is no stand-in: it may lose such a request more than a stall would.
  absl::flat_hash_map<std::string_view, float> steady_to_spare;
  if (wants_steady) {
    pools.Only(product, [&](const Peer& host) {
      steady_to_spare[host.hello.hardware()] += (host.Unsteady(now) ? 0.F : 1.F) - kMostlySteady;
      return true;
    });
  }
  float usable = 0;
  float prompt = 0;
  bool left_out = false;
  std::vector<PoolView> views = pools.Only(product, [&](const Peer& host) {
    const bool slow = host.trip() > std::max(StandingDelay::kLeast, time_left / kLongestDelayPart);
    const bool stalls = wants_steady && host.Unsteady(now) && steady_to_spare[host.hello.hardware()] >= 0;
    const bool keep = !slow && !stalls;
    ++usable;
    left_out = left_out || !keep;
    // Where all are late, the matcher itself is.
    prompt += keep && host.clock.round_trip().latest() <= StandingDelay::kLeast ? 1 : 0;
    return keep;
  });
  if (!left_out || prompt < kMostlySteady * usable) return std::nullopt;
  return views;
}

}  // namespace tariff
