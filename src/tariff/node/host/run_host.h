#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "absl/status/status.h"
#include "tariff/host/host.h"
#include "tariff/host/ranker.h"
#include "tariff/join/options.h"
#include "tariff/node/node.h"

// The host library: all that a program needs to serve its own ranker in a fleet.
namespace tariff {

inline constexpr int kMaxLanes = 1024;

struct HostOptions {
  NodeOptions node;
  HostConfig host;
  // As many as the policy gives the host's class.
  int lanes = 1;
  // How long a call of Ranking::Score should take. Longer calls batch better, and delay baselines more.
  Duration chunk = std::chrono::microseconds(500);
  // A thread that stays in one call for this long is taken to hang for good.
  Duration longest_hang = std::chrono::seconds(30);
  // If the host's own thread hangs that long, as in Begin, RunHost cannot return. Another thread then calls
  // this, if it is set, and ends the process with code 1.
  std::function<void()> restart;
  // A folder for the host's ledger; none is kept if empty.
  std::filesystem::path ledger;
  uint32_t ledger_mb = 64;
  // With a server to join, the fleet supplies the credentials, the region and the addresses.
  join::JoinOptions join = {};
};

// Serves with a thread for each lane, until SIGTERM or SIGINT has drained the host. If a thread hangs for
// good, it drains the host and returns Aborted, and the process must then start again.
absl::Status RunHost(const HostOptions& options, const std::shared_ptr<Ranker>& ranker);

// The same for a ranker that serves tariff.v1.Ranker at a loopback address. A call that outruns its
// batch's limit by `patience` fails.
absl::Status RunRemoteHost(const HostOptions& options, const std::string& address, Duration patience);

// A whole main(): reads the options from the command line, runs the host, and returns the exit code. Where
// a thread hangs for good, the process runs its own program anew.
int HostMain(int argc, char** argv, const std::shared_ptr<Ranker>& ranker);

}  // namespace tariff
