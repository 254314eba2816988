#pragma once

#include <memory>
#include <vector>

#include "lab/real/process.h"
#include "lab/real/sender.h"
#include "tariff/net/loop.h"

namespace tariff::lab {

// One sender, in a process of its own as a real caller would be. As threads of the lab, all senders together
// would get the scheduler's weight of one node, and so would be the first to starve.
class Load {
 public:
  // Connects. This process must have no other thread.
  static absl::StatusOr<std::unique_ptr<Load>> Make(const Launch& launch, const LoadShare& share);

  bool Serving() const { return desk_->serving; }
  // `zero` is the scenario's start.
  void Begin(Time zero) { desk_->zero = zero; }
  // Sends no more.
  void Quiet() { desk_->quiet = true; }
  // Requests that are still open then count as lost.
  void Stop();
  // The rows finished since the last call. For one thread at a time.
  std::vector<RecordRow> TakeRows();
  // An error if it has ended without being told to.
  absl::Status CheckAlive();
  const Process& process() const { return process_; }

 private:
  void Collect();

  std::shared_ptr<SenderDesk> desk_;
  Process process_;
  std::vector<RecordRow> rows_;
};

// This machine's shares of the traffic, once each has a gateway that serves.
absl::StatusOr<std::vector<std::unique_ptr<Load>>> ConnectLoads(const Launch& launch, Time deadline,
                                                                Interrupts& interrupts);

}  // namespace tariff::lab
