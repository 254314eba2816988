#include "fennel/daemon/stock_host.h"

#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>

#include "fennel/daemon/burning_ranker.h"
#include "fennel/daemon/conditions.h"
#include "fennel/daemon/timed_ranker.h"
#include "fennel/emulated_host.h"
#include "tariff/node/host/host_flags.h"
#include "tariff/node/host/host_process.h"
#include "tariff/node/host/thread_lanes.h"

namespace fennel {
namespace {

struct StockOptions {
  tariff::HostOptions host;
  std::string ranker;
  int patience_ms = 500;
  std::vector<double> speed{kAllOnes.begin(), kAllOnes.end()};
  double cost_jitter = kDefaultCostJitter;
  double call_us = 0;
  int batch_items = 0;
  std::filesystem::path world;
  bool real_cpu = false;
  HostMaker make_emulated;
};

// Both return the processor time that went to scoring.
using ScoringTime = absl::StatusOr<std::chrono::nanoseconds>;

ScoringTime RunEmulated(tariff::HostProcess& process, const StockOptions& options, const Hardware& hardware) {
  TimedRanker ranker;
  EmulatedHost host(hardware, [&](tariff::Lanes& lanes) {
    return options.make_emulated(process.config(), process.node().network(), ranker, lanes, process.ledger());
  });
  const auto watch = WatchConditions(process.node().loop(), options.world,
                                     [&](const Conditions& now) { host.SetSpeedFactor(now.speed_factor); });
  if (!watch.ok()) return watch.status();
  process.node().Run(host);
  return ranker.spent();
}

ScoringTime RunBurning(tariff::HostProcess& process, const StockOptions& options, const Hardware& hardware) {
  const auto ranker = std::make_shared<BurningRanker>(hardware);
  const auto watch = WatchConditions(process.node().loop(), options.world, [&](const Conditions& now) {
    ranker->SetSpeedFactor(now.speed_factor);
  });
  if (!watch.ok()) return watch.status();
  tariff::ThreadLanes lanes(process.node().loop(), hardware.lanes, options.host.chunk, ranker);
  process.Run(*ranker, lanes);
  return ranker->burnt();
}

absl::Status RunFennel(const StockOptions& options) {
  // CLI11's ranges let NaN through.
  const auto is_nan = [](double number) { return std::isnan(number); };
  if (is_nan(options.cost_jitter) || is_nan(options.call_us) || std::ranges::any_of(options.speed, is_nan)) {
    return absl::InvalidArgumentError("--speed, --cost-jitter and --call-us take numbers");
  }
  Hardware hardware{.lanes = options.host.lanes,
                    .cost_jitter = options.cost_jitter,
                    .call_us = options.call_us,
                    .batch_items = options.batch_items};
  std::ranges::copy(options.speed, hardware.speed.begin());
  absl::StatusOr<tariff::HostProcess> process = tariff::HostProcess::Make(options.host);
  if (!process.ok()) return process.status();
  const ScoringTime scoring = (options.real_cpu ? RunBurning : RunEmulated)(*process, options, hardware);
  if (!scoring.ok()) return scoring.status();
  std::cout << "scoring_cpu_us " << std::chrono::floor<tariff::Duration>(*scoring).count() << std::endl;
  return absl::OkStatus();
}

}  // namespace

std::function<absl::Status()> AddStockHost(CLI::App& command, HostMaker make_emulated) {
  const auto options = std::make_shared<StockOptions>();
  options->make_emulated = std::move(make_emulated);
  tariff::AddHostFlags(command, options->host);
  command.add_option("--ranker", options->ranker, "HOST:PORT of a gRPC ranker on loopback, or `fennel`")
      ->required();
  command
      .add_option("--patience-ms", options->patience_ms,
                  "How long a gRPC ranker may overrun before a call fails")
      ->check(CLI::Range(1, 60'000))
      ->capture_default_str();

  const std::string group = "With --ranker fennel";
  command.add_option("--speed", options->speed, "Of light, medium, large and rerank, with commas between")
      ->delimiter(',')
      ->expected(kScorerCount)
      ->check(CLI::Range(kLeastSpeed, 1 / kLeastSpeed))
      ->group(group);
  command.add_option("--cost-jitter", options->cost_jitter, "How far chance moves a scorer's time")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str()
      ->group(group);
  command.add_option("--call-us", options->call_us, "What each call of a scorer takes beyond its items")
      ->check(CLI::Range(0.0, 1e6))
      ->group(group);
  command.add_option("--batch-items", options->batch_items, "The most items in a call that requests share")
      ->check(CLI::NonNegativeNumber)
      ->group(group);
  command.add_option("--world", options->world, "A file with a speed_factor, read again on SIGHUP")
      ->group(group);
  command.add_flag("--real-cpu", options->real_cpu, "Burn processor time on threads instead of waiting")
      ->group(group);

  return [options] {
    if (options->ranker == "fennel") return RunFennel(*options);
    return tariff::RunRemoteHost(options->host, options->ranker,
                                 std::chrono::milliseconds(options->patience_ms));
  };
}

}  // namespace fennel
