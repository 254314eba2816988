#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "tariff/economy/last_found.h"
#include "tariff/matcher/market.h"
#include "tariff/matcher/recent_spend.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Hosts' figures cross a socket.
inline float Sane(float figure, float most) { return figure >= 0 ? std::min(figure, most) : 0; }

// A matcher's hosts as its market sees them: in pools by class and inventory, with what each pool has of each
// product and what that costs there. The roster says who is there and how busy.
class Pools {
 public:
  enum class HostId : int {};
  // What the roster has to say of a host, beyond its view.
  struct Standing {
    // It may work.
    bool permitted = false;
    // As of the last report: it is this matcher's own, and is not silent.
    bool live = false;
    bool drained = false;
  };

  // Called once the views have changed shape, and before anyone else sees them.
  void OnChange(std::function<void(Time)> listener) { listener_ = std::move(listener); }
  void Adopt(Time now, const SnapshotPtr& snapshot, std::optional<int> region);

  // A host is in no pool until it has had a link. It then stays in its pool until it is removed, or names
  // other scorers.
  HostId Add();
  void Remove(Time now, HostId id);
  // Comes again when the scorers of its hello have changed.
  void Link(Time now, HostId id, Peer& peer);
  void Unlink(HostId id) { At(id).peer = nullptr; }
  // `spent_us` is its lane time since its last load.
  void OnLoad(Time now, HostId id, const frame::HostLoad& load, uint64_t spent_us);
  // Counts work against a host, and towards its pool's deadline. Returns the host.
  HostView& Charge(Time now, const Match& match, const Pipeline& pipeline);
  // Works out each pool's paces and starting price from its hosts'. A few times a second is enough.
  void Survey(Time now);

  // It lasts until the next Add or Link.
  HostView& View(HostId id) { return ViewIn(*this, id); }
  const HostView& View(HostId id) const { return ViewIn(*this, id); }
  Standing& StandingOf(HostId id) { return At(id).standing; }
  void SetLeaving(HostId id, bool leaving);
  // Whether it has some product's baseline.
  bool Serves(HostId id) const { return At(id).pool >= 0 && pools_[At(id).pool].serves; }
  bool HasBaselines(int pool) const { return pools_[pool].serves; }
  // Whether it can take part in some product's handoffs.
  bool Resumes(HostId id) const { return At(id).resumes && pools_[At(id).pool].hands_off; }
  // Its pool and place.
  Match PlaceOf(HostId id) const { return {.pool = At(id).pool, .host = At(id).place}; }
  // Its index in `views`, or -1.
  int PoolOf(HostId id) const { return At(id).pool; }
  // Whether the plan divides the region into groups, which gateways find by their shards.
  bool grouped() const {
    return region_ &&
           std::ranges::any_of(snapshot_->plan().regions(*region_).pools(), &wire::PlannedPool::has_group);
  }
  // Its hosts that have a link.
  int SizeOf(int pool) const {
    return static_cast<int>(std::ranges::count_if(
        pools_[pool].hosts, [&](std::optional<HostId> id) { return id && At(*id).peer != nullptr; }));
  }
  HostId IdOf(const Match& match) const { return *pools_[match.pool].hosts[match.host]; }
  Peer& HostOf(const Match& match) const { return *At(IdOf(match)).peer; }
  // Whether the host on that link still has that place.
  bool IsAt(LinkId link, int pool, int place) const {
    if (pool >= std::ssize(pools_) || place >= std::ssize(pools_[pool].hosts)) return false;
    const std::optional<HostId> id = pools_[pool].hosts[place];
    return id && At(*id).peer != nullptr && At(*id).peer->link == link;
  }

  std::span<const PoolView> views() const { return views_; }
  // A copy of them, in which the product's other hosts are not usable.
  std::vector<PoolView> Only(const ProductView& product, absl::FunctionRef<bool(const Peer&)> eligible) const;
  // In the order of their names. They last until the next change.
  std::span<const ProductView> products() const { return products_; }
  bool by_pools() const { return snapshot_ && snapshot_->pipelines().by_pools(); }
  // Null if no product has that layout.
  const ProductView* WithLayout(uint64_t layout) const {
    return last_product_.Get(layout, [this](uint64_t key) {
      const auto found = by_layout_.find(key);
      return found != by_layout_.end() ? &products_[found->second] : nullptr;
    });
  }
  // Rises whenever a pool is formed.
  uint64_t revision() const { return revision_; }

  // pool_reports.cc
  // With several products, the load also lists each pool that has capacity.
  void Describe(const Market& market, wire::CellLoad& load) const;
  // The hosts that count as capacity, and how much.
  void ForEachWorking(absl::FunctionRef<void(PoolKey, const Peer&, float capacity)> visit) const;
  // Those of the pools that were formed after that revision.
  void AddInventories(uint64_t after,
                      google::protobuf::RepeatedPtrField<wire::PoolInventory>& inventories) const;
  // Adds the pools, and fills in the prices and costs of the report's classes and products.
  void Describe(Time now, Duration period, const Market& market, wire::CellReport& report);
  // The mean over the pools of that class, by their lanes.
  Price PriceOf(const Market& market, std::string_view hardware) const;

 private:
  struct Host {
    Peer* peer = nullptr;
    // Its view is `unplaced` until it has a pool.
    int pool = -1;
    int place = 0;
    HostView unplaced;
    bool resumes = false;
    Standing standing;
    Price cell_price;
    // The product that it was last given. Its speed goes by that one's pace, since another's may be old.
    std::optional<ProductId> last_product;

    bool GoesBy(ProductId product) const { return !last_product || last_product == product; }
  };
  struct Pool {
    Inventory inventory;
    // Its class's position in the policy, while that has it.
    std::optional<int> hardware;
    // By place.
    std::vector<std::optional<HostId>> hosts;
    // With none, its index is free for another.
    int size = 0;
    bool serves = false;
    // A host whose ranker resumes has joined it; and some product's handoffs can use it.
    bool resumes = false;
    bool hands_off = false;
    uint64_t formed = 0;
    // Means over the products that it serves: of the stated speed, and of a baseline's lane time.
    float speed = 1;
    Compute baseline;
    // Kept finer than its view's, which a busy pool's small steps would never move. 0 before any work.
    double deadline_ms = 0;
    RecentSpend spend;
  };
  // What a pool's hosts last said of one product.
  struct Figures {
    // Of its pipeline. Every reply needs these, and with many products the pipeline is seldom in the cache.
    ProductId product{};
    int scorers = 0;
    int baseline_scorer = 0;
    // By place: each scorer's pace, each one's call, and a whole call of the baseline. A host that has said
    // nothing has 0.
    std::vector<float> stated{};
    // The median of that whole call.
    float baseline_call_ms = 0;
    bool surveyed = false;
    // The pace of baselines in the last reports, as many as a planner needs to believe a recovery. And by
    // place, any far slower one that a host has gone back to since the last.
    std::array<float, 3> reported{};
    std::vector<float> relapses{};

    size_t width() const { return 2 * static_cast<size_t>(scorers) + 1; }
    float At(int place, int column) const { return stated[place * width() + column]; }
    float SpeedAt(int place, const Stock& stock) const;
  };

  template <class Self>
  static auto ViewIn(Self& self, HostId id) -> decltype((self.hosts_[0].unplaced)) {
    auto& host = self.At(id);
    return host.pool < 0 ? host.unplaced : self.views_[host.pool].hosts[host.place];
  }
  Host& At(HostId id) { return hosts_[static_cast<size_t>(id)]; }
  const Host& At(HostId id) const { return hosts_[static_cast<size_t>(id)]; }
  // Returns whether that has left its pool empty.
  bool Unplace(Host& host);
  int Form(Inventory inventory, const std::string& hardware);
  // Lists the products and their stocks afresh, and keeps what is known of those that stay.
  void Restock();
  // Without what hosts have measured.
  ProductView ViewOf(const PipelinePtr& pipeline) const;
  // The places of the hosts whose figures count.
  std::vector<int> Witnesses(const Pool& pool) const;
  // The pace of baselines for the next report. A slow host states the policy's pace whenever it wants another
  // try, so a slow pool is not reported as quick while those tries keep finding it slow.
  float ReportPace(const Stock& stock, Figures& figures) const;
  void Survey(const Pipeline& pipeline, Stock& stock, Figures& figures, std::span<const int> witnesses);
  void SumUp();
  bool Works(HostId id) const;
  void DescribeClass(const Market& market, wire::CellReport::Pool& report) const;
  void AddCostRatios(const ProductView& product, google::protobuf::RepeatedField<float>& ratios) const;

  std::function<void(Time)> listener_;
  SnapshotPtr snapshot_;
  std::optional<int> region_;
  std::vector<Host> hosts_;
  std::vector<HostId> free_ids_;
  // These two are parallel.
  std::vector<Pool> pools_;
  std::vector<PoolView> views_;
  // So are these, and each product's figures with its stocks and finishers.
  std::vector<ProductView> products_;
  std::vector<std::vector<Figures>> figures_;
  absl::flat_hash_map<uint64_t, int> by_layout_;
  LastFound<uint64_t, const ProductView> last_product_;
  uint64_t revision_ = 0;
  uint64_t reported_revision_ = 0;
  Time all_reported_at_ = kLongAgo;
};

}  // namespace tariff
