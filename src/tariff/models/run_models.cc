#include "tariff/models/run_models.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <map>
#include <thread>

#include "absl/strings/str_split.h"
#include "absl/synchronization/notification.h"
#include "tariff/disk/files.h"
#include "tariff/models/model_ranker.h"
#include "tariff/models/served_model.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

namespace fs = std::filesystem;

constexpr int kAlarmsALook = 10;
constexpr int kLooksALog = 20;
// After this long, a host that has some of its models starts without the others.
constexpr Duration kWaitForAll = std::chrono::seconds(5);

// Runs `program` in this process's place, with its flags. Returns only if that fails.
absl::Status GiveWayTo(const fs::path& program, bool keep_subcommand) {
  std::vector<std::string> words = absl::StrSplit(ReadFile("/proc/self/cmdline").value_or(""), '\0');
  words.pop_back();
  if (!keep_subcommand && words.size() > 1 && words[1] == "host") words.erase(words.begin());
  words.at(0) = program;
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  execv(program.c_str(), arguments.data());
  return absl::ErrnoToStatus(errno, "cannot run " + program.string());
}

absl::Status AwaitStart(Shelf& shelf) {
  const Time began = Now();
  for (int looks = 0;; ++looks) {
    absl::Status started = shelf.Start(std::max(began + kWaitForAll, Now() + Shelf::kLookPeriod));
    if (!absl::IsUnavailable(started)) return started;
    if (looks % kLooksALog == 0) spdlog::warn("waiting for {}", std::string(started.message()));
    if (Now() - began >= kWaitForAll && !shelf.stock()->scorers.empty()) return absl::OkStatus();
    std::this_thread::sleep_for(Shelf::kLookPeriod);
  }
}

}  // namespace

absl::Status RunModelHost(HostOptions options, const fs::path& folder, FileOpener open_file) {
  std::error_code unknown;
  const fs::path self = fs::read_symlink("/proc/self/exe", unknown);
  const fs::path with_onnx = self.parent_path() / "tariff-host-onnx";
  if (open_file == nullptr && fs::exists(with_onnx, unknown))
    return GiveWayTo(with_onnx, /*keep_subcommand=*/false);
  // Should this fail, the exit code tells a supervisor to do it.
  options.restart = [&] { GiveWayTo(self, /*keep_subcommand=*/true).IgnoreError(); };

  const absl::StatusOr<LocalUsers> trusted =
      LocalUsers::Named(options.node.local_users, options.node.local_group);
  if (!trusted.ok()) return trusted.status();
  const auto open = [=](const ScorerSpec& spec) -> absl::StatusOr<std::unique_ptr<ModelSource>> {
    if (spec.file.empty()) return OpenServedModel(spec, *trusted);
    if (open_file != nullptr) return open_file(spec);
    return absl::FailedPreconditionError("model files need " + with_onnx.string() +
                                         ", which `make onnx` builds");
  };
  const auto shelf = std::make_shared<Shelf>(folder, open);
  std::map<std::string, asio::thread_pool> servers;
  shelf->set_runner([&](const std::string& server, const std::function<void()>& look) {
    asio::post(servers.try_emplace(server, 1).first->second, look);
  });
  if (absl::Status started = AwaitStart(*shelf); !started.ok()) return started;

  absl::Notification stopping;
  std::thread follower([&] {
    const absl::Duration step = absl::FromChrono(Shelf::kLookPeriod) / kAlarmsALook;
    for (int64_t steps = 1; !stopping.WaitForNotificationWithTimeout(step); ++steps)
      steps % kAlarmsALook == 0 ? shelf->Refresh() : shelf->HeedAlarms();
  });
  absl::Status ran = RunHost(options, std::make_shared<ModelRanker>(shelf, options.host.product));
  if (absl::IsAborted(ran)) options.restart();
  stopping.Notify();
  follower.join();
  return ran;
}

}  // namespace tariff::models
