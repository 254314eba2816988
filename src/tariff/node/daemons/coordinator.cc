#include "tariff/node/daemons/coordinator.h"

#include "tariff/live/live_page.h"
#include "tariff/node/seed.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/store/etcd_store.h"

namespace tariff {

absl::Status RunCoordinator(Node& node, CoordinatorOptions options) {
  if (!options.policy.empty()) {
    absl::StatusOr<wire::Policy> policy = LoadPolicyFile(options.policy);
    if (!policy.ok()) return policy.status();
    options.role.first_policy = *std::move(policy);
  }
  using Kind = Credential::Kind;
  absl::Status listening = node.Listen(options.listen, {Kind::kRouter, Kind::kCoordinator, Kind::kOperator});
  if (!listening.ok()) return listening;
  const auto store = MakeEtcdStore(options.store, node.loop().Poster());
  if (!store.ok()) return store.status();
  if (auto credential = Tls::Load(options.store.certs, "store-client", "store-ca"); credential.ok()) {
    node.Follow(*std::move(credential));
  }
  node.collect = [&](MetricSink& sink) { (*store)->Collect(sink); };
  // So that all coordinators can be given the same list.
  std::erase(options.role.peers, options.listen);
  options.role.seed = node.seed();
  options.role.new_fleet = SeedOrRandom(0);
  options.role.learning = std::launch::async;
  const std::unique_ptr<Coordinator> coordinator =
      options.make(std::move(options.role), node.network(), **store);
  const LivePage page(node.loop(), node.http(), [&](Time now) { return coordinator->Status(now); });
  node.Run(*coordinator);
  return absl::OkStatus();
}

}  // namespace tariff
