#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "lab/real/process.h"

namespace tariff::lab {

// Holds each packet that netfilter sends to one of `Queues(N)` for the Nth delay. The packets stay in the
// kernel: a worker hears only their numbers, and releases all that are due in a queue with one verdict.
//
// Releasing a packet also delivers it, which on busy cores is more work than one process has a right to. So
// there is a worker for each core, each a process in a session of its own, and each with its own socket
// buffer.
class DelayLine {
 public:
  // The caller must have no other thread.
  static absl::StatusOr<std::unique_ptr<DelayLine>> Start(const std::vector<Duration>& delays);

  // As iptables' `--queue-balance` takes them. It keeps each pair of addresses to one.
  std::string Queues(size_t delay) const;
  // How late the packets so far were released, and how many the kernel dropped for want of buffer space.
  std::string Report() const;
  const std::vector<Process>& workers() const { return workers_; }

  // In memory that the workers share.
  struct Tally {
    std::array<std::atomic<uint64_t>, 4> lateness{};  // under 0.1 ms, 1 ms, 10 ms, and more
    std::atomic<uint64_t> dropped = 0;
  };

 private:
  DelayLine() = default;

  std::shared_ptr<Tally> tally_;
  std::vector<Process> workers_;
};

}  // namespace tariff::lab
