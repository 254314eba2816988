#include "lab/real/usage.h"

#include <pthread.h>
#include <unistd.h>

#include <fstream>

#include "fmt/format.h"
#include "lab/real/try.h"

namespace tariff::lab {
namespace {

// What is resident and backed by no file.
int64_t PrivateKb(pid_t pid) {
  int64_t size = 0;
  int64_t resident = 0;
  int64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> size >> resident >> shared;
  return (resident - shared) * getpagesize() / 1024;
}

// A guard's child is its etcd.
std::vector<pid_t> WithChildren(pid_t pid) {
  std::vector<pid_t> pids = {pid};
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", pid));
  for (pid_t child = 0; children >> child;) pids.push_back(child);
  return pids;
}

}  // namespace

Duration CpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

Usage::Usage(const Fleet& fleet, const std::filesystem::path& folder)
    : fleet_(fleet),
      folder_(folder),
      samples_(folder / "usage.csv", "at_us,role,processes,cpu_us,private_kb,largest_kb") {}

void Usage::Watch(std::string role, pthread_t thread) {
  clockid_t clock{};
  if (pthread_getcpuclockid(thread, &clock) == 0) threads_.emplace_back(std::move(role), clock);
}

void Usage::CountCpu(clockid_t clock, Role& role, std::map<clockid_t, Duration>& readings) const {
  const Duration used = readings[clock] = CpuTime(clock);
  if (!readings_) return;
  const auto last = readings_->find(clock);
  role.cpu += last == readings_->end() ? used : std::max(used - last->second, Duration::zero());
}

void Usage::Sample(Duration at) {
  std::map<clockid_t, Duration> readings;
  for (auto& [name, role] : roles_) role = {.cpu = role.cpu};
  for (const auto& [name, clock] : threads_) CountCpu(clock, roles_[name], readings);
  for (const NodeId node : fleet_.nodes()) {
    if (clockid_t clock{};
        fleet_.ranker_pid(node) != 0 && clock_getcpuclockid(fleet_.ranker_pid(node), &clock) == 0) {
      CountCpu(clock, roles_["ranker"], readings);
    }
    if (fleet_.pid(node) == 0) continue;
    const Node::Kind kind = fleet_.launch().layout.nodes[node].kind;
    Role& role = roles_[std::string(KindName(kind))];
    int64_t kb = 0;
    for (const pid_t pid :
         kind == Node::Kind::kStore ? WithChildren(fleet_.pid(node)) : std::vector{fleet_.pid(node)}) {
      if (clockid_t clock{}; clock_getcpuclockid(pid, &clock) == 0) CountCpu(clock, role, readings);
      kb += PrivateKb(pid);
    }
    ++role.processes;
    role.private_kb += kb;
    role.largest_kb = std::max(role.largest_kb, kb);
  }
  readings_ = std::move(readings);
  for (const auto& [name, role] : roles_) {
    samples_.Write(fmt::format("{},{},{},{},{},{}\n", at.count(), name, role.processes, role.cpu.count(),
                               role.private_kb, role.largest_kb));
  }
}

absl::StatusOr<std::string> Usage::Close(uint64_t requests, Duration scoring) {
  roles_["scoring"].cpu = scoring;
  roles_["host"].cpu -= scoring;
  CsvWriter costs(folder_ / "costs.csv", "role,cpu_us,requests,us_per_request");
  std::vector<std::string> parts;
  for (const auto& [name, role] : roles_) {
    const double each =
        static_cast<double>(role.cpu.count()) / static_cast<double>(std::max<uint64_t>(requests, 1));
    costs.Write(fmt::format("{},{},{},{:.1f}\n", name, role.cpu.count(), requests, each));
    parts.push_back(fmt::format("{} {:.0f}", name, each));
  }
  LAB_TRY(samples_.Close());
  LAB_TRY(costs.Close());
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace tariff::lab
