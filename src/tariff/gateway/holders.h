#pragma once

#include <map>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "tariff/economy/inventory.h"
#include "tariff/economy/random.h"
#include "tariff/gateway/lean.h"
#include "tariff/gateway/warm_products.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/routing.h"

namespace tariff {

// Which matchers have hosts for which product, as their beats say. With several products a gateway links to
// every matcher of the regions that it uses, so it finds the scarcest without asking anyone.
//
// No request loops over products or over all matchers. A product's pools, and a pool's weights, are worked
// out when they are first needed after a change.
class Holders {
 public:
  // Only this class looks inside.
  struct Product;
  // What a request of one product would meet at a matcher.
  struct Load {
    bool held = false;
    // In all the pools that have the product.
    bool crowded = true;
    Duration wait{};
  };
  // A matcher's place in the cell map.
  struct Standing {
    // Negative while it has none.
    int region = -1;
    int cell = 0;
    // The part of its cell that this gateway feeds, and whether that is within the aperture or a spare.
    float part = 0;
    bool fed = true;
    // Of its cell's first attempts. 0 if it takes none.
    float share = 0;
    bool steady = true;
  };

  explicit Holders(uint64_t seed);
  ~Holders();

  void Adopt(const SnapshotPtr& snapshot);
  // Returns false if the beat has no news, and is of a matcher that this gateway does not feed.
  bool OnBeat(Time now, Peer& matcher);
  void OnGone(Time now, const Peer& matcher);
  // Each time that the map is worked out: first this, and then Place for each matcher that it has.
  void Unplace(Time now);
  void Place(const Peer& matcher, const Standing& standing);
  // Matchers may have changed their regions.
  void Regroup() { grouped_ = false; }
  bool Feeds(const Peer& matcher) const;

  // Some product is routed by key, for which the gateway also links to every matcher.
  void SetKeyed(bool keyed) { keyed_ = keyed; }
  // Otherwise, with one product and no trial, every matcher counts as holding it.
  bool needed() const { return by_pools_ || keyed_; }
  // Null unless needed(). It holds until any of the calls above.
  // With `trial`, only the pools that also have the depth of the product's trial count.
  Product* Of(ProductId id, bool trial = false);

  // `product` may be null.
  Load LoadAt(const Peer& matcher, const Product* product) const;
  bool CrowdedAt(const Peer& matcher, const Product* product) const {
    return product != nullptr ? LoadAt(matcher, product).crowded : matcher.beat.cell().crowded();
  }
  // The regions where some holder takes work.
  static RegionSet Serving(const Product& product);
  // Whether no matcher has it, and no hosts have lately been on their way to one.
  bool LongUnheld(Time now, const Product& product) const;
  // For a first attempt in a serving region: a matcher of the product's group, by the group's capacity there
  // and a little by its price. Without a group, or if that matcher has no room: a pool by the plan's shares,
  // or else by capacity, and then one of its matchers in the same way.
  Peer* Pick(Product& product, int region, bool wants_steady);
  // The same by rendezvous hashing over the shards of all the region's holders, so that every gateway picks
  // alike, and keys follow their hosts to another matcher. Null if the key is too busy for one matcher.
  Peer* PickFor(const WarmProducts::Key& key, Product& product, int region) const;
  // Whether `test` holds for the cell of any holder in the region that is worth a try. A cell may come twice.
  bool AnyCell(const Product& product, int region, absl::FunctionRef<bool(int cell)> test) const;

 private:
  // One pool's hosts under one matcher, or one group's.
  struct Stock {
    PoolKey key{};
    float capacity = 0;
    float price = 0;
    bool crowded = false;
    Duration wait{};
    Lean lean{};
    // Each shard and its weight. Empty unless the matcher has heard of a cache or of groups.
    std::vector<std::pair<uint64_t, float>> seats{};
  };
  struct Matcher {
    Peer* peer = nullptr;
    Standing standing;
    std::vector<Stock> stocks;
    // Each one's key is the id of a published group.
    std::vector<Stock> groups;
    bool serving = false;
    // Of its name.
    uint64_t hash = 0;
    // All that its link has carried.
    absl::flat_hash_map<PoolKey, std::shared_ptr<const Inventory>> inventories;
  };
  struct Holder {
    const Matcher* matcher = nullptr;
    Stock* stock = nullptr;
    // Up to this one: of all that take work, and of the steady ones.
    float cumulative_weight = 0;
    float steady_weight = 0;
    // What multiplies its seats' weights, whatever the aperture.
    float keyed_lean = 0;
  };
  // A pool or a group, in one region.
  struct Pool {
    // Null if its matchers have not said, and it may then have any product.
    const Inventory* inventory = nullptr;
    std::vector<Holder> holders{};
    // Nearly all of the region's matchers have it, so the gateways' apertures cover it evenly.
    bool common = false;
    EvenSequence picks;
    // These and the holders' weights are as of this placing.
    uint64_t weighed = 0;
    float capacity = 0;
    bool fed_has_room = false;
  };
  struct Source {
    int region = 0;
    // Of the product's requests in that region, by the plan.
    float share = 0;
    Pool* pool = nullptr;
  };

  bool HasRoom(const Peer* matcher, const Product& product) const {
    return matcher != nullptr && !LoadAt(*matcher, &product).crowded;
  }
  Peer* PickAmong(std::span<const Source> sources, double point, bool wants_steady) const;
  Peer* HashAmong(std::span<const Source> sources, const WarmProducts::Key& key) const;
  void ReadInventories(const wire::Beat& beat, Matcher& matcher);
  // Returns whether a group came or went.
  static bool SumGroups(Matcher& matcher);
  void Group();
  void FindPools(Product& product);
  void FindGroups(Product& product);
  Pool& Weighed(Pool& pool) const;

  SnapshotPtr snapshot_;
  absl::node_hash_map<LinkId, Matcher> matchers_;
  // So that each is parsed and kept once.
  absl::flat_hash_map<PoolKey, std::weak_ptr<const Inventory>> inventories_;
  // By region and key. They point into `matchers_`, and so hold only while `grouped_`.
  std::map<std::pair<int, PoolKey>, Pool> pools_;
  std::map<std::pair<int, PoolKey>, Pool> groups_;
  bool grouped_ = false;
  bool keyed_ = false;
  ByProduct<std::unique_ptr<Product>> products_;
  bool by_pools_ = false;
  bool any_groups_ = false;
  // How often the pools have been grouped, and the matchers placed.
  uint64_t groupings_ = 0;
  uint64_t placings_ = 0;
  Time placed_at_;
  // When a pool last came to a matcher or left one.
  Time moved_at_ = kLongAgo;
  Random random_;
};

}  // namespace tariff
