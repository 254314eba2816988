#pragma once

#include <memory>
#include <mutex>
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

  bool interruptible() const override { return !costly_; }
  int batch_items() const override { return batch_items_; }
  void Run(Time now, int lane, Call call) override;
  void Interrupt(Time now, int lane) override;
  // A thread cannot be stopped, so its lane gets another. One that uses a processor is spending its lane's
  // time, and keeps it.
  void FreeStuck(Time now, Duration patience) override;

 private:
  class Worker;

  std::shared_ptr<Worker> Launch(int lane);

  const Duration chunk_;
  const std::shared_ptr<Ranker> ranker_;
  const std::shared_ptr<PauseClock> pauses_ = std::make_shared<PauseClock>();
  const int batch_items_;
  const bool costly_;
  // Guards the two lists. Only the loop changes the first.
  std::mutex mutex_;
  std::vector<std::shared_ptr<Worker>> workers_;
  // Those that were replaced, until their calls return.
  std::vector<std::shared_ptr<Worker>> stuck_;
};

}  // namespace tariff
