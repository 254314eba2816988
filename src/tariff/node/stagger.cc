#include "tariff/node/stagger.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>
#include <utility>

#include "absl/strings/numbers.h"
#include "tariff/economy/random.h"
#include "tariff/node/cores.h"
#include "tariff/node/seed.h"

namespace tariff {
namespace {

constexpr Duration kLongestPause = FromMillis(1500);
// Of the time that it ran.
constexpr double kUsualWait = 0.1;
// Starts have refused requests on a machine with a fifth of its processors idle.
constexpr double kReserve = 0.25;
// The kernel counts idle time in hundredths of a second.
constexpr Duration kLook = FromMillis(50);

std::string TextOf(const char* path) { return (std::ostringstream() << std::ifstream(path).rdbuf()).str(); }

}  // namespace

Duration StartPause(std::string_view schedstat, double chance) {
  double ran = 0;
  double waited = 0;
  std::istringstream(std::string(schedstat)) >> ran >> waited;
  return waited > kUsualWait * ran ? FromSeconds(chance * Seconds(kLongestPause)) : Duration{};
}

Duration IdleTime(std::string_view stat, const cpu_set_t& cores) {
  double ticks = 0;
  std::istringstream lines{std::string(stat)};
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    std::string name;
    double busy = 0;
    double idle = 0;
    std::istringstream(line) >> name >> busy >> busy >> busy >> idle;
    if (size_t core = 0; absl::SimpleAtoi(name.substr(3), &core) && CPU_ISSET(core, &cores)) ticks += idle;
  }
  return FromSeconds(ticks / static_cast<double>(sysconf(_SC_CLK_TCK)));
}

Duration PauseServed(Duration span, Duration idle, int cores) {
  return span + std::max(idle - std::chrono::round<Duration>(kReserve * cores * span), Duration::zero());
}

void StaggerStart() {
  Duration left = StartPause(TextOf("/proc/self/schedstat"), Random(SeedOrRandom(0)).Uniform());
  if (left == Duration::zero()) return;
  cpu_set_t cores;
  // Under a quota, an idle processor is not one to spare.
  if (sched_getaffinity(0, sizeof cores, &cores) != 0 || AllowedCores() < CPU_COUNT(&cores)) CPU_ZERO(&cores);
  for (Duration idle = IdleTime(TextOf("/proc/stat"), cores); left > Duration::zero();) {
    std::this_thread::sleep_for(std::min(left, kLook));
    const Duration before = std::exchange(idle, IdleTime(TextOf("/proc/stat"), cores));
    left -= PauseServed(kLook, idle - before, CPU_COUNT(&cores));
  }
}

}  // namespace tariff
