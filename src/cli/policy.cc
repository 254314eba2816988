// `tariff policy ...`
#include <CLI/CLI.hpp>
#include <memory>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/change.h"
#include "tariff/admin/releases.h"
#include "tariff/admin/response.h"
#include "tariff/admin/text.h"
#include "tariff/policy/file/policy_file.h"

namespace tariff::cli {
namespace {

std::string Counted(uint64_t count, const char* noun) {
  return absl::StrCat(count, " ", noun, count == 1 ? "" : "s");
}

// Every command's flags. One command runs, and it reads only its own.
struct Flags {
  std::string file;
  std::string base_file;
  std::optional<uint64_t> version;
  uint32_t limit = 20;
  bool exact = false;
  bool check = false;
};
using FlagsPtr = std::shared_ptr<Flags>;

void AddFile(CLI::App& command, Flags& flags) {
  command.add_option("file", flags.file, "A policy in TOML")->required();
}

void AddExact(CLI::App& command, Flags& flags) {
  command.add_flag(
      "--exact", flags.exact,
      "Also remove the drains, price floors and pin that the new policy lacks, and raise budgets");
}

CLI::Option* AddVersion(CLI::App& command, const std::string& name, Flags& flags, const std::string& help) {
  return command.add_option(name, flags.version, help)
      ->type_name("VERSION")
      ->transform(Decimal())
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
}

absl::StatusOr<wire::ChangeRequest> MakeApply(const Flags& flags) {
  absl::StatusOr<wire::Policy> policy = LoadPolicyFile(flags.file);
  if (!policy.ok()) return policy.status();
  wire::ChangeRequest request;
  *request.mutable_apply()->mutable_policy() = *std::move(policy);
  request.mutable_apply()->set_exact(flags.exact);
  return request;
}

absl::Status CheckStored(std::optional<uint64_t> version, const wire::State& current) {
  if (version.value_or(0) <= current.version()) return absl::OkStatus();
  return absl::NotFoundError(
      absl::StrCat("there is no version ", *version, "; the newest is ", current.version()));
}

// The policy that `version` held, or else the newest, with the change that made it.
absl::StatusOr<wire::ChangeHistory::Entry> Fetch(const Connector& connect, std::optional<uint64_t> version) {
  const absl::StatusOr<Operator> fleet = connect();
  if (!fleet.ok()) return fleet.status();
  const absl::StatusOr<wire::State> current = fleet->Read();
  if (!current.ok()) return current.status();
  if (absl::Status stored = CheckStored(version, *current); !stored.ok()) return stored;
  wire::ChangeHistory::Entry newest;
  *newest.mutable_change() = WithoutReceipts(current->change());
  *newest.mutable_policy() = current->policy();
  absl::StatusOr<wire::ChangeHistory::Entry> entry = version ? fleet->PolicyAt(Version{*version}) : newest;
  if (!entry.ok()) return entry;
  if (absl::Status known = CheckSettingsKnown(entry->policy()); !known.ok()) return known;
  return entry;
}

void AddValidate(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("validate", "Check a policy file; needs no fleet");
  AddFile(command, *flags);
  OnRun(command, [flags, print = AddJsonFlag(command)] {
    const absl::StatusOr<wire::Policy> read = LoadPolicyFile(flags->file);
    if (!read.ok()) return read.status();
    uint64_t hosts = 0;
    for (const auto& cell : read->cells()) {
      for (const auto& pool : cell.pools()) hosts += pool.count();
    }
    print(*read,
          absl::StrFormat("%s is valid: %s, %s, %s, %s.\n", flags->file,
                          Counted(read->depths_size(), "depth"), Counted(read->regions_size(), "region"),
                          Counted(read->cells_size(), "cell"), Counted(hosts, "host")));
    return absl::OkStatus();
  });
}

void AddShow(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("show", "Print the stored policy as a file that `apply` reads");
  AddVersion(command, "version", *flags, "The newest by default");
  Printer print = AddJsonFlag(command);
  OnRun(command, [flags, print = std::move(print), connect = AddFleetFlags(command)] {
    const absl::StatusOr<wire::ChangeHistory::Entry> entry = Fetch(connect, flags->version);
    if (!entry.ok()) return entry.status();
    print(*entry, absl::StrCat("# The policy of version ", entry->change().version(), ".\n",
                               FormatPolicy(entry->policy())));
    return absl::OkStatus();
  });
}

absl::Status Compare(const Flags& flags, const Connector& connect, const Printer& print) {
  const absl::StatusOr<wire::ChangeRequest> request = MakeApply(flags);
  if (!request.ok()) return request.status();
  absl::StatusOr<wire::Policy> base;
  std::string base_name = flags.base_file;
  uint64_t base_version = 0;
  if (flags.base_file.empty()) {
    const absl::StatusOr<wire::ChangeHistory::Entry> entry = Fetch(connect, flags.version);
    if (!entry.ok()) return entry.status();
    base = entry->policy();
    base_version = entry->change().version();
    base_name = absl::StrCat("version ", base_version);
  } else {
    base = LoadPolicyFile(flags.base_file);
  }
  if (!base.ok()) return base.status();
  absl::StatusOr<wire::ChangeResult> result = Edit(*request, *base);
  if (!result.ok()) return result.status();
  result->set_version(base_version);
  const int count = result->differences_size();
  const std::string verdict = absl::StrCat(Counted(count, "difference"), " from ", base_name);
  print(*result, absl::StrCat(FormatDifferences(*result), verdict, ".\n"));
  return flags.check && count > 0 ? absl::FailedPreconditionError(verdict) : absl::OkStatus();
}

void AddDiff(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("diff", "Show what applying a file would change");
  AddFile(command, *flags);
  CLI::Option* version =
      AddVersion(command, "--version", *flags, "Compare with this version, not the newest");
  command.add_option("--base", flags->base_file, "Compare with this file; needs no fleet")
      ->type_name("FILE")
      ->excludes(version);
  AddExact(command, *flags);
  command.add_flag("--check", flags->check, "Exit with 3 if anything differs");
  Printer print = AddJsonFlag(command);
  OnRun(command, [flags, print = std::move(print), connect = AddFleetFlags(command)] {
    return Compare(*flags, connect, print);
  });
}

void AddApply(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("apply", "Store a policy file as a new version");
  AddFile(command, *flags);
  AddExact(command, *flags);
  OnChange(command,
           [flags](const Operator& /*fleet*/, const wire::State& /*current*/) { return MakeApply(*flags); });
  command.footer("Example: tariff policy apply fleet.toml --if-version 41 --wait -m 'add the huge model'");
}

void AddHistory(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("history", "List who changed what and when, newest first");
  command.add_option("-n,--limit", flags->limit, "How many changes")
      ->capture_default_str()
      ->check(CLI::Range(1, 100));
  AddVersion(command, "--from", *flags, "Start at this version");
  Printer print = AddJsonFlag(command);
  OnRun(command, [flags, print = std::move(print), connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    if (!fleet.ok()) return fleet.status();
    wire::AdminRequest::History query;
    query.set_at_most(flags->version.value_or(0));
    query.set_limit(flags->limit);
    const absl::StatusOr<wire::ChangeHistory> history = fleet->History(query);
    if (history.ok()) print(*history, FormatHistory(*history));
    return history.status();
  });
}

void AddRollback(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("rollback", "Store an earlier policy as a new version");
  AddVersion(command, "version", *flags,
             "Restore its policy, with today's drains, floors and pin. Without it, undo the last change");
  command.add_flag("--exact", flags->exact, "Restore that version's drains, price floors and pin as well");
  OnChange(command,
           [flags](const Operator& fleet, const wire::State& current) -> absl::StatusOr<wire::ChangeRequest> {
             if (absl::Status stored = CheckStored(flags->version, current); !stored.ok()) return stored;
             return flags->version ? fleet.MakeRollback(Version{*flags->version}, flags->exact)
                                   : fleet.MakeUndo();
           });
}

}  // namespace

void AddPolicy(CLI::App& app) {
  CLI::App& policy =
      *app.add_subcommand("policy", "Check, compare, apply and roll back policies")->require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  for (const auto add : {AddValidate, AddShow, AddDiff, AddApply, AddHistory, AddRollback})
    add(policy, flags);
}

}  // namespace tariff::cli
