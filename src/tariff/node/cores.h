#pragma once

#include <filesystem>
#include <span>

namespace tariff {

// How many cores this thread may use: those of its affinity, within the quotas of its control group (version
// 2) and those above. `root` is where /proc and /sys are.
int AllowedCores(const std::filesystem::path& root = "/");

// What a thread did lately, as shares of the time.
struct ThreadLoad {
  double ran = 0;
  // For a core.
  double waited = 0;
};

// Past this share of a core, a thread's queues begin to show in the slowest answers.
inline constexpr double kBusyThread = 0.6;

// How many threads a process should have, given those that it has and no limit on cores.
int WantedThreads(std::span<const ThreadLoad> threads);

}  // namespace tariff
