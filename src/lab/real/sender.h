#pragma once

#include <array>
#include <atomic>

#include "lab/real/launch.h"
#include "lab/run_files.h"

namespace tariff::lab {

// The memory that the lab and a sender's process share.
struct SenderDesk {
  // The lab writes these. `zero` is the scenario's start.
  std::atomic<Time> zero = kNever;
  std::atomic<bool> quiet = false;
  std::atomic<bool> stop = false;
  std::atomic<size_t> rows_taken = 0;

  // The sender writes these.
  std::atomic<bool> serving = false;
  std::atomic<bool> finished = false;
  std::atomic<size_t> rows_given = 0;
  std::array<RecordRow, 1 << 14> rows{};
  // Why it could not start. Read it only after the process has ended.
  std::array<char, 512> failure{};
};

// Sends one share of a region's traffic through the client library, until it is told to stop. It is open
// loop: each request goes when it is due, whatever became of the others.
void RunSender(const Launch& launch, const LoadShare& share, SenderDesk& desk);

}  // namespace tariff::lab
