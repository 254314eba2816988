#include "tariff/membership/groups.h"

#include <algorithm>
#include <map>
#include <string>

#include "tariff/policy/budgets.h"

namespace tariff::membership {
namespace {

// A second, by the policy's figures.
double BaselinesOfAHost(const Catalog& catalog, const wire::Policy::HardwareClass& hardware) {
  double micros = 0;
  for (const Stage& stage : catalog.depths()[kBaseline].stages) {
    const Scorer& scorer = catalog.scorers()[stage.scorer];
    const auto speed = hardware.speed().find(scorer.name);
    micros += stage.items / (speed != hardware.speed().end() ? speed->second : 1) * scorer.item_cost_us;
  }
  return hardware.lanes() * 1e6 / std::max(micros, 1.0);
}

}  // namespace

Group WholeRegion(const Snapshot& snapshot, int region) {
  const wire::Policy& policy = snapshot.policy();
  const auto& products = snapshot.pipelines().all();
  Group group{policy.regions(region).name()};
  for (int hardware = 0; hardware < policy.classes_size(); ++hardware) {
    const uint32_t hosts = ExpectedHosts(policy, region, hardware);
    if (hosts > 0) group.scarcest = group.hosts == 0 ? hosts : std::min(group.scarcest, hosts);
    group.hosts += hosts;
    if (products.size() == 1)
      group.baselines += hosts * BaselinesOfAHost(products.front()->catalog(), policy.classes(hardware));
  }
  // Or two rare hosts would make a whole region one shard.
  if (products.size() > 1) group.scarcest = group.hosts;
  return group;
}

std::vector<Group> GroupsOf(const Snapshot& snapshot, int region) {
  std::map<uint32_t, const wire::PlannedGroup*> published;
  for (const wire::PlannedPool& pool : snapshot.plan().regions(region).pools()) {
    if (pool.has_group()) published[pool.group().id()] = &pool.group();
  }
  std::vector<Group> groups;
  groups.reserve(published.size());
  for (const auto& [id, group] : published) {
    groups.push_back({.name = snapshot.policy().regions(region).name() + "/" + std::to_string(id),
                      .hosts = group->hosts(),
                      .id = id,
                      .shards = group->shards()});
  }
  if (groups.empty()) groups.push_back(WholeRegion(snapshot, region));
  return groups;
}

Pool PoolOf(const Snapshot& snapshot, int region, PoolKey key) {
  const auto& pools = snapshot.plan().regions(region).pools();
  const auto planned = std::ranges::find(pools, static_cast<uint64_t>(key), &wire::PlannedPool::pool);
  if (planned != pools.end() && planned->company() != 0)
    return {planned->company(), planned->company_hosts()};
  if (planned == pools.end() || snapshot.pipelines().all().size() == 1) return {};
  if (planned->joins().empty()) return {planned->pool(), planned->hosts()};
  Pool pool;
  for (int part = 0; part < planned->joins_size(); ++part)
    pool.parts.emplace_back(planned->joins(part), planned->joining_hosts(part));
  return pool;
}

Placement PlacementOf(std::span<const Member> matchers, std::span<const Group> groups) {
  std::vector<std::string> names;
  for (const Member& matcher : matchers) names.push_back(matcher.name);
  return {names, groups};
}

}  // namespace tariff::membership
