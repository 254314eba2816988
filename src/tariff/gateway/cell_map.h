#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tariff/economy/random.h"
#include "tariff/gateway/cell_links.h"
#include "tariff/gateway/holders.h"
#include "tariff/gateway/lean.h"
#include "tariff/gateway/own_matcher.h"
#include "tariff/gateway/reopening.h"
#include "tariff/gateway/stall_record.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/routing.h"

namespace tariff {

// The cells that one gateway links to, and which of their matchers can take work now.
class CellMap {
 public:
  using Filter = absl::FunctionRef<bool(const Peer&)>;
  // Of one request.
  struct Timing {
    Duration left;
    Rhythm rhythm;
    // As HoldersOf gives it.
    Holders::Product* product = nullptr;
  };

  // `peers` are the gateway's, and outlive it. `own` is as `GatewayConfig::own_matcher`.
  CellMap(const std::vector<Peer*>& peers, uint64_t seed, std::string own = "")
      : peers_(peers),
        own_address_(std::move(own)),
        picks_(seed),
        random_(seed),
        holders_(seed + Random::kGolden) {}

  // Returns the addresses of the matchers to link to.
  std::vector<std::string> Adopt(const SnapshotPtr& snapshot, int home,
                                 std::span<const CellLinks::Link> links);
  // A matcher's health has changed.
  void Invalidate() { stale_ = true; }
  // The same, when one came or went.
  void OnLinks() {
    seated_ = false;
    Invalidate();
  }
  // As in `Holders`.
  void SetKeyed(bool keyed) {
    holders_.SetKeyed(keyed);
    OnLinks();
  }
  void OnBeat(Time now, Peer& matcher);
  void OnGone(Time now, const Peer& peer) {
    holders_.OnGone(now, peer);
    OnLinks();
  }
  // Must come before the queries.
  CellMap& Refreshed(Time now) {
    if (stale_ || now >= now_ + rhythm_.patience) [[unlikely]]
      Refresh(now);
    return *this;
  }

  int home() const { return home_; }
  // Requests so far, for the matcher in its thread.
  uint64_t kept() const { return keeping_.kept(); }
  // Whether a matcher of the cell of that name takes work, or is gathering its hosts.
  bool Works(const std::string& cell) const;
  // Whether that is not merely its standby. A matcher that has timed out keeps its hosts if it still speaks,
  // or if processor time is short. The handshakes of a search for its heirs would deepen that shortage.
  bool HasOwnHosts(const std::string& cell, bool short_of_cores) const;
  // Whether all its matchers that are linked, at least one, say that they do neither.
  bool Declines(const std::string& cell) const;
  Crowding CrowdingOf(const std::string& cell) const;
  // Whether the matcher gets this gateway's work for products that all matchers have.
  bool Feeds(const Peer& matcher) const { return !holders_.needed() || holders_.Feeds(matcher); }
  // It narrows the queries that take it to the matchers that have the product, until the map next changes.
  // Null narrows nothing.
  Holders::Product* HoldersOf(ProductId product, bool trial = false) {
    return holders_.needed() ? holders_.Of(product, trial) : nullptr;
  }
  RegionSet serving(const Holders::Product* product = nullptr) const {
    return product != nullptr ? Holders::Serving(*product) : serving_;
  }
  RegionSet lost() const { return static_cast<RegionSet>((uint64_t{1} << regions_.size()) - 1) & ~serving_; }
  // Whether none has for longer than its links take to return, as after a pause of this gateway.
  bool LongEmpty(Time now, const Holders::Product* product) const {
    return (serving_ == 0 && now >= none_since_ + kDeadAfter) ||
           (product != nullptr && holders_.LongUnheld(now, *product));
  }
  // Whether those are only regions and cells that are still returning.
  bool desperate() const { return desperate_; }
  // Whether a cell of its own region could take work already, though it gets no share yet.
  bool HomeReturns() const { return std::ranges::any_of(regions_[home_].cells, &Cell::returning); }
  // The regions with a serving cell within this round trip.
  RegionSet Within(Duration round_trip) const {
    return round_trip >= farthest_ ? serving_ : FindWithin(round_trip);
  }
  // The round trip to the nearest region that serves, or Duration::max().
  Duration Nearest(const Holders::Product* product = nullptr) const {
    return serving(product) == serving_ ? nearest_ : NearestAmong(serving(product));
  }
  // The least time in which a request reaches a cell with room, or 0 if that is among the nearest or there is
  // none.
  Duration TimeToRoom() const { return time_to_room_; }
  // Whether a region that the plan counts on does not serve this gateway, or may just have gone silent.
  bool CutOff() const { return cut_off_; }
  // Whether a few of some region's cells are unsteady, and most are not.
  bool AnyUnsteady() const { return any_unsteady_; }
  // Takes out the other regions whose cells mostly keep stalling, if its own is among `regions`, is sound and
  // has room. A lower price there is not worth the resends and refusals.
  RegionSet Dependable(RegionSet regions) const {
    return ((regions >> home_) & 1) != 0 ? regions & ~shunned_ : regions;
  }
  // Whether some cell has been crowded in the last few seconds.
  bool Strained(Time now) const { return now < any_strained_until_; }
  // By region.
  std::span<const Turnout> turnouts() const { return turnouts_; }

  // A serving region's cell, by capacity and a little by price, or a better one if that is an outlier.
  // `rank` is where the request's value stands, from 0 to 1. It is looked at only if AnyUnsteady().
  Peer* Pick(int region, const Timing& time, float rank, const WarmProducts::Key& key = {});
  // The matcher with room and the best score, or else the one that would leave a baseline the most time.
  Peer* Best(const Timing& time, Filter allowed);
  // By capacity, one with room that is kept from its share until more of its cell or region is back.
  Peer* Returning(const Timing& time, Filter eligible);
  // It is neither crowded nor in doubt, and near enough to leave a baseline ample time.
  bool Roomy(const Peer& matcher, const Timing& time) const;
  // It is not crowded, and leaves a baseline little more than its own time.
  bool JustInReach(const Peer& matcher, const Timing& time) const;
  bool AnyRoom(const Timing& time, const auto& eligible) {
    const auto has_room = [&](const Cell& cell) {
      return cell.active != nullptr && eligible(*cell.active) && Roomy(*cell.active, time);
    };
    return (time.product == nullptr && std::ranges::any_of(regions_[home_].cells, has_room)) ||
           AnyCell(time, has_room);
  }
  Holders::Load LoadAt(const Peer& matcher, const Timing& time) const {
    return holders_.LoadAt(matcher, time.product);
  }

 private:
  struct Cell {
    float part = 0;
    bool fed = true;
    bool expected = true;
    // Its own, and the one that stands by for that.
    std::array<Peer*, 2> matchers{};
    Peer* active = nullptr;
    // Without one, a matcher that could take work already.
    Peer* returning = nullptr;
    // Up to this cell: of all that serve, and of the steady ones.
    float cumulative_weight = 0;
    float steady_weight = 0;
    bool steady = true;
    Lean lean{};
    Crowding crowding{};
    StallRecord stalls{};
    // The last search that came by.
    uint64_t searched = 0;

    float capacity() const { return active->beat.cell().capacity(); }
  };
  struct Region {
    std::vector<Cell> cells;
    // Null if it does not serve.
    const Peer* best = nullptr;
    Duration round_trip{};
    // The highest capacity of a cell that serves.
    float largest = 0;
    bool few_unsteady = false;
    bool mostly_stalls = false;
  };

  void Refresh(Time now);
  RegionSet FindWithin(Duration round_trip) const;
  Duration NearestAmong(RegionSet regions) const;
  // Finds each cell's matchers.
  void Seat();
  // A gateway that is `desperate` has no cell that serves.
  bool Takes(const Peer* matcher, bool desperate) const;
  // Which of a cell's matchers takes its work, if either.
  Peer* Active(const std::array<Peer*, 2>& matchers, bool desperate) const;
  void FindSecond(Cell& cell, bool desperate) const;
  void NoteCrowding(Cell& cell) const;
  void PlaceHolders();
  Peer* PickByCapacity(int region, bool wants_steady);
  // Whether `test` holds for any cell that may have the request's product.
  bool AnyCell(const Timing& time, absl::FunctionRef<bool(const Cell&)> test);
  // What a trip there must leave of a request's time.
  static Duration Ample(const Peer& matcher, const Rhythm& rhythm);
  Duration FindRoom() const;
  Turnout TurnoutOf(const Region& region) const;
  // Returns the regions that serve.
  RegionSet Weigh(bool desperate);
  void Weigh(Region& region);
  void FindOwn();
  // The share of the region's traffic that is due to cells that serve.
  float Present(const Region& region) const;
  Duration Score(const Peer& matcher) const { return matcher.Score(now_, rhythm_); }

  const std::vector<Peer*>& peers_;
  std::string own_address_;
  // Null unless that matcher serves hosts of its own, and is steady.
  Peer* own_ = nullptr;
  OwnMatcher keeping_;
  SnapshotPtr snapshot_;
  std::vector<Region> regions_;
  std::vector<Reopening> reopenings_;  // by region
  std::vector<Turnout> turnouts_;      // likewise
  std::vector<Time> strained_until_;   // likewise
  absl::flat_hash_map<std::string, std::pair<int, int>> by_name_;
  // The cells that standbys were last seated in.
  absl::flat_hash_map<LinkId, std::string> standbys_;
  int home_ = 0;
  RegionSet serving_ = 0;
  RegionSet shunned_ = 0;
  Duration nearest_ = Duration::max();
  Duration farthest_ = Duration::max();
  Time any_strained_until_ = kLongAgo;
  Duration calm_ = Duration::max();  // the nearest that is not strained
  Duration time_to_room_{};
  Rhythm rhythm_ = Rhythm::For({});
  // When it was last worked out.
  Time now_;
  Time none_since_ = kLongAgo;
  bool cut_off_ = false;
  bool any_unsteady_ = false;
  bool desperate_ = false;
  bool seated_ = false;
  bool stale_ = true;
  EvenSequence picks_;
  Random random_;
  Holders holders_;
  uint64_t searches_ = 0;
};

}  // namespace tariff
