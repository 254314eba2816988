#include "tariff/node/server/server_roles.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/net/errands.h"
#include "tariff/net/log.h"
#include "tariff/node/daemons/coordinator.h"
#include "tariff/node/daemons/router.h"
#include "tariff/node/operator.h"
#include "tariff/node/server/admission.h"
#include "tariff/node/server/departure.h"
#include "tariff/node/shortage.h"
#include "tariff/store/guard/operations.h"
#include "tariff/store/last_version.h"

namespace tariff::server {
namespace {

using namespace std::chrono_literals;
using join::Machine;
using join::Port;
using join::Registry;
using Kind = Credential::Kind;

// The member gives its etcd 2 s to hand over.
constexpr Duration kStoreGrace = 4s;
constexpr Duration kAfterStoreFailure = 1s;
constexpr Duration kWatchPeriod = 20ms;
// Coordinators restart this far apart, so that one always recalls what the matchers hold of a cap.
constexpr Duration kRestartTurn = 3s;
constexpr Duration kLookPeriod = 1s;
constexpr Duration kLookTimeout = 500ms;
// A new voter's folder is empty too, until it has caught up.
constexpr Duration kTimeToCatchUp = 3s;

}  // namespace

NodeThread::NodeThread(NodeOptions options, Kind kind, std::function<absl::Status(Node&)> run,
                       std::function<void(absl::Status)> on_failure)
    : thread_([this, kind, options = std::move(options), run = std::move(run),
               on_failure = std::move(on_failure)](const std::stop_token& stop) mutable {
        options.stop = stop;
        options.on_ready = [this] { ready_ = true; };
        absl::Status ended = CatchThreadShortage([&] {
          const absl::StatusOr<std::unique_ptr<Node>> node = Node::Make(options, kind);
          return node.ok() ? run(**node) : node.status();
        });
        ended.Update(absl::InternalError("a role has stopped by itself"));
        if (!stop.stop_requested()) on_failure(ended);
      }) {}

ServerRoles::ServerRoles(join::MachineFolder& folder, ServerOptions options,
                         std::function<absl::Status()> check_answers,
                         std::function<void(absl::Status)> on_failure)
    : folder_(folder),
      options_(std::move(options)),
      check_answers_(std::move(check_answers)),
      on_failure_(std::move(on_failure)) {}

ServerRoles::~ServerRoles() {
  router_.reset();
  coordinator_.reset();
  if (store_) store_->Terminate(kStoreGrace);
}

bool ServerRoles::ready() const {
  return matcher_serves_ && (!store_ || (coordinator_ && coordinator_->ready()));
}

void ServerRoles::AcceptLoss() {
  if (began_empty_ && look_at_coordinator_at_ != kNever && !std::exchange(accepts_loss_, true))
    coordinator_.reset();
}

bool ServerRoles::AwaitsEmptyFolder() const { return held_up_since_ <= Now() - kTimeToCatchUp; }

std::string ServerRoles::Own(Port port) const {
  return join::AddressOf(folder_.identity().machine().address(), port);
}

NodeOptions ServerRoles::NodeFor(int pages_after) const {
  NodeOptions node = options_.node;
  node.certs = folder_.certs();
  node.probes.clear();
  if (absl::StatusOr<HostPort> pages = ParseAddress(node.http); pages.ok() && pages->port != 0) {
    pages->port += pages_after;
    node.http = FormatAddress(*pages);
  }
  return node;
}

void ServerRoles::Follow(const Registry& registry, bool may_recover) {
  const Machine* own = join::FindById(registry, folder_.identity().machine().id());
  if (own == nullptr || own->revoked()) return;
  {
    const std::lock_guard lock(mutex_);
    coordinators_ = join::AddressesOf(join::Voters(registry), Port::kCoordinator);
  }
  provisional_ = provisional_ || join::IsProvisional(*own);
  if (provisional_ && own->accepts_loss() && !std::exchange(accepts_loss_, true)) coordinator_.reset();
  if (own->votes()) {
    FollowWithStore(registry, may_recover);
    FollowWithCoordinator(registry);
    LookAtCoordinator();
  }
  if (!router_) StartRouters(registry.region());
}

void ServerRoles::StartRouters(const std::string& region) {
  const auto update = [this](Addresses& coordinators) {
    const std::lock_guard lock(mutex_);
    if (coordinators == coordinators_) return false;
    coordinators = coordinators_;
    return true;
  };
  MatcherOptions matcher;
  matcher.listen = Own(Port::kMatcher);
  matcher.role.name = folder_.identity().machine().name() + "/matcher";
  matcher.role.region = region;
  matcher.role.update_coordinators = update;
  update(matcher.role.coordinators);

  GatewayOptions gateway = options_.gateway;
  gateway.listen = Own(Port::kGrpc);
  if (gateway.listen_http.empty()) gateway.listen_http = Own(Port::kHttp);
  gateway.any_number = true;
  gateway.role.region = region;
  gateway.role.update_coordinators = update;
  update(gateway.role.coordinators);

  const auto run = [this, gateway, matcher](Node& node) {
    Timer await_matcher(node.loop(), [&](Time now) {
      matcher_serves_ = node.second->role->Serving();
      if (!matcher_serves_) await_matcher.Set(now + kWatchPeriod);
    });
    await_matcher.Set(Now());
    return RunRouter(node, gateway, matcher, nullptr);
  };
  NodeOptions with_probes = NodeFor(1);
  with_probes.probes = options_.node.probes;
  router_ = std::make_unique<NodeThread>(with_probes, Kind::kRouter, run, on_failure_);
}

void ServerRoles::FollowWithStore(const Registry& registry, bool may_recover) {
  const Addresses members = join::AddressesOf(join::Voters(registry), Port::kStore);
  if (store_ && !store_->IsRunning()) {
    spdlog::error("the store's member has stopped, and will be started again");
    store_.reset();
    start_store_at_ = Now() + kAfterStoreFailure;
  } else if (store_ && members != members_) {
    store_->Terminate(kStoreGrace);
    store_.reset();
  }
  if (store_) return LookAtStore(registry, may_recover);
  store_report_.Clear();
  store_up_at_ = kNever;
  if (Now() < start_store_at_) return;
  if (std::exchange(members_, members) != members)
    spdlog::info("the store's members are {}", absl::StrJoin(members, ", "));
  const std::string& level = options_.node.log_level;
  std::vector<std::string> command = {"tariff",
                                      "store",
                                      "run",
                                      "--listen=" + Own(Port::kStore),
                                      "--members=" + absl::StrJoin(members, ","),
                                      "--data=" + (folder_.path() / "store").string(),
                                      "--certs=" + folder_.certs().string(),
                                      "--log-level=" + (level == "off" ? "error" : level)};
  if (folder_.identity().founds() || !options_.new_policy.empty()) command.emplace_back("--new");
  auto started = store::Child::Start(std::move(command), folder_.lock(), ".", store::Child::kOurOwn);
  if (!started.ok()) return WarnRarely(std::string(started.status().message()));
  store_ = *std::move(started);
}

void ServerRoles::LookAtStore(const Registry& registry, bool may_recover) {
  if (store_up_at_ != kNever) return;
  // Only the first voter may have to act for the others, so only it waits for their reports.
  const bool first = members_.front() == Own(Port::kStore) && MayHaveDeparted(registry);
  const StoreAccess access{first ? members_ : Addresses{Own(Port::kStore)}, folder_.certs(), ""};
  const auto reports = store::ReadStatus(access);
  if (!reports.ok()) return;
  store_report_ = reports->front().report.value_or(store::Report());
  if (store_report_.quorum()) {
    if (AwaitsCoordinators(Own(Port::kStore), folder_.certs())) return;
    spdlog::info("the store has a quorum");
    store_up_at_ = Now();
    if (join::Identity identity = folder_.identity(); identity.founds()) {
      identity.clear_founds();
      if (absl::Status saved = folder_.Save(identity); !saved.ok()) on_failure_(saved);
    }
  } else if (first && may_recover && MayGoOnWithoutRevoked(*reports, registry) &&
             !recovering_->exchange(true)) {
    spdlog::info("the store goes on without the revoked server");
    RunErrand([access, recovering = recovering_] {
      const absl::Status recovered = store::Recover(access, /*accept_loss=*/true, Version{}).status();
      if (!recovered.ok()) WarnRarely(std::string(recovered.message()));
      *recovering = false;
    });
  }
}

void ServerRoles::LookAtCoordinator() {
  if (Now() < look_at_coordinator_at_ || !store_report_.quorum() || !coordinator_->ready()) return;
  look_at_coordinator_at_ = Now() + kLookPeriod;
  const absl::StatusOr<TlsPtr> tls = Tls::Load(folder_.certs(), "operator");
  const absl::StatusOr<wire::FleetStatus> status =
      tls.ok() ? Operator({{Own(Port::kCoordinator)}, *tls, "", kLookTimeout}).Status() : tls.status();
  if (!status.ok()) return;
  const bool held_up = absl::StrContains(status->majority_awaits(), "was empty, and may have held a change");
  held_up_since_ = held_up ? std::min(held_up_since_, Now()) : kNever;
  if (status->version() != 0 && status->reaches_store() && !status->hears_too_few() &&
      !status->store_behind())
    look_at_coordinator_at_ = kNever;
}

void ServerRoles::FollowWithCoordinator(const Registry& registry) {
  if (!coordinator_) return StartCoordinator(registry);
  const Addresses peers = join::AddressesOf(join::Voters(registry), Port::kCoordinator);
  if (peers == peers_ || store_up_at_ == kNever) return;
  const auto restarts_earlier = [&](const std::string& peer) {
    return peer < Own(Port::kCoordinator) && std::ranges::count(peers, peer) > 0;
  };
  if (Now() < store_up_at_ + kRestartTurn * std::ranges::count_if(peers_, restarts_earlier)) return;
  spdlog::info("the coordinator restarts, to ask for the members {}", absl::StrJoin(peers, ", "));
  coordinator_.reset();
  StartCoordinator(registry);
}

void ServerRoles::StartCoordinator(const Registry& registry) {
  const std::vector<Machine> voters = join::Voters(registry);
  CoordinatorOptions coordinator;
  coordinator.role.name = folder_.identity().machine().name();
  coordinator.role.region = registry.region();
  coordinator.role.peers = peers_ = join::AddressesOf(voters, Port::kCoordinator);
  for (const Machine& machine : registry.machines()) {
    if (machine.kind() == Machine::SERVER && !join::FindByName(registry, Machine::SERVER, machine.name()))
      coordinator.role.revoked.push_back(machine.name());
  }
  coordinator.role.check_policy = [region = registry.region()](const wire::Policy& policy) {
    return CheckServersCanRun(policy, region);
  };
  coordinator.role.check_answers = check_answers_;
  coordinator.role.accepts_loss = accepts_loss_;
  coordinator.listen = Own(Port::kCoordinator);
  coordinator.store = {join::AddressesOf(voters, Port::kStore), folder_.certs(), ""};
  coordinator.data = folder_.path() / "coordinator";
  const auto disk = store::LastVersion::Open(coordinator.data, coordinator.role.name, coordinator.store);
  const absl::StatusOr<SnapshotPtr> last = disk.ok() ? disk->LoadLast() : disk.status();
  began_empty_ = last.ok() && *last == nullptr;
  look_at_coordinator_at_ = Now();
  held_up_since_ = kNever;
  std::error_code ignored;
  if (std::filesystem::exists(folder_.path() / kFirstPolicyFile, ignored))
    coordinator.policy = folder_.path() / kFirstPolicyFile;
  coordinator_ = std::make_unique<NodeThread>(
      NodeFor(0), Kind::kCoordinator, [coordinator](Node& node) { return RunCoordinator(node, coordinator); },
      on_failure_);
}

}  // namespace tariff::server
