#include "lab/real/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <sstream>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "fmt/format.h"
#include "tariff/net/loop.h"

namespace tariff::lab {
namespace {

// All that the child needs, made beforehand: it shares the parent's memory until it execs, and may not
// allocate.
struct Birth {
  std::vector<char*> argv;
  Surroundings surroundings;
  std::string clock_offsets;
  int input;
  int output;
  pid_t parent;
  int error = 0;
};

bool ShiftClock(const std::string& offsets) {
  if (unshare(CLONE_NEWTIME) != 0) return false;
  const int file = open("/proc/self/timens_offsets", O_WRONLY | O_CLOEXEC);
  return file >= 0 && write(file, offsets.data(), offsets.size()) > 0;
}

// After setsid, since the scheduler may weigh sessions instead of processes. It only saves time, so a kernel
// may refuse any of it.
void BlendIn() {
  personality(ADDR_NO_RANDOMIZE);
  // Anything else that wakes then takes its core at once. Niceness would leave it the rest of its slice.
  const sched_param no_priority{};
  sched_setscheduler(0, SCHED_IDLE, &no_priority);
  const int group = open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC);
  if (group >= 0) std::ignore = write(group, "5", 1);
}

bool Enter(const Birth& birth) {
  const Surroundings& surroundings = birth.surroundings;
  if (surroundings.network >= 0 && setns(surroundings.network, CLONE_NEWNET) != 0) return false;
  if (!birth.clock_offsets.empty() && !ShiftClock(birth.clock_offsets)) return false;
  // The C library's setgid would signal the parent's threads.
  if (surroundings.group && syscall(SYS_setgid, *surroundings.group) != 0) return false;
  // A SIGHUP that comes before the program listens for it must not kill it.
  signal(SIGHUP, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  if (setsid() < 0) return false;
  if (surroundings.one_of_many) BlendIn();
  return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == birth.parent &&
         sigprocmask(SIG_SETMASK, &none, nullptr) == 0 && dup2(birth.input, STDIN_FILENO) >= 0 &&
         dup2(birth.output, STDOUT_FILENO) >= 0 && dup2(birth.output, STDERR_FILENO) >= 0 &&
         close_range(STDERR_FILENO + 1, ~0U, 0) == 0;
}

// Unlike fork, vfork copies no page tables, so it does not stall the threads that send the load.
[[gnu::noinline]] pid_t Spawn(Birth& birth) {
  const pid_t pid = vfork();
  if (pid != 0) return pid;
  if (Enter(birth)) execv(birth.argv[0], birth.argv.data());
  birth.error = errno;
  _exit(EXIT_FAILURE);
}

sigset_t InterruptSet() {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&set, signal);
  return set;
}

}  // namespace

absl::Status SystemError(std::string_view doing) {
  return absl::UnavailableError(fmt::format("cannot {}: {}", doing, std::generic_category().message(errno)));
}

absl::StatusOr<Process> Process::Start(const std::vector<std::string>& argv, const Surroundings& surroundings,
                                       int output, int input) {
  const Descriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  Birth birth{{}, surroundings, {}, input >= 0 ? input : nothing.get(), output, getpid()};
  for (const std::string& argument : argv) birth.argv.push_back(const_cast<char*>(argument.c_str()));
  birth.argv.push_back(nullptr);
  if (const int64_t us = surroundings.clock_offset.count(); us != 0) {
    birth.clock_offsets = fmt::format("monotonic {} {}", us / 1'000'000, us % 1'000'000 * 1000);
  }
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t pid = Spawn(birth);
  if (pid < 0) return SystemError("start a process");
  Process process;
  process.pid_ = pid;
  if (birth.error == 0) return process;
  errno = birth.error;
  const bool may_not_skew = errno == EPERM && !birth.clock_offsets.empty();
  return SystemError(may_not_skew ? "skew a process's clock, which needs root" : "start " + argv[0]);
}

absl::StatusOr<Process> Process::Fork(const std::function<void()>& work) {
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return SystemError("start a process");
  if (pid == 0) {
    if (setsid() >= 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent) work();
    _exit(EXIT_FAILURE);
  }
  Process process;
  process.pid_ = pid;
  // Signals go to its group, which is there only once it has a session.
  while (getsid(pid) != pid && !process.Poll()) sched_yield();
  return process;
}

Process::~Process() {
  Signal(SIGKILL);
  Wait();
}

void Process::Signal(int signal) const {
  if (pid_ > 0) kill(signal == SIGTERM || signal == SIGHUP ? pid_ : -pid_, signal);
}

std::optional<int> Process::Reap(bool block) {
  int status = 0;
  if (pid_ <= 0 || TEMP_FAILURE_RETRY(waitpid(pid_, &status, block ? 0 : WNOHANG)) == 0) return std::nullopt;
  // Its children die with it, and become this process's to wait for.
  kill(-pid_, SIGKILL);
  while (TEMP_FAILURE_RETRY(waitpid(-pid_, nullptr, 0)) > 0) continue;
  pid_ = 0;
  return status;
}

std::vector<pid_t> WithChildren(pid_t pid) {
  std::vector<pid_t> pids = {pid};
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", pid));
  for (pid_t child = 0; children >> child;) pids.push_back(child);
  return pids;
}

absl::StatusOr<std::string> FindTool(const std::string& name) {
  if (name.starts_with('/')) return name;
  const char* path = std::getenv("PATH");
  const std::vector<std::string> folders =
      absl::StrSplit(fmt::format("{}:/usr/sbin:/sbin", path != nullptr ? path : "/usr/bin"), ':');
  for (const std::string& folder : folders) {
    std::string file = fmt::format("{}/{}", folder, name);
    if (access(file.c_str(), X_OK) == 0) return file;
  }
  return absl::NotFoundError(
      fmt::format("`{}` is not installed; packages.txt lists what the lab needs", name));
}

absl::StatusOr<std::string> RunTool(std::vector<std::string> argv, const std::string& input,
                                    const Surroundings& surroundings) {
  const absl::StatusOr<std::string> tool = FindTool(argv[0]);
  if (!tool.ok()) return tool.status();
  argv[0] = *tool;
  const Descriptor in(memfd_create("input", MFD_CLOEXEC));
  const Descriptor out(memfd_create("output", MFD_CLOEXEC));
  if (!out || pwrite(in.get(), input.data(), input.size(), 0) < 0) return SystemError("talk to " + *tool);
  absl::StatusOr<Process> process = Process::Start(argv, surroundings, out.get(), in.get());
  if (!process.ok()) return process.status();
  const std::optional<int> status = process->Wait();
  std::ostringstream printed;
  printed << std::ifstream(fmt::format("/proc/self/fd/{}", out.get())).rdbuf();
  std::string text = printed.str();
  if (status == 0) return text;
  absl::StripAsciiWhitespace(&text);
  return absl::InternalError(fmt::format("{} failed: {}", fmt::join(argv, " "), text));
}

Interrupts::Interrupts() {
  const sigset_t set = InterruptSet();
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

absl::Status Interrupts::SleepUntil(Time time) {
  const sigset_t set = InterruptSet();
  while (!seen_) {
    const int64_t us = std::max(time - Now(), Duration::zero()).count();
    const timespec limit{us / 1'000'000, us % 1'000'000 * 1000};
    seen_ = sigtimedwait(&set, nullptr, &limit) > 0;
    if (!seen_ && Now() >= time) return absl::OkStatus();
  }
  return absl::CancelledError("interrupted");
}

}  // namespace tariff::lab
