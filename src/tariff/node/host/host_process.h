#pragma once

#include <filesystem>
#include <memory>

#include "tariff/disk/descriptor.h"
#include "tariff/host/host.h"
#include "tariff/node/host/ledger_writer.h"
#include "tariff/node/host/real_lanes.h"
#include "tariff/node/host/run_host.h"
#include "tariff/node/node.h"

namespace tariff {

namespace join {
class JoinedHost;
}

// What a host's process has whatever its lanes are. RunHost is built on it; use it for lanes of your own.
class HostProcess {
 public:
  static absl::StatusOr<HostProcess> Make(const HostOptions& options);

  Node& node() { return *node_; }
  const HostConfig& config() const { return config_; }
  // Null if none is kept.
  Ledger* ledger() { return ledger_.get(); }

  // Runs a host on these lanes until it is told to stop, and has drained. If a call hangs for good, it
  // drains by itself and returns Aborted. If a `foreign` ranker hangs this thread, the process ends.
  absl::Status Run(Ranker& ranker, RealLanes& lanes, bool foreign = false);
  // Once its node has stopped: an error if that was because the host is revoked.
  absl::Status outcome() const;

 private:
  HostProcess() = default;
  static absl::StatusOr<HostProcess> Join(HostOptions options);

  HostConfig config_;
  Descriptor name_lock_;
  Duration longest_hang_{};
  std::function<void()> restart_;
  std::unique_ptr<LedgerWriter> ledger_;
  std::unique_ptr<Node> node_;
  // Null unless it joined a fleet of servers.
  std::shared_ptr<join::JoinedHost> joined_;
};

}  // namespace tariff
