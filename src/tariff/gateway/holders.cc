#include "tariff/gateway/holders.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <tuple>
#include <utility>

#include "tariff/economy/stable_hash.h"
#include "tariff/membership/placement.h"
#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

// Of a region's matchers. An aperture of six then seldom lacks more than two, which the lean makes up for.
constexpr double kCommon = 0.8;

// These two are for figures that have crossed a socket.
Duration StatedWait(float wait_ms) { return FromMillis(wait_ms > 0 ? std::min(wait_ms, 1e6F) : 0); }
float StatedCapacity(float capacity) { return capacity > 1e-3F && capacity < 1e9F ? capacity : 1e-3F; }

}  // namespace

struct Holders::Product {
  bool Suits(ScorerSet held) const {
    const DepthSet whole = catalog->DepthsWith(held);
    if (Has(whole, kBaseline) || depth == kBaseline) return Has(whole, depth);
    // It can only take handoffs, which come from hosts under the same matcher.
    return Has(held, catalog->depths()[depth].stages.back().scorer);
  }
  std::span<const Source> In(int region) const {
    return std::ranges::equal_range(sources, region, {}, &Source::region);
  }
  std::span<const Source> GroupIn(int region) const {
    return std::ranges::equal_range(groups, region, {}, &Source::region);
  }

  // The first three are as of that grouping, and `serving` as of that placing too.
  std::vector<Source> sources{};  // by region
  std::vector<Source> groups{};   // by region, and one at most in each
  std::vector<PoolKey> keys{};    // sorted
  RegionSet serving = 0;
  uint64_t grouping = 0;
  uint64_t placing = 0;
  EvenSequence picks;
  const Catalog* catalog = nullptr;
  const wire::ProductRoutes* routes = nullptr;
  int depth = kBaseline;
  std::unique_ptr<Product> trial{};
  // Whether each pool has that depth. A pool's inventory never changes.
  absl::flat_hash_map<PoolKey, bool> known{};
};

Holders::Holders(uint64_t seed) : random_(seed) {}
Holders::~Holders() = default;

void Holders::Adopt(const SnapshotPtr& snapshot) {
  snapshot_ = snapshot;
  by_pools_ = snapshot->pipelines().by_pools();
  any_groups_ = std::ranges::any_of(snapshot->plan().regions(), [](const wire::Plan::Region& region) {
    return std::ranges::any_of(region.pools(), &wire::PlannedPool::has_group);
  });
  products_.Adopt(
      snapshot->pipelines(),
      [&](const PipelinePtr&) {
        return std::make_unique<Product>(Product{.picks = EvenSequence(random_.Next())});
      },
      [](std::unique_ptr<Product>& product, const PipelinePtr& pipeline) {
        product->catalog = &pipeline->catalog();
        product->known.clear();
      });
  const PlannedRoutes routes(*snapshot);
  products_.ForEach([&](std::unique_ptr<Product>& product, const Pipeline& pipeline) {
    product->routes = &routes.Of(pipeline.product());
    product->trial.reset();
    if (!pipeline.staged() || !pipeline.arm(true).on_trial) return;
    product->trial = std::make_unique<Product>(Product{.picks = EvenSequence(random_.Next())});
    product->trial->catalog = product->catalog;
    product->trial->routes = &wire::ProductRoutes::default_instance();
    product->trial->depth = pipeline.arm(true).fixed_depth.value_or(kBaseline);
  });
  Regroup();
}

void Holders::ReadInventories(const wire::Beat& beat, Matcher& matcher) {
  for (const wire::PoolInventory& stated : beat.inventories()) {
    std::weak_ptr<const Inventory>& shared = inventories_[PoolKey{stated.pool()}];
    std::shared_ptr<const Inventory> inventory = shared.lock();
    if (!inventory) {
      auto parsed = Inventory::Parse(std::vector(stated.scorers().begin(), stated.scorers().end()));
      if (parsed.ok()) shared = inventory = std::make_shared<const Inventory>(*std::move(parsed));
    }
    matcher.inventories[PoolKey{stated.pool()}] = std::move(inventory);
    Regroup();
  }
}

bool Holders::SumGroups(Matcher& matcher) {
  // By group and shard: the capacity, and its worth at the matcher's prices.
  std::map<uint32_t, std::map<uint64_t, std::pair<float, float>>> sums;
  for (const Stock& stock : matcher.stocks) {
    for (const auto& [shard, weight] : stock.seats) {
      auto& [capacity, worth] = sums[membership::GroupOfShard(shard)][shard];
      capacity += weight;
      worth += weight * stock.price;
    }
  }
  bool moved = matcher.groups.size() != sums.size();
  matcher.groups.resize(sums.size());
  for (auto group = matcher.groups.begin(); const auto& [id, shards] : sums) {
    const PoolKey key{id};
    moved |= group->key != key;
    *group = {.key = key, .lean = group->key == key ? group->lean : Lean()};
    for (const auto& [shard, sum] : shards) {
      group->capacity += sum.first;
      group->price += sum.second;
      group->seats.emplace_back(shard, sum.first);
    }
    group->price /= group->capacity;
    ++group;
  }
  return moved;
}

bool Holders::OnBeat(Time now, Peer& matcher) {
  Matcher& own = matchers_[matcher.link];
  if (std::exchange(own.peer, &matcher) == nullptr) Absorb(own.hash, matcher.hello.name());
  ReadInventories(matcher.beat, own);
  bool news = std::exchange(own.serving, matcher.beat.serving()) != matcher.beat.serving();
  const wire::CellLoad& cell = matcher.beat.cell();
  // It may not yet know that there are several products.
  const bool undivided = cell.pools().empty() && cell.capacity() > 0;
  const size_t count = undivided ? 1 : cell.pools_size();
  bool moved = own.stocks.size() != count;
  own.stocks.resize(count);
  const auto read = [&](Stock& stock, PoolKey key, const auto& load) {
    moved |= stock.key != key;
    news |= stock.crowded != load.crowded();
    stock = {key,
             StatedCapacity(load.capacity()),
             load.price(),
             load.crowded(),
             StatedWait(load.wait_ms()),
             stock.key == key ? stock.lean : Lean()};
    for (const wire::Seat& seat : load.seats())
      stock.seats.emplace_back(seat.shard(), StatedCapacity(seat.weight()));
  };
  if (undivided) read(own.stocks[0], PoolKey{}, cell);
  for (int index = 0; index < cell.pools_size(); ++index)
    read(own.stocks[index], PoolKey{cell.pools(index).pool()}, cell.pools(index));
  if (moved) {
    moved_at_ = now;
    Regroup();
  }
  if (any_groups_ && SumGroups(own)) {
    news = true;
    Regroup();
  }
  return news || moved || own.standing.fed || (own.serving && own.standing.share == 0);
}

void Holders::OnGone(Time now, const Peer& matcher) {
  if (matchers_.erase(matcher.link) == 0) return;
  moved_at_ = now;
  Regroup();
}

void Holders::Unplace(Time now) {
  placed_at_ = now;
  ++placings_;
  for (auto& [link, matcher] : matchers_) matcher.standing = {};
}

void Holders::Place(const Peer& matcher, const Standing& standing) {
  if (const auto found = matchers_.find(matcher.link); found != matchers_.end())
    found->second.standing = standing;
}

bool Holders::Feeds(const Peer& matcher) const {
  const auto found = matchers_.find(matcher.link);
  return found == matchers_.end() || found->second.standing.fed;
}

void Holders::Group() {
  ++groupings_;
  pools_.clear();
  groups_.clear();
  absl::erase_if(inventories_, [](const auto& entry) { return entry.second.expired(); });
  std::vector<Matcher*> placed;
  for (auto& [link, matcher] : matchers_) {
    if (matcher.standing.region >= 0 && !matcher.stocks.empty()) placed.push_back(&matcher);
  }
  // So that a simulation repeats.
  std::ranges::sort(placed, {}, [](const Matcher* matcher) { return matcher->peer->link; });
  std::array<int, kMaxRegions> in_region{};
  for (Matcher* matcher : placed) {
    ++in_region.at(matcher->standing.region);
    for (Stock& stock : matcher->stocks) {
      Pool& pool =
          pools_
              .try_emplace({matcher->standing.region, stock.key}, Pool{.picks = EvenSequence(random_.Next())})
              .first->second;
      if (const auto found = matcher->inventories.find(stock.key); found != matcher->inventories.end())
        pool.inventory = found->second.get();
      pool.holders.push_back({matcher, &stock});
    }
    for (Stock& group : matcher->groups) {
      groups_.try_emplace({matcher->standing.region, group.key}, Pool{.picks = EvenSequence(random_.Next())})
          .first->second.holders.push_back({matcher, &group});
    }
  }
  for (auto& [place, pool] : pools_)
    pool.common = static_cast<double>(pool.holders.size()) >= kCommon * in_region.at(place.first);
}

void Holders::FindPools(Product& product) {
  absl::flat_hash_map<std::pair<int, PoolKey>, float> shares;
  const wire::ProductRoutes& routes = *product.routes;
  for (int index = 0; index < std::min(routes.pools_size(), routes.pool_shares_size()); ++index) {
    const auto region = static_cast<int>(routes.pools(index) >> 16);
    const auto place = static_cast<int>(routes.pools(index) & 0xffff);
    const auto& regions = snapshot_->plan().regions();
    if (region < regions.size() && place < regions[region].pools_size())
      shares[{region, PoolKey{regions[region].pools(place).pool()}}] =
          static_cast<float>(routes.pool_shares(index));
  }
  if (product.known.size() > 2 * pools_.size()) product.known.clear();
  product.sources.clear();
  product.keys.clear();
  for (auto& [place, pool] : pools_) {
    if (pool.inventory != nullptr) {
      const auto [held, fresh] = product.known.try_emplace(place.second);
      if (fresh) held->second = product.Suits(pool.inventory->Of(*product.catalog));
      if (!held->second) continue;
    }
    product.sources.push_back({place.first, shares.contains(place) ? shares[place] : 0, &pool});
    product.keys.push_back(place.second);
  }
  std::ranges::sort(product.keys);
  product.keys.erase(std::ranges::unique(product.keys).begin(), product.keys.end());
}

void Holders::FindGroups(Product& product) {
  product.groups.clear();
  const auto& regions = snapshot_->plan().regions();
  for (int region = 0; region < std::min(regions.size(), product.routes->group_pools_size()); ++region) {
    const uint32_t number = product.routes->group_pools(region);
    if (number == 0 || std::cmp_greater(number, regions[region].pools_size())) continue;
    const uint32_t id = regions[region].pools(static_cast<int>(number) - 1).group().id();
    if (const auto group = groups_.find({region, PoolKey{id}}); group != groups_.end())
      product.groups.push_back({region, 0, &group->second});
  }
}

Holders::Product* Holders::Of(ProductId id, bool trial) {
  auto* found = needed() ? products_.Find(id) : nullptr;
  if (found == nullptr || (trial && !(*found)->trial)) return nullptr;
  Product& product = trial ? *(*found)->trial : **found;
  if (!std::exchange(grouped_, true)) Group();
  const bool regrouped = std::exchange(product.grouping, groupings_) != groupings_;
  if (regrouped) {
    FindPools(product);
    FindGroups(product);
  }
  if (std::exchange(product.placing, placings_) == placings_ && !regrouped) return &product;
  product.serving = 0;
  const auto takes = [](const Holder& holder) { return holder.matcher->standing.share > 0; };
  for (const Source& source : product.sources) {
    const RegionSet region = RegionSet{1} << source.region;
    if ((product.serving & region) == 0 && std::ranges::any_of(source.pool->holders, takes))
      product.serving |= region;
  }
  return &product;
}

RegionSet Holders::Serving(const Product& product) { return product.serving; }

bool Holders::LongUnheld(Time now, const Product& product) const {
  return product.sources.empty() && now >= moved_at_ + kDeadAfter;
}

Holders::Load Holders::LoadAt(const Peer& matcher, const Product* product) const {
  if (product == nullptr)
    return {true, matcher.beat.cell().crowded(), StatedWait(matcher.beat.cell().wait_ms())};
  Load load;
  const auto found = matchers_.find(matcher.link);
  if (found == matchers_.end()) return load;
  for (const Stock& stock : found->second.stocks) {
    if (!std::ranges::binary_search(product->keys, stock.key)) continue;
    if (!stock.crowded) return {true, false, {}};
    load = {true, true, load.held ? std::min(load.wait, stock.wait) : stock.wait};
  }
  return load;
}

Holders::Pool& Holders::Weighed(Pool& pool) const {
  if (std::exchange(pool.weighed, placings_) == placings_) return pool;
  const auto size = [&](const Holder& holder) {
    const Standing& standing = holder.matcher->standing;
    return (pool.common ? standing.part : 1) * standing.share * holder.stock->capacity;
  };
  pool.capacity = 0;
  pool.fed_has_room = false;
  float priced = 0;
  float income = 0;
  for (const Holder& holder : pool.holders) {
    const Standing& standing = holder.matcher->standing;
    pool.capacity += standing.share * holder.stock->capacity;
    pool.fed_has_room |= standing.fed && standing.share > 0 && !holder.stock->crowded;
    const float counted = keyed_ ? standing.share * holder.stock->capacity : size(holder);
    if (holder.stock->price > 0) priced += counted;
    if (holder.stock->price > 0) income += counted * holder.stock->price;
  }
  float total = 0;
  float steady = 0;
  for (Holder& holder : pool.holders) {
    Stock& stock = *holder.stock;
    const Standing& standing = holder.matcher->standing;
    float weight = size(holder);
    if (weight > 0 && pool.holders.size() > 1 && (standing.fed || !pool.common || keyed_))
      weight *= stock.lean.Follow(placed_at_, stock.price > 0 ? income / priced / stock.price : 1);
    if (keyed_) holder.keyed_lean = standing.share * stock.lean.lasting();
    holder.cumulative_weight = total += weight;
    holder.steady_weight = steady += standing.steady ? weight : 0;
  }
  return pool;
}

Peer* Holders::Pick(Product& product, int region, bool wants_steady) {
  Peer* matcher = product.groups.empty() ? nullptr : PickAmong(product.GroupIn(region), 0, wants_steady);
  return HasRoom(matcher, product) ? matcher
                                   : PickAmong(product.In(region), product.picks.Next(), wants_steady);
}

Peer* Holders::PickFor(const WarmProducts::Key& key, Product& product, int region) const {
  Peer* matcher = HashAmong(product.GroupIn(region), key);
  return HasRoom(matcher, product) ? matcher : HashAmong(product.In(region), key);
}

Peer* Holders::PickAmong(std::span<const Source> sources, double point, bool wants_steady) const {
  float planned = 0;
  float capacity = 0;
  for (const Source& source : sources) {
    capacity += Weighed(*source.pool).capacity;
    planned += source.pool->capacity > 0 ? source.share : 0;
  }
  double left = point * (planned > 0 ? planned : capacity);
  Pool* pool = nullptr;
  for (const Source& source : sources) {
    const float weight = planned > 0 && source.pool->capacity > 0 ? source.share : source.pool->capacity;
    if (left >= 0 && weight > 0) pool = source.pool;
    left -= weight;
  }
  if (pool == nullptr) return nullptr;
  const Holder& last = pool->holders.back();
  const auto weight = wants_steady && last.steady_weight > kMostlySteady * last.cumulative_weight
                          ? &Holder::steady_weight
                          : &Holder::cumulative_weight;
  const auto within = static_cast<float>(1 - pool->picks.Next()) * last.*weight;
  return std::ranges::lower_bound(pool->holders, within, {}, weight)->matcher->peer;
}

Peer* Holders::HashAmong(std::span<const Source> sources, const WarmProducts::Key& key) const {
  bool planned = false;
  for (const Source& source : sources) {
    planned |= Weighed(*source.pool).capacity > 0 && source.share > 0;
    if (key.share * static_cast<float>(source.pool->holders.size()) > kBusyKey) return nullptr;
  }
  Peer* best = nullptr;
  float highest = 0;
  for (const Source& source : sources) {
    for (const Holder& holder : source.pool->holders) {
      if (holder.keyed_lean == 0) continue;
      const float scale = holder.keyed_lean * (planned ? source.share / source.pool->capacity : 1);
      const auto enter = [&](uint64_t shard, float weight) {
        const uint64_t seat = shard + static_cast<uint64_t>(holder.stock->key);
        const auto draw = static_cast<float>(Random::ToUnit(Random::Mix(key.hash ^ seat)));
        // Since -log(x) >= 1 - x, few seats need the logarithm.
        if (weight * scale <= highest * (1 - draw)) return;
        const float score = weight * scale / std::abs(std::log(draw));
        if (score > highest) std::tie(best, highest) = std::pair(holder.matcher->peer, score);
      };
      if (holder.stock->seats.empty()) enter(holder.matcher->hash, holder.stock->capacity);
      for (const auto& [shard, weight] : holder.stock->seats) enter(shard, weight);
    }
  }
  return best;
}

bool Holders::AnyCell(const Product& product, int region, absl::FunctionRef<bool(int cell)> test) const {
  for (const Source& source : product.In(region)) {
    const Pool& pool = Weighed(*source.pool);
    for (const Holder& holder : pool.holders) {
      const Standing& standing = holder.matcher->standing;
      const bool worth_a_try = !pool.common || standing.fed || (!pool.fed_has_room && !holder.stock->crowded);
      if (worth_a_try && test(standing.cell)) return true;
    }
  }
  return false;
}

}  // namespace tariff
