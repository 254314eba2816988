#pragma once

#include <memory>
#include <vector>

#include "tariff/node/host/clocked_lanes.h"

namespace tariff {

// The processor time that the calling thread has used.
std::chrono::nanoseconds ThreadCpuTime();

// A thread for each lane. It scores a batch in chunks, sized from the pace so far, and looks at the limit and
// for an interrupt between them.
class ThreadLanes final : public ClockedLanes, public PlannedLane {
 public:
  // A chunk aims to take `chunk`, and has one item at least.
  ThreadLanes(Loop& loop, int count, Duration chunk, const std::shared_ptr<Ranker>& ranker);
  // Waits only briefly. A thread that is stuck in the ranker is left behind, and keeps the ranker alive.
  ~ThreadLanes() override;

  bool interruptible() const override { return true; }
  void Run(Time now, int lane, Batch batch) override;
  void Interrupt(Time now, int lane) override;
  PlannedLane* planned() override { return count() == 1 ? this : nullptr; }

  void Plan(Time now, std::span<const PlannedBatch> plan, Time recall_at) override;
  std::optional<Time> Recall(Time now, std::vector<BatchResult>& passed) override;
  int Shorten(Time now) override;

 private:
  class Worker;
  struct Outcome;

  BatchResult ResultOf(Time now, const Outcome& outcome);
  void Deliver(Time now, int lane, const Outcome& outcome);

  std::vector<std::shared_ptr<Worker>> workers_;
};

}  // namespace tariff
