#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/disk/descriptor.h"
#include "tariff/economy/units.h"

namespace tariff::lab {

// An error with errno's text.
absl::Status SystemError(std::string_view doing);

// What a process sees differently from the lab.
struct Surroundings {
  int network = -1;  // an open network namespace
  std::optional<gid_t> group;
  Duration clock_offset{};  // added to its monotonic clock
  // One of hundreds of hosts that would each have a machine. It yields to the routers and the load, and is
  // laid out in memory like the rest, so that they share the processor's branch predictions.
  bool one_of_many = false;
};

// A child in a session of its own, which the scheduler treats like a service and not as part of the lab. The
// kernel kills it when the thread that started it ends, so nothing outlives the lab, however that ends.
class Process {
 public:
  // `argv[0]` is a path. Standard output and error go to `output`, and standard input is `input` or empty.
  static absl::StatusOr<Process> Start(const std::vector<std::string>& argv, const Surroundings& surroundings,
                                       int output, int input = -1);
  // A copy of this process, which must have no other thread, that runs `work`.
  static absl::StatusOr<Process> Fork(const std::function<void()>& work);
  Process() = default;
  Process(Process&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  Process& operator=(Process&& other) noexcept {
    std::swap(pid_, other.pid_);
    return *this;
  }
  // Kills it and waits.
  ~Process();

  // 0 once it has been waited for.
  pid_t pid() const { return pid_; }
  // To its children too, except SIGTERM and SIGHUP, which are for it to act on.
  void Signal(int signal) const;
  // Its wait status, once, if it has ended.
  std::optional<int> Poll() { return Reap(false); }
  std::optional<int> Wait() { return Reap(true); }

 private:
  std::optional<int> Reap(bool block);

  pid_t pid_ = 0;
};

// A guard's child is its etcd.
std::vector<pid_t> WithChildren(pid_t pid);

// Looks on the PATH, and where Debian keeps administrators' programs.
absl::StatusOr<std::string> FindTool(const std::string& name);

// Runs a program to its end, and returns what it printed. A failure quotes that.
absl::StatusOr<std::string> RunTool(std::vector<std::string> argv, const std::string& input = "",
                                    const Surroundings& surroundings = {});

// Holds back SIGINT, SIGTERM and SIGHUP from this thread and from those that it starts later.
class Interrupts {
 public:
  Interrupts();
  // Cancelled if one of them has come.
  absl::Status SleepUntil(Time time);

 private:
  bool seen_ = false;
};

}  // namespace tariff::lab
