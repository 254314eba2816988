#pragma once

#include <filesystem>
#include <ostream>

#include "lab/real/launch.h"

namespace tariff::lab {

struct RunOptions {
  std::filesystem::path out;
  // Its folder is `out`/fleet unless set.
  FleetOptions fleet;
  // See PairRouters.
  bool routers = false;
  // From the first process's start to the last one's `ready`.
  Duration start_limit = std::chrono::seconds(120);

  // Empty for a run in a sandbox on this machine. Otherwise every machine is given the same list,
  // certificates and start, and its own index.
  std::vector<Machine> machines;
  int machine = 0;
  int first_port = kFirstPort;
  std::chrono::system_clock::time_point start;
};

// Plays a scenario on real processes, and writes the run's files. Judging them is the checker's job: this
// fails only if the run could not be carried out, or a process ended by itself. The caller must have no
// other thread.
absl::Status RunScenario(const Scenario& scenario, const RunOptions& options, std::ostream& progress);

}  // namespace tariff::lab
