#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/outcomes.h"
#include "lab/real/launch.h"
#include "lab/real/stall_meter.h"
#include "lab/run_files.h"
#include "tariff/node/client.h"

namespace tariff::lab {

// A thread that sends one share of a region's traffic through the client library. It is open loop: each
// request goes when it is due, whatever became of the others.
class Load {
 public:
  // Connects. `launch` outlives it.
  static absl::StatusOr<std::unique_ptr<Load>> Make(const Launch& launch, const LoadShare& share);
  ~Load() { Stop(); }

  bool Serving() const { return serving_; }
  // `zero` is the scenario's start.
  void Begin(Time zero);
  // Sends no more.
  void Quiet();
  // Requests that are still open then count as lost.
  void Stop();
  // The rows finished since the last call. For any thread.
  std::vector<RecordRow> TakeRows();
  pthread_t thread() { return thread_.native_handle(); }

 private:
  Load(const Scenario& scenario, const LoadShare& share);
  void OnTimer(Time now);
  void Send(const Request& request);
  void Finish(uint64_t serial, Time now, v1::RankResponse response);
  void WatchForStall(Time now);

  const Scenario& scenario_;
  Traffic traffic_;
  OutcomeReporter outcomes_{scenario_};
  std::optional<Request> next_;
  Time zero_ = kNever;
  Time due_ = Now();
  Time watched_ = kLongAgo;
  StallMeter stalls_;
  std::deque<std::optional<Request>> open_;
  uint64_t first_open_ = 0;  // the serial number of the front
  std::mutex mutex_;
  std::vector<RecordRow> rows_;
  std::atomic<bool> serving_ = false;

  Loop loop_;
  Timer timer_;
  std::unique_ptr<LoopClient> client_;
  std::thread thread_;
};

// This machine's shares of the traffic, once each has a gateway that serves.
absl::StatusOr<std::vector<std::unique_ptr<Load>>> ConnectLoads(const Launch& launch, Time deadline,
                                                                Interrupts& interrupts);

}  // namespace tariff::lab
