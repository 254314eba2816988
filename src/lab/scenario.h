#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "fennel/hardware.h"
#include "lab/stalls.h"
#include "tariff/economy/units.h"

namespace tariff::lab {

using fennel::kScorerNames;

struct Product {
  std::string name;  // empty in a scenario that names no products
  fennel::Product models{};
  std::optional<Duration> deadline{};  // the scenario's, if it has none
};

struct HardwareClass {
  std::string name;
  int lanes = 1;
  fennel::ByScorer speed = fennel::kAllOnes;  // 0 for a scorer that it cannot run
  double call_us = 0;                         // what each call of a scorer takes on top of its items
  int batch_items = 0;  // the most items in a call that requests share; 0 if they cannot
  // By product, whether it holds the models. Empty for all.
  std::vector<bool> held{};
  double watts = 0;  // of a busy lane; 0 in every class or in none

  bool Holds(int product) const { return held.empty() || held[product]; }
  bool RunsBaselineOf(int product) const { return speed[fennel::kLight] > 0 && Holds(product); }
};

struct Surface {
  std::string name;
  double share = 0;
  double value_median = 1;
  double value_sigma = 0;
  std::array<int, 2> breadth{0, 255};
  std::array<int, 2> ambiguity{0, 255};
  double history_sigma = 0.45;
  int product = 0;
};

struct Region {
  struct RatePoint {
    double second = 0;
    double rate = 0;
  };
  std::string name;
  std::vector<int> hosts;       // by class
  std::vector<RatePoint> rate;  // never empty, in order of time
  double budget = 0;
  std::vector<double> rtt_ms;  // by region
  // By class, how many hosts the policy expects. Empty if that is `hosts`.
  std::vector<int> expected{};

  int Expected(int hardware) const { return (expected.empty() ? hosts : expected)[hardware]; }
  double RateAt(double second) const;
  double PeakRate() const;
};

// docs/scenarios.md describes each kind. Regions, classes, surfaces and scorers are indices.
struct Event {
  enum class Kind {
    kKill,
    kPause,
    kIsolate,
    kSlow,
    kBudget,
    kPolicy,
    kFloor,
    kValueScale,
    kEstimatorBias,
    kStall,
    kSqueeze
  };
  enum class Role { kHost, kRouter, kControl, kStore, kAll, kMachine };
  enum class Disk { kKept, kEmpty, kOld };
  enum class From { kEveryone, kControl, kOtherRegions, kCoordinators };
  // Which of a victim's packets vanish.
  enum class Direction { kBoth, kIn, kOut };
  enum class Of { kGain, kCost };

  Kind kind = Kind::kKill;
  Duration at{};
  Duration end = Duration::max();  // when it is undone

  Role role = Role::kHost;
  bool only_matchers = false;  // of the routers
  std::optional<int> region;
  std::optional<int> hardware;
  double fraction = 1;
  // If set, the fraction is drawn with this seed instead of being taken from the front.
  std::optional<uint64_t> pick;

  Disk disk = Disk::kKept;
  bool replace = false;  // killed hosts and matchers come back under new names
  From from = From::kEveryone;
  Direction direction = Direction::kBoth;
  double loss = 1;  // the share of packets that vanish
  double factor = 1;
  double value = 0;  // a budget, or a price floor (0 clears it)
  std::vector<std::string> disabled;
  std::optional<int> surface;
  Of of = Of::kGain;
  int scorer = 0;
  StallPattern stalls;
  double cores = 1;  // that a squeeze leaves each machine

  bool IsFault() const { return kind <= Kind::kSlow; }
  // Its victims stay up, but get less processor time.
  bool IsPressure() const { return kind == Kind::kStall || kind == Kind::kSqueeze; }
  bool HasVictims() const { return IsFault() || IsPressure(); }
  bool IsChange() const { return kind >= Kind::kBudget && kind <= Kind::kFloor; }
  bool ActiveAt(Duration time) const { return at <= time && time < end; }
  // Whether the selected regions and their users are left to themselves.
  bool MakesIsland() const;
};

// What callers report of their answers' quality, in place of the ranker.
struct Outcomes {
  double share = 0;
  Duration delay{};
  double noise = 0;  // a standard deviation
};

// That share of the requests repeats the user and the surface of one that came about `after` earlier.
struct Returning {
  double share = 0;
  Duration after{};  // the mean of an exponential time
};

// A fleet, its traffic and what befalls it. Products, classes, surfaces and regions stand in the file's
// order.
struct Scenario {
  enum class ValueModel { kExact, kNone };

  uint64_t seed = 0;
  Duration duration{};
  Duration warmup = std::chrono::seconds(10);
  Duration deadline = std::chrono::milliseconds(180);  // no product's is longer
  double host_budget = 0.9;
  double fleet_budget = 1;
  std::vector<std::string> disabled;
  int min_entry_routers = 2;
  // At a region's own peak. A gateway carries several times this when a neighbour is lost.
  int gateway_rate = 10'000;
  // A region has two matchers for every so many hosts, and the processes of such a cell share a machine.
  int cell_hosts = 100;
  // A region of more cells has two relays for each so many.
  int relay_cells = 125;
  double cost_jitter = fennel::kDefaultCostJitter;
  uint64_t users = 10'000'000;
  double zipf = 1;
  int payload_bytes = 0;
  ValueModel value_model = ValueModel::kExact;
  double estimate_noise = 0;  // the sigma of a log-normal error in each scorer's gain
  std::optional<Outcomes> outcomes;
  // Whether a request may change host once, within a region, after its first or second stage.
  bool handoffs = false;
  std::optional<Returning> returning;
  std::optional<fennel::CacheRule> cache;
  // Each node's clock is ahead by up to this much, and (simulated only) runs fast or slow by up to this
  // share.
  Duration clock_skew{};
  double clock_drift = 0;
  // Faults may together leave users no way to a host, or a change no way to a region. If set, the checker
  // reports what follows from that, and does not blame the fleet for it.
  bool excuse_outages = false;
  // Each cell ran on a machine of its own, so the checker asks more of a squeezed fleet. The simulator sets
  // it.
  bool separate_machines = false;
  std::vector<Product> products{Product{}};  // never empty
  std::vector<HardwareClass> classes;
  std::vector<Surface> surfaces;
  std::vector<Region> regions;
  std::vector<Event> events;

  int region_count() const { return static_cast<int>(regions.size()); }
  int class_count() const { return static_cast<int>(classes.size()); }
  int product_count() const { return static_cast<int>(products.size()); }
  bool NamesProducts() const { return !products.front().name.empty(); }
  // The only product is `default`, so that an allocator which knows no products can play it.
  std::string_view NameInPolicy(int product) const;
  int ProductOf(int surface) const { return surfaces[surface].product; }
  Duration Deadline(int product) const { return products[product].deadline.value_or(deadline); }
  Duration ShortestDeadline() const;
  // Whether any region has a host of the class.
  bool HasHosts(int hardware) const;
  // What a host of the class pretends to be.
  fennel::Hardware HardwareOf(int hardware) const;
  std::optional<int> FindRegion(std::string_view name) const;
  std::optional<int> FindClass(std::string_view name) const;
  std::optional<int> FindSurface(std::string_view name) const;
  // The sites are the regions, and then one that has only a coordinator, so that their number is odd.
  int tiebreaker_site() const { return region_count(); }
  std::string SiteName(int site) const;
  // Between two sites.
  Duration RoundTrip(int from, int to) const;
  // A region's lanes, or the fleet's.
  int64_t Lanes(std::optional<int> region) const;
  // Those of the hosts that the policy expects.
  int64_t ExpectedLanes(std::optional<int> region) const;
  // What a lane of the class counts for in a region's or the fleet's budget. The class that draws least
  // has 1.
  double Weight(int hardware) const;
  // The two sums above, with each lane at its weight.
  double WeightedLanes(std::optional<int> region) const;
  double WeightedExpectedLanes(std::optional<int> region) const;
};

// An error starts with SOURCE:LINE.
absl::StatusOr<Scenario> ParseScenario(std::string_view text, std::string_view source = "scenario");
absl::StatusOr<Scenario> ReadScenario(const std::filesystem::path& path);
// A file that parses back to the same scenario.
std::string FormatScenario(const Scenario& scenario);

}  // namespace tariff::lab
