#pragma once

#include <memory>
#include <vector>

#include "tariff/node/host/lane_stopwatch.h"
#include "tariff/node/host/real_lanes.h"

namespace tariff {

// A thread for each lane. Unless calls are costly it scores in chunks, sized from the pace so far, and looks
// at the limit and for an interrupt between them. Each reports from its own thread.
class ThreadLanes final : public RealLanes {
 public:
  // A chunk aims to take `chunk`, and has one item at least.
  ThreadLanes(int count, Duration chunk, const std::shared_ptr<Ranker>& ranker);
  // Waits only briefly. A thread that is stuck in the ranker is left behind, and keeps the ranker alive.
  ~ThreadLanes() override;

  // Returns once every lane is back from Ranker::WarmUp. It may be called once.
  absl::Status AwaitWarm();

  bool interruptible() const override { return !costly_; }
  int batch_items() const override { return batch_items_; }
  Time InRankerSince() const override;
  void Run(Time now, int lane, Call call) override;
  void Interrupt(Time now, int lane) override;

 private:
  class Worker;

  void Close();

  const int batch_items_;
  const bool costly_;
  std::vector<std::shared_ptr<Worker>> workers_;
};

}  // namespace tariff
