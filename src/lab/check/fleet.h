#pragma once

#include <bitset>
#include <numeric>
#include <string>
#include <vector>

#include "fennel/world.h"
#include "lab/run_files.h"
#include "lab/scenario.h"

namespace tariff::lab::check {

inline constexpr Duration kSecond = std::chrono::seconds(1);
inline constexpr Duration kTenth = std::chrono::milliseconds(100);
inline constexpr int kTenths = kSecond / kTenth;
// The step of the series of spend and arrivals.
inline constexpr Duration kStep = std::chrono::milliseconds(2);
// A host's hard limit, and the most that a region or the fleet may spend, against the budget.
inline constexpr double kHardLimit = 1.05;
// How far the clocks of a run's machines may disagree.
inline constexpr Duration kClockTolerance = std::chrono::milliseconds(2);
// Grants are whole microseconds, and a lane may be held a little too long.
inline double LeastCover(double work_us) { return 0.995 * work_us - 20; }
// Rounding may leave this much between the rows of one call.
inline constexpr Duration kGapInACall = std::chrono::microseconds(20);
// Sustained spend is measured over this many seconds.
inline constexpr int kStretch = 10;

// Which of Fennel's depths a list of forbidden scorers leaves.
using Depths = std::bitset<fennel::kDepthCount>;
Depths DepthsWithout(const std::vector<std::string>& disabled);

// The stages of a depth that fall to one host.
enum Portion : uint8_t { kWhole, kFirstOne, kFirstTwo, kAfterOne, kAfterTwo, kPortionCount };
inline constexpr int kMostFirstStages = 2;
// Those of the host that runs the first stage, and of the one that runs the last. Without a handoff,
// `first_stages` is 0.
constexpr Portion FirstOf(int first_stages) { return static_cast<Portion>(first_stages); }
constexpr Portion LastOf(int first_stages) {
  return first_stages == 0 ? kWhole : static_cast<Portion>(kMostFirstStages + first_stages);
}

// What a portion of a depth asks of one class, in lane-microseconds.
struct Work {
  // By scorer, before the factors of a request.
  fennel::ByScorer items_us{};
  // With the fewest calls: full ones, where requests can share them.
  double calls_us = 0;
  int stages = 0;
  // False if the class lacks one of the scorers.
  bool possible = true;

  double Items(const fennel::ByScorer& factors) const {
    return std::inner_product(items_us.begin(), items_us.end(), factors.begin(), 0.0);
  }
  double Cost(const fennel::ByScorer& factors) const { return Items(factors) + calls_us; }
};

// Numbers a scenario's pools (the hosts of one class in one region), hosts and crowds (one region's users of
// one product), and knows what work costs.
class Fleet {
 public:
  // `scenario` outlives it.
  explicit Fleet(const Scenario& scenario);

  const Scenario& scenario() const { return scenario_; }
  int regions() const { return scenario_.region_count(); }
  int pools() const { return regions() * scenario_.class_count(); }
  int hosts() const { return first_host_.back(); }
  // How many periods of this length the run touches.
  int Periods(Duration length) const {
    return static_cast<int>((scenario_.duration + length - Duration(1)) / length);
  }

  int Pool(int region, int hardware) const { return region * scenario_.class_count() + hardware; }
  int Pool(const HostId& host) const { return Pool(host.region, host.hardware); }
  int RegionOf(int pool) const { return pool / scenario_.class_count(); }
  int ClassOf(int pool) const { return pool % scenario_.class_count(); }
  int LanesOf(int pool) const { return scenario_.classes[ClassOf(pool)].lanes; }
  // In a region's or the fleet's budget.
  double WeightOf(int pool) const { return scenario_.Weight(ClassOf(pool)); }
  std::string PoolName(int pool) const;

  int crowds() const { return regions() * scenario_.product_count(); }
  int Crowd(int origin, int product) const { return origin * scenario_.product_count() + product; }
  int Crowd(const Request& request) const { return Crowd(request.origin, ProductOf(scenario_, request)); }
  int OriginOfCrowd(int crowd) const { return crowd / scenario_.product_count(); }
  int ProductOfCrowd(int crowd) const { return crowd % scenario_.product_count(); }
  Duration DeadlineOfCrowd(int crowd) const { return scenario_.Deadline(ProductOfCrowd(crowd)); }
  // The sum over an origin's crowds.
  double OfOrigin(const auto& by_crowd, int origin) const {
    return std::accumulate(by_crowd.begin() + Crowd(origin, 0), by_crowd.begin() + Crowd(origin + 1, 0), 0.0);
  }

  bool Has(const HostId& host) const;
  int Index(const HostId& host) const { return first_host_[Pool(host)] + host.number; }
  int FirstHost(int pool) const { return first_host_[pool]; }
  int PoolOfHost(int index) const;
  std::string HostName(int index) const;

  const Depths& DepthsOf(int product) const { return depths_[product]; }
  const Work& WorkOf(int hardware, int depth, Portion portion = kWhole) const {
    return work_[hardware][depth][portion];
  }
  // What a request does to each scorer's time. `cached` concerns all but `light`.
  fennel::ByScorer Factors(int product, double history, double cached = 1) const;
  // The same when cold, with the request's jitter.
  fennel::ByScorer TrueFactors(int product, uint64_t request_id, double history) const;
  // Microseconds from start to end. A host's lanes can share a stage's items, but each waits for a whole
  // call.
  double Elapsed(int hardware, const Work& work, const fennel::ByScorer& factors) const {
    const HardwareClass& it = scenario_.classes[hardware];
    return work.Items(factors) / it.lanes + it.call_us * work.stages;
  }
  // Infinite if the class cannot run the product's baseline.
  double BaselineElapsed(int hardware, int product) const;
  // Lane-microseconds of a whole depth on one host: for a request's items when cold, and for the calls.
  double TrueCost(int hardware, int depth, const Request& request) const {
    return WorkOf(hardware, depth)
        .Items(TrueFactors(ProductOf(scenario_, request), request.id, request.history));
  }
  double CallCost(int hardware, int depth) const { return WorkOf(hardware, depth).calls_us; }

  // How many requests a region's users are expected to send in an interval short enough for a linear rate.
  double Expected(int origin, Duration from, Duration to) const;
  double ExpectedRequests() const;

 private:
  using WorkByPortion = std::array<Work, kPortionCount>;

  const Scenario& scenario_;
  std::vector<int> first_host_;                                       // by pool, and one past the end
  std::vector<std::array<WorkByPortion, fennel::kDepthCount>> work_;  // by class
  std::vector<Depths> depths_;                                        // by product
};

}  // namespace tariff::lab::check
