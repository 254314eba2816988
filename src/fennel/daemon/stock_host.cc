#include "fennel/daemon/stock_host.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "fennel/daemon/burning_ranker.h"
#include "fennel/daemon/conditions.h"
#include "fennel/daemon/hardware_flags.h"
#include "fennel/daemon/timed_ranker.h"
#include "fennel/emulated_host.h"
#include "tariff/node/host/host_flags.h"
#include "tariff/node/host/host_process.h"
#include "tariff/node/host/thread_lanes.h"
#include "tariff/service/run_service.h"

namespace fennel {
namespace {

struct StockOptions {
  tariff::HostOptions host;
  std::string ranker;
  std::filesystem::path models;
  tariff::service::ServiceOptions service;
  int patience_ms = 500;
  Hardware hardware;
  std::filesystem::path world;
  bool real_cpu = false;
  HostMaker make_emulated;
};

// Both return the processor time that went to scoring.
using ScoringTime = absl::StatusOr<std::chrono::nanoseconds>;

ScoringTime RunEmulated(tariff::HostProcess& process, const StockOptions& options, const Hardware& hardware) {
  TimedRanker ranker(hardware);
  EmulatedHost host(hardware, [&](tariff::Lanes& lanes) {
    return options.make_emulated(process.config(), process.node().network(), ranker, lanes, process.ledger());
  });
  const auto watch = WatchConditions(process.node().loop(), options.world,
                                     [&](const Conditions& now) { host.SetSpeedFactor(now.speed_factor); });
  if (!watch.ok()) return watch.status();
  process.node().Run(host);
  if (absl::Status ran = process.outcome(); !ran.ok()) return ran;
  return ranker.spent();
}

ScoringTime RunBurning(tariff::HostProcess& process, const StockOptions& options, const Hardware& hardware) {
  const auto ranker = std::make_shared<BurningRanker>(hardware);
  const auto watch = WatchConditions(process.node().loop(), options.world, [&](const Conditions& now) {
    ranker->SetSpeedFactor(now.speed_factor);
  });
  if (!watch.ok()) return watch.status();
  tariff::ThreadLanes lanes(hardware.lanes, options.host.chunk, ranker);
  if (absl::Status ran = process.Run(*ranker, lanes); !ran.ok()) return ran;
  return ranker->burnt();
}

absl::Status RunFennel(const StockOptions& options) {
  Hardware hardware = options.hardware;
  hardware.lanes = options.host.lanes;
  absl::StatusOr<tariff::HostProcess> process = tariff::HostProcess::Make(options.host);
  if (!process.ok()) return process.status();
  const ScoringTime scoring = (options.real_cpu ? RunBurning : RunEmulated)(*process, options, hardware);
  if (!scoring.ok()) return scoring.status();
  std::cout << "scoring_cpu_us " << std::chrono::floor<tariff::Duration>(*scoring).count() << std::endl;
  return absl::OkStatus();
}

}  // namespace

std::function<absl::Status()> AddStockHost(CLI::App& command, HostMaker make_emulated,
                                           tariff::models::FileOpener open_file) {
  const auto options = std::make_shared<StockOptions>();
  options->make_emulated = std::move(make_emulated);
  tariff::AddHostFlags(command, options->host);
  CLI::Option* ranker = command.add_option(
      "--ranker", options->ranker, "A gRPC ranker at HOST:PORT on loopback or unix:PATH, or `fennel`");
  CLI::Option* models =
      command.add_option("--models", options->models, "In place of a ranker: a folder with a models.toml")
          ->type_name("DIR")
          ->excludes(ranker);
  tariff::service::AddServiceFlags(command, options->service)->excludes(ranker, models);
  command
      .add_option("--patience-ms", options->patience_ms,
                  "How long a gRPC ranker or a service may overrun before a call fails")
      ->check(CLI::Range(1, 60'000))
      ->capture_default_str();

  const std::string group = "With --ranker fennel";
  AddHardwareFlags(command, options->hardware, options->world, group);
  command.add_flag("--real-cpu", options->real_cpu, "Burn processor time on threads instead of waiting")
      ->group(group);

  return [options, open_file] {
    if (!options->models.empty())
      return tariff::models::RunModelHost(options->host, options->models, open_file);
    const std::chrono::milliseconds patience(options->patience_ms);
    if (!options->service.url.empty())
      return tariff::service::RunServiceHost(options->host, options->service, patience);
    if (options->ranker.empty())
      return absl::InvalidArgumentError("--service, --ranker or --models is required");
    if (options->ranker == "fennel") return RunFennel(*options);
    return tariff::RunRemoteHost(options->host, options->ranker, patience);
  };
}

}  // namespace fennel
