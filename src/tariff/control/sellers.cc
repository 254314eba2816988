#include "tariff/control/sellers.h"
#include "tariff/policy/lane_weights.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <utility>

namespace tariff {
namespace {

// An evaluation takes the square of the fleet's sellers, and a bid the square of those that it can
// reach.
constexpr size_t kMostSellers = 1536;
constexpr size_t kMostSellersInRegion = 128;

// A region's working hosts of one pool. Those whose pool is not known yet have no key.
struct Tally {
  int hardware = 0;
  std::optional<PoolKey> key;
  double hosts = 0;
  double shared_lanes = 0;
  int feeders = 0;
  // Only without a key.
  Seller unknown;
};
using Tallies = std::map<std::pair<int, std::optional<PoolKey>>, Tally>;

// Takes those of the figures that make sense.
void Measure(int scorer, float pace, Compute call, Wares& wares) {
  if (pace > 1e-9F && pace < 1e9F) wares.pace[scorer] = pace;
  if (call >= Compute{} && call < Compute{1e4F}) wares.call[scorer] = call;
}

void Blend(const Wares& more, Wares& wares) {
  wares.depths |= more.depths;
  wares.resumable |= more.resumable;
  wares.lanes += more.lanes;
  const auto part = static_cast<float>(more.lanes / wares.lanes);
  for (int scorer = 0; scorer < kMaxScorers; ++scorer) {
    wares.pace[scorer] = wares.pace[scorer] * (1 - part) + more.pace[scorer] * part;
    wares.call[scorer] += (more.call[scorer] - wares.call[scorer]) * part;
  }
}

void AddWares(const Wares& wares, Seller& seller) {
  if (!Has(wares.depths, kBaseline) && wares.resumable == 0) return;
  std::vector<Wares>& list = Has(wares.depths, kBaseline) ? seller.wares : seller.tails;
  const auto place = std::ranges::lower_bound(list, wares.product, {}, &Wares::product);
  if (place != list.end() && place->product == wares.product) return Blend(wares, *place);
  list.insert(place, wares);
}

// A matcher counts the working hosts of a class. Its pools have parts of those as they have of the live ones.
void CountClass(const Snapshot& snapshot, const wire::CellReport& report, const wire::CellReport::Pool& hosts,
                const PoolBook& pools, Tallies& tallies) {
  const std::optional<int> hardware = snapshot.FindClass(hosts.hardware());
  if (!hardware || hosts.usable_hosts() == 0) return;
  const double lanes = 1.0 * hosts.usable_hosts() * snapshot.policy().classes(*hardware).lanes();
  const auto add = [&](std::optional<PoolKey> key, double part) -> Tally& {
    Tally& tally = tallies[{*hardware, key}];
    tally.hardware = tally.unknown.hardware = *hardware;
    tally.key = key;
    tally.hosts += part * hosts.usable_hosts();
    if (hosts.allowance() > 0) tally.shared_lanes += part * std::min<double>(hosts.allowance(), lanes);
    ++tally.feeders;
    return tally;
  };
  const auto is_own = [&](const wire::PoolReport& pool) {
    const PoolBook::Pool* known = pools.Find(PoolKey{pool.pool()});
    return pool.live_hosts() > 0 && known != nullptr && known->hardware == hosts.hardware();
  };
  double live = 0;
  for (const wire::PoolReport& pool : report.pool_reports()) live += is_own(pool) ? pool.live_hosts() : 0;
  for (const wire::PoolReport& pool : report.pool_reports()) {
    if (is_own(pool)) add(PoolKey{pool.pool()}, pool.live_hosts() / live);
  }
  if (live > 0) return;
  const bool paced = report.layout() == snapshot.pipelines().all().front()->id();
  AddLanes(snapshot, paced ? &hosts : nullptr, lanes, add(std::nullopt, 1).unknown);
}

// By pool and product. Most pools are in many regions, and to match their scorers' names is slow.
using HeldScorers = std::map<PoolKey, std::vector<ScorerSet>>;

void AddPool(Time now, const Snapshot& snapshot, const PoolBook& pools, const Tally& tally,
             HeldScorers& known, Seller& seller) {
  const double lanes = tally.hosts * snapshot.policy().classes(seller.hardware).lanes();
  seller.live_lanes += lanes;
  for (const Wares& wares : tally.unknown.wares) AddWares(wares, seller);
  if (!tally.key) return;
  seller.pools.push_back(
      {.key = *tally.key, .hosts = tally.hosts, .resumes = pools.Find(*tally.key)->resumes()});
  std::vector<ScorerSet>& by_product = known[*tally.key];
  if (by_product.empty()) {
    const Inventory& inventory = pools.Find(*tally.key)->inventory;
    for (const PipelinePtr& pipeline : snapshot.pipelines().all())
      by_product.push_back(inventory.Of(pipeline->catalog()));
  }
  const std::string& region = snapshot.policy().regions(seller.region).name();
  for (int product = 0; product < std::ssize(snapshot.pipelines().all()); ++product) {
    const ScorerSet held = by_product[product];
    if (held == 0) continue;
    const Pipeline& pipeline = *snapshot.pipelines().all()[product];
    const ScorerSet resumable = pools.Find(*tally.key)->resumes() ? held : 0;
    const DepthSet depths = pools.Find(*tally.key)->inventory.Depths(pipeline.catalog());
    if (!Has(depths, kBaseline) && resumable == 0) continue;
    seller.pools.back().products.set(product, Has(depths, kBaseline));
    seller.pools.back().finishes.set(product, !Has(depths, kBaseline));
    const Wares stated = StatedWares(snapshot, product, seller.hardware);
    Wares mean = stated;
    for (const PoolBook::Pace* said : pools.Paces(now, region, *tally.key, pipeline)) {
      Wares measured = stated;
      measured.lanes = said->weight;
      for (int scorer = 0; scorer < pipeline.catalog().scorer_count(); ++scorer)
        Measure(scorer, said->pace[scorer], said->call[scorer], measured);
      Blend(measured, mean);
    }
    mean.depths = depths;
    mean.resumable = resumable;
    mean.lanes = lanes;
    AddWares(mean, seller);
  }
}

// Each group is to be a seller. There are at most `most`, or one for each class.
std::vector<std::vector<const Tally*>> Grouped(const Tallies& tallies, size_t most, size_t classes) {
  std::vector<const Tally*> largest;
  for (const auto& [place, tally] : tallies) largest.push_back(&tally);
  std::ranges::stable_sort(largest, std::greater(), &Tally::hosts);
  const size_t alone = largest.size() <= most ? most : most - std::min(most, classes);
  std::map<std::pair<int, std::optional<PoolKey>>, std::vector<const Tally*>> by_place;
  for (size_t rank = 0; const Tally* tally : largest)
    by_place[{tally->hardware, rank++ < alone ? tally->key : std::nullopt}].push_back(tally);
  std::vector<std::vector<const Tally*>> groups;
  groups.reserve(by_place.size());
  for (auto& [place, group] : by_place) groups.push_back(std::move(group));
  return groups;
}

}  // namespace

Wares StatedWares(const Snapshot& snapshot, int product, int hardware) {
  const Pipeline& pipeline = *snapshot.pipelines().all()[product];
  Wares wares{product, pipeline.catalog().enabled()};
  for (int scorer = 0; scorer < pipeline.catalog().scorer_count(); ++scorer)
    wares.pace[scorer] = 1 / pipeline.Speed(hardware, scorer);
  return wares;
}

void AddLanes(const Snapshot& snapshot, const wire::CellReport::Pool* pool, double lanes, Seller& seller) {
  if (lanes == 0) return;
  seller.live_lanes += lanes;
  for (int product = 0; product < std::ssize(snapshot.pipelines().all()); ++product) {
    Wares wares = StatedWares(snapshot, product, seller.hardware);
    wares.lanes = lanes;
    if (product == 0 && pool != nullptr) {
      wares.depths &= ~pool->lacking_depths();
      for (int scorer = 0; scorer < std::min(pool->pace_size(), kMaxScorers); ++scorer)
        Measure(scorer, pool->pace(scorer), {scorer < pool->call_ms_size() ? pool->call_ms(scorer) : 0},
                wares);
    }
    AddWares(wares, seller);
  }
}

void CountSellers(Time now, const Snapshot& snapshot, std::span<const wire::CellReport* const> matchers,
                  const PoolBook& pools, Supply& supply) {
  const wire::Policy& policy = snapshot.policy();
  std::vector<Tallies> regions(policy.regions_size());
  for (const wire::CellReport* report : matchers) {
    const std::optional<int> region = snapshot.FindRegion(report->region());
    // A matcher whose label is drained feeds hosts of other labels until they have moved.
    if (!region || !report->serving() || snapshot.IsDrained(report->region())) continue;
    for (const wire::CellReport::Pool& hosts : report->pools())
      CountClass(snapshot, *report, hosts, pools, regions[*region]);
  }
  HeldScorers held;
  const size_t most = std::min(kMostSellersInRegion, kMostSellers / regions.size());
  for (int region = 0; region < policy.regions_size(); ++region) {
    for (const std::vector<const Tally*>& group : Grouped(regions[region], most, policy.classes_size())) {
      const int hardware = group.front()->hardware;
      const Price floor = snapshot.Floor(policy.regions(region).name(), policy.classes(hardware).name());
      Lot& lot = supply.lots.emplace_back(
          Lot{.seller = static_cast<int>(supply.sellers.size()), .most = policy.host_budget()});
      Seller& seller = supply.sellers.emplace_back(Seller{region, hardware, 0, floor.amount});
      seller.weight = LaneWeight(policy, hardware);
      for (const Tally* tally : group) {
        AddPool(now, snapshot, pools, *tally, held, seller);
        lot.shared_lanes += tally->shared_lanes;
        lot.feeders = std::max(lot.feeders, tally->feeders);
      }
      lot.live_lanes = seller.live_lanes;
    }
  }
}

double Slowness(const Snapshot& snapshot, const Seller& seller) {
  double sum = 0;
  for (const Wares& wares : seller.wares) {
    const Pipeline& pipeline = *snapshot.pipelines().all()[wares.product];
    const int scorer = pipeline.catalog().depths()[kBaseline].stages.front().scorer;
    sum += wares.pace[scorer] * pipeline.Speed(seller.hardware, scorer);
  }
  return seller.wares.empty() ? 1 : sum / static_cast<double>(seller.wares.size());
}

double PlannedPrice(const Snapshot& snapshot, const Seller& seller) {
  const wire::Plan::Region& region = snapshot.plan().regions(seller.region);
  for (const wire::PlannedPool& pool : region.pools()) {
    if (!seller.pools.empty() && PoolKey{pool.pool()} == seller.pools.front().key && pool.price() > 0)
      return pool.price();
  }
  return region.class_prices(seller.hardware);
}

}  // namespace tariff
