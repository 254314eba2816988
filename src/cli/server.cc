#include "tariff/node/server/server.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "cli/commands.h"
#include "tariff/disk/files.h"
#include "tariff/join/refusal.h"
#include "tariff/net/log.h"
#include "tariff/node/flags.h"

namespace tariff::cli {
namespace {

// A line for each, as in --threads=2.
constexpr const char* kFlagsFile = "flags";
// The rest are remembered.
constexpr std::array<std::string_view, 9> kForOneStart = {"--new",     "--join",        "--secret-file",
                                                          "--replace", "--accept-loss", "--data",
                                                          "--listen",  "--name",        "--prepare"};

struct Flags : server::ServerOptions {
  bool prepare = false;
};

bool IsRemembered(const CLI::Option& option) {
  return std::ranges::count(kForOneStart, option.get_name()) == 0;
}

// Sets those that the command line has not.
absl::Status Recall(CLI::App& command, const std::filesystem::path& file, const std::string& saved) {
  std::set<CLI::Option*> recalled;
  for (const absl::string_view line : absl::StrSplit(saved, '\n', absl::SkipWhitespace())) {
    const std::pair<std::string, std::string> flag = absl::StrSplit(line, absl::MaxSplits('=', 1));
    CLI::Option* option = command.get_option_no_throw(flag.first);
    if (option == nullptr || !IsRemembered(*option))
      return absl::InvalidArgumentError(
          absl::StrCat(file.string(), ": ", line, " is no --FLAG=VALUE to keep"));
    if (!option->empty() && !recalled.contains(option)) continue;
    recalled.insert(option);
    option->add_result(flag.second);
  }
  try {
    for (CLI::Option* option : recalled) option->run_callback();
  } catch (const CLI::Error& error) {
    return absl::InvalidArgumentError(absl::StrCat(file.string(), ": ", error.what()));
  }
  return absl::OkStatus();
}

std::string Remembered(const CLI::App& command) {
  std::string lines;
  for (const CLI::Option* option : command.get_options()) {
    if (!IsRemembered(*option)) continue;
    for (const std::string& value : option->results())
      absl::StrAppend(&lines, option->get_name(), "=", value, "\n");
  }
  return lines;
}

absl::Status Serve(CLI::App& command, const Flags& flags) {
  const auto folder = join::MachineFolder::Open(server::ServerFolder(flags.join.data));
  if (!folder.ok()) return folder.status();
  const std::filesystem::path file = (*folder)->path() / kFlagsFile;
  absl::StatusOr<std::string> before = ReadFile(file);
  if (absl::IsNotFound(before.status())) before = "";
  absl::Status status = before.ok() ? Recall(command, file, *before) : before.status();
  if (!status.ok()) return status;
  SetUpProcess(flags.node.log_level);
  const bool restarts = (*folder)->identity().joined();
  status = server::Prepare(**folder, flags);
  if (status.ok()) status = join::KeepPrivate(file, Remembered(command));
  if (!status.ok() || flags.prepare) return status;
  bool served = false;
  status = server::Run(**folder, flags, [&] {
    served = true;
    Print("ready");
  });
  if (status.ok() || served) return status;
  // A new flag that kept it from starting must not do so next time.
  if (restarts) join::KeepPrivate(file, *before).IgnoreError();
  if (!absl::IsInvalidArgument(status)) return status;
  return absl::InvalidArgumentError(
      absl::StrCat(status.message(), " (", file.string(), " holds earlier flags)"));
}

void Remove(CLI::App& command, std::initializer_list<const char*> flags) {
  for (const char* flag : flags) command.remove_option(command.get_option(flag));
}

}  // namespace

void AddServer(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("server", "Run a small fleet's store member, coordinator, matcher and gateway");
  command.footer("The folder remembers the flags, in its file `flags`. So a restart needs none but --data.");
  const auto flags = std::make_shared<Flags>();
  CLI::Option* first = command.add_option("--new", flags->new_policy, "Make a fleet, with this first policy")
                           ->type_name("POLICY");
  AddJoinFlags(command, flags->join)->excludes(first);
  command
      .add_flag("--accept-loss", flags->join.accept_loss,
                "With --replace: go on even if only the lost folders had some acknowledged changes")
      ->needs("--replace")
      ->group(command.get_option("--replace")->get_group());
  command.get_option("--data")->envname("TARIFF_DATA");
  AddNodeFlags(command, "server", flags->node);
  AddBatchFlag(command, flags->node);
  AddGatewayFlags(command, flags->gateway);
  Remove(command, {"--config", "--certs", "--bind", "--seed", "--region", "--number", "--listen",
                   "--advertise", "--coordinators", "--seeds"});
  command
      .add_option(
          "--listen", flags->listen,
          "This server's address, for good. It takes 7 ports from PORT or 7470, and PORT + 10 for HTTP. "
          "By default 127.0.0.1, or where --join is reached from")
      ->type_name("HOST[:PORT]");
  command.add_option("--name", flags->name, "By default the machine's")->check(NameText());
  command.add_flag("--prepare", flags->prepare, "Only fill the folder, for a unit to run from");
  command.get_option("--plain-networks")->remove_needs(command.get_option("--listen-http"));
  command.get_option("--http")->description(
      "Where the coordinator serves /metrics and the live page; the router takes the next port");
  OnRun(command, [&command, flags] { return join::DeniedOnlyIfRefused(Serve(command, *flags)); });
}

}  // namespace tariff::cli
