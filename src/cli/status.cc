// `tariff status`
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "cli/commands.h"
#include "cli/machines.h"
#include "cli/operating.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/text.h"
#include "tariff/admin/usage_book.h"

namespace tariff::cli {
namespace {

// A server that waits may run no coordinator to say so.
void PrintServersWaits() {
  for (const std::string& wait : ServersWaits()) std::cerr << "WAITING: " << wait << '\n';
}

// Runs until it is interrupted or cannot print, because an outage is when it is wanted most.
void Watch(const Operator& fleet, const std::string& product, bool with_nodes, const Printer& print) {
  const std::string separator = isatty(STDOUT_FILENO) != 0 ? "\033[H\033[2J" : "\n";
  while (std::cout) {
    const absl::StatusOr<wire::FleetStatus> status = fleet.Status(product, with_nodes);
    if (status.ok()) {
      print(*status, separator + FormatStatus(*status) + FormatNodes(*status));
    } else {
      std::cerr << "tariff: " << status.status().message() << '\n';
    }
    PrintServersWaits();
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace

void AddStatus(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("status", "Show prices, spend against budget, the binding limit and the laggards");
  const CLI::Option* watch =
      command.add_flag("--watch")->description("Print again every second, until interrupted");
  const CLI::Option* hosts =
      command.add_flag("--hosts")->description("Also list every matcher and host by name");
  command.footer(
      "Spend, budgets and allowances are in lanes kept busy, unless they say kW. Prices are worth per "
      "millisecond of lane time.");
  Printer print = AddJsonFlag(command);
  OnRun(command, [watch, hosts, print = std::move(print),
                  product = AddProductFlag(command, "Show this product's depths, scorers and learning"),
                  connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    if (!fleet.ok()) return fleet.status();
    PrintServersWaits();
    const absl::StatusOr<wire::FleetStatus> status = fleet->Status(*product, hosts->count() > 0);
    if (watch->count() > 0 && !absl::IsPermissionDenied(status.status())) {
      Watch(*fleet, *product, hosts->count() > 0, print);
      return absl::OkStatus();
    }
    if (status.ok()) print(*status, FormatStatus(*status) + FormatNodes(*status));
    return status.status();
  });
}

void AddUsage(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("usage", "Show lane time and worth by product and caller");
  const auto cost = std::make_shared<std::optional<double>>();
  command.add_option("--lane-cost", *cost, "What a busy lane costs you an hour")->check(CLI::PositiveNumber);
  OnRun(command, [cost, print = AddJsonFlag(command), connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    if (!fleet.ok()) return fleet.status();
    const absl::StatusOr<wire::FleetStatus> status = fleet->Status("", /*with_nodes=*/true);
    if (status.ok()) print(*status, FormatUsage(*status, *cost));
    return status.status();
  });
}

}  // namespace tariff::cli
