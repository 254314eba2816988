#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/gateway/lean.h"
#include "tariff/gateway/reopening.h"
#include "tariff/gateway/sluggish.h"
#include "tariff/mesh/attempts.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/mesh/promptness.h"
#include "tariff/policy/routing.h"

namespace tariff {

// The cells that one gateway links to, and which of their matchers can take work now.
class CellMap {
 public:
  struct Target {
    Peer* matcher = nullptr;  // null if there is none
    int region = 0;
    // It is neither crowded nor in doubt, and near enough to leave a baseline ample time.
    bool roomy = false;
  };

  explicit CellMap(uint64_t seed) : picks_(seed) {}

  // Returns the addresses of the matchers to link to.
  std::vector<std::string> Adopt(const SnapshotPtr& snapshot, int home, uint32_t gateway);
  // A matcher beat or fell silent. The map is worked out again when it is next asked.
  void Invalidate() { stale_ = true; }
  // The same if its link is slow, since a busy matcher's beats are far apart.
  void OnReply(Time now, const Peer& matcher) {
    if (now >= refreshed_at_ + rhythm_.pulse / 2 && matcher.clock.Standing(now) > Duration::zero())
      Invalidate();
  }
  // The same, when one came or went.
  void OnLinks() {
    seated_ = false;
    Invalidate();
  }
  // Must come before the queries, with every peer.
  void Refresh(Time now, const std::vector<Peer*>& peers);

  RegionSet serving() const { return serving_; }
  // Whether none does, but its links may be about to return, as after a pause of this gateway.
  bool JustLostAll(Time now) const { return serving_ == 0 && now < none_since_ + kDeadAfter; }
  // Whether those are only regions and cells that are still returning.
  bool desperate() const { return desperate_; }
  // The regions with a serving cell within this round trip.
  RegionSet Within(Duration round_trip) const;
  // The round trip to the nearest region that serves, or Duration::max().
  Duration Nearest() const { return std::ranges::min_element(regions_, {}, &Region::round_trip)->round_trip; }
  // The same, among the other regions that have a cell that is not crowded.
  Duration RoomBesides(int region) const { return regions_[region].room_elsewhere; }
  // Whether a region that the plan counts on does not serve this gateway, or may just have gone silent.
  bool CutOff() const { return cut_off_; }
  // Whether some cell has been crowded in the last few seconds.
  bool Strained(Time now) const {
    return std::ranges::any_of(strained_until_, [&](Time until) { return now < until; });
  }
  // By region.
  std::span<const Turnout> turnouts() const { return turnouts_; }
  // A serving region's cell, by capacity, a little by price, and less if its matcher lags.
  Target Pick(int region, Duration time_left);
  // For a retry: the nearest cell with room, or else the one that would leave a baseline the most time.
  Target Alternative(const Attempts& tried, Duration time_left);
  // For a second copy: the nearest matcher that is not crowded, if possible outside the region that seems
  // `silent`. It may be a standby.
  Target Spare(const Attempts& tried, Duration round_trip, std::optional<int> silent);
  // Whether an untried cell would still be roomy after this matcher had bounced the request.
  bool RoomAfter(const Peer& matcher, const Attempts& tried, Duration time_left) const;
  // Those that may have gone silent with this matcher: the others of its region, and, if that is abroad, of
  // every region abroad, since the cut may be on this side.
  std::vector<Peer*> Neighbours(const Peer& matcher) const;

 private:
  struct Cell {
    int index = 0;
    float part = 0;
    std::array<Peer*, 2> matchers{};
    Peer* active = nullptr;
    float cumulative_weight = 0;
    Lean lean{};
    CellLag lag{};
  };
  struct Region {
    std::vector<Cell> cells;
    Duration round_trip{};
    Duration room_elsewhere{};
    bool has_room = false;
    int linked_cells = 0;
    int lagging_cells = 0;
  };

  // Finds each cell's matchers.
  void Seat(const std::vector<Peer*>& peers);
  // Marks the matchers of sluggish regions.
  void FindSluggish(Time now);
  // A gateway that is `desperate` has no cell that serves.
  bool Takes(const Peer* matcher, bool desperate) const;
  // What the matcher states, and what its link adds.
  float LagMs(const Peer& matcher) const;
  float Promptness(const Peer& matcher) const { return tariff::Promptness(LagMs(matcher), rhythm_); }
  Duration Delay(const Peer& matcher) const { return DelayOfLag(LagMs(matcher), rhythm_); }
  // Which of a cell's matchers takes its work, if either.
  Peer* Active(const std::array<Peer*, 2>& matchers, bool desperate) const;
  Turnout TurnoutOf(const Region& region) const;
  // Returns the regions that serve.
  RegionSet Weigh(Time now, bool desperate);
  void Weigh(Time now, Region& region, bool desperate);
  // The share of the region's traffic that is due to cells that serve.
  float Present(const Region& region) const;
  bool Roomy(const Peer& matcher, int region, Duration time_left) const;
  // Abroad, there is seldom time to find out that a matcher is as silent as its neighbour.
  bool Doubtful(const Peer& matcher, int region) const {
    return (region != home_ && matcher.watchdog.challenged()) ||
           Overdue(refreshed_at_, matcher.heard_at, rhythm_);
  }

  SnapshotPtr snapshot_;
  std::vector<Region> regions_;
  std::vector<Reopening> reopenings_;  // by region
  std::vector<Time> strained_until_;   // likewise
  std::vector<Turnout> turnouts_;      // likewise
  absl::flat_hash_map<std::string, std::pair<int, int>> by_name_;
  int home_ = 0;
  RegionSet serving_ = 0;
  Rhythm rhythm_ = Rhythm::For({});
  Time refreshed_at_;
  Time none_since_ = kLongAgo;
  bool cut_off_ = false;
  bool desperate_ = false;
  bool seated_ = false;
  bool stale_ = true;
  EvenSequence picks_;
  uint64_t turn_ = 0;
};

}  // namespace tariff
