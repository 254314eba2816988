#include "tariff/store/guard/child.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include <algorithm>
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/disk/descriptor.h"
#include "tariff/net/loop.h"

namespace tariff::store {
namespace {

constexpr int kNotFound = 127;
// While any goroutine runs, Go's monitor thread wakes as often as its timer allows.
constexpr uint64_t kTimerSlackNs = 1'000'000;
constexpr size_t kKeptOutput = size_t{64} << 10;
constexpr size_t kLongestQuote = 400;

// Logs a program's lines until it closes the pipe, and returns the last of them.
std::string Relay(Descriptor pipe, spdlog::level::level_enum level) {
  std::string kept;
  size_t line = 0;
  std::array<char, 4096> block{};
  for (ssize_t size = 0; (size = TEMP_FAILURE_RETRY(read(pipe.get(), block.data(), block.size()))) > 0;) {
    kept.append(block.data(), size);
    for (size_t end = 0; (end = kept.find('\n', line)) != std::string::npos; line = end + 1) {
      spdlog::log(level, "{}", std::string_view(kept).substr(line, end - line));
    }
    const size_t excess = kept.size() - std::min(kept.size(), kKeptOutput);
    kept.erase(0, excess);
    line -= std::min(line, excess);
  }
  return kept;
}

// Go follows a panic with stacks, and a bad flag with its usage.
std::string CauseIn(const std::string& output) {
  absl::string_view cause;
  for (const absl::string_view line : absl::StrSplit(output, '\n', absl::SkipWhitespace())) {
    cause = line;
    if (absl::StartsWith(line, "panic: ") || absl::StartsWith(line, "flag provided") ||
        absl::StartsWith(line, "fatal error: ")) {
      break;
    }
  }
  std::string quote(cause.substr(0, kLongestQuote));
  // It goes into a report, whose strings must be UTF-8.
  std::ranges::replace_if(
      quote, [](char c) { return !absl::ascii_isprint(c); }, '?');
  return quote.empty() ? "" : ": " + quote;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Child>> Child::Start(std::vector<std::string> command, int lock,
                                                    const std::filesystem::path& folder, Noise noise,
                                                    const std::vector<int>& shared) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  // etcd would take settings from our environment. With more threads, Go spends most of its time waking them,
  // and by default it lets the heap grow to twice what is in use. It gives a peer's name under 2 s, which
  // must be enough to pass over a dead name server.
  std::vector<const char*> environment = {"GOMAXPROCS=1", "GOGC=25", "RES_OPTIONS=timeout:1", nullptr};
#ifdef __aarch64__
  environment.insert(environment.begin(), "ETCD_UNSUPPORTED_ARCH=arm64");
#endif

  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return absl::ErrnoToStatus(errno, "cannot start " + command[0]);
  Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return absl::ErrnoToStatus(errno, "cannot start " + command[0]);
  if (pid > 0) {
    std::packaged_task relay(Relay);
    auto child = std::make_unique<Child>(pid, command[0], relay.get_future());
    try {
      std::thread(std::move(relay), std::move(reading),
                  noise == kHeard ? spdlog::level::warn : spdlog::level::debug)
          .detach();
    } catch (const std::system_error& refused) {
      return absl::ErrnoToStatus(refused.code().value(), "cannot start a thread for " + command[0]);
    }
    return child;
  }

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  if (getppid() != parent || chdir(folder.c_str()) != 0) _exit(1);
  dup2(writing.get(), STDOUT_FILENO);
  if (noise != kOurOwn) dup2(writing.get(), STDERR_FILENO);
  dup2(lock, kLockDescriptor);
  fcntl(kLockDescriptor, F_SETFD, 0);
  const int highest = shared.empty() ? kLockDescriptor : std::ranges::max(shared);
  for (int other = kLockDescriptor + 1; other <= highest; ++other)
    fcntl(other, F_SETFD, std::ranges::count(shared, other) == 0 ? FD_CLOEXEC : 0);
  closefrom(highest + 1);
  if (noise == kOurOwn) execv("/proc/self/exe", arguments.data());
  execvpe(arguments[0], arguments.data(), const_cast<char**>(environment.data()));
  _exit(kNotFound);
}

Child::~Child() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  Reap(/*block=*/true);
}

bool Child::Reap(bool block) {
  if (pid_ != 0 && TEMP_FAILURE_RETRY(waitpid(pid_, &status_, block ? 0 : WNOHANG)) != 0) pid_ = 0;
  return pid_ == 0;
}

absl::Status Child::Wait() {
  Reap(/*block=*/true);
  if (WIFSIGNALED(status_)) return absl::AbortedError(absl::StrCat(name_, " got signal ", WTERMSIG(status_)));
  const int code = WEXITSTATUS(status_);
  if (code == kNotFound) {
    return absl::NotFoundError(name_ + " is not on the PATH; install etcd-server and etcd-client");
  }
  if (code == 0) return absl::OkStatus();
  return absl::AbortedError(absl::StrCat(name_, " ended with code ", code, CauseIn(Output())));
}

std::string Child::Output() const {
  // A process that it left behind may hold the pipe open.
  return output_.wait_for(std::chrono::seconds(3)) == std::future_status::ready ? output_.get() : "";
}

void Child::Terminate(Duration grace) {
  if (IsRunning()) kill(pid_, SIGTERM);
  const Time limit = Now() + grace;
  while (IsRunning() && Now() < limit) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

}  // namespace tariff::store
