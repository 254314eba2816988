#include "failures/cells.h"

#include <map>
#include <set>
#include <utility>

namespace tariff::lab {
namespace {

bool Lists(const wire::Policy& policy, const std::string& host) {
  for (const wire::Policy::Cell& cell : policy.cells()) {
    for (const wire::Policy::Pool& pool : cell.pools()) {
      for (uint32_t number = pool.first(); number < pool.first() + pool.count(); ++number) {
        if (HostName(cell.region(), pool.hardware(), number) == host) return true;
      }
    }
  }
  return false;
}

// A host that is added gets its region's claim, so that it serves when its test starts it and not 5 s later.
// `Handover.*` tests that wait.
void ShareClaim(const std::set<std::shared_ptr<VersionMemory>>& region, VersionMemory& own) {
  const uint64_t fleet = CoordinatorConfig().new_fleet;
  if (own.Load(fleet).version != Version{}) return;
  for (const auto& other : region) own.Store(fleet, {.claim = other->Load(fleet).claim});
}

sim::Options Deploying(const PolicyEdit& first, const std::shared_ptr<wire::Policy>& deployed) {
  sim::Options options = WithFirstPolicy([=](wire::Policy& policy) {
    if (first) first(policy);
    *deployed = policy;
  });
  options.parts.needs_cells = true;
  const auto memories = std::make_shared<std::map<std::string, std::set<std::shared_ptr<VersionMemory>>>>();
  options.parts.host = [=](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    (*memories)[config.region].insert(config.last_version);
    ShareClaim((*memories)[config.region], *config.last_version);
    // The simulator starts every process, so this one is told of no other.
    if (!Lists(*deployed, HostName(config.region, config.hardware, config.number)))
      config.matchers = config.coordinators = {};
    return MakeHost(std::move(config), network, ranker, lanes, ledger);
  };
  return options;
}

}  // namespace

Cells::Cells(Scenario scenario, const PolicyEdit& first, const std::shared_ptr<wire::Policy>& deployed)
    : Reshaping(std::move(scenario), Deploying(first, deployed)), deployed_(deployed) {}

std::vector<NodeId> Cells::ListedOnlyBy(const wire::Policy& one, const wire::Policy& other) {
  std::vector<NodeId> hosts = All(Kind::kHost);
  std::erase_if(hosts, [&](NodeId host) {
    const std::string& name = run().fleet().layout().nodes[host].name;
    return !Lists(one, name) || Lists(other, name);
  });
  return hosts;
}

void Cells::StartListed() {
  const wire::Policy before = std::exchange(*deployed_, newest().policy());
  Restart(ListedOnlyBy(*deployed_, before));
}

void Cells::StopUnlisted() {
  const wire::Policy before = std::exchange(*deployed_, newest().policy());
  Stop(ListedOnlyBy(before, *deployed_));
}

}  // namespace tariff::lab
