#include "tariff/policy/recall.h"

#include <cmath>
#include <numeric>

#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// A recall begins where one region's surge exceeds another's by this load, and by this many deviations of
// chance. It is unbounded at twice that.
constexpr double kLeastGap = 0.08;
constexpr double kDeviations = 3;
// Where less than this stays at home, a turnout says little about the rest.
constexpr double kLeastAtHome = 0.25;
// Work goes to a third region only as far as that stays emptier by this share, about the planner's toll.
constexpr double kToll = 0.06;
// Short steps let every way take its part before a flow is used up.
constexpr double kStride = 0.3;
constexpr int kSweeps = 24;

struct Region {
  // Null if the plan has none.
  const wire::Quantities* planned = nullptr;
  bool heard = false;
  // What multiplies its planned exports.
  double growth = 1;
  // The load of its turnout above the plan's, and the deviation of that.
  double surge = 0;
  double chance = 0;
  double load = 0;
};

// A way to serve a flow elsewhere.
struct Relief {
  Recall recall;
  // Of the whole flow, there.
  double load = 0;
  double toll = 0;
};

// What one region sends to another that has surged.
struct Flow {
  int from = 0;
  double load = 0;
  // The part that may still be recalled.
  double left = 0;
  std::vector<Relief> reliefs;
};

Region Measure(const wire::Routes& routes, int index, const Turnout& turnout) {
  if (!routes.has_quantities()) return {};
  const wire::Quantities& planned = routes.quantities();
  Region region{.planned = &planned, .heard = turnout.capacity > 0, .load = planned.loads(index)};
  const double scale = region.heard ? planned.capacity() / turnout.capacity : 0;
  const double extra = turnout.rate * scale - planned.turnout();
  if (!std::isfinite(extra) || extra <= 0) return region;
  region.surge = extra * planned.load_of_one();
  region.chance = scale * std::sqrt(turnout.rate / (2 * TurnoutMeter::kSeconds)) * planned.load_of_one();
  const double all = std::accumulate(planned.loads_at_home().begin(), planned.loads_at_home().end(), 0.0);
  if (all > 0) region.growth += region.surge / std::max(region.load, kLeastAtHome * all);
  region.load += region.surge;
  return region;
}

// From 0 to 1: how sure it is that `to` has surged beyond `from`.
double Confidence(const Region& from, const Region& to) {
  const double least = std::max(kLeastGap, kDeviations * std::hypot(from.chance, to.chance));
  return std::clamp((to.surge - from.surge) / least - 1, 0.0, 1.0);
}

std::vector<Relief> ReliefsOf(const Snapshot& snapshot, std::span<const Region> regions, int from, int to) {
  const wire::Quantities& sender = *regions[from].planned;
  const double at_home = regions[from].growth * sender.loads_at_home(to);
  std::vector<Relief> reliefs = {{{to, from}, at_home}};
  for (int third = 0; third < std::ssize(regions); ++third) {
    if (third == from || !regions[third].heard || sender.load_of_one() == 0 ||
        Confidence(regions[third], regions[to]) == 0 ||
        snapshot.RoundTrip(from, third) > PlannedReach(snapshot.deadline(), snapshot.deadline())) {
      continue;
    }
    const double load = at_home * regions[third].planned->load_of_one() / sender.load_of_one();
    reliefs.push_back({{to, third}, load, kToll});
  }
  return reliefs;
}

// Adds the planned imports to the regions' loads, and returns those that may be recalled.
std::vector<Flow> Import(const Snapshot& snapshot, std::vector<Region>& regions) {
  std::vector<Flow> flows;
  for (int from = 0; from < std::ssize(regions); ++from) {
    const Region& sender = regions[from];
    for (int to = 0; sender.planned != nullptr && to < std::ssize(regions); ++to) {
      const double load = sender.growth * sender.planned->loads(to);
      if (to == from || load == 0) continue;
      regions[to].load += load;
      const double most = Confidence(sender, regions[to]);
      if (most > 0) flows.push_back({from, load, most, ReliefsOf(snapshot, regions, from, to)});
    }
  }
  return flows;
}

// Recalls more or less of the flow, towards where its two regions are equally full.
void Level(Flow& flow, Relief& relief, std::vector<Region>& regions) {
  double& there = regions[relief.recall.to].load;
  double& instead = regions[relief.recall.instead].load;
  const double wanted = kStride * (there - instead * (1 + relief.toll)) / (flow.load + relief.load);
  const double step = std::clamp(wanted, -relief.recall.part, flow.left);
  relief.recall.part += step;
  flow.left -= step;
  there -= step * flow.load;
  instead += step * relief.load;
}

}  // namespace

std::vector<Recall> Recalls(const Snapshot& snapshot, int home, std::span<const Turnout> turnouts) {
  if (std::ssize(turnouts) != snapshot.plan().regions_size()) return {};
  std::vector<Region> regions(turnouts.size());
  for (int index = 0; index < std::ssize(regions); ++index) {
    regions[index] = Measure(snapshot.plan().regions(index).routes(), index, turnouts[index]);
  }
  std::vector<Flow> flows = Import(snapshot, regions);
  for (int sweep = 0; sweep < kSweeps; ++sweep) {
    for (Flow& flow : flows) {
      for (Relief& relief : flow.reliefs) Level(flow, relief, regions);
    }
  }
  std::vector<Recall> recalls;
  for (const Flow& flow : flows) {
    for (const Relief& relief : flow.reliefs) {
      if (flow.from == home && relief.recall.part > 0) recalls.push_back(relief.recall);
    }
  }
  return recalls;
}

}  // namespace tariff
