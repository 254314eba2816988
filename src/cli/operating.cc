#include "cli/operating.h"

#include <CLI/CLI.hpp>
#include <iostream>
#include <memory>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/time/clock.h"
#include "cli/commands.h"
#include "tariff/admin/change.h"
#include "tariff/admin/lost_hosts.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/outages.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/releases.h"
#include "tariff/admin/response.h"
#include "tariff/admin/shortfall.h"
#include "tariff/admin/text.h"
#include "tariff/net/certificates.h"
#include "tariff/node/flags.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"

namespace tariff::cli {
namespace {

struct FleetFlags {
  std::vector<std::string> coordinators;
  std::string certs;
  std::string name;
  std::string bind;
  double timeout_s = 10;
};

struct ChangeFlags {
  std::optional<uint64_t> if_version;
  std::string reason;
  bool dry_run = false;
  bool force = false;
  bool wait = false;
  double wait_s = 30;
};

absl::StatusOr<Operator> Connect(const FleetFlags& flags) {
  if (flags.coordinators.empty())
    return absl::InvalidArgumentError("give --coordinators, or set TARIFF_COORDINATORS");
  if (flags.certs.empty()) return absl::InvalidArgumentError("give --certs, or set TARIFF_CERTS");
  const absl::StatusOr<TlsPtr> tls = Tls::Load(flags.certs, OperatorFile(flags.name));
  if (absl::StrContains(tls.status().message(), "certificate revoked"))
    return absl::PermissionDeniedError(tls.status().message());
  if (!tls.ok()) return absl::InvalidArgumentError(tls.status().message());
  // Coordinators would only hang up.
  const std::optional<Credential> own = (*tls)->own();
  if (!own || (own->kind != Credential::Kind::kOperator && own->kind != Credential::Kind::kTeam)) {
    return absl::PermissionDeniedError("the certificate is not an operator's");
  }
  return Operator({.coordinators = flags.coordinators,
                   .tls = *tls,
                   .bind = flags.bind,
                   .timeout = FromSeconds(flags.timeout_s)});
}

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

absl::Status DryRun(const wire::ChangeRequest& request, const Snapshot& current, const Printer& print) {
  absl::StatusOr<Proposal> proposal = Propose(current, request, "");
  if (!proposal.ok()) return proposal.status();
  proposal->result.clear_version();
  print(proposal->result, Outcome(request, proposal->result, current.policy()) + "Nothing was stored.\n");
  return absl::OkStatus();
}

// A cut only draws a warning, since it may be an emergency. One that nobody asked for, and that comes only of
// dropping lost hosts from a file, is taken out of `request` if it would refuse baselines.
absl::Status ForeseeRefusals(const Operator& fleet, wire::ChangeRequest& request, const Snapshot& current,
                             const Operator::Present& present, bool force) {
  absl::StatusOr<Proposal> proposal = Propose(current, request, "");
  if (!proposal.ok() || !proposal->policy) return absl::OkStatus();
  const absl::StatusOr<wire::FleetStatus> status = fleet.Status("", /*with_nodes=*/true);
  if (!status.ok()) return status.status();
  if (absl::Status known = CheckHosts(*status, request, current.policy(), *proposal->policy); !known.ok())
    return known;
  const std::vector<std::string> running = RunningHosts(*status);
  std::map<std::string, double> mix;
  for (const auto& product : status->products())
    mix[product.name()] = product.traffic().answers() + product.traffic().refusals();
  const auto shortfalls = [&](const wire::Policy& policy) {
    return Shortfalls(current.state(), policy, running, present.arriving, mix);
  };
  absl::Status safe = CheckNoOutage(current.policy(), *proposal->policy, *status, shortfalls);
  if (!safe.ok() && !force) {
    if (!request.has_apply() || request.apply().exact()) return safe;
    const std::vector<std::string> notes =
        KeepLostHostsLanes(current.policy(), running, *request.mutable_apply()->mutable_policy());
    // Those lanes are this version's, and must not undo a later cut.
    if (!request.has_if_version()) request.set_if_version(Number(current.version()));
    proposal = Propose(current, request, "");
    if (!proposal.ok() || !proposal->policy) return safe;
    safe = CheckNoOutage(current.policy(), *proposal->policy, *status, shortfalls);
    if (!safe.ok()) return safe;
    for (const std::string& note : notes) std::cerr << "tariff: warning: " << note << "\n";
  }
  for (const Shortfall& shortfall : shortfalls(*proposal->policy))
    std::cerr << "tariff: warning: " << FormatShortfall(shortfall);
  return absl::OkStatus();
}

absl::Status CheckProduct(const wire::ChangeRequest& request, const wire::Policy& policy) {
  if (request.has_apply_product()) return CheckSettingsKnown(policy);
  // A coordinator that knows no products would make the change to `default`.
  if (request.product().empty() || request.product() == kEach) return absl::OkStatus();
  return FindProduct(policy, request.product()).status();
}

// Other teams' changes do not fail that of one product.
absl::Status SetCondition(const Operator& fleet, const wire::State& current, uint64_t version,
                          wire::ChangeRequest& request) {
  if (request.product().empty() || request.product() == kEach || version > current.version()) {
    request.set_if_version(std::min(version, request.has_if_version() ? request.if_version() : UINT64_MAX));
    return absl::OkStatus();
  }
  const absl::StatusOr<wire::ChangeHistory::Entry> then = fleet.PolicyAt(Version{version});
  if (!then.ok()) return then.status();
  request.set_if_product(TableDigest(then->policy(), request.product()));
  return absl::OkStatus();
}

absl::Status Submit(const Operator& fleet, const ChangeMaker& make, const ChangeFlags& flags,
                    const Printer& print) {
  Operator::Present present;
  const absl::StatusOr<wire::State> current = fleet.Read(&present);
  if (!current.ok()) return current.status();
  absl::StatusOr<wire::ChangeRequest> request = make(fleet, *current);
  if (!request.ok()) return request.status();
  if (request->has_apply()) {
    for (const wire::Policy* policy : {&current->policy(), &request->apply().policy()}) {
      if (absl::Status known = CheckSettingsKnown(*policy); !known.ok()) return known;
    }
  }
  request->set_sent_after(current->version());
  request->set_unix_ms(absl::ToUnixMillis(absl::Now()));
  if (absl::Status scoped = CheckProduct(*request, current->policy()); !scoped.ok()) return scoped;
  if (flags.if_version) {
    if (absl::Status set = SetCondition(fleet, *current, *flags.if_version, *request); !set.ok()) return set;
  }
  if (!flags.reason.empty())
    request->set_reason(request->reason().empty() ? flags.reason : request->reason() + ": " + flags.reason);
  const absl::StatusOr<SnapshotPtr> snapshot = Snapshot::Make(*current);
  if (snapshot.ok()) {
    if (absl::Status served = ForeseeRefusals(fleet, *request, **snapshot, present, flags.force);
        !served.ok())
      return served;
  }
  if (flags.dry_run) return snapshot.ok() ? DryRun(*request, **snapshot, print) : snapshot.status();

  const absl::StatusOr<wire::ChangeResult> result = fleet.Change(*request);
  if (!result.ok()) return result.status();
  print(*result,
        absl::StrCat(Outcome(*request, *result, current->policy()), "Stored as version ", result->version(),
                     ".", flags.wait ? "\n" : " `tariff status` shows where it is in force.\n"));
  if (!flags.wait) return absl::OkStatus();
  // Only a model is awaited by product. Any other change may have removed that product.
  const bool with_model = SetsModel(*request, *result);
  absl::Status in_force =
      fleet.AwaitInForce(Version{result->version()}, FromSeconds(flags.wait_s), with_model,
                         with_model && request->product() != kEach ? request->product() : "");
  if (in_force.ok()) std::cerr << "In force in every region.\n";
  return in_force;
}

}  // namespace

Printer AddJsonFlag(CLI::App& command) {
  const CLI::Option* json = command.add_flag("--json")->description("Print one line of JSON");
  return [json](const google::protobuf::Message& message, const std::string& text) {
    std::cout << (json->count() > 0 ? ToJson(message) + "\n" : text) << std::flush;
  };
}

std::shared_ptr<const std::string> AddProductFlag(CLI::App& command, const std::string& help) {
  auto product = std::make_shared<std::string>();
  // An unset shell variable must not turn a change to another product.
  command.add_option("--product", *product, help)
      ->type_name("NAME")
      ->check([](const std::string& text) { return text.empty() ? "must not be empty" : ""; })
      ->check(Utf8Text());
  return product;
}

CLI::Validator Decimal() {
  return {[](std::string& text) -> std::string {
            uint64_t number = 0;
            if (!absl::SimpleAtoi(text, &number)) return "'" + text + "' is not a whole number";
            text = absl::StrCat(number);
            return "";
          },
          ""};
}

CLI::Validator SecondsRange() {
  return {[](const std::string& text) -> std::string {
            double seconds = 0;
            const bool fits =
                CLI::detail::lexical_cast(text, seconds) && seconds >= 0.01 && seconds <= 86'400;
            return fits ? "" : "must be from 0.01 to 86400 seconds";
          },
          "SECONDS"};
}

Connector AddFleetFlags(CLI::App& command) {
  const auto flags = std::make_shared<FleetFlags>();
  const std::string group = "Reaching the fleet";
  AddAddresses(command, "--coordinators", flags->coordinators, "Any of the fleet's coordinators")
      ->envname("TARIFF_COORDINATORS")
      ->allow_extra_args(false)
      ->group(group);
  command.add_option("--certs", flags->certs, "The folder that `tariff certs` made")
      ->envname("TARIFF_CERTS")
      ->type_name("DIR")
      ->group(group);
  command
      .add_option("--as", flags->name, "Use operator-NAME.crt, or team/NAME.crt for a name such as ads/ann")
      ->envname("TARIFF_OPERATOR")
      ->type_name("NAME")
      ->group(group);
  command.add_option("--bind", flags->bind, "The source IP address")->type_name("IP")->group(group);
  command.add_option("--timeout", flags->timeout_s, "How long to keep trying")
      ->capture_default_str()
      ->check(SecondsRange())
      ->group(group);
  return [flags] { return Connect(*flags); };
}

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
  OnRun(command, [flags, make = std::move(make), print = std::move(print), connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    return fleet.ok() ? Submit(*fleet, make, *flags, print) : fleet.status();
  });
}

}  // namespace tariff::cli
