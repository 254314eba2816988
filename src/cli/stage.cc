// `tariff stage ...`
#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>

#include "absl/strings/str_cat.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/change.h"
#include "tariff/admin/figures.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/stage_change.h"
#include "tariff/admin/stage_text.h"
#include "tariff/node/flags.h"
#include "tariff/policy/named.h"
#include "tariff/policy/products.h"

namespace tariff::cli {
namespace {

using Policy = wire::Policy;
using Rollout = wire::Rollout;

// Every command's flags. One command runs, and it reads only its own.
struct Flags {
  std::string file;
  bool exact = false;
  std::string depth;
  std::string region;
  bool manual = false;
  bool all = false;
  std::optional<double> share, step_s, refusals, latency_ms, worth, quality;
};
using FlagsPtr = std::shared_ptr<Flags>;

// An unset shell variable must not stand for a default.
std::string NotEmpty(const std::string& text) { return text.empty() ? "must not be empty" : ""; }

// The median by traffic: enough to judge by, and seldom the most to lose.
std::string MiddlingRegion(const wire::FleetStatus& status) {
  std::vector<std::pair<double, std::string>> busy;
  for (const auto& region : status.regions()) {
    if (region.traffic().answers() > 0) busy.emplace_back(region.traffic().answers(), region.name());
  }
  std::ranges::sort(busy);
  return busy.empty() ? "" : busy[(busy.size() - 1) / 2].second;
}

double RefusedShare(const wire::FleetStatus& status, const std::string& product) {
  const wire::FleetStatus::Product* own = Named(status.products(), product);
  const wire::FleetStatus::Traffic& traffic = own != nullptr ? own->traffic() : status.traffic();
  const double failed = traffic.refusals() + traffic.errors();
  return failed > 0 ? failed / (failed + traffic.answers()) : 0;
}

Rollout Terms(const Flags& flags, Rollout terms) {
  terms.set_share(flags.share.value_or(terms.share()));
  terms.set_step_s(flags.step_s.value_or(terms.step_s()));
  terms.set_manual(flags.manual);
  Rollout::Limits& limits = *terms.mutable_limits();
  if (flags.refusals) limits.set_refusals(*flags.refusals);
  if (flags.latency_ms) limits.set_latency_ms(*flags.latency_ms);
  if (flags.worth) limits.set_worth(*flags.worth);
  if (flags.quality) limits.set_quality(*flags.quality);
  return terms;
}

// The change that enables the scorers of a depth.
absl::StatusOr<wire::ChangeRequest> MakeEnable(const Policy& policy, const std::string& product,
                                               const std::string& depth) {
  if (depth.empty()) return absl::InvalidArgumentError("give a file that adds the model, or --depth");
  const absl::StatusOr<Policy::Product> table = FindProduct(policy, product);
  if (!table.ok()) return table.status();
  wire::ChangeRequest request;
  request.set_product(table->name());
  wire::ChangeRequest::Names& disabled = *request.mutable_disabled();
  const Policy::Depth* tried = Named(table->depths(), depth);
  for (const Policy::Scorer& scorer : table->scorers()) {
    const bool needed =
        tried != nullptr && std::ranges::count(tried->stages(), scorer.name(), &Policy::Stage::scorer) > 0;
    if (scorer.disabled() && !needed) disabled.add_names(scorer.name());
  }
  return request;
}

absl::StatusOr<std::string> OnlyNewDepth(const Policy::Product& stable, const Policy::Product& candidate) {
  const Catalog catalog(candidate);
  const DepthSet added = catalog.enabled() & ~catalog.As(Catalog(stable)).enabled();
  std::vector<std::string> names;
  for (int depth = 0; depth < catalog.depth_count(); ++depth) {
    if (Has(added, depth)) names.push_back(catalog.depths()[depth].name);
  }
  if (names.size() == 1) return names.front();
  if (names.empty()) return absl::InvalidArgumentError("the file adds no depth to try");
  return absl::InvalidArgumentError("say with --depth which of the new depths to try: " +
                                    figures::FirstFew(names));
}

absl::StatusOr<wire::ChangeRequest> MakeStart(const Flags& flags, std::string product, bool trial,
                                              const Operator& fleet, const Policy& policy) {
  const absl::StatusOr<wire::ChangeRequest> change =
      flags.file.empty() ? MakeEnable(policy, product, flags.depth) : MakeApply(flags.file, flags.exact);
  if (!change.ok()) return change.status();
  Policy wanted = policy;
  if (absl::Status valid = Edit(*change, wanted).status(); !valid.ok()) return valid;
  if (product.empty()) product = change->product();
  const std::vector<Policy::Product> tables = Tables(wanted);
  for (const Policy::Product& table : tables) {
    const bool changed = TableDigest(policy, table.name()) != TableDigest(wanted, table.name());
    if (product.empty() && (changed || tables.size() == 1)) product = table.name();
  }
  if (product.empty()) product = tables.front().name();
  const absl::StatusOr<wire::FleetStatus> status = fleet.Status();
  if (!status.ok()) return status.status();

  wire::ChangeRequest request;
  request.set_product(product);
  *request.mutable_stage()->mutable_change() = *change;
  const std::optional<Policy::Product> stable = TableOf(policy, product);
  const std::optional<Policy::Product> candidate = TableOf(wanted, product);
  const double deadline_ms =
      stable && stable->has_deadline_ms() ? stable->deadline_ms() : policy.deadline_ms();
  Rollout& terms = *request.mutable_stage()->mutable_terms() = Terms(flags, DefaultTerms(deadline_ms, trial));
  terms.set_region(flags.region.empty() ? MiddlingRegion(*status) : flags.region);
  terms.set_usual_refusals(RefusedShare(*status, product));
  terms.set_trial_depth(flags.depth);
  if (trial && flags.depth.empty() && stable && candidate) {
    const absl::StatusOr<std::string> depth = OnlyNewDepth(*stable, *candidate);
    if (!depth.ok()) return depth.status();
    terms.set_trial_depth(*depth);
  }
  return request;
}

void AddTerms(CLI::App& command, Flags& flags) {
  const auto add = [&](const char* name, std::optional<double>& value, const char* type, const char* help) {
    command.add_option(name, value, help)->type_name(type)->check(NotEmpty);
  };
  add("--share", flags.share, "SHARE", "Of the users, up to 0.5; 0.05 by default");
  add("--step-time", flags.step_s, "SECONDS",
      "The least that each step of a staged change lasts; 120 by default");
  command.add_option("--region", flags.region, "For the second step; one of middling traffic by default")
      ->check(NotEmpty)
      ->check(Utf8Text());
  command.add_flag("--manual", flags.manual, "Take each step only on `tariff stage promote`");
  add("--max-refusals", flags.refusals, "SHARE",
      "Roll back if this much more of its users' requests are refused");
  add("--max-latency-ms", flags.latency_ms, "MS", "Roll back if its users' answers take this much longer");
  add("--max-worth-loss", flags.worth, "SHARE", "Roll back if its users' estimated gain is this much less");
  add("--max-quality-loss", flags.quality, "SHARE", "Roll back if its users' outcomes are this much worse");
  command.add_flag("--exact", flags.exact, "Also stage the end of a pin that the file lacks");
}

void AddStart(CLI::App& stage, const FlagsPtr& flags) {
  CLI::App& command =
      *stage.add_subcommand("start", "Give a change to some users, then a region, then the fleet");
  command.add_option("file", flags->file, "The fleet's policy, or one product's, in TOML")
      ->required()
      ->check(NotEmpty);
  AddTerms(command, *flags);
  OnChange(command, [flags](const Operator& fleet, const wire::State& current) {
    return MakeStart(*flags, "", /*trial=*/false, fleet, current.policy());
  });
  command.footer("Example: tariff stage start fleet.toml -m 'a shorter deadline'");
}

void AddTry(CLI::App& stage, const FlagsPtr& flags) {
  CLI::App& command =
      *stage.add_subcommand("try", "Serve a new model to a fixed share of users, and to no others");
  command
      .add_option("file", flags->file,
                  "A policy that adds the model. Not needed if it is stored, and disabled")
      ->check(NotEmpty);
  command
      .add_option("--depth", flags->depth,
                  "The depth that those users get; the file's only new one by default")
      ->check(NotEmpty)
      ->check(Utf8Text());
  AddTerms(command, *flags);
  const auto product = AddProductFlag(command);
  OnChange(command, [flags, product](const Operator& fleet, const wire::State& current) {
    return MakeStart(*flags, *product, /*trial=*/true, fleet, current.policy());
  });
  command.footer("Example: tariff stage try fleet.toml --depth 800_huge --share 0.05");
}

// Without a name, it is the only product that has a rollout under way.
absl::StatusOr<Policy::Product> FindStaged(const Policy& policy, const std::string& product) {
  if (!product.empty()) return FindProduct(policy, product);
  std::vector<std::string> names;
  for (const Policy::Product& table : Tables(policy)) {
    if (IsUnderWay(table.rollout())) names.push_back(table.name());
  }
  if (names.empty()) return absl::FailedPreconditionError("no staged change or trial is under way");
  if (names.size() > 1)
    return absl::InvalidArgumentError("say with --product which one: " + figures::FirstFew(names));
  return FindProduct(policy, names.front());
}

void OnMove(CLI::App& command, std::function<Rollout::Step(const Rollout&)> target) {
  const auto product = AddProductFlag(command, "Needed if several products have one under way");
  OnChange(
      command,
      [product, target = std::move(target)](
          const Operator& fleet, const wire::State& current) -> absl::StatusOr<wire::ChangeRequest> {
        const absl::StatusOr<Policy::Product> table = FindStaged(current.policy(), *product);
        if (!table.ok()) return table.status();
        wire::ChangeRequest request = MakeMove(*table, target(table->rollout()));
        // The figures are only for the record, so the move does not depend on them.
        if (const auto status = fleet.Status(); status.ok() && status->rollouts().contains(table->name()))
          *request.mutable_move_stage()->mutable_findings() = status->rollouts().at(table->name()).findings();
        return request;
      });
}

void AddMoves(CLI::App& stage, const FlagsPtr& flags) {
  CLI::App& promote =
      *stage.add_subcommand("promote", "Take the next step now; a trial becomes a staged change");
  promote.add_flag("--all", flags->all, "Put the change in force for all users at once");
  OnMove(promote,
         [flags](const Rollout& rollout) { return flags->all ? Rollout::PROMOTED : NextStep(rollout); });
  OnMove(
      *stage.add_subcommand("abort", "End a staged change or trial, and give all users the stable settings"),
      [](const Rollout&) { return Rollout::ABORTED; });
}

// Those under way need no store. Those that have ended are in the stored policy.
absl::StatusOr<wire::FleetStatus> ReadRollouts(const Operator& fleet, const std::string& product) {
  absl::StatusOr<wire::FleetStatus> status = fleet.Status(product);
  if (!status.ok()) return status;
  auto& rollouts = *status->mutable_rollouts();
  if (status->reaches_store() || rollouts.empty()) {
    const absl::StatusOr<wire::State> stored = fleet.Read();
    if (!stored.ok()) return stored.status();
    for (Policy::Product& table : Tables(stored->policy())) {
      if (!table.has_rollout()) continue;
      Rollout& shown = rollouts[table.name()];
      if (shown.id() == table.rollout().id() && shown.step() == table.rollout().step()) continue;
      shown = table.rollout();
      shown.clear_candidate();
    }
  }
  for (auto entry = rollouts.begin(); entry != rollouts.end();)
    entry = product.empty() || entry->first == product ? std::next(entry) : rollouts.erase(entry);
  return status;
}

void AddReport(CLI::App& stage, const FlagsPtr& /*flags*/) {
  CLI::App& command =
      *stage.add_subcommand("status", "Show each product's latest staged change or trial, and its figures");
  const auto product = AddProductFlag(command, "Only this product's");
  Printer print = AddJsonFlag(command);
  OnRun(command, [product, print = std::move(print), connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    if (!fleet.ok()) return fleet.status();
    const absl::StatusOr<wire::FleetStatus> status = ReadRollouts(*fleet, *product);
    if (status.ok()) print(*status, FormatRollouts(*status));
    return status.status();
  });
}

}  // namespace

void AddStage(CLI::App& app) {
  CLI::App& stage = *app.add_subcommand("stage", "Roll a change out in steps, or try a model on some users")
                         ->require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  for (const auto add : {AddStart, AddTry, AddReport, AddMoves}) add(stage, flags);
}

}  // namespace tariff::cli
