// `tariff policy ...`
#include <CLI/CLI.hpp>
#include <memory>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/change.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/history.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/releases.h"
#include "tariff/admin/response.h"
#include "tariff/admin/rollback.h"
#include "tariff/admin/text.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/products.h"

namespace tariff::cli {
namespace {

std::string Counted(uint64_t count, const char* noun) {
  return absl::StrCat(count, " ", noun, count == 1 ? "" : "s");
}

// Every command's flags. One command runs, and it reads only its own.
struct Flags {
  std::string file;
  std::string base_file;
  std::string history;
  std::optional<uint64_t> version;
  uint32_t limit = 20;
  bool exact = false;
  bool check = false;
};
using FlagsPtr = std::shared_ptr<Flags>;

void AddFile(CLI::App& command, Flags& flags) {
  command.add_option("file", flags.file, "The fleet's policy, or one product's, in TOML")->required();
}

void AddExact(CLI::App& command, Flags& flags) {
  command.add_flag(
      "--exact", flags.exact,
      "Also remove the products, drains, price floors and pin that the new policy lacks, and raise budgets");
}

CLI::Option* AddVersion(CLI::App& command, const std::string& name, Flags& flags, const std::string& help) {
  return command.add_option(name, flags.version, help)
      ->type_name("VERSION")
      ->transform(Decimal())
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
}

absl::Status CheckStored(std::optional<uint64_t> version, const wire::State& current) {
  if (version.value_or(0) <= current.version()) return absl::OkStatus();
  return absl::NotFoundError(
      absl::StrCat("there is no version ", *version, "; the newest is ", current.version()));
}

// The policy that `version` held, or else the newest, with the change that made it.
absl::StatusOr<wire::ChangeHistory::Entry> Fetch(const Connector& connect, std::optional<uint64_t> version,
                                                 Operator::Present* present = nullptr) {
  const absl::StatusOr<Operator> fleet = connect();
  if (!fleet.ok()) return fleet.status();
  const absl::StatusOr<wire::State> current = fleet->Read(present);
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

std::string Outline(const wire::Policy::Product& product) {
  return absl::StrCat("the product ", product.name(), ", with ", Counted(product.depths_size(), "depth"));
}

std::string Outline(const wire::Policy& policy) {
  uint64_t hosts = 0;
  for (int region = 0; region < policy.regions_size(); ++region) {
    for (int hardware = 0; hardware < policy.classes_size(); ++hardware)
      hosts += ExpectedHosts(policy, region, hardware);
  }
  const bool single = policy.products().empty() && HasTopLevelProduct(policy);
  return absl::StrFormat(
      "%s, %s, %s%s",
      single ? Counted(policy.depths_size(), "depth") : Counted(Tables(policy).size(), "product"),
      Counted(policy.regions_size(), "region"),
      policy.cells().empty() ? "" : Counted(policy.cells_size(), "cell") + ", ", Counted(hosts, "host"));
}

void AddValidate(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("validate", "Check a policy file; needs no fleet");
  AddFile(command, *flags);
  OnRun(command, [flags, print = AddJsonFlag(command)] {
    const absl::StatusOr<PolicyPart> read = LoadPolicyPart(flags->file);
    if (!read.ok()) return read.status();
    std::visit(
        [&](const auto& part) {
          print(part, absl::StrCat(flags->file, " is valid: ", Outline(part), ".\n"));
        },
        *read);
    return absl::OkStatus();
  });
}

void AddShow(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("show", "Print the stored policy as a file that `apply` reads");
  AddVersion(command, "version", *flags, "The newest by default");
  Printer print = AddJsonFlag(command);
  const auto product = AddProductFlag(command, "Print only this product's file");
  OnRun(command, [flags, product, print = std::move(print), connect = AddFleetFlags(command)] {
    const absl::StatusOr<wire::ChangeHistory::Entry> entry = Fetch(connect, flags->version);
    if (!entry.ok()) return entry.status();
    const std::string title = absl::StrCat("# The policy of version ", entry->change().version(), ".\n");
    if (!product->empty()) {
      const absl::StatusOr<wire::Policy::Product> table = FindProduct(entry->policy(), *product);
      if (table.ok()) print(*table, title + FormatProduct(*table));
      return table.status();
    }
    print(*entry, title + FormatPolicy(entry->policy()));
    return absl::OkStatus();
  });
}

absl::Status Compare(const Flags& flags, const Connector& connect, const Printer& print) {
  absl::StatusOr<wire::ChangeRequest> request = MakeApply(flags.file, flags.exact);
  if (!request.ok()) return request.status();
  absl::StatusOr<wire::Policy> base;
  std::string base_name = flags.base_file;
  uint64_t base_version = 0;
  if (flags.base_file.empty()) {
    Operator::Present present;
    const absl::StatusOr<wire::ChangeHistory::Entry> entry = Fetch(connect, flags.version, &present);
    if (!entry.ok()) return entry.status();
    if (!flags.version) *request->mutable_time() = present.time;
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
  OnChange(command, [flags](const Operator& /*fleet*/, const wire::State& /*current*/) {
    return MakeApply(flags->file, flags->exact);
  });
  command.footer("Example: tariff policy apply fleet.toml --if-version 41 --wait -m 'add the huge model'");
}

void AddHistory(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("history", "List who changed what and when, newest first");
  command.add_option("-n,--limit", flags->limit, "How many changes")
      ->capture_default_str()
      ->check(CLI::Range(1, 100));
  AddVersion(command, "--from", *flags, "Start at this version");
  const auto product = AddProductFlag(command, "List only the changes to this product");
  Printer print = AddJsonFlag(command);
  OnRun(command, [flags, product, print = std::move(print), connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    if (!fleet.ok()) return fleet.status();
    wire::AdminRequest::History query;
    query.set_at_most(flags->version.value_or(0));
    query.set_limit(flags->limit);
    const absl::StatusOr<wire::ChangeHistory> history =
        product->empty() ? fleet->History(query)
                         : ProductHistory(std::bind_front(&Operator::History, &*fleet), query, *product);
    // A product that has been removed still has a history.
    if (history.ok() && history->entries().empty()) {
      if (absl::Status known = CheckProductExists(*fleet, *product); !known.ok()) return known;
    }
    if (history.ok()) print(*history, FormatHistory(*history));
    return history.status();
  });
}

void AddRollback(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand("rollback", "Store an earlier policy as a new version");
  AddVersion(command, "version", *flags,
             "Restore its policy, with today's drains, floors and pin. Without it, undo the last change");
  command.add_flag("--exact", flags->exact,
                   "Restore that version's drains, price floors and pin as well, and remove later products");
  const auto product = AddProductFlag(command, "Roll back only this product");
  OnChange(command,
           [flags, product](const Operator& fleet,
                            const wire::State& current) -> absl::StatusOr<wire::ChangeRequest> {
             if (absl::Status stored = CheckStored(flags->version, current); !stored.ok()) return stored;
             const HistoryReader read = std::bind_front(&Operator::History, &fleet);
             if (flags->version)
               return MakeRollback(read, current, *product, Version{*flags->version}, flags->exact);
             Operator::Present present;
             if (absl::Status timed = fleet.Read(&present).status(); !timed.ok()) return timed;
             return MakeUndo(read, current, *product, present.time);
           });
}

void AddRestore(CLI::App& policy, const FlagsPtr& flags) {
  CLI::App& command = *policy.add_subcommand(
      "restore", "Store a coordinator's copy of a version, after the store has lost versions");
  AddVersion(command, "version", *flags, "As `tariff status` names it. Changes that it lacks are given up")
      ->required();
  command.add_option("--history", flags->history, "Which one, if two histories have that version");
  Printer print = AddJsonFlag(command);
  OnRun(command, [flags, print = std::move(print), connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    if (!fleet.ok()) return fleet.status();
    const absl::StatusOr<wire::ChangeResult> result =
        fleet->Restore(Version{flags->version.value_or(0)}, flags->history);
    if (result.ok()) print(*result, absl::StrCat("Stored as version ", result->version(), ".\n"));
    return result.status();
  });
}

}  // namespace

absl::StatusOr<wire::ChangeRequest> MakeApply(const std::string& file, bool exact) {
  absl::StatusOr<PolicyPart> part = LoadPolicyPart(file);
  if (!part.ok()) return part.status();
  wire::ChangeRequest request;
  if (auto* table = std::get_if<wire::Policy::Product>(&*part)) {
    request.set_product(table->name());
    *request.mutable_apply_product()->mutable_table() = std::move(*table);
    request.mutable_apply_product()->set_exact(exact);
  } else {
    *request.mutable_apply()->mutable_policy() = std::get<wire::Policy>(*std::move(part));
    request.mutable_apply()->set_exact(exact);
  }
  return request;
}

void AddPolicy(CLI::App& app) {
  CLI::App& policy =
      *app.add_subcommand("policy", "Check, compare, apply and roll back policies")->require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  for (const auto add : {AddValidate, AddShow, AddDiff, AddApply, AddHistory, AddRollback, AddRestore})
    add(policy, flags);
}

}  // namespace tariff::cli
