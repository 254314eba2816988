#pragma once

#include <optional>
#include <vector>

#include "fennel/hardware.h"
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
    tariff::CallResult result;
  };

  explicit EmulatedLanes(const Hardware& hardware)
      : hardware_(hardware),
        cache_(hardware.cache),
        runs_(hardware.lanes),
        ends_(hardware.lanes, tariff::kNever) {
    // Rankings know their product, and a simulation has tens of thousands of these.
    hardware_.products.clear();
  }

  int count() const override { return hardware_.lanes; }
  bool interruptible() const override { return hardware_.call_us == 0 && hardware_.batch_items == 0; }
  int batch_items() const override { return hardware_.batch_items; }
  void Run(tariff::Time now, int lane, tariff::Call call) override;
  void Interrupt(tariff::Time now, int lane) override;
  void ExpectQuiet(int lane, tariff::Duration after) override;

  // Multiplies every speed, from the next call on.
  void SetSpeedFactor(double factor) { speed_factor_ = factor; }

  // A ranker may tell its own host whom it remembers.
  const UserCache& cache() const { return cache_; }

  // When the first call ends, and when the host first expects something to send. Both are kNever if all lanes
  // are idle.
  tariff::Time NextFinish() const { return next_finish_; }
  tariff::Time QuietUntil() const;
  // Frees the lane whose call ends first, if its time has come.
  std::optional<Finished> TakeFinished(tariff::Time now);

 private:
  struct LaneRun {
    std::optional<tariff::Duration> quiet{};
    // Of its last batch.
    double item_us = 0;
    tariff::CallResult result{};
    // The batches that the cache is to hear of when the call ends.
    struct Cached {
      size_t batch;
      std::shared_ptr<Ranking> ranking;
      ScorerId scorer;
    };
    std::vector<Cached> cached{};
  };

  bool MayShare(const tariff::Call& call, int items) const;

  Hardware hardware_;
  UserCache cache_;
  double speed_factor_ = 1;
  std::vector<LaneRun> runs_;
  // By lane, and kNever while it is idle; and the least of them.
  std::vector<tariff::Time> ends_;
  tariff::Time next_finish_ = tariff::kNever;
};

}  // namespace fennel
