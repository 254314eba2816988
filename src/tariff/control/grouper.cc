#include "tariff/control/grouper.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/membership/groups.h"

namespace tariff {
namespace {

// A solution counts for the time since the one before, within these bounds.
constexpr double kLeastSeconds = 0.01;
constexpr double kMostSeconds = 1;
// Less demand than this would give small groups their parts by chance.
constexpr double kDemandSeconds = 1.5;

// The place of its entry, or the number of entries.
int PlaceOf(PoolKey key, const wire::Plan::Region& plan) {
  const auto& pools = plan.pools();
  return static_cast<int>(std::ranges::find(pools, static_cast<uint64_t>(key), &wire::PlannedPool::pool) -
                          pools.begin());
}

// A pool that was not counted this time gets an entry, so that its hosts stay where they are.
void CopyGroups(const wire::PlannedPool& from, wire::Plan::Region& plan) {
  if (from.joins().empty()) return;
  const int place = PlaceOf(PoolKey{from.pool()}, plan);
  wire::PlannedPool& to = place < plan.pools_size() ? *plan.mutable_pools(place) : *plan.add_pools();
  to.set_pool(from.pool());
  if (from.has_group()) *to.mutable_group() = from.group();
  *to.mutable_joins() = from.joins();
  *to.mutable_joining_hosts() = from.joining_hosts();
}

bool HaveTheSameGroups(const wire::Plan::Region& one, const wire::Plan::Region& other) {
  const auto groups_of = [](const wire::Plan::Region& plan) {
    std::map<uint64_t, std::string> groups;
    for (const wire::PlannedPool& pool : plan.pools()) {
      wire::Plan::Region alone;
      CopyGroups(pool, alone);
      if (!alone.pools().empty()) groups[pool.pool()] = alone.SerializeAsString();
    }
    return groups;
  };
  return groups_of(one) == groups_of(other);
}

}  // namespace

void Grouper::Region::Add(const Seller& seller, std::span<const double> bought, double seconds) {
  // By product. A seller may be several pools.
  std::vector<double> holders(bought.size());
  for (const Seller::Pool& pool : seller.pools) {
    Seen& seen = pools[pool.key];
    seen.seconds += seconds;
    seen.use.key = pool.key;
    seen.use.hosts = std::lerp(seen.use.hosts, pool.hosts, seconds / seen.seconds);
    seen.use.baselines = pool.products;
    seen.use.held = pool.products | pool.finishes;
    seen.use.bought.resize(bought.size());
    for (size_t product = 0; product < bought.size(); ++product)
      holders[product] += seen.use.held[product] ? pool.hosts : 0;
  }
  for (const Seller::Pool& pool : seller.pools) {
    PoolUse& use = pools[pool.key].use;
    for (size_t product = 0; product < bought.size(); ++product)
      use.bought[product] += use.held[product] ? seconds * bought[product] / holders[product] : 0;
  }
}

bool Grouper::Region::IsDue(Time now, const wire::Plan::Region& before) const {
  if (std::ranges::none_of(before.pools(), &wire::PlannedPool::has_group)) return true;
  const auto lacks_group = [&](const auto& seen) {
    const int place = PlaceOf(seen.first, before);
    return seen.second.use.held.any() &&
           (place == before.pools_size() || before.pools(place).joins().empty());
  };
  const bool pressing =
      (guessed && demand_seconds >= kDemandSeconds) || std::ranges::any_of(pools, lacks_group);
  return now - since >= (pressing ? kShortPeriod : kPeriod);
}

std::vector<int> Grouper::Amend(Time now, const Snapshot& snapshot, int index, Region& region, Draft& draft) {
  const wire::Plan::Region& before = snapshot.plan().regions(index);
  wire::Plan::Region& plan = *draft.plan.mutable_regions(index);
  std::vector<PoolUse> pools;
  pools.reserve(region.pools.size());
  for (const auto& [key, seen] : region.pools) pools.push_back(seen.use);
  if (region.IsDue(now, before)) {
    const bool guessed = region.demand_seconds < kDemandSeconds;
    for (PoolUse& pool : pools) {
      if (guessed) std::ranges::fill(pool.bought, 0);
    }
    if (NeedGroups(pools)) {
      for (const wire::PlannedPool& pool : MakeGroups(pools, region.matchers, before)) CopyGroups(pool, plan);
    }
    draft.changed |= !HaveTheSameGroups(plan, before);
    region = {.since = now, .guessed = guessed};
  } else {
    for (const wire::PlannedPool& pool : before.pools()) CopyGroups(pool, plan);
  }
  std::erase_if(pools, [&](const PoolUse& pool) {
    const int place = PlaceOf(pool.key, plan);
    return place == plan.pools_size() || !plan.pools(place).has_group();
  });
  std::vector<int> places = NarrowestPools(pools);
  for (int& place : places) place = place < 0 ? place : PlaceOf(pools[place].key, plan);
  return places;
}

void Grouper::Amend(Time now, const Snapshot& snapshot, const Headcount& count, Draft& draft) {
  const std::span<const PipelinePtr> pipelines = snapshot.pipelines().all();
  if (pipelines.size() == 1) return;
  std::map<ProductId, size_t> places;
  std::vector<ProductId> products;
  for (const PipelinePtr& pipeline : pipelines) {
    places[pipeline->product()] = products.size();
    products.push_back(pipeline->product());
  }
  const bool renumbered = std::exchange(products_, products) != products;
  const Duration gap = now - std::exchange(amended_at_, now);
  const double seconds = std::clamp(Seconds(gap), kLeastSeconds, kMostSeconds);
  std::erase_if(regions_,
                [&](const auto& region) { return gap > kPeriod || !snapshot.FindRegion(region.first); });
  for (int index = 0; index < snapshot.policy().regions_size(); ++index) {
    Region& region = regions_[snapshot.policy().regions(index).name()];
    if (renumbered) region = {.since = region.since, .guessed = region.guessed};
    if (!count.heard[index]) region = {};
    if (!count.heard[index] || membership::ShardCount(membership::WholeRegion(snapshot, index)) == 1)
      continue;
    region.since = std::min(region.since, now);
    region.matchers = std::max(region.matchers, count.matchers[index]);
    region.demand_seconds += draft.bought.empty() ? 0 : seconds;
    std::vector<double> bought(products.size());
    for (size_t seller = 0; seller < count.supply.sellers.size(); ++seller) {
      if (count.supply.sellers[seller].region != index) continue;
      for (size_t product = 0; product < draft.bought.size(); ++product)
        bought[product] = draft.bought[product][seller];
      region.Add(count.supply.sellers[seller], bought, seconds);
    }
    const std::vector<int> leaders = Amend(now, snapshot, index, region, draft);
    for (wire::ProductRoutes& routes : *draft.plan.mutable_products()) {
      if (leaders.empty()) break;
      routes.mutable_group_pools()->Resize(snapshot.policy().regions_size(), 0);
      routes.set_group_pools(index, leaders[places[ProductId{routes.product()}]] + 1);
    }
  }
}

}  // namespace tariff
