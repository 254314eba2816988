// What every command that changes the policy does: read, check, send, and read again after a conflict.
#include <CLI/CLI.hpp>
#include <iostream>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/time/clock.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/change.h"
#include "tariff/admin/lost_hosts.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/outages.h"
#include "tariff/admin/permission.h"
#include "tariff/admin/power_caps.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/releases.h"
#include "tariff/admin/shortfall.h"
#include "tariff/admin/text.h"
#include "tariff/node/flags.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"

namespace tariff::cli {
namespace {

struct ChangeFlags {
  std::optional<uint64_t> if_version;
  // The command was given --product.
  bool for_product = false;
  std::string reason;
  bool dry_run = false;
  bool force = false;
  bool exact = false;
  bool wait = false;
  double wait_s = 30;
};

// What the change does to `policy`, and what a user may have expected of it in vain.
std::string Outcome(const wire::ChangeRequest& request, const wire::ChangeResult& result,
                    wire::Policy policy) {
  std::string text = FormatDifferences(result);
  const absl::StatusOr<wire::ChangeResult> foreseen = Edit(request, policy);
  if (!foreseen.ok()) return text;
  if (request.has_floor() && request.floor().price() == 0) {
    for (const auto& floor : policy.price_floors())
      absl::StrAppend(&text, "leaves the price floor on ", FloorKey(floor), "\n");
  }
  if (request.has_undrain() && !policy.drained().empty()) {
    absl::StrAppend(
        &text, "leaves the drain of ", policy.drained(0),
        policy.drained_size() > 1 ? absl::StrCat(" and ", policy.drained_size() - 1, " more") : "", "\n");
  }
  if (request.has_pin() && request.product().empty() && Tables(policy).size() > 1)
    text += "leaves the products other than default (--product '*' would change all)\n";
  // The result of a retry lists no differences either.
  return result.differences().empty() && foreseen->differences().empty() ? text + "This changes nothing.\n"
                                                                         : text;
}

absl::Status DryRun(const Operator& fleet, const wire::ChangeRequest& request, const Snapshot& current,
                    const Printer& print) {
  const Credential own = fleet.call().tls->own().value_or(Credential());
  wire::AdminRequest asked;
  *asked.mutable_change() = request;
  if (absl::Status may = MayAsk(own, asked); !may.ok()) return may;
  absl::StatusOr<Proposal> proposal = Propose(current, request, "");
  if (!proposal.ok()) return proposal.status();
  if (absl::Status may = MayChange(own, request, current.policy()); !may.ok()) return may;
  proposal->result.clear_version();
  print(proposal->result, Outcome(request, proposal->result, current.policy()) + "Nothing was stored.\n");
  return absl::OkStatus();
}

// A cut only draws a warning, since it may be an emergency. One that nobody asked for, and that comes only of
// dropping lost hosts from a file, is taken out of `request` if it would refuse baselines.
// Returns the warnings.
absl::StatusOr<std::string> Foresee(const Operator& fleet, wire::ChangeRequest& request,
                                    const Snapshot& current, const Operator::Present& present,
                                    const ChangeFlags& flags) {
  absl::StatusOr<Proposal> proposal = Propose(current, request, "");
  // A coordinator takes the request only on this same policy, and so rejects it too.
  if (!proposal.ok() || !proposal->policy) return "";
  std::string warnings;
  for (const wire::ChangeRequest::Elapse due = DuePowerCaps(request.time(), request.apply().policy());
       const std::string& cap : due.ended_caps())
    absl::StrAppend(&warnings, "tariff: warning: the cap ", cap, " has ended, and is left out\n");
  if (const std::string warning = PowerCapWarning(*proposal->policy);
      request.has_set_cap() && !warning.empty())
    absl::StrAppend(&warnings, "tariff: warning: ", warning, "\n");
  const absl::StatusOr<wire::FleetStatus> status = fleet.Status("", /*with_nodes=*/true);
  if (!status.ok()) return status.status();
  if (absl::Status known = CheckHosts(*status, request, current.policy(), *proposal->policy); !known.ok())
    return known;
  if (absl::Status known = CheckMatchers(current.policy(), *status, request); flags.dry_run && !known.ok())
    return known;
  // An undo is an exact apply too, but its user has not asked for anything to be removed.
  if (!flags.force && !flags.exact) {
    if (absl::Status unused = CheckRemovesNothingInUse(current.policy(), *proposal->policy, *status);
        !unused.ok())
      return unused;
  }
  const std::vector<std::string> running = RunningHosts(*status);
  std::map<std::string, double> mix;
  for (const auto& product : status->products())
    mix[product.name()] = product.traffic().answers() + product.traffic().refusals();
  const auto shortfalls = [&](const wire::Policy& policy) {
    return Shortfalls(current.state(), policy, running, present.arriving, mix);
  };
  absl::Status safe = CheckNoOutage(current.policy(), *proposal->policy, *status, shortfalls);
  if (!safe.ok() && !flags.force) {
    if (!request.has_apply() || request.apply().exact()) return safe;
    const std::vector<std::string> notes =
        KeepLostHostsLanes(current.policy(), running, *request.mutable_apply()->mutable_policy());
    proposal = Propose(current, request, "");
    if (!proposal.ok() || !proposal->policy) return safe;
    safe = CheckNoOutage(current.policy(), *proposal->policy, *status, shortfalls);
    if (!safe.ok()) return safe;
    for (const std::string& note : notes) absl::StrAppend(&warnings, "tariff: warning: ", note, "\n");
  }
  for (const Shortfall& shortfall : shortfalls(WithNewCapsBegun(current.policy(), *proposal->policy)))
    absl::StrAppend(&warnings, "tariff: warning: ", FormatShortfall(shortfall));
  return warnings;
}

absl::Status CheckProduct(const wire::ChangeRequest& request, const wire::Policy& policy) {
  if (request.has_apply_product()) return CheckSettingsKnown(policy);
  // A coordinator that knows no products would make the change to `default`.
  if (request.product().empty() || request.product() == kEach || request.has_apply()) return absl::OkStatus();
  return FindProduct(policy, request.product()).status();
}

// Other teams' changes do not fail that of one product.
absl::Status SetCondition(const Operator& fleet, const wire::State& current, const ChangeFlags& flags,
                          wire::ChangeRequest& request) {
  if (!flags.if_version) return absl::OkStatus();
  const bool for_product = flags.for_product || request.has_apply_product() || request.has_remove_product() ||
                           request.stage().change().has_apply_product();
  if (!for_product || request.product() == kEach || *flags.if_version > current.version()) {
    request.set_if_version(*flags.if_version);
    return absl::OkStatus();
  }
  const absl::StatusOr<wire::ChangeHistory::Entry> then = fleet.PolicyAt(Version{*flags.if_version});
  if (!then.ok()) return then.status();
  request.set_if_product(TableDigest(then->policy(), request.product()));
  return absl::OkStatus();
}

// Whether it restates settings as the command read them, and so would undo any that have changed since.
bool CopiesSettings(const wire::ChangeRequest& request) {
  return (request.rollback() && !request.has_move_stage()) || request.stage().change().has_disabled();
}

// One command's change. All its attempts have one id.
class Submission {
 public:
  Submission(const Operator& fleet, const ChangeMaker& make, const ChangeFlags& flags, const Printer& print)
      : fleet_(fleet), make_(make), flags_(flags), print_(print) {
    std::random_device entropy;
    id_ = std::uniform_int_distribution<uint64_t>(1)(entropy);
  }

  absl::Status Run() {
    absl::Status outcome = Attempt();
    while (absl::IsAborted(outcome) && conflicts_ < kMostConflicts) {
      ++conflicts_;
      outcome = Attempt();
    }
    if (!absl::IsAborted(outcome)) return outcome;
    return absl::FailedPreconditionError(absl::StrCat(
        outcome.message(), ", as in ", conflicts_, " earlier attempts. Nothing was changed; run it again"));
  }

 private:
  // Each conflict means that another command has finished, so this many can run at once.
  static constexpr uint32_t kMostConflicts = 256;

  // A later attempt means what the first did. It takes up no other file, model or rollout, and undoes no
  // other change.
  absl::StatusOr<wire::ChangeRequest> Intent(const wire::State& current) {
    if (first_ && !CopiesSettings(*first_)) return *first_;
    absl::StatusOr<wire::ChangeRequest> request = make_(fleet_, current);
    if (!request.ok()) return request;
    if (!first_) first_ = *request;
    if (request->reason() == first_->reason()) return request;
    return absl::FailedPreconditionError(
        "another change has come after the one that this would undo; see `tariff policy history`");
  }

  absl::StatusOr<wire::ChangeRequest> Draft(const wire::State& current, const wire::FleetTime& time) {
    absl::StatusOr<wire::ChangeRequest> request = Intent(current);
    if (!request.ok()) return request;
    if (request->has_apply()) {
      for (const wire::Policy* policy : {&current.policy(), &request->apply().policy()}) {
        if (absl::Status known = CheckSettingsKnown(*policy); !known.ok()) return known;
      }
    }
    request->set_id(id_);
    request->set_conflicts(conflicts_);
    BaseOn(current, *request);
    *request->mutable_time() = time;
    // That is only for the command's own trial.
    if (time.latest_ms() == 0) request->mutable_time()->set_latest_ms(absl::ToUnixMillis(absl::Now()));
    if (absl::Status scoped = CheckProduct(*request, current.policy()); !scoped.ok()) return scoped;
    if (absl::Status set = SetCondition(fleet_, current, flags_, *request); !set.ok()) return set;
    if (!flags_.reason.empty())
      request->set_reason(request->reason().empty() ? flags_.reason
                                                    : request->reason() + ": " + flags_.reason);
    return request;
  }

  // Aborted if another change has come between the read and the request, whose checks then no longer hold.
  absl::Status Attempt() {
    Operator::Present present;
    const absl::StatusOr<wire::State> current = fleet_.Read(&present);
    if (!current.ok()) return current.status();
    absl::StatusOr<wire::ChangeRequest> request = Draft(*current, present.time);
    if (!request.ok()) return request.status();
    const absl::StatusOr<SnapshotPtr> snapshot = Snapshot::Make(*current);
    if (snapshot.ok()) {
      const absl::StatusOr<std::string> warnings = Foresee(fleet_, *request, **snapshot, present, flags_);
      if (!warnings.ok()) return warnings.status();
      if (std::exchange(warned_, *warnings) != *warnings) std::cerr << *warnings;
    }
    if (flags_.dry_run)
      return snapshot.ok() ? DryRun(fleet_, *request, **snapshot, print_) : snapshot.status();

    wire::ChangeRequest sent = *request;
    StateTimeout(fleet_.call().timeout, sent);
    const absl::StatusOr<wire::ChangeResult> result = fleet_.Change(std::move(sent));
    if (!result.ok()) return result.status();
    print_(*result, absl::StrCat(Outcome(*request, *result, current->policy()), "Stored as version ",
                                 result->version(), ".",
                                 flags_.wait ? "\n" : " `tariff status` shows where it is in force.\n"));
    return flags_.wait ? Await(*request, *result) : absl::OkStatus();
  }

  absl::Status Await(const wire::ChangeRequest& request, const wire::ChangeResult& result) const {
    // Only a model is awaited by product. Any other change may have removed that product.
    const bool with_model = SetsModel(request, result);
    absl::Status in_force =
        fleet_.AwaitInForce(Version{result.version()}, FromSeconds(flags_.wait_s), with_model,
                            with_model && request.product() != kEach ? request.product() : "");
    if (in_force.ok()) std::cerr << "In force in every region.\n";
    return in_force;
  }

  const Operator& fleet_;
  const ChangeMaker& make_;
  const ChangeFlags& flags_;
  const Printer& print_;
  uint64_t id_ = 0;
  uint32_t conflicts_ = 0;
  std::optional<wire::ChangeRequest> first_;
  std::string warned_;
};

}  // namespace

void OnChange(CLI::App& command, ChangeMaker make) {
  const auto flags = std::make_shared<ChangeFlags>();
  command
      .add_option("--if-version", flags->if_version,
                  "Fail if an operator has changed anything since this version")
      ->type_name("VERSION")
      ->transform(Decimal())
      ->check(CLI::Range(int64_t{0}, INT64_MAX).description(""));
  command.add_option("-m,--reason", flags->reason, "Why, for the history")->check(Utf8Text());
  command.add_flag("--force", flags->force, "Make the change even if it is forecast to refuse requests");
  CLI::Option* dry_run =
      command.add_flag("--dry-run", flags->dry_run, "Show what would change, and store nothing");
  CLI::Option* wait =
      command.add_flag("--wait", flags->wait, "Return only once the change is in force in every region")
          ->excludes(dry_run);
  command.add_option("--wait-timeout", flags->wait_s, "How long to wait")
      ->capture_default_str()
      ->check(SecondsRange())
      ->needs(wait);
  Printer print = AddJsonFlag(command);
  OnRun(command, [&command, flags, make = std::move(make), print = std::move(print),
                  connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    const auto given = [&](const char* name) {
      const CLI::Option* option = command.get_option_no_throw(name);
      return option != nullptr && option->count() > 0;
    };
    flags->for_product = given("--product");
    flags->exact = given("--exact");
    return fleet.ok() ? Submission(*fleet, make, *flags, print).Run() : fleet.status();
  });
}

}  // namespace tariff::cli
