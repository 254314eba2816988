#include "tariff/client/gateways.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "tariff/mesh/far_links.h"

namespace tariff {
namespace {

// Of regions this close in round trip, the first listed is used.
constexpr Duration kAsNear = FromMillis(2);
// Room that comes and goes may be gone on arrival, when there is no time to come back.
constexpr Duration kLastingRoom = FromMillis(1000);
// Cells that are kept at the edge of crowding overflow at each burst. So a share of the requests stays away
// afterwards, which rises and falls by all of them in these times.
constexpr Duration kSpillRises = FromMillis(100);
constexpr Duration kSpillFalls = std::chrono::seconds(10);
constexpr double kMostSpillStep = 0.1;
// With so many in a write, its own cost is a small part of theirs.
constexpr int kLongestRun = 32;
constexpr Duration kSlowStart = FromMillis(1000);

// The share of its requests that a gateway is still spared.
double Coldness(Time now, const Gateways::Gateway& gateway) {
  return now < gateway.warm_at ? Seconds(gateway.warm_at - now) / Seconds(kSlowStart) : 0;
}

}  // namespace

Gateways::Gateway& Gateways::Add(LinkId link, int region) {
  Gateway& gateway = *all_.emplace_back(std::make_unique<Gateway>());
  gateway.link = gateway.first_link = link;
  gateway.region = gateway.zone = region;
  by_link_[link] = &gateway;
  return gateway;
}

void Gateways::Remove(LinkId link) {
  by_link_.erase(link);
  last_found_.Forget();
  std::erase_if(all_, [&](const auto& gateway) { return gateway->link == link; });
  nearest_.clear();
  Invalidate();
}

void Gateways::NoteUsable(Time now, Gateway& gateway) {
  gateway.usable_since = now;
  bool elsewhere = false;
  for (const auto& other : all_) {
    if (!other->usable() || other->usable_since > now - kSlowStart) continue;
    if (other->region == gateway.region) return;
    elsewhere = true;
  }
  if (elsewhere) gateway.warm_at = now + kSlowStart;
}

void Gateways::Survey(Time now, const Rhythm& rhythm) {
  survey_at_ = now + rhythm.pulse;
  turn_of_ = nullptr;
  absl::InlinedVector<Gateway*, 32> links;
  best_ = nullptr;
  Duration least = Duration::max();
  for (const auto& gateway : all_) {
    if (!gateway->usable()) continue;
    if (gateway->usable_since == kNever) NoteUsable(now, *gateway);
    links.push_back(gateway.get());
    least = std::min(least, gateway->way());
    if (best_ == nullptr || gateway->Score(now, rhythm) < best_->Score(now, rhythm)) best_ = gateway.get();
  }
  int region = INT32_MAX;
  for (const Gateway* gateway : links) {
    if (gateway->way() < least + kAsNear) region = std::min(region, gateway->region);
  }
  nearest_.clear();
  for (Gateway* link : links) {
    if (link->region != region) continue;
    const auto process =
        std::ranges::find(nearest_, link->first_link, [](const auto& of) { return of.front()->first_link; });
    if (process == nearest_.end()) {
      nearest_.push_back({link});
      continue;
    }
    // A first link was added before its further ones, and gives way to them.
    if (!process->front()->further()) process->clear();
    process->push_back(link);
  }
  // Any gateway will do, so none that is unsteady is needed, unless many are.
  const auto unsteady = [now](const auto& process) {
    return std::ranges::all_of(process, [now](const Gateway* link) { return link->Unsteady(now); });
  };
  if (2 * std::ranges::count_if(nearest_, unsteady) < std::ssize(nearest_)) std::erase_if(nearest_, unsteady);
}

const Gateways::Gateway* Gateways::NearestHeard(Time since) const {
  const auto heard = [since](const Gateway& gateway) { return gateway.heard() && gateway.heard_at >= since; };
  Duration least = Duration::max();
  for (const auto& gateway : all_) {
    if (heard(*gateway)) least = std::min(least, gateway->round_trip());
  }
  const Gateway* first = nullptr;
  for (const auto& gateway : all_) {
    if (!heard(*gateway) || gateway->round_trip() >= least + kAsNear) continue;
    if (first == nullptr || gateway->region < first->region) first = gateway.get();
  }
  return first;
}

Duration Gateways::NearTrip() const {
  std::map<int, Duration> by_region;
  for (const auto& gateway : all_) {
    if (!gateway->usable() || gateway->crowded) continue;
    Duration& trip = by_region[gateway->region];
    trip = std::max(trip, gateway->way());
  }
  std::vector<Duration> trips;
  trips.reserve(by_region.size());
  for (const auto& [region, trip] : by_region) trips.push_back(trip);
  std::ranges::sort(trips);
  return std::ssize(trips) < kNearRegions ? Duration::max() : trips[kNearRegions - 1];
}

bool Gateways::Spills(Time now, const Gateway& gateway, Duration time_left) {
  if (gateway.room == Duration::zero() || gateway.round_trip() + gateway.room <= time_left) return false;
  const double elapsed = Seconds(now - std::exchange(spill_at_, now));
  const double rise = std::min(elapsed / Seconds(kSpillRises), kMostSpillStep);
  spill_ = std::clamp(spill_ - elapsed / Seconds(kSpillFalls) + (gateway.crowded ? rise : 0), 0., 1.);
  return gateway.crowded || (spill_ > 0 && random_.Uniform() < spill_);
}

Gateways::Gateway* Gateways::Next(Time now, Duration time_left, const Rhythm& rhythm,
                                  const Network& network) {
  if (now >= survey_at_) Survey(now, rhythm);
  if (nearest_.empty()) return nullptr;
  run_ = run_ < kLongestRun && network.Writing(last_) ? run_ + 1 : 1;
  if (run_ == 1 || turn_of_ == nullptr) {
    if (run_ > 1) --turn_;
    const auto& process = nearest_[turn_ % nearest_.size()];
    turn_of_ = process[turn_++ / nearest_.size() % process.size()];
  }
  Gateway* next = turn_of_;
  last_ = next->link;
  if (Spills(now, *next, time_left)) {
    Gateway* roomy = Best(now, time_left, rhythm, [&](const Gateway& other) {
      // A sibling that states room has only not heard yet.
      return other.region != next->region && other.serving && !other.crowded &&
             now >= other.crowded_at + kLastingRoom && !other.Doubtful(now, rhythm) &&
             other.way() + rhythm.patience <= time_left;
    });
    if (roomy != nullptr) return roomy;
  }
  if (now < next->warm_at && random_.Uniform() < Coldness(now, *next)) {
    Gateway* warm = Best(now, time_left, rhythm, [&](const Gateway& other) {
      return now >= other.warm_at && other.serving && !other.crowded && !other.Doubtful(now, rhythm) &&
             other.way() + rhythm.patience <= time_left;
    });
    if (warm != nullptr) return warm;
  }
  if (next->way() >= time_left || next->Doubtful(now, rhythm)) return nullptr;
  const double chance = random_.Uniform();
  return next == best_ || !next->IsOutlier(now, *best_, time_left, chance, rhythm) ? next : nullptr;
}

Gateways::Gateway* Gateways::Best(Time now, Duration time_left, const Rhythm& rhythm, Filter eligible,
                                  bool needs_hosts) {
  Gateway* best = nullptr;
  std::tuple<bool, bool, Duration> best_rank;
  const bool any_sound = std::ranges::any_of(all_, [&](const auto& gateway) {
    return gateway->usable() && !gateway->Ejected(now) && !gateway->Doubtful(now, rhythm);
  });
  const bool any_will_do = !needs_hosts && std::ranges::none_of(all_, &Gateway::usable);
  for (const auto& gateway : all_) {
    const bool takes =
        (gateway->serving || gateway->opening || any_will_do) && gateway->heard() && !gateway->retired;
    if (!takes || gateway->way() >= time_left || !eligible(*gateway)) continue;
    // Chance spreads the work of a gateway that has failed over those that are as good.
    const Duration extra = FromMillis(Millis(rhythm.pulse) * random_.Uniform() / 2) +
                           FromMillis(2 * Millis(rhythm.patience) * Coldness(now, *gateway));
    // A way that leaves a baseline little time is worse than one that is only in doubt.
    const std::tuple rank(any_sound && !gateway->serving, gateway->way() + rhythm.pulse > time_left,
                          gateway->Score(now, rhythm) + extra);
    if (best != nullptr && rank >= best_rank) continue;
    best = gateway.get();
    best_rank = rank;
  }
  return best;
}

}  // namespace tariff
