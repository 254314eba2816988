#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "tariff/economy/last_found.h"
#include "tariff/matcher/attendance.h"
#include "tariff/matcher/busy_lanes.h"
#include "tariff/matcher/crews.h"
#include "tariff/matcher/meter_lead.h"
#include "tariff/matcher/outlier.h"
#include "tariff/matcher/pool_needs.h"
#include "tariff/matcher/pools.h"
#include "tariff/matcher/product_health.h"
#include "tariff/matcher/ranker_record.h"
#include "tariff/matcher/speeds.h"
#include "tariff/matcher/unread_work.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// A matcher's hosts: who is there, how busy, how fast, and at which version.
class Roster {
 public:
  // A pool, and a slot in it. A slot that a host has left goes to the next one.
  using Place = std::pair<int, int>;

  // Takes a pool for each class from a version; none if it lacks the matcher's region. Returns
  // the links of the hosts that no longer belong.
  std::vector<LinkId> AdoptRegion(Time now, const SnapshotPtr& snapshot, std::optional<int> region,
                                  bool drained);
  // As in `Beat.ceiling`. Returns whether any host's has changed.
  bool SetCeiling(Time now, float ceiling, const PoolNeeds& needs);
  float CeilingOf(LinkId link) const;
  // Adds the host, unless it is there. Only those that are the matcher's `own` count in its reports.
  void Enrol(Time now, Peer& peer, bool own);
  // One of its own went without notice; a host of that name is there.
  void OnLost(Time now, const std::string& host);
  // The host has stopped in order.
  void OnStopped(Time now, const Peer& host) { stopped_[host.hello.token()] = now; }
  void OnSeen(const std::string& host) { lost_.erase(host); }
  // The last step of a report, which also leaves out the pools without hosts.
  void NameHosts(Time now, absl::FunctionRef<bool(const Peer&)> is_ahead, wire::CellReport& report);

  // Under a cap a host has the share that it was last set, at first none. Otherwise it has its most.
  void SetCapped(Time now, bool capped);
  void SetShare(Time now, Place place, double lanes);
  std::optional<Place> PlaceOf(LinkId link) const {
    const Member* member = Find(link);
    return member != nullptr ? std::optional(member->place) : std::nullopt;
  }
  Fitness FitnessAt(Place place) const { return At(place).fitness; }
  // In lanes, by the host budget.
  double MostAt(Place place) const { return At(place).most; }
  bool DrainedAt(Place place) const { return At(place).drained; }
  // Under a cap, a drained host that has a share goes on working until it is seen off.
  bool LeavingAt(Place place) const { return market_.View(At(place).id).leaving; }
  void SeeOff(Time now, Place place);
  // Rises whenever a host comes or goes, or either of those may have changed.
  uint64_t revision() const { return revision_; }
  // The lanes that this matcher's baselines have lately taken.
  double Baselines(Time now) const { return baselines_.At(now); }
  double BaselinesAt(Time now, Place place) const { return At(place).baselines.At(now); }
  // This much of a baseline that was charged `then` never ran.
  void TakeBackBaseline(Time then, Compute unrun) { baselines_.TakeBack(then, unrun); }
  float SpeedAt(Place place) { return View(place).speed; }
  // A place's first part is below the one, and its second below the other.
  int class_count() const { return static_cast<int>(pools_.size()); }
  int SlotsOf(int index) const { return static_cast<int>(pools_[index].hosts.size()); }
  // Its index in `views`, or -1 if it has never had a link.
  int PoolAt(Place place) const { return market_.PoolOf(At(place).id); }
  Pools::HostId IdAt(Place place) const { return At(place).id; }
  int size() const { return static_cast<int>(places_.size()); }

  // Its ranker has changed them. It joins another pool.
  void OnScorers(Time now, Peer& peer);
  void Leave(Time now, const Peer& peer);
  // With each reply or beat. Without a `load` the last one stands, with the work that has been charged since.
  void OnLoad(Time now, const Peer& peer, uint64_t received, const frame::HostLoad* load);
  // That of its latest beat.
  void OnBeat(Time now, const Peer& peer);
  // As its last load said.
  bool IsShortOfCores(LinkId link) const {
    const Member* member = Find(link);
    return member != nullptr && member->short_of_cores;
  }
  void OnReply(Time now, const Peer& peer, const frame::Reply& reply);
  // Its beat or its health has changed.
  void Refresh(Time now, const Peer& peer);

  // roster_outliers.cc
  // Returns whether the host is a suspect, as outlier.h has it: as a whole, or for this product.
  bool CountReply(Time now, ProductId product, LinkId link, wire::RankerFault fault);
  bool IsSuspect(ProductId product, LinkId link) const;
  // Whether it is ejected or on trial, in either way.
  bool IsSick(Time now, ProductId product, LinkId link) const;
  // Another host has served a request on which this one had that fault.
  void OnServedElsewhere(Time now, ProductId product, LinkId link, wire::RankerFault fault);
  // Keeps this product from a host that has failed or been `late` with it. False if no other product needs
  // the host.
  bool SetAsideFor(Time now, const ProductView& product, LinkId link, bool late, Duration patience);
  // The `views`, without the hosts that this product avoids. They last until the next call.
  std::span<const PoolView> ViewsFor(Time now, const ProductView& product);
  const ProductHealth& by_product() const { return by_product_; }

  // Null if it has no link.
  Peer* HostAt(Place place) { return At(place).peer; }
  // Counts work against a host from the moment that it is picked.
  void Charge(Time now, const Match& match, const Pipeline& pipeline, uint64_t ticket);
  // For work that is cancelled before it has taken much, of which its host says nothing.
  void Refund(Time now, LinkId link, uint64_t ticket, Compute cost, Compute baseline_cost);
  // The same hosts, as the market sees them.
  Pools& pools() { return market_; }
  const Pools& pools() const { return market_; }
  std::span<const PoolView> views() const { return market_.views(); }

  int usable() const { return usable_; }
  // Hosts that the policy lets work.
  int expected() const { return expected_; }
  // Those that are usable, or may be given a request's later stages.
  int Working() const;
  // Whether some host lacks nothing but an allowance.
  bool AwaitsAllowance() const;
  // Whether most of the hosts that work have timed out of late and come back, as on machines that stall,
  // and that keeps them well below their limit.
  bool Stalls(Time now) { return UseAt(now).stalls; }
  // Whether the hosts that have the product's baseline have lately spent well below their allowances on
  // baselines.
  bool UnderLimit(Time now, const ProductView& product);
  // Adds the pools to a report.
  void Describe(Time now, Duration period, const Market& market, wire::CellReport& report);
  // The matcher was stopped in between, so silence that began then says nothing.
  void ExcuseSilence(Time from, Time to);

 private:
  static constexpr Duration kBehind = std::chrono::seconds(1);

  struct Member {
    Pools::HostId id{};
    // While it has a link.
    Place place;
    Peer* peer = nullptr;
    bool own = true;
    double share = 0;
    double most = 0;
    // Its part of the matcher's, or 0.
    float ceiling = 0;
    Fitness fitness = Fitness::kOut;
    bool drained = false;
    // The last version under which it was not.
    Version undrained{};
    // It has a share, and is not drained or is still leaving.
    bool permitted = false;
    Version version{};
    Time up_to_date_at;
    // One that joins under a ceiling gets no work until that has had time to fall for it.
    std::optional<Time> uncounted_until;
    Attendance attendance;
    Slowness slowness;
    RankerRecord ranker;
    Outlier outlier;
    LatelyServed served;
    // Its peers' share of faults, which takes a pass over them.
    float usual_faults = 0;
    Time usual_until = kLongAgo;
    std::optional<uint64_t> spent_us;
    bool short_of_cores = false;
    // By all work, as the host states it, and by the baselines that it was sent.
    BusyLanes busy;
    BusyLanes baselines;
    MeterLead lead;
    UnreadWork unread;
  };
  struct Pool {
    std::string name;
    int hardware = 0;
    std::vector<Member> hosts;
    RecentSpend spend;
  };

  // The other hosts of a host's pool.
  struct Peers {
    int fit = 0;
    int ejected = 0;
    // The usual share of faults among those that are fit.
    float usual = 0;
  };

  // How much of their allowances the hosts use. It takes a pass over them, so it stands for a moment.
  struct Use {
    Time until = kLongAgo;
    bool stalls = false;
    // By pool: the lanes that baselines lack of taking its hosts near their limit.
    std::vector<float> spare;
  };

  // Null if no host on the roster has that link.
  Member* Find(LinkId link) const {
    return last_member_.Get(link, [this](LinkId key) {
      const auto found = places_.find(key);
      return found != places_.end() ? const_cast<Member*>(&At(found->second)) : nullptr;
    });
  }
  const Use& UseAt(Time now);
  Peers PeersOf(Time now, Place place) const;
  // Of the other fit hosts, in all pools.
  std::vector<const Outlier*> RecordsBeside(Time now, const Member& member) const;
  int UsableHolders(const ProductView& product) const;
  Member& At(Place place) { return pools_[place.first].hosts[place.second]; }
  const Member& At(Place place) const { return pools_[place.first].hosts[place.second]; }
  HostView& View(Place place) { return market_.View(At(place).id); }
  // Applies the version to a host that is there.
  void Settle(Time now, Place place);
  static bool Unable(Time now, const Member& member);
  static wire::HostReport::State StateOf(Time now, const Member& member);
  void TakeShare(Place place);
  void SetLeaving(Place place, bool leaving);
  // A drain is not in force for a host that is still leaving.
  Version InForce(Place place, Version version) const {
    return LeavingAt(place) ? std::min(version, At(place).undrained) : version;
  }
  static bool TrustsRecord(const Member& member);
  // For a host whose ranker keeps failing: whether its share is better spent by others, which have all its
  // products.
  bool HasStandIn(Time now, const Member& member) const;
  void Refresh(Time now, Place place) { Refresh(now, At(place), View(place)); }
  void Refresh(Time now, Member& member, HostView& host);
  void TakeLoad(Time now, Member& member, HostView& host, const frame::HostLoad& load);
  void Describe(Time now, Duration period, int index, wire::CellReport::Pool& report);
  // Takes off the market those of the `former` pools' hosts that are no longer here.
  void Forget(Time now, const std::vector<Pool>& former);

  SnapshotPtr snapshot_;
  std::optional<int> region_;
  bool capped_ = false;
  bool all_drained_ = false;
  float ceiling_ = 0;
  uint64_t revision_ = 0;
  // When each went.
  std::map<std::string, Time> lost_;
  // By process.
  std::map<uint64_t, Time> stopped_;
  // When a report last named all hosts, unless they have changed since.
  Time rolled_at_ = kLongAgo;
  std::vector<Pool> pools_;
  Pools market_;
  ProductHealth by_product_;
  std::vector<PoolView> product_views_;
  absl::flat_hash_map<LinkId, Place> places_;
  LastFound<LinkId, Member> last_member_;
  // By their ids in `market_`, the places of the hosts that have a link.
  std::vector<Place> places_by_id_;
  int usable_ = 0;
  int expected_ = 0;
  // By any host.
  Time answered_at_ = kLongAgo;
  // By the baselines that this matcher has sent.
  BusyLanes baselines_;
  Use use_;
};

}  // namespace tariff
