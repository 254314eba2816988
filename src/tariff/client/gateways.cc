#include "tariff/client/gateways.h"

#include <algorithm>

#include "tariff/mesh/promptness.h"

namespace tariff {
namespace {

// Of regions this close in round trip, the first listed is used.
constexpr Duration kAsNear = FromMillis(2);
constexpr Duration kFearedFor = FromMillis(1000);

}  // namespace

float Gateways::Gateway::FearedLagMs(Time now) const {
  return std::max(LagMs(now), now - lagged_at < kFearedFor ? past_lag_ms : 0);
}

void Gateways::Gateway::OnLag(Time now, float lag_ms, const Rhythm& rhythm) {
  stated_lag_ms = lag_ms;
  if (Promptness(lag_ms, rhythm) == 1) return;
  past_lag_ms = lag_ms;
  lagged_at = now;
}

Gateways::Gateway& Gateways::Add(LinkId link, size_t region) {
  Gateway& gateway = *all_.emplace_back(std::make_unique<Gateway>(Gateway{.link = link, .region = region}));
  by_link_[link] = &gateway;
  return gateway;
}

void Gateways::Remove(LinkId link) {
  by_link_.erase(link);
  std::erase_if(all_, [&](const auto& gateway) { return gateway->link == link; });
}

Gateways::Gateway* Gateways::Choose(Time now, Duration time_left, bool retry, const Rhythm& rhythm,
                                    Filter eligible) {
  Gateway* nearest = Nearest(now, time_left, retry, rhythm, eligible);
  if (nearest == nullptr) return nullptr;
  const Duration delay = DelayOfLag(nearest->FearedLagMs(now), rhythm);
  const bool urgent = nearest->way() + delay + rhythm.patience > time_left;
  const auto promptness_of = [&](const Gateway& one) {
    return Promptness(urgent ? one.FearedLagMs(now) : one.LagMs(now), rhythm);
  };
  const float promptness = promptness_of(*nearest);
  if (promptness == 1 || (!urgent && random_.Uniform() < promptness)) return nearest;
  // The way round may cost what the gateway's own lag would. Late replies may be this caller's own fault.
  const Duration detour = std::max(DelayOfLag(nearest->stated_lag_ms, rhythm), kAsNear + rhythm.pulse);
  Gateway* other =
      Nearest(now, std::min(time_left, nearest->way() + detour), retry, rhythm, [&](const Gateway& one) {
        return promptness_of(one) >= std::min(kPrompter * promptness, 1.F) && eligible(one);
      });
  return other != nullptr ? other : nearest;
}

Gateways::Gateway* Gateways::Nearest(Time now, Duration time_left, bool retry, const Rhythm& rhythm,
                                     Filter eligible) {
  candidates_.clear();
  Duration least = Duration::max();
  for (const auto& gateway : all_) {
    // Further than those already found, as nearly all abroad are.
    if (gateway->way() - kAsNear - rhythm.pulse >= least) continue;
    if (!gateway->usable() || gateway->way() >= time_left || !eligible(*gateway)) continue;
    const Duration distance =
        (retry ? gateway->watchdog.Distance(gateway->way(), rhythm) : gateway->way()) +
        (gateway->watchdog.Flaky(now) || gateway->retries.Spent(now) ? rhythm.patience : Duration{}) +
        (Overdue(now, gateway->heard_at, rhythm) ? time_left : Duration{}) +
        // A way that leaves a baseline little time is worse than one that is only in doubt.
        (retry && gateway->way() + rhythm.pulse > time_left ? time_left : Duration{});
    candidates_.emplace_back(distance, gateway.get());
    least = std::min(least, distance);
  }
  if (candidates_.empty()) return nullptr;
  size_t region = SIZE_MAX;
  for (const auto& [distance, gateway] : candidates_) {
    if (distance < least + kAsNear) region = std::min(region, gateway->region);
  }
  std::erase_if(candidates_, [&](const auto& candidate) {
    return candidate.second->region != region || candidate.first >= least + kAsNear + rhythm.pulse;
  });
  return candidates_[turn_++ % candidates_.size()].second;
}

void Gateways::Survey() {
  std::vector<int> usable(others_.size());
  std::ranges::fill(others_, Others{});
  for (const auto& gateway : all_) {
    if (!gateway->usable()) continue;
    others_[gateway->region].sibling = ++usable[gateway->region] > 1;
    for (size_t region = 0; region < others_.size(); ++region) {
      Duration& elsewhere = others_[region].elsewhere;
      if (region != gateway->region) elsewhere = std::min(elsewhere, gateway->way());
    }
  }
}

}  // namespace tariff
