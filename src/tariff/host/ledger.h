#pragma once

#include <cstdint>
#include <span>

#include "tariff/economy/units.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// A host's account of what it did, from which its promises can be checked.
class Ledger {
 public:
  struct Grant {
    uint64_t request_id = 0;
    Time start;
    Duration duration{};
    bool optional = false;
  };
  // A baseline that the host would not run. `needed` is its cost plus that of the baselines due before it,
  // and `available` the lane time that the hard limit (or, for NO_TIME, the clock) leaves in `time_left`.
  // All three are 0 if it was not refused for lack of room.
  struct Refusal {
    uint64_t request_id = 0;
    v1::Refusal::Reason reason = v1::Refusal::REASON_UNSPECIFIED;
    Duration time_left{};
    Compute needed;
    Compute available;
  };
  // One step of a solved knapsack. A job's steps stand in order, and each needs those before it.
  struct Step {
    enum class Fate { kKept, kBelowPrice, kNoRoom };
    int job = 0;  // an index into `rooms`
    Worth worth;
    Compute cost;
    Fate fate = Fate::kKept;
  };

  virtual ~Ledger() = default;

  // Before the answer that the work belongs to is sent.
  virtual void OnGrant(const Grant& grant) = 0;
  // The host began to serve under this version and allowance, a share of its lane time. A host that hears of
  // a fall only after its lease has ended first adds an entry for when that was, under its old version.
  // A fall below the rest of a call that cannot be stopped takes two entries.
  virtual void OnVersion(Time now, Version version, double allowance) = 0;
  virtual void OnRefusal(Time now, const Refusal& refusal) = 0;
  // A solution that cut a step bought earlier. Jobs are in deadline order, and the kept steps of jobs 0
  // to j must fit in rooms[j].
  virtual void OnCut(Time now, std::span<const Compute> rooms, std::span<const Step> steps) = 0;
  // False if OnCut would drop its record, so that the host need not work out every step.
  virtual bool WantsCut(Time /*now*/) const { return true; }
};

}  // namespace tariff
