#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/units.h"

namespace tariff::store {

// A program from PATH that is killed when this object, or the thread that started it, ends.
class Child {
 public:
  // How its output is logged. A tool reports its progress there, so that is only for debugging.
  // Another process of our own program keeps our environment and writes to our log itself.
  enum Noise { kHeard, kQuiet, kOurOwn };

  static constexpr int kLockDescriptor = 3;

  // It runs in `folder`, never waits for our log, and inherits no descriptor but `lock` and those `shared`,
  // which must be above kLockDescriptor and keep their numbers.
  static absl::StatusOr<std::unique_ptr<Child>> Start(std::vector<std::string> command, int lock,
                                                      const std::filesystem::path& folder = ".",
                                                      Noise noise = kHeard,
                                                      const std::vector<int>& shared = {});

  Child(pid_t pid, std::string name, std::shared_future<std::string> output)
      : pid_(pid), name_(std::move(name)), output_(std::move(output)) {}
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  // 0 once it has ended.
  pid_t pid() const { return pid_; }
  bool IsRunning() { return !Reap(/*block=*/false); }
  // Blocks until it ends. An error quotes the line in which it says why.
  absl::Status Wait();
  // The last of what it wrote, once it has ended.
  std::string Output() const;
  // Asks it to end, and waits for at most `grace`.
  void Terminate(Duration grace);

 private:
  bool Reap(bool block);

  pid_t pid_;
  std::string name_;
  std::shared_future<std::string> output_;
  int status_ = 0;
};

}  // namespace tariff::store
