#pragma once

#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "tariff/client/retry_budget.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/link_clock.h"
#include "tariff/mesh/role.h"
#include "tariff/mesh/silence.h"

namespace tariff {

// The gateways that a client has links to, and which of them a request should go to.
class Gateways {
 public:
  struct Gateway {
    LinkId link{};
    size_t region = 0;
    Watchdog watchdog;
    RoundTrip round_trip;
    // From it to the nearest cell that serves it.
    Duration onward{};
    float stated_lag_ms = 0;
    // The last lag that it stated of those that count, and when.
    float past_lag_ms = 0;
    Time lagged_at = kLongAgo;
    LinkClock clock;
    Lateness lateness;
    Time heard_at;
    bool serving = false;
    RetryBudget retries;

    bool usable() const { return serving && round_trip.known() && !watchdog.suspect(); }
    // To a host and back.
    Duration way() const { return round_trip.get() + onward; }
    float LagMs(Time now) const { return stated_lag_ms + Millis(clock.Standing(now)); }
    // A mean dips between stalls. A request that a single stall would lose does not rely on that.
    float FearedLagMs(Time now) const;
    void OnLag(Time now, float lag_ms, const Rhythm& rhythm);
  };
  // What is left to try for a request that was sent to some region.
  struct Others {
    // Another of the region's gateways is usable.
    bool sibling = false;
    // The shortest way through another region.
    Duration elsewhere = Duration::max();
  };

  Gateways(size_t regions, uint64_t seed) : others_(regions), turn_(seed), random_(seed) {}

  // The reference holds until Remove.
  Gateway& Add(LinkId link, size_t region);
  void Remove(LinkId link);
  Gateway* Find(LinkId link) const {
    const auto found = by_link_.find(link);
    return found == by_link_.end() ? nullptr : found->second;
  }
  const std::vector<std::unique_ptr<Gateway>>& all() const { return all_; }

  using Filter = absl::FunctionRef<bool(const Gateway&)>;
  // Takes turns among the nearest that are `eligible` and whose way is shorter than `time_left`. One that
  // lags passes some of its turns to a prompter one, abroad if need be. May be null.
  Gateway* Choose(Time now, Duration time_left, bool retry, const Rhythm& rhythm, Filter eligible);
  // As of the last Survey.
  const Others& OthersFor(const Gateway& gateway) const { return others_[gateway.region]; }
  void Survey();

 private:
  Gateway* Nearest(Time now, Duration time_left, bool retry, const Rhythm& rhythm, Filter eligible);

  std::vector<std::unique_ptr<Gateway>> all_;
  absl::flat_hash_map<LinkId, Gateway*> by_link_;
  std::vector<Others> others_;  // by region
  std::vector<std::pair<Duration, Gateway*>> candidates_;
  uint64_t turn_;
  Random random_;
};

}  // namespace tariff
