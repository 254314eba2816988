#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "tariff/matcher/crew.h"
#include "tariff/matcher/leases.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Each host's share of its cell's allowance, in lanes. Alone, a matcher gives each what the plan does. While
// the two matchers keep promising each other to, they give what the owner chooses, and so lend the shares of
// hosts that are out or slow. The owner raises a share only while the most that either may have let each host
// count on sums to within the plan's total. model/README.md has the argument.
class Lending {
 public:
  // A pool of the cell, and a host's offset in it.
  using Place = std::pair<int, int>;

  explicit Lending(bool owner) : owner_(owner) {}

  void Start(Time now) { started_at_ = now; }
  // `cell` is absent if the cell has left the policy.
  void Adopt(Time now, const Snapshot& snapshot, std::optional<int> cell);
  void SetFitness(Time now, Place place, Fitness fitness);
  // The most lanes that the host could keep busy.
  void SetReach(Place place, double lanes) { At(place).reach = lanes; }
  // A drained host is to have no share. Taken at once, that would all be idle for a lease, so one that drains
  // `gently` gives it up in steps. It is leaving until that is done, or for a moment at most.
  void SetDrained(Time now, Place place, bool drained, bool gently);
  bool Leaving(Place place) const { return At(place).leaves_by != kNever; }
  // The lanes that baselines have lately taken, which a move must leave them.
  void SetBaselines(double lanes) { baselines_ = lanes; }
  // The matcher has every version that its predecessors had. Nothing is lent until both do.
  void OnRead() { has_read_ = true; }
  // Any successor that feeds hosts will find this version.
  void OnFirm(Version firm) { firm_ = std::max(firm_, firm); }

  // Messages come from another link to the partner from now on.
  void OnPartnerChange(Time now);
  void OnPartnerMessage(Time now, const wire::Shares& message);
  // The hosts that the owner has just found to be out. Work from the standby would renew their leases.
  std::vector<Place> TakeSuspects() { return std::exchange(suspects_, {}); }
  // No lease may be given after this time, or after any call above, until Update has been called.
  Time NextUpdate() const { return update_at_; }
  // Returns the hosts whose terms have changed. They must be told before they get another lease.
  std::vector<Place> Update(Time now);
  // What is due to the partner, after Update. The partner must have this matcher's version first.
  std::optional<wire::Shares> TakeMessage(Time now);

  // Whether the plan gives some host less than it could spend.
  bool divided() const { return divided_; }
  double Share(Place place) const { return At(place).leases.share(); }
  // Of the lease that each request brings.
  Duration lease() const;
  void OnWork(Time now, Place place);
  // The lease that a host gets when it asks for one, or zero.
  Duration Grant(Time now, Place place, Duration asked);
  // When the work that this seat ever sent to the host is paid for.
  Time PaidAt(Place place) const {
    return std::max({At(place).leases.paid_at(), At(place).earlier_paid_at, PredecessorEnds()});
  }

  // Whether it has sent work of late.
  bool Feeds(Time now) const;
  // Whether a promise binds it. Hosts may then have more than the plan gives them.
  bool bound(Time now) const { return now < bound_until_; }
  // Whether it may lend.
  bool paired(Time now) const { return now + WithDrift(lease()) < promised_until_; }
  // Neither matcher lets the cell spend more than this version or a later one allows. Only the owner knows.
  Version agreed() const { return agreed_; }
  // Nor will a successor.
  Version settled() const { return settled_; }

 private:
  struct Host {
    uint32_t number = 0;
    int pool = 0;
    double most = 0;
    double reach = 0;
    HostLeases leases;
    // For the leases that it may have had here before it was last listed.
    Time earlier_paid_at = kLongAgo;
    // The most that the standby may have let it count on, or may yet.
    double standby_held = 0;
    // The share that the standby was last sent.
    double ordered = 0;
    Fitness fitness = Fitness::kOut;
    Fitness partner_fitness = Fitness::kOut;
    Time out_at = kLongAgo;
    bool drained = false;
    Time leaves_by = kNever;
    bool changed = true;
  };

  Host& At(Place place) { return hosts_[firsts_[place.first] + place.second]; }
  const Host& At(Place place) const { return hosts_[firsts_[place.first] + place.second]; }
  Place PlaceOf(size_t index) const { return {hosts_[index].pool, index - firsts_[hosts_[index].pool]}; }
  Time PredecessorEnds() const { return started_at_ + WithDrift(longest_lease_); }
  void Regroup(const Snapshot& snapshot, std::optional<int> cell);
  std::vector<double> Shares() const;
  void SetShares(Time now, const std::vector<double>& shares);
  void OnOwnerMessage(Time now, const wire::Shares& message);
  void OnStandbyMessage(Time now, const wire::Shares& message);
  std::vector<double> Wanted(Time now);
  // Returns when the next host must have left.
  Time SeeOff(Time now);
  void Lower(Time now, const std::vector<double>& wanted);
  void Raise(Time now, const std::vector<double>& wanted);
  // The most that either matcher may have let the host count on.
  static double Held(Time now, const Host& host) {
    return std::max(host.leases.Held(now), host.standby_held);
  }
  // What the plan's total leaves of that.
  double Room(Time now) const;

  bool owner_;
  Time started_at_;
  Version version_{};
  bool divided_ = false;
  // No host may get more than its planned share. See MayLend.
  bool contested_ = false;
  double baselines_ = 0;
  // Of a lease, and of a promise.
  Duration longest_lease_{};
  std::vector<Host> hosts_;
  std::vector<double> planned_;  // by host
  std::vector<Place> suspects_;
  // By pool.
  std::vector<std::string> classes_;
  std::vector<size_t> firsts_;
  std::vector<double> prices_;
  // Names the list of hosts, which has been the same since `regrouped_`.
  uint64_t layout_ = 0;
  Version regrouped_{};

  Time leases_end_at_ = kLongAgo;
  VersionTrail trail_;
  Version standby_trail_{};
  Version firm_{};
  Version agreed_{};
  Version settled_{};
  Time fed_at_ = kLongAgo;
  bool standby_feeds_ = false;
  bool has_read_ = false;

  // A new matcher is bound by whatever its predecessor promised, and knows no share that is safe.
  bool knows_shares_ = false;
  Time bound_until_ = kLongAgo;
  Time promised_until_ = kLongAgo;
  Duration promise_{};
  Time met_at_;
  // Stamps: the partner's last, this matcher's last, and that of its last message with other shares.
  std::optional<int64_t> heard_us_;
  int64_t sent_us_ = INT64_MIN;
  int64_t changed_us_ = INT64_MIN;
  Time spoke_at_ = kLongAgo;
  Time speak_at_ = kNever;
  Time update_at_ = kNever;
};

}  // namespace tariff
