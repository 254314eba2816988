#include "lab/real/pressure.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <condition_variable>
#include <set>

#include "fmt/format.h"
#include "tariff/net/loop.h"

namespace tariff::lab {
namespace {

// A thread or process that ends meanwhile needs no cores.
void Confine(pid_t pid, const cpu_set_t& cores) {
  std::error_code error;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    sched_setaffinity(std::stoi(task.path().filename()), sizeof cores, &cores);
  }
}

// False if it is stopped first.
bool SleepUntil(const std::stop_token& stop, Time time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

Pressure::Pressure(Fleet& fleet, const Faults& faults, Time zero)
    : fleet_(fleet), faults_(faults), zero_(zero) {
  sched_getaffinity(0, sizeof allowed_, &allowed_);
}

void Pressure::Follow(const Moment& moment, const std::vector<Action>& actions) {
  if (fleet_.nodes().empty()) return;
  // Also after other events, since a process that has just started has the lab's cores.
  const std::optional<double> cores = faults_.Cores(fleet_.nodes().front());
  if (std::exchange(squeezed_, cores.has_value()) || cores) ShareCores(cores);

  std::vector<NodeId> victims;
  for (const Action& action : actions) {
    if (action.kind == Action::Kind::kStall && fleet_.launch().placement.IsHere(action.node))
      victims.push_back(action.node);
  }
  if (victims.empty()) return;
  Staller& staller = stallers_.emplace_back();
  staller.event = moment.event;
  staller.victims = victims.size();
  staller.thread =
      std::jthread([this, victims, stalls = faults_.StallsOf(moment.event, victims.front()),
                    &staller](const std::stop_token& stop) { Stall(stop, victims, stalls, staller); });
}

void Pressure::Stall(const std::stop_token& stop, const std::vector<NodeId>& victims, Stalls stalls,
                     Staller& tally) {
  prctl(PR_SET_NAME, "stalls");
  for (; stalls.from() != Stalls::kNone && SleepUntil(stop, zero_ + stalls.from()); stalls.Next()) {
    const Time from = Now();
    fleet_.Stall(victims, true);
    SleepUntil(stop, zero_ + stalls.until());
    tally.stalled += Now() - from;
    ++tally.stalls;
    fleet_.Stall(victims, false);
  }
}

// Gateways, matchers and hosts get the first cores. The control plane and the lab, with its callers, keep the
// rest.
void Pressure::ShareCores(std::optional<double> cores) {
  cpu_set_t few = allowed_;
  cpu_set_t rest = allowed_;
  if (cores && std::ceil(*cores) < CPU_COUNT(&allowed_)) {
    CPU_ZERO(&few);
    for (int core = 0; CPU_COUNT(&few) < *cores; ++core) {
      if (CPU_ISSET(core, &allowed_)) CPU_SET(core, &few);
    }
    CPU_XOR(&rest, &allowed_, &few);
  }
  std::set<pid_t> squeezed;
  for (const NodeId id : fleet_.nodes()) {
    if (!fleet_.launch().layout.nodes[id].IsControlOrStore()) squeezed.insert(fleet_.pid(id));
  }
  Confine(getpid(), rest);
  for (const pid_t child : WithChildren(getpid())) {
    if (child == getpid()) continue;
    for (const pid_t pid : WithChildren(child)) Confine(pid, squeezed.contains(child) ? few : rest);
  }
}

std::string Pressure::Finish() {
  const Scenario& scenario = fleet_.launch().scenario;
  std::string lines;
  for (Staller& staller : stallers_) {
    staller.thread = {};
    const Event& event = scenario.events[staller.event];
    lines += fmt::format(
        "Event {} stopped {} processes {} times, for {:.1f}% of its time\n", staller.event, staller.victims,
        staller.stalls,
        100 * Seconds(staller.stalled) / Seconds(std::min(event.end, scenario.duration) - event.at));
  }
  return lines;
}

}  // namespace tariff::lab
