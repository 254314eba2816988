#include "tariff/matcher/pool_wishes.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace tariff {
namespace {

const wire::PlannedPool* Planned(const Pools& pools, int pool, const wire::Plan::Region& plan) {
  const auto found = std::ranges::find(plan.pools(), static_cast<uint64_t>(pools.views()[pool].key),
                                       &wire::PlannedPool::pool);
  return found != plan.pools().end() ? &*found : nullptr;
}

// By pool: the plan's allowance for as many hosts as are here. Their number stands in for that throughout a
// class of which the plan lacks a pool, or gives nothing to any.
std::vector<double> PartsOf(const Pools& pools, std::span<const int> members,
                            const wire::Plan::Region& plan) {
  std::vector<double> hosts;
  std::vector<double> lanes;
  for (const int pool : members) {
    hosts.push_back(pools.SizeOf(pool));
    if (const wire::PlannedPool* planned = Planned(pools, pool, plan))
      lanes.push_back(hosts.back() * planned->allowance() / std::max(planned->hosts(), 1U));
  }
  return lanes.size() == hosts.size() && std::reduce(lanes.begin(), lanes.end()) > 0 ? lanes : hosts;
}

// Each group has a mix of classes of its own, so the region's wishes say nothing of a matcher's. A pool that
// the plan lacks gets the mean of the others' hosts.
void WishByHost(const Pools& pools, const wire::Plan::Region& plan, std::span<double> wishes) {
  double lanes = 0;
  double hosts = 0;
  for (const wire::PlannedPool& pool : plan.pools()) {
    lanes += pool.allowance();
    hosts += pool.hosts();
  }
  if (lanes == 0) return;
  for (int pool = 0; pool < std::ssize(wishes); ++pool) {
    const wire::PlannedPool* planned = Planned(pools, pool, plan);
    const bool counted = planned != nullptr && planned->hosts() > 0;
    wishes[pool] =
        pools.SizeOf(pool) * (counted ? 1.0 * planned->allowance() / planned->hosts() : lanes / hosts);
  }
}

}  // namespace

std::vector<double> WishesOf(const Pools& pools, const Snapshot& snapshot, const wire::Plan::Region& plan) {
  const bool planned = std::ranges::any_of(plan.class_wishes(), [](float wish) { return wish > 0; });
  std::vector<double> wishes(pools.views().size());
  double all_hosts = 0;
  for (int hardware = 0; hardware < snapshot.policy().classes_size(); ++hardware) {
    const auto& stated = snapshot.policy().classes(hardware);
    std::vector<int> members;
    double hosts = 0;
    for (int pool = 0; pool < std::ssize(wishes); ++pool) {
      if (pools.views()[pool].hardware != stated.name() || pools.SizeOf(pool) == 0) continue;
      members.push_back(pool);
      hosts += pools.SizeOf(pool);
    }
    all_hosts += hosts;
    const double wish =
        planned && hardware < plan.class_wishes_size() ? plan.class_wishes(hardware) : hosts * stated.lanes();
    const std::vector<double> parts = PartsOf(pools, members, plan);
    const double sum = std::reduce(parts.begin(), parts.end());
    for (size_t index = 0; index < members.size(); ++index)
      wishes[members[index]] = wish * (parts[index] / sum);
  }
  if (pools.grouped()) WishByHost(pools, plan, wishes);
  const double one_host = std::reduce(wishes.begin(), wishes.end()) / std::max(all_hosts, 1.0);
  for (const ProductView& product : pools.products()) {
    if (std::ranges::any_of(product.stocks, [&](const Stock& stock) { return wishes[stock.pool] > 0; }))
      continue;
    const auto first = std::ranges::find_if(product.stocks,
                                            [&](const Stock& stock) { return pools.SizeOf(stock.pool) > 0; });
    if (first != product.stocks.end()) wishes[first->pool] = one_host;
  }
  return wishes;
}

}  // namespace tariff
