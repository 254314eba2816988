#pragma once

#include <optional>
#include <vector>

#include "fennel/hardware.h"
#include "tariff/host/lanes.h"

namespace fennel {

// Lanes without threads or a clock. A batch is really scored at once, and then holds its lane for the time
// that the hardware would have taken. A planned batch is scored when the lane is next looked at.
// The batches' rankings must come from a fennel::Ranker.
class EmulatedLanes final : public tariff::Lanes, public tariff::PlannedLane {
 public:
  struct Finished {
    int lane = 0;
    tariff::BatchResult result;
  };

  explicit EmulatedLanes(const Hardware& hardware) : hardware_(hardware), runs_(hardware.lanes) {}

  int count() const override { return hardware_.lanes; }
  bool interruptible() const override { return true; }
  void Run(tariff::Time now, int lane, tariff::Batch batch) override;
  void Interrupt(tariff::Time now, int lane) override;
  tariff::PlannedLane* planned() override { return count() == 1 ? this : nullptr; }

  void Plan(tariff::Time now, std::span<const tariff::PlannedBatch> plan, tariff::Time recall_at) override;
  std::optional<tariff::Time> Recall(tariff::Time now, std::vector<tariff::BatchResult>& passed) override;
  int Shorten(tariff::Time now) override;

  // Multiplies every speed, from the next batch on.
  void SetSpeedFactor(double factor) { speed_factor_ = factor; }

  // When the first busy lane runs out of work, or kNever.
  tariff::Time NextFinish() const;
  // Frees that lane, if its time has come.
  std::optional<Finished> TakeFinished(tariff::Time now);

 private:
  struct LaneRun {
    tariff::Time ends = tariff::kNever;  // kNever while idle
    double item_us = 0;
    tariff::BatchResult result;
    // It scores all the items that it was given.
    bool whole = false;

    // Ends the run after as many whole items as `items` holds, though after one at least.
    void StopAfter(double items);
  };

  struct Waiting {
    tariff::PlannedBatch planned;
    LaneRun run;
  };

  LaneRun Schedule(tariff::Time start, const tariff::Batch& batch) const;
  static LaneRun Score(const tariff::Batch& batch, LaneRun run);
  // Does the part of the plan whose time has come.
  void FollowPlan(tariff::Time now);

  Hardware hardware_;
  double speed_factor_ = 1;
  std::vector<LaneRun> runs_;
  std::vector<Waiting> plan_;
  tariff::Time recall_at_;
  std::vector<tariff::BatchResult> passed_;
};

}  // namespace fennel
