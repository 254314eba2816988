#include "tariff/gateway/holders.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <tuple>
#include <utility>

#include "tariff/economy/stable_hash.h"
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
  struct Source {
    int region = 0;
    // Of the product's requests in that region, by the plan.
    float share = 0;
    Pool* pool = nullptr;
  };

  std::span<const Source> In(int region) const {
    return std::ranges::equal_range(sources, region, {}, &Source::region);
  }

  // The first two are as of that grouping, and `serving` as of that placing too.
  std::vector<Source> sources{};  // by region
  std::vector<PoolKey> keys{};    // sorted
  RegionSet serving = 0;
  uint64_t grouping = 0;
  uint64_t placing = 0;
  EvenSequence picks;
  const Catalog* catalog = nullptr;
  const wire::ProductRoutes* routes = nullptr;
  // Whether each pool has the baseline. A pool's inventory never changes.
  absl::flat_hash_map<PoolKey, bool> known{};
};

Holders::Holders(uint64_t seed) : random_(seed) {}
Holders::~Holders() = default;

void Holders::Adopt(const SnapshotPtr& snapshot) {
  snapshot_ = snapshot;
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
  };
  if (undivided) read(own.stocks[0], PoolKey{}, cell);
  for (int index = 0; index < cell.pools_size(); ++index)
    read(own.stocks[index], PoolKey{cell.pools(index).pool()}, cell.pools(index));
  if (moved) {
    moved_at_ = now;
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
      if (fresh)
        held->second = Has(product.catalog->DepthsWith(pool.inventory->Of(*product.catalog)), kBaseline);
      if (!held->second) continue;
    }
    product.sources.push_back({place.first, shares.contains(place) ? shares[place] : 0, &pool});
    product.keys.push_back(place.second);
  }
  std::ranges::sort(product.keys);
  product.keys.erase(std::ranges::unique(product.keys).begin(), product.keys.end());
}

Holders::Product* Holders::Of(ProductId id) {
  auto* found = needed() ? products_.Find(id) : nullptr;
  if (found == nullptr) return nullptr;
  Product& product = **found;
  if (!std::exchange(grouped_, true)) Group();
  const bool regrouped = std::exchange(product.grouping, groupings_) != groupings_;
  if (regrouped) FindPools(product);
  if (std::exchange(product.placing, placings_) == placings_ && !regrouped) return &product;
  product.serving = 0;
  const auto takes = [](const Holder& holder) { return holder.matcher->standing.share > 0; };
  for (const Product::Source& source : product.sources) {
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
    if (keyed_) holder.keyed_weight = standing.share * stock.capacity * stock.lean.lasting();
    holder.cumulative_weight = total += weight;
    holder.steady_weight = steady += standing.steady ? weight : 0;
  }
  return pool;
}

Peer* Holders::Pick(Product& product, int region, bool wants_steady) {
  const std::span<const Product::Source> sources = product.In(region);
  float planned = 0;
  float capacity = 0;
  for (const Product::Source& source : sources) {
    capacity += Weighed(*source.pool).capacity;
    planned += source.pool->capacity > 0 ? source.share : 0;
  }
  double left = product.picks.Next() * (planned > 0 ? planned : capacity);
  Pool* pool = nullptr;
  for (const Product::Source& source : sources) {
    const float weight = planned > 0 && source.pool->capacity > 0 ? source.share : source.pool->capacity;
    if (left >= 0 && weight > 0) pool = source.pool;
    left -= weight;
  }
  if (pool == nullptr) return nullptr;
  const Holder& last = pool->holders.back();
  const auto weight = wants_steady && last.steady_weight > kMostlySteady * last.cumulative_weight
                          ? &Holder::steady_weight
                          : &Holder::cumulative_weight;
  const auto point = static_cast<float>(1 - pool->picks.Next()) * last.*weight;
  return std::ranges::lower_bound(pool->holders, point, {}, weight)->matcher->peer;
}

Peer* Holders::PickFor(const WarmProducts::Key& key, Product& product, int region) const {
  const std::span<const Product::Source> sources = product.In(region);
  bool planned = false;
  for (const Product::Source& source : sources) {
    planned |= Weighed(*source.pool).capacity > 0 && source.share > 0;
    if (key.share * static_cast<float>(source.pool->holders.size()) > kBusyKey) return nullptr;
  }
  Peer* best = nullptr;
  float highest = 0;
  for (const Product::Source& source : sources) {
    for (const Holder& holder : source.pool->holders) {
      if (holder.keyed_weight == 0) continue;
      const uint64_t seat = holder.matcher->hash + static_cast<uint64_t>(holder.stock->key);
      const auto draw = static_cast<float>(Random::ToUnit(Random::Mix(key.hash ^ seat)));
      const float score = holder.keyed_weight * (planned ? source.share / source.pool->capacity : 1) /
                          std::abs(std::log(draw));
      if (score > highest) std::tie(best, highest) = std::pair(holder.matcher->peer, score);
    }
  }
  return best;
}

bool Holders::AnyCell(const Product& product, int region, absl::FunctionRef<bool(int cell)> test) const {
  for (const Product::Source& source : product.In(region)) {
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
