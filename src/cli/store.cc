#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "cli/commands.h"
#include "tariff/net/log.h"
#include "tariff/net/probe_pages.h"
#include "tariff/node/flags.h"
#include "tariff/node/stagger.h"
#include "tariff/store/guard/guard.h"
#include "tariff/store/guard/operations.h"

namespace tariff::cli {
namespace {

std::atomic<int> terminated = 0;

struct Flags {
  store::GuardOptions guard;
  StoreAccess& access = guard.access;
  std::string log_level = "info";
  std::string file;
  std::string probes;
  uint64_t above = 0;
  bool accept_loss = false;
  bool json = false;
};
using FlagsPtr = std::shared_ptr<Flags>;

CLI::App& AddCommand(CLI::App& family, const std::string& name, const std::string& help, Flags& flags) {
  CLI::App& command = *family.add_subcommand(name, help);
  command.add_option("--members", flags.access.members, "Every member's HOST:PORT, with commas between")
      ->envname("TARIFF_MEMBERS")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option("--certs", flags.access.certs, "The folder that `tariff certs` made")
      ->envname("TARIFF_CERTS")
      ->required();
  return command;
}

void AddAbove(CLI::App& command, Flags& flags) {
  command
      .add_option("--above", flags.above, "A version that the new one must exceed, if clocks were set back")
      ->check(CLI::Range(uint64_t{0}, uint64_t{1} << 52));
}

absl::Status Run(const Flags& flags) {
  SetUpLog(flags.log_level);
  for (const int signal : {SIGTERM, SIGINT}) std::signal(signal, [](int) { terminated = 1; });
  for (const int signal : {SIGPIPE, SIGHUP, SIGXFSZ}) std::signal(signal, SIG_IGN);
  StaggerStart();
  std::atomic<bool> votes = false;
  // On a thread of their own, since the guard may rightly spend minutes on one step.
  Loop loop;
  ProbePages probes(loop, [&] { return votes && terminated == 0; });
  if (absl::Status listening = probes.Listen(flags.probes); !listening.ok()) return listening;
  const auto pages = flags.probes.empty() ? std::jthread() : std::jthread([&](const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [&] { loop.Post([&] { loop.Stop(); }); });
    loop.Run();
  });
  bool announced = false;
  return store::RunGuard(
      flags.guard, [] { return terminated != 0; },
      [&](bool now_votes) {
        votes = now_votes;
        if (now_votes && !std::exchange(announced, true)) tariff::Print("ready");
      });
}

void AddRun(CLI::App& family, const FlagsPtr& flags) {
  CLI::App& run =
      AddCommand(family, "run", "Run one member: an etcd that votes only once it is current", *flags);
  store::GuardOptions& guard = flags->guard;
  run.add_option("--listen", guard.listen, "This member's HOST:PORT; it also takes the next two ports")
      ->required();
  run.add_option("--bind", guard.bind, "The IP address to listen on, if not the one that HOST stands for")
      ->type_name("IP");
  run.add_option("--data", guard.data, "The member's folder")->required();
  run.add_flag("--new", guard.may_create,
               "Make an empty store. Give it to every member, on the first start only");
  run.add_option("--election-ms", guard.election_ms, "Silence before an election; at least 3 round trips")
      ->check(CLI::Range(100, 50000))
      ->capture_default_str();
  run.add_option("--quota-mb", guard.quota_mb, "The database's largest size")
      ->check(CLI::Range(4, 8192))
      ->capture_default_str();
  run.add_option("--log-level", flags->log_level, "debug includes etcd's own log")
      ->check(CLI::IsMember({"debug", "info", "warn", "error"}))
      ->capture_default_str();
  AddProbesFlag(run, flags->probes);
  OnRun(run, [flags] { return Run(*flags); });
}

nlohmann::json Describe(const store::MemberStatus& member) {
  const store::Report report = member.report.value_or(store::Report());
  const bool answered = member.report.ok();
  const std::string note = report.note().empty() && report.holds_all()
                               ? "holds all, so " + report.partner() + " may restart"
                               : report.note();
  return {{"address", member.address},
          {"phase", answered ? absl::AsciiStrToLower(store::Report::Phase_Name(report.phase())) : "silent"},
          {"quorum", report.quorum()},
          {"leader", report.leader()},
          {"generation", report.has_founding() ? report.founding().generation() : report.newest_generation()},
          {"version", report.version()},
          {"note", answered ? note : std::string(member.report.status().message())}};
}

absl::Status Status(const Flags& flags) {
  const auto members = store::ReadStatus(flags.access);
  if (!members.ok()) return members.status();
  nlohmann::json rows = nlohmann::json::array();
  for (const store::MemberStatus& member : *members) rows.push_back(Describe(member));
  const bool quorum =
      std::ranges::any_of(rows, [](const nlohmann::json& row) { return row["quorum"] == true; });
  if (flags.json) {
    const nlohmann::json whole = {{"quorum", quorum}, {"members", rows}};
    std::cout << whole.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
  } else {
    absl::PrintF("%-22s %-9s %13s %16s  %s\n", "MEMBER", "STATE", "GENERATION", "VERSION", "NOTE");
    for (const nlohmann::json& row : rows) {
      absl::PrintF("%-22s %-9s %13s %16s  %s\n", row.value("address", ""),
                   row["leader"] == true ? "leading" : row.value("phase", ""), row["generation"].dump(),
                   row["quorum"] == true ? row["version"].dump() : "-", row.value("note", ""));
    }
  }
  return quorum ? absl::OkStatus() : absl::UnavailableError("the store has no quorum");
}

absl::Status Print(const Flags& flags, const std::string& done, const absl::StatusOr<Version>& version) {
  if (!version.ok()) return version.status();
  if (flags.json) {
    std::cout << nlohmann::json{{"version", Number(*version)}} << '\n';
  } else {
    std::cout << done << " version " << Number(*version) << '\n';
  }
  return absl::OkStatus();
}

}  // namespace

void AddStore(CLI::App& app) {
  CLI::App& family = *app.add_subcommand("store", "Run and look after the replicated store of versions");
  family.require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  AddRun(family, flags);

  CLI::App& status = AddCommand(family, "status", "Show each member; fails if there is no quorum", *flags);
  OnRun(status, [flags] { return Status(*flags); });

  CLI::App& backup = AddCommand(family, "backup", "Save the newest version and the history", *flags);
  backup.add_option("file", flags->file, "The file to write")->required();
  backup.add_flag("--accept-loss", flags->accept_loss,
                  "Save the store though no coordinators confirm that it is whole");
  OnRun(backup, [flags] {
    return Print(*flags, "saved", store::Backup(flags->access, flags->file, flags->accept_loss));
  });

  CLI::App& restore = AddCommand(family, "restore", "Fill a store of empty members from a backup", *flags);
  restore.add_option("file", flags->file, "The backup")->required();
  AddAbove(restore, *flags);
  OnRun(restore, [flags] {
    return Print(*flags, "restored as", store::Restore(flags->access, flags->file, Version{flags->above}));
  });

  CLI::App& recover =
      AddCommand(family, "recover", "Regain a quorum without members that are gone or damaged", *flags);
  recover.add_flag("--accept-loss", flags->accept_loss, "Go on, though acknowledged changes may be lost");
  AddAbove(recover, *flags);
  OnRun(recover, [flags] {
    return Print(*flags, "recovered as",
                 store::Recover(flags->access, flags->accept_loss, Version{flags->above}));
  });

  for (CLI::App* command : {&status, &backup, &restore, &recover}) {
    command->add_flag("--json", flags->json, "Print JSON");
  }
}

}  // namespace tariff::cli
