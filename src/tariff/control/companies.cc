#include "tariff/control/companies.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <set>
#include <vector>

#include "tariff/membership/groups.h"

namespace tariff {
namespace {

// The most hosts that a company may put in its first shard, which is about what one matcher feeds.
constexpr double kMostInAShard = 128;
// The load that one product's requests may add at its finishers' matchers. Gateways can lean the first of
// these away in other requests. It may be more as far as the finishers' time is worth more than that of the
// feeders beside them.
constexpr double kAdded = 1.0 / 3;
constexpr double kMostAdded = 1;

uint32_t ShardsIn(const Snapshot& snapshot, int region) {
  return membership::ShardCount(membership::GroupsOf(snapshot, region).front());
}

// By pool: the largest that can hand each of its products off to it.
std::vector<std::set<int>> FeedersOf(std::span<const Seller::Pool* const> pools,
                                     const wire::Plan::Region& plan, size_t products) {
  std::vector<std::set<int>> feeders(pools.size());
  for (size_t product = 0; product < products; ++product) {
    std::optional<int> largest;
    for (int pool = 0; pool < std::ssize(pools); ++pool) {
      if (pools[pool]->resumes && pools[pool]->products[product] &&
          (!largest || plan.pools(pool).hosts() > plan.pools(*largest).hosts()))
        largest = pool;
    }
    for (size_t pool = 0; largest && pool < pools.size(); ++pool) {
      if (pools[pool]->finishes[product]) feeders[pool].insert(*largest);
    }
  }
  return feeders;
}

}  // namespace

void SetCompanies(const Snapshot& snapshot, int region, std::span<const Seller::Pool* const> pools,
                  wire::Plan::Region& plan) {
  const uint32_t shards = ShardsIn(snapshot, region);
  const size_t products = snapshot.pipelines().all().size();
  const auto hosts = [&](int pool) { return plan.pools(pool).hosts(); };
  const auto spread = [&](int pool) { return membership::ShardsOfPool(hosts(pool), shards); };
  // With one product a pool that has no company spreads over all shards, and its count may be half the truth.
  const auto everywhere = [&](int pool) {
    return membership::ShardsOfPool(hosts(pool) * (products == 1 ? 2 : 1), shards) == shards;
  };
  const std::vector<std::set<int>> feeders = FeedersOf(pools, plan, products);
  // By pool: the largest of its company, which stays where it is.
  std::vector<int> leaders(pools.size());
  std::iota(leaders.begin(), leaders.end(), 0);
  const auto join = [&](int one, int other) {
    double together = 0;
    for (int pool = 0; pool < std::ssize(pools); ++pool)
      together += leaders[pool] == one || leaders[pool] == other ? 1.0 * hosts(pool) / spread(pool) : 0;
    if (hosts(one) < hosts(other)) std::swap(one, other);
    if (together <= kMostInAShard) std::ranges::replace(leaders, other, one);
  };
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    uint32_t fed_shards = 0;
    for (const int feeder : feeders[pool]) fed_shards += spread(feeder);
    if (everywhere(pool) && fed_shards >= shards) continue;
    for (const int feeder : feeders[pool]) {
      if (!everywhere(feeder)) join(leaders[feeder], leaders[pool]);
    }
  }
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    if (std::ranges::count(leaders, leaders[pool]) == 1) continue;
    // A host without any baseline would idle where its feeders are not.
    uint32_t useful = pools[pool]->products.any() ? hosts(pool) : 0;
    for (const int feeder : feeders[pool])
      useful = std::max(useful, hosts(leaders[feeder] == leaders[pool] ? feeder : pool));
    plan.mutable_pools(pool)->set_company(plan.pools(leaders[pool]).pool());
    plan.mutable_pools(pool)->set_company_hosts(std::min(useful, hosts(pool)));
  }
}

double ShareForFinishers(const Snapshot& snapshot, const Supply& supply, int region, size_t product,
                         const Equilibrium& equilibrium) {
  const std::vector<std::vector<double>>& sales = equilibrium.sales;
  double feeders_worth = 0;
  double finishers_worth = 0;
  // The hosts of the largest pool of each kind.
  double feeding = 0;
  double finishing = 0;
  // The feeders' requests.
  double own = 0;
  double all = 0;
  for (size_t index = 0; index < supply.sellers.size(); ++index) {
    if (supply.sellers[index].region != region) continue;
    for (const Seller::Pool& pool : supply.sellers[index].pools) {
      if (pool.resumes && pool.products[product]) feeding = std::max(feeding, pool.hosts);
      if (pool.finishes[product]) finishing = std::max(finishing, pool.hosts);
    }
    const Seller& seller = supply.sellers[index];
    const double worth =
        seller.live_lanes * std::max(equilibrium.prices[index], equilibrium.negligible_price);
    if (std::ranges::count(seller.tails, static_cast<int>(product), &Wares::product) > 0)
      finishers_worth += worth;
    if (sales[product][index] == 0) continue;
    feeders_worth += seller.live_lanes * equilibrium.prices[index];
    own += sales[product][index];
    for (const std::vector<double>& of_product : sales) all += of_product[index];
  }
  if (finishing == 0 || feeding == 0 || own == 0) return 0;
  const auto spread = [shards = ShardsIn(snapshot, region)](double hosts) {
    return 1.0 * membership::ShardsOfPool(static_cast<uint32_t>(hosts), shards);
  };
  // Such a share adds `share * own / all * (1 - met)` of the feeders' requests to `met` of their hosts.
  const double met = spread(finishing) / spread(feeding);
  const double added = feeders_worth > 0
                           ? std::min(kAdded * (1 + finishers_worth / (met * feeders_worth)), kMostAdded)
                           : kMostAdded;
  return met >= 1 ? 0 : std::min(1.0, added * met / (1 - met) * all / own);
}

}  // namespace tariff
