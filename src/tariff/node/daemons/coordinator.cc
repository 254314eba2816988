#include "tariff/node/daemons/coordinator.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <set>
#include <utility>

#include "absl/strings/str_join.h"
#include "tariff/live/live_page.h"
#include "tariff/net/errands.h"
#include "tariff/node/seed.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/store/archive.h"
#include "tariff/store/etcd_store.h"
#include "tariff/store/last_version.h"

namespace tariff {
namespace {

constexpr Duration kTroublePeriod = std::chrono::seconds(2);

std::string ListMembers(const Snapshot& version) {
  std::set<std::string> names;
  for (const auto& [name, region] : version.state().coordinators()) names.insert(name);
  return absl::StrJoin(names, ", ");
}

void UseFolder(const store::LastVersion& disk, const Loop& loop, CoordinatorConfig& config) {
  config.load = [disk, logged = absl::OkStatus()](std::optional<uint64_t> fleet) mutable {
    absl::StatusOr<SnapshotPtr> saved = fleet ? disk.Load(*fleet) : disk.LoadLast();
    if (!saved.ok() && std::exchange(logged, saved.status()) != saved.status())
      spdlog::error("{}", std::string(saved.status().message()));
    return saved;
  };
  if (const SnapshotPtr last = config.load(std::nullopt).value_or(nullptr))
    config.folder_fails = !disk.Save(*last).ok();
  config.save = [disk, post = loop.Poster(), works = std::make_shared<bool>(true), logged = std::string(),
                 first = true](const SnapshotPtr& version, const Store::Callback<bool>& done) mutable {
    if (const std::string members = ListMembers(*version); std::exchange(logged, members) != members)
      spdlog::info("the coordinators that vote are {}", members);
    RunErrand([=, is_first = std::exchange(first, false)] {
      if (is_first) disk.SetAsideIfDamaged(version->state().fleet());
      const absl::Status saved = disk.Save(*version);
      post([=] {
        if (std::exchange(*works, saved.ok()) && !saved.ok())
          spdlog::error("versions are not being saved: {}", std::string(saved.message()));
        done(Now(), saved.ok());
      });
    });
  };
}

}  // namespace

absl::Status RunCoordinator(Node& node, CoordinatorOptions options) {
  absl::Status outcome;
  if (!options.policy.empty()) {
    absl::StatusOr<wire::Policy> policy = LoadPolicyFile(options.policy);
    if (policy.ok()) {
      options.role.first_policy = *std::move(policy);
    } else {
      spdlog::warn("the first policy cannot be used, which matters only to a new fleet: {}",
                   std::string(policy.status().message()));
      options.role.on_no_policy = [&, fault = policy.status()] {
        outcome = fault;
        node.loop().Stop();
      };
    }
  }
  using Kind = Credential::Kind;
  absl::Status listening = node.Listen(
      options.listen, {Kind::kHost, Kind::kRouter, Kind::kCoordinator, Kind::kOperator, Kind::kTeam});
  if (!listening.ok()) return listening;
  const auto store = MakeEtcdStore(options.store, node.loop().Poster());
  if (!store.ok()) return store.status();
  if (auto credential = Tls::Load(options.store.certs, "store-client", "store-ca"); credential.ok()) {
    node.Follow(*std::move(credential));
  }
  node.collect = [&](MetricSink& sink) { (*store)->Collect(sink); };
  const absl::StatusOr<store::LastVersion> disk =
      store::LastVersion::Open(options.data, options.role.name, options.store);
  if (!disk.ok()) return disk.status();
  UseFolder(*disk, node.loop(), options.role);
  // So that all coordinators can be given the same list.
  std::erase(options.role.peers, options.listen);
  options.role.seed = node.seed();
  options.role.new_fleet = SeedOrRandom(0);
  options.role.learning = std::launch::async;
  options.role.unix_ms = [] {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  };
  std::unique_ptr<Coordinator> coordinator;
  // A task that is posted as the node stops must find no coordinator.
  const auto reload_models = std::make_shared<std::function<void()>>([&] { coordinator->ReloadModels(); });
  store::Archive archive(*disk, options.store,
                         [post = node.loop().Poster(), weak = std::weak_ptr(reload_models)] {
                           post([weak] {
                             if (const auto reload = weak.lock()) (*reload)();
                           });
                         });
  options.role.on_version = [&](const SnapshotPtr& version) { archive.OnVersion(version); };
  coordinator = options.make(std::move(options.role), node.network(), **store);
  const LivePage page(node.loop(), node.http(), [&](Time now) { return coordinator->Status(now); });
  std::string said;
  Timer log_trouble(node.loop(), [&](Time now) {
    log_trouble.Set(now + kTroublePeriod);
    const std::string trouble = coordinator->Trouble();
    if (std::exchange(said, trouble) == trouble) return;
    if (trouble.empty()) return spdlog::info("this coordinator takes changes again");
    spdlog::warn("this coordinator {}", trouble);
  });
  log_trouble.Set(Now() + kTroublePeriod);
  node.Run(*coordinator);
  return outcome;
}

}  // namespace tariff
