#include "lab/real/usage.h"

#include <unistd.h>

#include <fstream>
#include <numeric>
#include <sstream>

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

// Ticks of the cores that this process may use: those that a hypervisor kept for itself, and all.
std::pair<int64_t, int64_t> ReadTicks(const cpu_set_t& cores) {
  constexpr int kStealColumn = 7;  // the later ones count ticks again
  std::pair<int64_t, int64_t> sum;
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream columns(line.substr(3));
    int core = 0;
    if (line[3] == ' ' || !(columns >> core) || !CPU_ISSET(core, &cores)) continue;
    int64_t ticks = 0;
    for (int column = 0; column <= kStealColumn && columns >> ticks; ++column) sum.second += ticks;
    sum.first += ticks;
  }
  return sum;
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
      samples_(folder / "usage.csv", "at_us,role,processes,cpu_us,private_kb,largest_kb") {
  sched_getaffinity(0, sizeof cores_, &cores_);
}

void Usage::Watch(std::string role, const Process& helper) {
  clockid_t clock{};
  if (clock_getcpuclockid(helper.pid(), &clock) == 0) helpers_.emplace_back(std::move(role), clock);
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
  for (const auto& [name, clock] : helpers_) CountCpu(clock, roles_[name], readings);
  for (const NodeId node : fleet_.nodes()) {
    if (clockid_t clock{};
        fleet_.ranker_pid(node) != 0 && clock_getcpuclockid(fleet_.ranker_pid(node), &clock) == 0) {
      CountCpu(clock, roles_["ranker"], readings);
    }
    if (fleet_.pid(node) == 0) continue;
    const Node::Kind kind = fleet_.launch().layout.nodes[node].kind;
    Role& role =
        roles_[std::string(fleet_.launch().placement.sites[node].partner ? "router" : KindName(kind))];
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
  const auto [stolen, all] = ReadTicks(cores_);
  if (readings_ && all > ticks_.second) {
    const double share =
        static_cast<double>(stolen - ticks_.first) / static_cast<double>(all - ticks_.second);
    stolen_.push_back(share);
  }
  ticks_ = {stolen, all};
  readings_ = std::move(readings);
  for (const auto& [name, role] : roles_) {
    samples_.Write(fmt::format("{},{},{},{},{},{}\n", at.count(), name, role.processes, role.cpu.count(),
                               role.private_kb, role.largest_kb));
  }
}

Duration Usage::OfRequestPath() const {
  Duration used{};
  for (const char* name : {"gateway", "matcher", "router", "host"}) {
    if (const auto role = roles_.find(name); role != roles_.end()) used += role->second.cpu;
  }
  return used;
}

std::string Usage::Stolen() const {
  if (stolen_.empty()) return "not measured";
  const double mean = std::reduce(stolen_.begin(), stolen_.end()) / static_cast<double>(stolen_.size());
  return fmt::format("{:.1f}% of {} cores, and {:.1f}% in the worst second", 100 * mean, CPU_COUNT(&cores_),
                     100 * std::ranges::max(stolen_));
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
