#include "tariff/control/groups.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <map>
#include <numeric>
#include <tuple>
#include <utility>

#include "tariff/membership/placement.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

// Hosts draw their groups by chance, so a part of this size is empty once in 400 times.
constexpr double kLeastPart = 6;
// A shard has no more hosts than two of the region's matchers have on average, within these bounds.
constexpr double kLowestLimit = 2 * membership::kHostsInAShard;
constexpr double kHighestLimit = 128;
// Groups are merged up to this share of that limit, and parted again beyond the whole of it.
constexpr double kMergedUpTo = 0.75;
// This share of a pool is divided as if each group bought by its size, so that a product without traffic can
// still reach all its pools.
constexpr double kBySize = 0.03;
// A pool is divided anew when this share of its hosts are in the wrong group.
constexpr double kMostMisplaced = 0.08;
// So it is when a group lacks more than a few hosts, and its part is short by this factor.
constexpr double kShortBy = 1.4;
constexpr double kFewHosts = 3;
// A group's stated size and number of shards may be off by this factor, since a change of either can move
// other groups' shards too.
constexpr double kSlack = 1.7;

struct Pool {
  const PoolUse* use = nullptr;
  // An empty one if it is new.
  const wire::PlannedPool* before = nullptr;

  double hosts() const { return use->hosts; }
};

struct Group {
  // The places of its products' narrowest pools.
  std::vector<int> leaders;
  // By pool: the hosts that it is due.
  std::vector<double> parts;

  double hosts() const { return std::reduce(parts.begin(), parts.end()); }
  void Absorb(const Group& other) {
    leaders.insert(leaders.end(), other.leaders.begin(), other.leaders.end());
    for (size_t pool = 0; pool < parts.size(); ++pool) parts[pool] += other.parts[pool];
  }
};
// By id.
using Groups = std::map<uint32_t, Group>;

// The places of the pools, in the order of `rank`.
std::vector<int> SortedBy(std::span<const PoolUse> pools, auto rank) {
  std::vector<std::tuple<double, PoolKey, int>> ranks;
  for (const PoolUse& pool : pools) ranks.emplace_back(rank(pool), pool.key, ranks.size());
  std::ranges::sort(ranks);
  std::vector<int> places;
  places.reserve(ranks.size());
  for (const auto& ranked : ranks) places.push_back(std::get<int>(ranked));
  return places;
}

// By the place of a group's leader.
using Weights = std::map<int, double>;

double Sum(const Weights& weights) {
  double sum = 0;
  for (const auto& [leader, weight] : weights) sum += weight;
  return sum;
}

// Leaders that had one group share its part evenly.
void WeighAsBefore(const std::vector<Pool>& pools, const Pool& pool, Weights& weights) {
  std::map<uint32_t, int> leaders;
  for (const auto& [leader, weight] : weights) ++leaders[pools[leader].before->group().id()];
  const auto& joins = pool.before->joins();
  for (auto& [leader, weight] : weights) {
    const uint32_t id = pools[leader].before->group().id();
    const auto part = static_cast<int>(std::ranges::find(joins, id) - joins.begin());
    weight = part < joins.size() ? pool.before->joining_hosts(part) / static_cast<double>(leaders[id]) : 0;
  }
}

// By the place of its leader: a group for each pool that is some product's narrowest.
std::map<int, Group> DividePools(const std::vector<Pool>& pools, const std::vector<int>& narrowest) {
  std::map<int, Group> groups;
  for (size_t place = 0; place < pools.size(); ++place) {
    const PoolUse& use = *pools[place].use;
    Weights weights;
    for (size_t product = 0; product < narrowest.size(); ++product) {
      if (use.held[product]) weights[narrowest[product]] += use.bought[product];
    }
    // A new planner knows no demand yet, and must move no host for that.
    if (Sum(weights) == 0) WeighAsBefore(pools, pools[place], weights);
    const double all_weights = Sum(weights);
    double all_sizes = 0;
    for (const auto& [leader, weight] : weights) all_sizes += pools[leader].hosts();
    for (const auto& [leader, weight] : weights) {
      const double by_size = pools[leader].hosts() / all_sizes;
      Group& group = groups[leader];
      group.leaders = {leader};
      group.parts.resize(pools.size());
      group.parts[place] = pools[place].hosts() *
                           (all_weights > 0 ? std::lerp(weight / all_weights, by_size, kBySize) : by_size);
    }
  }
  return groups;
}

uint32_t OwnId(const Pool& pool) { return static_cast<uint32_t>(pool.use->key) | 1; }

// Leaders that had one group keep it, unless it has outgrown a shard.
Groups AsBefore(const std::vector<Pool>& pools, const std::map<int, Group>& by_leader, double limit) {
  std::map<uint32_t, double> sizes;
  for (const auto& [leader, group] : by_leader) sizes[pools[leader].before->group().id()] += group.hosts();
  Groups groups;
  for (const auto& [leader, group] : by_leader) {
    const uint32_t old = pools[leader].before->group().id();
    const auto [known, added] =
        groups.try_emplace(old != 0 && sizes[old] <= limit ? old : OwnId(pools[leader]), group);
    if (!added) known->second.Absorb(group);
  }
  return groups;
}

// Each group that is due too few of the pool's hosts joins the one that is due the next fewest, and has room.
void MergeSmallParts(int pool, double most_hosts, Groups& groups) {
  struct Part {
    double hosts = 0;
    uint32_t id = 0;
    double group_hosts = 0;
  };
  std::vector<Part> parts;
  for (const auto& [id, group] : groups) {
    if (group.parts[pool] > 0) parts.push_back({group.parts[pool], id, group.hosts()});
  }
  std::ranges::stable_sort(parts, {}, &Part::hosts);
  for (auto small = parts.begin(); small != parts.end(); ++small) {
    if (small->hosts >= kLeastPart) continue;
    const auto other = std::find_if(small + 1, parts.end(), [&](const Part& part) {
      return small->group_hosts + part.group_hosts <= most_hosts;
    });
    if (other == parts.end()) continue;
    other->hosts += small->hosts;
    other->group_hosts += small->group_hosts;
    groups[other->id].Absorb(groups[small->id]);
    groups.erase(small->id);
  }
}

// As many as leave each shard several hosts of every part, if the group were `scale` times its size.
double ShardsOf(const Group& group, double limit, double scale) {
  double most = group.hosts() / membership::kHostsInAShard;
  for (const double part : group.parts) {
    if (part > 0) most = std::min(most, part / membership::kScarcestInAShard);
  }
  return std::floor(std::max({scale * most, std::ceil(scale * group.hosts() / limit), 1.0}));
}

wire::PlannedGroup Describe(uint32_t id, const Group& group, const std::vector<Pool>& pools, double limit,
                            double most_shards) {
  const auto shards = [&](double scale) { return std::min(ShardsOf(group, limit, scale), most_shards); };
  for (const int leader : group.leaders) {
    const wire::PlannedGroup& old = pools[leader].before->group();
    const double most = std::max(group.hosts(), 1.0) * kSlack;
    if (old.id() == id && old.hosts() <= most && group.hosts() <= old.hosts() * kSlack &&
        old.shards() >= shards(1 / kSlack) && old.shards() <= shards(kSlack))
      return old;
  }
  wire::PlannedGroup planned;
  planned.set_id(id);
  planned.set_hosts(static_cast<uint32_t>(std::min<double>(std::ceil(group.hosts()), UINT32_MAX)));
  planned.set_shards(static_cast<uint32_t>(shards(1)));
  return planned;
}

// Whether the pool's former parts will do for those that `planned` has.
bool PartsStand(const Pool& pool, const wire::PlannedPool& planned) {
  if (!std::ranges::equal(pool.before->joins(), planned.joins())) return false;
  const auto& before = pool.before->joining_hosts();
  const double growth = pool.hosts() / std::reduce(before.begin(), before.end(), 0.0);
  double misplaced = 0;
  for (int part = 0; part < before.size(); ++part) {
    const double has = before[part] * growth;
    const double due = planned.joining_hosts(part);
    if (due > std::max(has * kShortBy, has + kFewHosts)) return false;
    misplaced += std::max(due - has, 0.0);
  }
  return misplaced <= std::max(kMostMisplaced * pool.hosts(), 1.0);
}

std::vector<wire::PlannedPool> Publish(const Groups& groups, const std::vector<Pool>& pools, double limit) {
  std::vector<wire::PlannedPool> planned(pools.size());
  for (const auto& [id, group] : groups) {
    // A false count of hosts must not make a plan that no node would take. Each group has a product, so one
    // shard for each always fits.
    static_assert(kMaxProducts <= kMaxCells);
    const double most_shards = std::floor(kMaxCells / static_cast<double>(groups.size()));
    const wire::PlannedGroup described = Describe(id, group, pools, limit, most_shards);
    for (const int leader : group.leaders) *planned[leader].mutable_group() = described;
    for (size_t place = 0; place < pools.size(); ++place) {
      if (group.parts[place] == 0) continue;
      planned[place].add_joins(id);
      planned[place].add_joining_hosts(static_cast<float>(group.parts[place]));
    }
  }
  for (size_t place = 0; place < pools.size(); ++place) {
    planned[place].set_pool(static_cast<uint64_t>(pools[place].use->key));
    if (PartsStand(pools[place], planned[place]))
      *planned[place].mutable_joining_hosts() = pools[place].before->joining_hosts();
  }
  return planned;
}

}  // namespace

bool NeedGroups(std::span<const PoolUse> pools) {
  for (size_t place = 0; place < pools.size(); ++place) {
    const PoolUse& one = pools[place];
    for (const PoolUse& other : pools.first(place)) {
      if ((one.held & other.held).any() && (one.held != other.held || one.baselines != other.baselines))
        return true;
    }
  }
  return false;
}

std::vector<int> NarrowestPools(std::span<const PoolUse> pools) {
  const std::vector<int> places = SortedBy(pools, [](const PoolUse& pool) { return pool.held.count(); });
  std::vector<int> narrowest(pools.empty() ? 0 : pools.front().bought.size(), -1);
  for (size_t product = 0; product < narrowest.size(); ++product) {
    const auto found = std::ranges::find_if(places, [&](int place) { return pools[place].held[product]; });
    if (found != places.end()) narrowest[product] = *found;
  }
  return narrowest;
}

std::vector<wire::PlannedPool> MakeGroups(std::span<const PoolUse> pools, int matchers,
                                          const wire::Plan::Region& before) {
  std::vector<Pool> known;
  double hosts = 0;
  for (const PoolUse& pool : pools) {
    const auto old =
        std::ranges::find(before.pools(), static_cast<uint64_t>(pool.key), &wire::PlannedPool::pool);
    known.push_back({&pool, old != before.pools().end() ? &*old : &wire::PlannedPool::default_instance()});
    hosts += pool.hosts;
  }
  const double limit = std::clamp(2 * hosts / matchers, kLowestLimit, kHighestLimit);
  Groups groups = AsBefore(known, DividePools(known, NarrowestPools(pools)), limit);
  for (const int pool : SortedBy(pools, [](const PoolUse& use) { return use.hosts; }))
    MergeSmallParts(pool, kMergedUpTo * limit, groups);
  return Publish(groups, known, limit);
}

}  // namespace tariff
