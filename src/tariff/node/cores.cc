#include "tariff/node/cores.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>

namespace tariff {
namespace {

// A full thread hides how much more is asked of it, so the step is then twice as large.
constexpr double kFull = 0.9;
// Threads that wait this long for each second that they run have no idle core to gain.
constexpr double kScarceCores = 0.25;

}  // namespace

int AllowedCores(const std::filesystem::path& root) {
  cpu_set_t affinity;
  int64_t cores = sched_getaffinity(0, sizeof affinity, &affinity) == 0 ? CPU_COUNT(&affinity) : CPU_SETSIZE;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(4);; group = group.parent_path()) {
      int64_t quota = 0;
      int64_t period = 0;
      if (std::ifstream(root / "sys/fs/cgroup" / group / "cpu.max") >> quota >> period && period > 0)
        cores = std::clamp<int64_t>(quota / period, 1, cores);
      if (group.empty()) break;
    }
  }
  return static_cast<int>(cores);
}

int WantedThreads(std::span<const ThreadLoad> threads) {
  const auto count = static_cast<int>(threads.size());
  ThreadLoad mean;
  for (const ThreadLoad& thread : threads) {
    mean.ran += thread.ran / count;
    mean.waited += thread.waited / count;
  }
  // Where most threads idle, the load is that of a few connections, and more would idle too.
  const bool busy =
      std::ranges::max(threads, {}, &ThreadLoad::ran).ran > kBusyThread && mean.ran > kBusyThread / 2;
  if (!busy || mean.waited > kScarceCores * mean.ran) return count;
  return count * (mean.ran > kFull ? 4 : 2);
}

}  // namespace tariff
