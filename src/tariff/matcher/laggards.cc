#include "tariff/matcher/laggards.h"

#include <string_view>

namespace tariff {
namespace {

// A request is hedged after this part of its time, so a slower link would only have it run twice.
constexpr int kLongestDelayPart = 3;

void ForEachUsable(const Pools& pools, const Stock& stock, auto visit) {
  for (int place = 0; const HostView& host : pools.views()[stock.pool].hosts) {
    if (host.usable) visit(place, pools.HostOf({.pool = stock.pool, .host = place}));
    ++place;
  }
}

// A host of another class is no stand-in: it may lose a valuable request more than a stall would.
bool IsMostlySteady(Time now, const Pools& pools, const ProductView& product, std::string_view hardware) {
  float to_spare = 0;
  for (const Stock& stock : product.stocks) {
    if (pools.views()[stock.pool].hardware != hardware) continue;
    ForEachUsable(pools, stock, [&](int /*place*/, const Peer& host) {
      to_spare += (host.Unsteady(now) ? 0.F : 1.F) - kMostlySteady;
    });
  }
  return to_spare >= 0;
}

}  // namespace

void Laggards::Observe(Time now, const Peer& host) {
  if (host.Unsteady(now) || host.trip() > StandingDelay::kLeast) any_until_ = now + kDeadAfter;
}

std::span<const PoolView> Laggards::Sift(Time now, const Pools& pools, const ProductView& product,
                                         float value, Duration time_left) {
  const bool wants_steady = ranks_.Of(value) > kNeedsSteadyPeer;
  float usable = 0;
  float prompt = 0;
  left_out_.clear();
  for (const Stock& stock : product.stocks) {
    const bool avoids_stalls =
        wants_steady && IsMostlySteady(now, pools, product, pools.views()[stock.pool].hardware);
    ForEachUsable(pools, stock, [&](int place, const Peer& host) {
      ++usable;
      const bool slow = host.trip() > std::max(StandingDelay::kLeast, time_left / kLongestDelayPart);
      if (slow || (avoids_stalls && host.Unsteady(now))) {
        left_out_.emplace_back(stock.pool, place);
      } else if (host.clock.round_trip().latest() <= StandingDelay::kLeast) {
        ++prompt;
      }
    });
  }
  // Where all are late, the matcher itself is.
  if (left_out_.empty() || prompt < kMostlySteady * usable) return {};
  views_.assign(pools.views().begin(), pools.views().end());
  for (const auto& [pool, place] : left_out_) views_[pool].hosts[place].usable = false;
  return views_;
}

}  // namespace tariff
