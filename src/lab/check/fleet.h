#pragma once

#include <bitset>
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
// Sustained spend is measured over this many seconds.
inline constexpr int kStretch = 10;

// Which of Fennel's depths a list of forbidden scorers leaves.
using Depths = std::bitset<fennel::kDepthCount>;
Depths DepthsWithout(const std::vector<std::string>& disabled);

// Numbers a scenario's pools (the hosts of one class in one region) and hosts, and knows what work costs.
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
  std::string PoolName(int pool) const;

  bool Has(const HostId& host) const;
  int Index(const HostId& host) const { return first_host_[Pool(host)] + host.number; }
  int FirstHost(int pool) const { return first_host_[pool]; }
  int PoolOfHost(int index) const;
  std::string HostName(int index) const;

  // Lane-microseconds, without jitter and with the fewest calls: full ones, where requests can share them.
  double Cost(int hardware, int depth, double history) const {
    const Line& line = costs_[hardware][depth];
    return line.fixed + line.per_history * history + line.calls;
  }
  // The calls' part of that.
  double CallCost(int hardware, int depth) const { return costs_[hardware][depth].calls; }
  // Microseconds from start to end. A host's lanes can share a stage's items, but each waits for a whole
  // call.
  double Elapsed(int hardware, int depth, double history) const;
  // Lane-microseconds for the items alone, with this request's jitter.
  double TrueCost(int hardware, int depth, const Request& request) const;

  // How many requests a region's users are expected to send in an interval short enough for a linear rate.
  double Expected(int origin, Duration from, Duration to) const;
  double ExpectedRequests() const;

 private:
  struct Line {
    double fixed = 0;
    double per_history = 0;
    double calls = 0;
  };

  const Scenario& scenario_;
  std::vector<int> first_host_;                               // by pool, and one past the end
  std::vector<std::array<Line, fennel::kDepthCount>> costs_;  // by class
};

}  // namespace tariff::lab::check
