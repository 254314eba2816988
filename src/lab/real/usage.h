#pragma once

#include <sched.h>

#include <ctime>
#include <filesystem>
#include <map>
#include <string>

#include "lab/real/fleet.h"
#include "lab/run_files.h"

namespace tariff::lab {

// Zero if the clock's owner has gone.
Duration CpuTime(clockid_t clock);

// Each role's processor time and memory on this machine: usage.csv over time, and costs.csv in all.
class Usage {
 public:
  Usage(const Fleet& fleet, const std::filesystem::path& folder);

  // Counts one of the lab's own processes as a role. It must outlive the last sample.
  void Watch(std::string role, const Process& helper);
  // The first sample sets the origin.
  void Sample(Duration at);
  // Of gateways, matchers and hosts, up to the latest sample.
  Duration OfRequestPath() const;
  // The time that a hypervisor kept from this machine, as text.
  std::string Stolen() const;
  // `scoring` is taken out of the hosts' time. Returns the costs as a line of text.
  absl::StatusOr<std::string> Close(uint64_t requests, Duration scoring);

 private:
  struct Role {
    Duration cpu{};
    int processes = 0;
    int64_t private_kb = 0;
    int64_t largest_kb = 0;
  };

  void CountCpu(clockid_t clock, Role& role, std::map<clockid_t, Duration>& readings) const;

  const Fleet& fleet_;
  std::filesystem::path folder_;
  CsvWriter samples_;
  std::vector<std::pair<std::string, clockid_t>> helpers_;
  std::map<std::string, Role> roles_;
  std::optional<std::map<clockid_t, Duration>> readings_;
  cpu_set_t cores_{};
  std::pair<int64_t, int64_t> ticks_;  // stolen, and all
  std::vector<double> stolen_;         // a share for each sample
};

}  // namespace tariff::lab
