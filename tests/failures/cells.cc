#include "failures/cells.h"

#include "failures/claims.h"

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

sim::Options Deploying(const PolicyEdit& first, Cells::Claims claims,
                       const std::shared_ptr<wire::Policy>& deployed) {
  sim::Options options = WithFirstPolicy([=](wire::Policy& policy) {
    if (first) first(policy);
    *deployed = policy;
  });
  options.parts.needs_cells = true;
  options.parts.host = [=](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    // The simulator starts every process, so this one is told of no other.
    if (!Lists(*deployed, HostName(config.region, config.hardware, config.number)))
      config.matchers = config.coordinators = {};
    return MakeHost(std::move(config), network, ranker, lanes, ledger);
  };
  return claims == Cells::Claims::kShared ? SharingClaims(std::move(options)) : options;
}

}  // namespace

Cells::Cells(Scenario scenario, const PolicyEdit& first, Claims claims,
             const std::shared_ptr<wire::Policy>& deployed)
    : Reshaping(std::move(scenario), Deploying(first, claims, deployed)), deployed_(deployed) {}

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
