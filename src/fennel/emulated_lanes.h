#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "fennel/hardware.h"
#include "fennel/lane_times.h"
#include "fennel/ranker.h"
#include "tariff/host/lanes.h"

namespace fennel {

// Lanes without threads or a clock. A call is really scored at once, and then holds its lane for the time
// that the hardware would have taken. The batches' rankings must come from a fennel::Ranker. A call fails
// if it holds too many items, mixes products or scorers, or needs a scorer that the hardware lacks.
class EmulatedLanes final : public tariff::Lanes {
 public:
  struct Finished {
    int lane = 0;
    // It lasts until the lane has been given two more calls.
    const tariff::CallResult& result;
  };

  explicit EmulatedLanes(const Hardware& hardware)
      : hardware_(hardware),
        cache_(hardware.cache),
        runs_(hardware.lanes),
        ends_(hardware.lanes),
        quiet_(hardware.lanes),
        interruptible_(hardware.call_us == 0 && hardware.batch_items == 0) {
    // Rankings know their product, and a simulation has tens of thousands of these.
    hardware_.products.clear();
  }

  int count() const override { return hardware_.lanes; }
  bool interruptible() const override { return interruptible_; }
  int batch_items() const override { return hardware_.batch_items; }
  void Run(tariff::Time now, int lane, tariff::Call call) override;
  void Interrupt(tariff::Time now, int lane) override;
  void ExpectQuiet(int lane, tariff::Duration after) override {
    if (!runs_[lane].failed) quiet_[lane] = std::min(quiet_[lane], after);
    quiet_until_.reset();
  }

  // Multiplies every speed, from the next call on.
  void SetSpeedFactor(double factor) { speed_factor_ = factor; }

  // A ranker may tell its own host whom it remembers.
  const UserCache& cache() const { return cache_; }

  // When the first call ends, and when the host first expects something to send. Both are kNever if all lanes
  // are idle.
  tariff::Time NextFinish() const { return ends_.earliest(); }
  tariff::Time QuietUntil() const;
  // Frees the lane whose call ends first, if its time has come.
  std::optional<Finished> TakeFinished(tariff::Time now);

 private:
  struct LaneRun {
    tariff::CallResult& result() { return results[turn]; }

    // Of its last batch.
    double item_us = 0;
    // Of its first batch.
    bool failed = false;
    // Calls take turns, since a host gives a lane its next call before it lets go of the last result.
    std::array<tariff::CallResult, 2> results{};
    size_t turn = 0;
    // The batches that the cache is to hear of when the call ends.
    struct Cached {
      size_t batch;
      std::shared_ptr<Ranking> ranking;
      ScorerId scorer;
    };
    std::vector<Cached> cached{};
  };

  static constexpr tariff::Duration kUnknown = tariff::Duration::max();

  void OnEndsAt(int lane, tariff::Time ends);
  bool MayShare(const tariff::Call& call, int items) const;

  Hardware hardware_;
  UserCache cache_;
  double speed_factor_ = 1;
  std::vector<LaneRun> runs_;
  // By lane: when its call ends, or kNever while it is idle; and for how long after that the host expects
  // nothing to send, or kUnknown.
  LaneTimes ends_;
  std::vector<tariff::Duration> quiet_;
  bool interruptible_;
  mutable std::optional<tariff::Time> quiet_until_;
};

}  // namespace fennel
