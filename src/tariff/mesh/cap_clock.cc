#include "tariff/mesh/cap_clock.h"

#include <algorithm>

#include "tariff/policy/cap_times.h"

namespace tariff {
namespace {

// Beyond any cap's start, and still a Duration.
constexpr int64_t kLatestMs = int64_t{1} << 50;

double SilentLanes(const wire::Absence& absence) {
  double lanes = 0;
  for (const wire::Absence::Region& region : absence.regions()) lanes += region.silent_lanes();
  return lanes;
}

}  // namespace

// Once it knows the time, it listens only to those above it, so that no old word goes round.
void CapClock::Listen(Time now) {
  listened_at_ = now;
  const bool host = mesh_.self().kind() == wire::Hello::HOST;
  int64_t latest_ms = 0;
  for (const Peer* peer : epoch_ && !host ? mesh_.coordinators() : mesh_.peers()) {
    if (!peer->IsFresh(now) || peer->beat.fleet_ms() <= 0) continue;
    const auto& lanes = peer->beat.working_lanes();
    if (latest_ms == 0) lanes_.clear();
    if (latest_ms == 0 || SilentLanes(peer->beat.absence()) > SilentLanes(absence_))
      absence_ = peer->beat.absence();
    lanes_.resize(std::max<size_t>(lanes_.size(), lanes.size()));
    for (int index = 0; index < lanes.size(); ++index) lanes_[index] = std::max(lanes_[index], lanes[index]);
    const int64_t since_ms = (now - peer->heard_at) / std::chrono::milliseconds(1);
    latest_ms = std::max(latest_ms, std::min(peer->beat.fleet_ms(), kLatestMs) + since_ms);
  }
  if (latest_ms > 0) epoch_ = now - std::chrono::milliseconds(latest_ms);
}

int64_t CapClock::FleetMs(Time now) {
  if (!mesh_.snapshot() || !HasWaitingCap(mesh_.snapshot()->policy())) {
    epoch_.reset();
    lanes_.clear();
    absence_.Clear();
    return 0;
  }
  if (now >= listened_at_ + kBeatPeriod / 4) Listen(now);
  return epoch_ ? (now - *epoch_) / std::chrono::milliseconds(1) : 0;
}

LaneTotals CapClock::WorkingLanes() const {
  LaneTotals lanes = CountedLanes(mesh_.snapshot()->state());
  if (lanes_.size() != lanes.regions.size() + 1) return lanes;
  for (size_t region = 0; region < lanes.regions.size(); ++region)
    lanes.regions[region] = std::max<double>(lanes.regions[region], lanes_[region]);
  lanes.fleet = std::max<double>(lanes.fleet, lanes_.back());
  return lanes;
}

void CapClock::FillBeat(Time now, const Peer& to, wire::Beat& beat) {
  const int64_t fleet_ms = FleetMs(now);
  if (to.Is(wire::Hello::COORDINATOR)) return;
  beat.set_fleet_ms(fleet_ms);
  beat.mutable_working_lanes()->Assign(lanes_.begin(), lanes_.end());
  if (!absence_.regions().empty()) *beat.mutable_absence() = absence_;
}

}  // namespace tariff
