#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "fennel/daemon/hardware_flags.h"
#include "fennel/server/ranker_server.h"

namespace tariff::cli {

void AddLabRanker(CLI::App& lab) {
  CLI::App& command =
      *lab.add_subcommand("ranker", "Serve Fennel's ranker over gRPC, as `lab run --grpc-ranker` does");
  const auto options = std::make_shared<fennel::ServerOptions>();
  command.add_option("--listen", options->address, "HOST:PORT on loopback, or unix:PATH")->required();
  command.add_flag("--unary", options->unary, "Serve no streams, report no times and keep no payloads");
  fennel::AddHardwareFlags(command, options->hardware, options->world, "The hardware");
  OnRun(command, [options] { return fennel::ServeRanker(*options); });
}

}  // namespace tariff::cli
