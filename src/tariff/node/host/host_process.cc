#include "tariff/node/host/host_process.h"

#include <spdlog/spdlog.h>

#include "absl/strings/str_cat.h"
#include "tariff/join/joined_host.h"
#include "tariff/join/refusal.h"
#include "tariff/mesh/host_credential.h"
#include "tariff/net/signal_watch.h"
#include "tariff/node/host/guarded_host.h"
#include "tariff/node/host/name_lock.h"
#include "tariff/node/host/restart_turn.h"
#include "tariff/node/host/session_file.h"
#include "tariff/node/host/watchdog.h"
#include "tariff/node/machine.h"

namespace tariff {
namespace {

// Longer than a healthy host takes to start.
constexpr Duration kTroublePeriod = std::chrono::seconds(2);
constexpr Duration kHangCheck = std::chrono::milliseconds(100);

// A key that is good for one host alone names it, so that all hosts can share one configuration.
HostConfig WithName(HostConfig host, const Credential& own) {
  if (!host.any_number) return host;
  if (host.name.empty()) {
    const std::string of_key = own.name.substr(own.name.rfind('/') + 1);
    host.named_after_machine = IsShared(own) || of_key == "any";
    host.name = host.named_after_machine ? DefaultHostName() : of_key;
  }
  if (uint32_t number = 0; absl::SimpleAtoi(host.name, &number) && absl::StrCat(number) == host.name) {
    host.number = number;
    host.any_number = false;
  }
  return host;
}

wire::Hello IdentityOf(const HostConfig& host) {
  wire::Hello hello;
  hello.set_name(
      HostName(host.region, host.hardware, host.any_number ? host.name : absl::StrCat(host.number)));
  hello.set_region(host.region);
  hello.set_hardware(host.hardware);
  hello.set_number(host.number);
  hello.set_unnumbered(host.any_number);
  return hello;
}

// Its matchers would refuse it, and only their logs would say why.
absl::Status CheckCredential(const wire::Hello& identity, const Credential& own) {
  if (Covers(own, identity)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("host.crt is for ", own.name, ", and this host is ", identity.name()));
}

}  // namespace

absl::StatusOr<HostProcess> HostProcess::Join(HostOptions options) {
  SetUpProcess(options.node.log_level);
  HostConfig& host = options.host;
  if (host.name.empty()) host.name = DefaultHostName();
  join::Machine machine;
  machine.set_name(host.name);
  machine.set_hardware(host.hardware);
  auto joined = join::JoinedHost::Open(std::exchange(options.join, {}), machine);
  if (!joined.ok()) return joined.status();
  const join::MachineFolder& folder = (*joined)->folder();
  const join::Registry registry = folder.registry();
  options.node.certs = folder.certs();
  host.any_number = true;
  host.region = registry.region();
  host.hardware = folder.identity().machine().hardware();
  host.coordinators = join::AddressesOf(join::Voters(registry), join::Port::kCoordinator);
  host.matchers = join::AddressesOf(join::Servers(registry), join::Port::kMatcher);
  absl::StatusOr<HostProcess> process = Make(options);
  if (!process.ok()) return join::DeniedOnlyIfRefused(process.status());
  process->joined_ = *std::move(joined);
  process->joined_->Follow(process->node_->loop());
  return process;
}

absl::StatusOr<HostProcess> HostProcess::Make(const HostOptions& options) {
  if (!options.join.server.empty()) return Join(options);
  if (options.lanes < 1 || options.lanes > kMaxLanes) {
    return absl::InvalidArgumentError("a host has from 1 to " + std::to_string(kMaxLanes) + " lanes");
  }
  if (options.host.matchers.empty() && options.host.coordinators.empty()) {
    return absl::InvalidArgumentError("a host needs the address of a coordinator or of a matcher");
  }
  HostProcess process;
  auto node = Node::Make(options.node, Credential::Kind::kHost);
  if (!node.ok()) return node.status();
  const Credential own = (*node)->tls()->own().value_or(Credential{});
  process.config_ = WithName(options.host, own);
  const wire::Hello identity = IdentityOf(process.config_);
  if (absl::Status covered = CheckCredential(identity, own); !covered.ok()) return covered;
  if (process.config_.named_after_machine) {
    absl::StatusOr<Descriptor> lock = LockDefaultName(identity.name(), options.node.certs);
    if (!lock.ok()) return lock.status();
    process.name_lock_ = *std::move(lock);
  }
  spdlog::info("this host is {}", identity.name());
  (*node)->tls()->Require(std::bind_front(CheckCredential, identity));
  process.node_ = *std::move(node);
  process.longest_hang_ = options.longest_hang;
  process.restart_ = options.restart;
  process.config_.seed = process.node_->seed();
  process.config_.memory = OpenSessionFile(SessionFolder(), process.config_);
  process.config_.last_version = OpenVersionFile(SessionFolder(), process.config_);
  if (!options.ledger.empty()) {
    auto ledger = LedgerWriter::Open(options.ledger, uint64_t{options.ledger_mb} << 20);
    if (!ledger.ok()) return ledger.status();
    process.ledger_ = *std::move(ledger);
    process.node_->collect = [writer = process.ledger_.get()](MetricSink& sink) { writer->Collect(sink); };
  }
  return process;
}

absl::Status HostProcess::outcome() const { return joined_ ? joined_->outcome() : absl::OkStatus(); }

absl::Status HostProcess::Run(Ranker& ranker, RealLanes& lanes, bool foreign) {
  const auto host = std::make_shared<GuardedHost>(
      node_->loop(), MakeHost(config_, node_->network(), ranker, lanes, ledger()));
  lanes.ReportTo(std::bind_front(&GuardedHost::OnCallDone, host));
  if (ledger_) {
    node_->collect = [this, host](MetricSink& sink) {
      const auto lock = host->Lock();
      ledger_->Collect(sink);
    };
  }
  std::string said;
  Timer log_trouble(node_->loop(), [&](Time now) {
    log_trouble.Set(now + kTroublePeriod);
    const std::string trouble = host->Trouble();
    if (std::exchange(said, trouble) == trouble) return;
    if (trouble.empty()) return spdlog::info("this host's trouble is over");
    spdlog::warn("this host {}", trouble);
  });
  log_trouble.Set(Now() + kTroublePeriod);
  const auto told_to_stop = [] { return SignalWatch::Raised(SIGTERM) || SignalWatch::Raised(SIGINT); };
  std::optional<Watchdog> watchdog;
  if (foreign) {
    watchdog.emplace(longest_hang_, [&] {
      spdlog::error("this host's own thread hangs, perhaps in the ranker's Begin, Open or Conclude");
      if (restart_ && !told_to_stop()) restart_();
      std::_Exit(EXIT_FAILURE);
    });
  }
  // Checks are counted, so that a pause of the whole process is not taken for a hang.
  Time call_since = kNever;
  Duration hung_for{};
  Duration out_for{};
  bool gave_up = false;
  Timer check_hang(node_->loop(), [&](Time now) {
    check_hang.Set(now + kHangCheck);
    if (watchdog) watchdog->Feed();
    const Time before = std::exchange(call_since, lanes.InRankerSince());
    hung_for = call_since == before && call_since != kNever ? hung_for + kHangCheck : Duration::zero();
    out_for = host->Serving() ? Duration::zero() : std::min(out_for + kHangCheck, hung_for);
    const bool due = out_for >= longest_hang_ || hung_for >= longest_hang_ * RestartTurn(config_);
    if (due && !std::exchange(gave_up, true)) host->Drain(now);
    if (gave_up && host->Drained()) node_->loop().Stop();
  });
  check_hang.Set(Now());
  node_->Run(*host);
  host->Close();
  if (!gave_up || told_to_stop()) return outcome();
  return absl::AbortedError("a call of the ranker hangs, and only a restart frees its lane");
}

}  // namespace tariff
