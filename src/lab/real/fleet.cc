#include "lab/real/fleet.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <set>
#include <thread>

#include "absl/strings/numbers.h"
#include "fennel/daemon/conditions.h"
#include "fmt/format.h"
#include "lab/real/try.h"
#include "tariff/disk/files.h"
#include "tariff/net/certificates.h"
#include "tariff/policy/settings.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kPollEvery = 25ms;
constexpr Duration kStopLimit = 10s;
constexpr size_t kQuotedLines = 8;
// Marks a folder as a fleet's, which the next fleet may clear.
constexpr std::string_view kLockFile = "fleet.lock";

std::vector<std::string> Lines(const fs::path& path) {
  std::vector<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

absl::Status CopyDisk(const fs::path& from, const fs::path& to) {
  return RunTool({"cp", "-a", "--sparse=always", "--reflink=auto", "-T", from, to}).status();
}

}  // namespace

Fleet::Fleet(Launch launch)
    : launch_(std::move(launch)),
      processes_(launch_.layout.size()),
      rankers_(processes_.size()),
      paused_(processes_.size()),
      stalls_(processes_.size()) {
  for (NodeId id = 0; id < launch_.layout.size(); ++id) {
    if (About(id).IsProcess() && launch_.placement.IsHere(id) && launch_.ProcessOf(id) == id)
      nodes_.push_back(id);
  }
}

absl::StatusOr<std::unique_ptr<Fleet>> Fleet::Prepare(Launch launch) {
  std::unique_ptr<Fleet> fleet(new Fleet(std::move(launch)));
  try {
    LAB_TRY(fleet->Furnish());
  } catch (const fs::filesystem_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot use {}: {}", error.path1().string(), error.code().message()));
  }
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return fleet;
}

Fleet::~Fleet() {
  for (const Process& process : processes_) process.Signal(SIGKILL);
  processes_.clear();
  std::error_code ignored;
  if (lock_) fs::remove_all(launch_.options.folder / "disks", ignored);
}

absl::Status Fleet::Furnish() {
  FleetOptions& options = launch_.options;
  const fs::path& folder = options.folder = fs::absolute(options.folder);
  fs::create_directories(folder);
  if (!fs::is_empty(folder) && !fs::exists(folder / kLockFile)) {
    return absl::FailedPreconditionError(folder.string() + " holds files that are not a fleet's");
  }
  Descriptor lock(open((folder / kLockFile).c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600));
  if (!lock) return SystemError("write in " + folder.string());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
    return absl::FailedPreconditionError("another fleet is running in " + folder.string());
  lock_ = std::move(lock);
  for (const char* kind : {"logs", "ledgers", "disks", "world"}) {
    fs::remove_all(folder / kind);
    fs::create_directory(folder / kind);
  }
  wire::Policy policy = FirstPolicy(launch_.scenario, launch_.layout);
  if (options.list_cells) ListCells(launch_.scenario, launch_.layout, policy);
  LAB_TRY(WriteFile(launch_.Policy(), FormatPolicy(policy)));
  if (!options.certs.empty()) return absl::OkStatus();
  options.certs = folder / "certs";
  fs::remove_all(options.certs);
  std::set<std::string> ips;
  for (const NodeId member : launch_.layout.Find(Node::Kind::kStore))
    ips.insert(launch_.placement.sites[member].ip);
  return MakeCertificates(options.certs, {.operators = {}, .hosts = {ips.begin(), ips.end()}}).status();
}

absl::Status Fleet::Spawn(NodeId node, bool first) {
  const Descriptor log(open(launch_.Log(node).c_str(), O_CREAT | O_WRONLY | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return SystemError("write " + launch_.Log(node).string());
  std::vector<std::string> command = launch_.Command(node, first);
  // Whoever empties a folder here is the operator, and says so.
  if (!first && About(node).kind == Node::Kind::kCoordinator) command.emplace_back("--accept-loss");
  absl::StatusOr<Process> process =
      Process::Start(command, launch_.placement.sites[node].surroundings, log.get());
  if (!process.ok()) return process.status();
  const std::scoped_lock lock(mutex_);
  processes_[node] = *std::move(process);
  if (!first || About(node).kind != Node::Kind::kHost || launch_.options.grpc_ranker.empty())
    return absl::OkStatus();
  process =
      Process::Start(launch_.RankerCommand(node), launch_.placement.sites[node].surroundings, log.get());
  if (!process.ok()) return process.status();
  rankers_[node] = *std::move(process);
  return absl::OkStatus();
}

absl::Status Fleet::Start(Time deadline, Interrupts& interrupts) {
  for (const NodeId node : nodes_) LAB_TRY(Spawn(node, true));
  // Those that the others depend on come first, so the one that is named is the likely cause.
  for (const NodeId node : nodes_) {
    while (std::ranges::count(Lines(launch_.Log(node)), "ready") == 0) {
      LAB_TRY(CheckAlive());
      if (Now() > deadline) return Failure(node, "was not ready in time");
      LAB_TRY(interrupts.SleepUntil(Now() + kPollEvery));
    }
  }
  return absl::OkStatus();
}

absl::Status Fleet::Failure(NodeId node, std::string_view what) const {
  std::vector<std::string> lines = Lines(launch_.Log(node));
  if (lines.size() > kQuotedLines) lines.erase(lines.begin(), lines.end() - kQuotedLines);
  return absl::InternalError(fmt::format("{} {}. {} ends:\n  {}", About(node).name, what,
                                         launch_.Log(node).string(), fmt::join(lines, "\n  ")));
}

absl::Status Fleet::CheckAlive() {
  for (const NodeId node : nodes_) {
    if (rankers_[node].Poll()) return Failure(node, "lost its ranker");
    const std::scoped_lock lock(mutex_);
    const std::optional<int> status = processes_[node].Poll();
    if (!status) continue;
    if (WIFSIGNALED(*status))
      return Failure(node, fmt::format("died of SIG{}", sigabbrev_np(WTERMSIG(*status))));
    return Failure(node, fmt::format("exited with {}", WEXITSTATUS(*status)));
  }
  return absl::OkStatus();
}

// Each is frozen meanwhile, so the copy is what a crash would have left.
absl::Status Fleet::SaveDisks() {
  for (const NodeId node : nodes_) {
    if (!About(node).HasDisk()) continue;
    processes_[node].Signal(SIGSTOP);
    const absl::Status copied = CopyDisk(launch_.Disk(node), launch_.OldDisk(node));
    processes_[node].Signal(SIGCONT);
    LAB_TRY(copied);
  }
  return absl::OkStatus();
}

absl::Status Fleet::SwapDisk(NodeId node, Event::Disk disk) {
  if (disk == Event::Disk::kKept || !About(node).HasDisk()) return absl::OkStatus();
  std::error_code error;
  fs::remove_all(launch_.Disk(node), error);
  if (error)
    return absl::UnavailableError(
        fmt::format("cannot remove {}: {}", launch_.Disk(node).string(), error.message()));
  return disk == Event::Disk::kOld ? CopyDisk(launch_.OldDisk(node), launch_.Disk(node)) : absl::OkStatus();
}

absl::Status Fleet::Tell(NodeId node, const Faults& faults) {
  fennel::Conditions conditions{.speed_factor = faults.Speed(node), .bias = {}};
  for (int s = 0; s < fennel::kScorerCount; ++s) {
    conditions.bias.gain[s] = faults.Bias(Event::Of::kGain, s);
    conditions.bias.cost[s] = faults.Bias(Event::Of::kCost, s);
  }
  LAB_TRY(fennel::WriteConditions(launch_.World(node), conditions));
  (ranker_pid(node) != 0 ? rankers_ : processes_)[node].Signal(SIGHUP);
  return absl::OkStatus();
}

absl::Status Fleet::Do(const Action& action, const Faults& faults) {
  if (action.kind == Action::Kind::kSetBias) {
    for (const NodeId node : nodes_) {
      if (About(node).kind == Node::Kind::kGateway) LAB_TRY(Tell(node, faults));
    }
  }
  if (action.node < 0 || !launch_.placement.IsHere(action.node)) return absl::OkStatus();
  if (action.kind == Action::Kind::kSetSpeed) return Tell(action.node, faults);
  const NodeId node = launch_.ProcessOf(action.node);
  if (action.kind == Action::Kind::kStart) {
    killed_.clear();
    if (action.replaced) ++launch_.layout.nodes[action.node].replacements;
    LAB_TRY(SwapDisk(node, action.disk));
    return pid(node) != 0 ? absl::OkStatus() : Spawn(node, false);
  }
  const std::scoped_lock lock(mutex_);
  if (action.kind == Action::Kind::kKill) {
    // It is waited for later, so that the other victims die at the same moment.
    processes_[node].Signal(SIGKILL);
    killed_.push_back(std::move(processes_[node]));
    paused_[node] = false;
  } else if (action.kind == Action::Kind::kPause || action.kind == Action::Kind::kResume) {
    paused_[node] = action.kind == Action::Kind::kPause;
    StopOrContinue(node);
  }
  return absl::OkStatus();
}

void Fleet::Stall(const std::vector<NodeId>& nodes, bool stalled) {
  const std::scoped_lock lock(mutex_);
  for (const NodeId node : nodes) {
    stalls_[node] += stalled ? 1 : -1;
    StopOrContinue(node);
  }
}

void Fleet::StopOrContinue(NodeId node) {
  processes_[node].Signal(paused_[node] || stalls_[node] > 0 ? SIGSTOP : SIGCONT);
}

Duration Fleet::StopHosts() {
  constexpr std::string_view kScoring = "scoring_cpu_us ";
  std::vector<NodeId> hosts = nodes_;
  std::erase_if(hosts, [&](NodeId node) { return About(node).kind != Node::Kind::kHost; });
  for (const NodeId host : hosts) {
    processes_[host].Signal(SIGTERM);
    processes_[host].Signal(SIGCONT);
  }
  const Time limit = Now() + kStopLimit;
  Duration scoring{};
  for (const NodeId host : hosts) {
    while (pid(host) != 0 && !processes_[host].Poll() && Now() < limit)
      std::this_thread::sleep_for(kPollEvery);
    processes_[host] = Process();
    for (const std::string& line : Lines(launch_.Log(host))) {
      int64_t us = 0;
      if (line.starts_with(kScoring) && absl::SimpleAtoi(line.substr(kScoring.size()), &us))
        scoring += Duration(us);
    }
  }
  return scoring;
}

}  // namespace tariff::lab
