#include "tariff/node/host/host_flags.h"

#include <unistd.h>

#include <CLI/CLI.hpp>

#include "absl/strings/numbers.h"
#include "tariff/node/flags.h"
#include "tariff/node/machine.h"

namespace tariff {

void AddHostFlags(CLI::App& command, HostOptions& options) {
  AddNodeFlags(command, "host", options.node);
  command.add_option("--region", options.host.region, "The host's region")->required();
  command.add_option("--class", options.host.hardware, "Its hardware class")->required();
  const auto set_number = [&options](const std::string& text) {
    options.host.any_number = text == "any";
    if (options.host.any_number) {
      options.host.name = DefaultHostName();
      options.host.named_after_machine = true;
    } else if (!absl::SimpleAtoi(text, &options.host.number)) {
      throw CLI::ValidationError("--number", text + " is neither a whole number from 0 nor `any`");
    }
  };
  options.host.any_number = true;
  CLI::Option* name =
      command.add_option("--name", options.host.name, "Its name; by default its own key's, or the machine's");
  command
      .add_option_function<std::string>("--number", set_number, "A number in place of that name, or `any`")
      ->excludes(name);
  name->check(NameText());
  AddAddresses(command, "--coordinators", options.host.coordinators, "Its region's coordinators");
  AddAddresses(command, "--matchers", options.host.matchers,
               "Matchers that can tell it of the others, also when no coordinator answers");
  command
      .add_option("--product", options.host.product,
                  "The product that its ranker serves, where that names scorers without one")
      ->check([](const std::string& product) {
        return product.empty() || product.find_first_of("/*") != std::string::npos
                   ? "must be one product's name"
                   : "";
      })
      ->capture_default_str();
  command.add_option("--lanes", options.lanes, "Batches that it scores at once, as in the policy's class")
      ->check(CLI::Range(1, kMaxLanes))
      ->capture_default_str();
  command
      .add_option_function<int>(
          "--chunk-us", [&options](int us) { options.chunk = Duration(us); },
          "How long a thread should score before it looks for more urgent work")
      ->check(CLI::Range(1, 1'000'000))
      ->default_str(std::to_string(options.chunk.count()));
  command
      .add_option_function<int>(
          "--hang-s", [&options](int seconds) { options.longest_hang = std::chrono::seconds(seconds); },
          "How long a thread may stay in one call before the host restarts")
      ->check(CLI::Range(1, 1'000'000))
      ->default_str(std::to_string(options.longest_hang / std::chrono::seconds(1)));
  command.add_option("--ledger", options.ledger,
                     "A folder in which to record grants, versions, refusals and cuts");
  command.add_option("--ledger-mb", options.ledger_mb, "The most that the ledger keeps")
      ->check(CLI::Range(1, 1 << 20))
      ->capture_default_str();
  CLI::Option* join = AddJoinFlags(command, options.join);
  join->excludes("--certs", "--region", "--coordinators", "--matchers", "--number")
      ->each([&command](const std::string&) {
        for (const char* flag : {"--certs", "--region", "--class"}) command.get_option(flag)->required(false);
      });
  command.get_option("--data")->needs(join);
}

int HostMain(int argc, char** argv, const std::shared_ptr<Ranker>& ranker) {
  CLI::App app("Serves a ranker as one host of a Tariff fleet.");
  HostOptions options;
  AddHostFlags(app, options);
  std::error_code unknown;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", unknown);
  // Should this fail, the exit code tells a supervisor to do it.
  options.restart = [&] { execv(program.c_str(), argv); };
  absl::Status ran;
  const int code = ParseAndRun(app, argc, argv, [&] { return ran = RunHost(options, ranker); });
  if (absl::IsAborted(ran)) options.restart();
  return code;
}

}  // namespace tariff
