// Writes versions one after another as a store's only writer, while a second client watches. It prints
//   ack VERSION UNIX_SECONDS MS    for each write, with the time from its first try to its acknowledgement
//   seen VERSION UNIX_SECONDS      for each version that the watcher is told of
// and fails if the store ever shows less than was acknowledged.
#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "absl/strings/str_format.h"
#include "absl/time/clock.h"
#include "tariff/net/loop.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"
#include "tariff/store/etcd_store.h"

namespace tariff {
namespace {

struct Flags {
  StoreAccess access;
  std::string watcher_bind;
  std::string policy;
  double seconds = 10;
  double pause_ms = 100;
  size_t bytes = 100'000;
};

double UnixSeconds() { return absl::ToDoubleSeconds(absl::Now() - absl::UnixEpoch()); }

absl::Status Swap(Store& store, uint64_t expected, const SnapshotPtr& next) {
  const auto done = std::make_shared<std::promise<absl::Status>>();
  store.Swap({Version{expected}}, next,
             [done](Time, const absl::Status& status) { done->set_value(status); });
  return done->get_future().get();
}

absl::Status Run(const Flags& flags) {
  const absl::StatusOr<wire::Policy> policy = LoadPolicyFile(flags.policy);
  const auto run_at_once = [](const std::function<void()>& task) { task(); };
  const auto writer = MakeEtcdStore(flags.access, run_at_once);
  const auto watcher =
      MakeEtcdStore({flags.access.members, flags.access.certs, flags.watcher_bind}, run_at_once);
  for (const absl::Status& status : {policy.status(), writer.status(), watcher.status()}) {
    if (!status.ok()) return status;
  }
  (*watcher)->Watch([](Time, const SnapshotPtr& snapshot) {
    absl::PrintF("seen %d %.4f\n", Number(snapshot->version()), UnixSeconds());
  });

  wire::State state = FirstState(*policy);
  state.mutable_change()->set_version(1);
  state.mutable_change()->set_summary(std::string(flags.bytes, '.'));
  const Time end = Now() + FromSeconds(flags.seconds);
  for (uint64_t version = 1; Now() < end; ++version) {
    state.set_version(version);
    const SnapshotPtr next = Snapshot::Make(state).value();
    const Time began = Now();
    absl::Status status;
    do status = Swap(**writer, version - 1, next);
    while (absl::IsUnavailable(status) && Now() < end);
    // With one writer, a write is aborted only by an earlier try of its own. A store that is behind is a
    // loss.
    if (!status.ok() && !absl::IsAborted(status)) return status;
    absl::PrintF("ack %d %.4f %.1f\n", version, UnixSeconds(), Millis(Now() - began));
    std::this_thread::sleep_for(FromMillis(flags.pause_ms));
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace tariff

int main(int argc, char** argv) {
  tariff::Flags flags;
  CLI::App app("Writes to an empty store, and times each write and its arrival at a watcher.");
  app.add_option("--members", flags.access.members)->delimiter(',')->required();
  app.add_option("--certs", flags.access.certs)->required();
  app.add_option("--policy", flags.policy)->required();
  app.add_option("--bind", flags.access.bind);
  app.add_option("--watcher-bind", flags.watcher_bind);
  app.add_option("--seconds", flags.seconds);
  app.add_option("--pause-ms", flags.pause_ms);
  app.add_option("--bytes", flags.bytes);
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const absl::Status status = tariff::Run(flags);
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? 0 : 1;
}
