#include "tariff/control/openings.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "tariff/budget/apportion.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

// In lanes. A silent matcher may be dead, so it gets only enough to keep its name stored.
constexpr double kToken = 1e-6;

// Adds them to `by_class`, and returns them weighted.
double CountUsableLanes(const wire::Policy& policy, const wire::CellReport& report,
                        budget::ClassLanes& by_class) {
  double weighted = 0;
  for (const wire::CellReport::Pool& pool : report.pools()) {
    const auto* hardware = Named(policy.classes(), pool.hardware());
    if (hardware == nullptr) continue;
    const uint64_t lanes = uint64_t{pool.usable_hosts()} * hardware->lanes();
    by_class[pool.hardware()] += lanes;
    weighted += static_cast<double>(lanes) * LaneWeight(policy, pool.hardware());
  }
  return weighted;
}

// The most that the row's lanes beyond those that are `heard` can weigh.
double SilentLanes(const wire::Policy& policy, const wire::Census& row, const budget::ClassLanes& heard) {
  auto lanes = static_cast<double>(row.lanes());
  budget::ClassLanes most = budget::ClassesOf(row);
  for (const auto& [hardware, count] : heard) {
    lanes -= static_cast<double>(count);
    most[hardware] -= std::min(most[hardware], count);
  }
  return budget::HeaviestOf({lanes}, most, LaneWeights(policy)).amount;
}

// One region's matchers that report, each with the lanes of its hosts.
struct Reporting {
  std::vector<budget::OpeningClaim> claims;
  double lanes = 0;
  int standbys = 0;

  void Add(budget::OpeningClaim claim) {
    lanes += claim.weight;
    standbys += claim.weight == 0 ? 1 : 0;
    claims.push_back(std::move(claim));
  }
};

// A matcher may have just died, and nothing can free the floor of one that never showed its hosts. So those
// without hosts get this share of their region's part: enough to take over, if the baselines can spare it.
double StandbysShare(const wire::Plan::Region& planned, const Reporting& matchers) {
  if (matchers.standbys == 0) return 0;
  if (matchers.lanes == 0) return 1;
  double answers = 0;
  for (int hardware = 0; hardware < std::min(planned.class_wishes_size(), planned.baseline_yields_size());
       ++hardware)
    answers += planned.class_wishes(hardware) * planned.baseline_yields(hardware);
  const double floor = answers > 0 ? budget::kFloorMargin * planned.demand() / answers : budget::kLeastFloors;
  return budget::Within(
      std::min(floor / (static_cast<int>(matchers.claims.size()) - matchers.standbys), 1 - floor), 1);
}

std::vector<budget::OpeningClaim> ClaimsOf(const wire::State& state,
                                           const std::map<int, Reporting>& regions) {
  // A plan that has not seen every region that works is no guide.
  const bool planned = std::ranges::all_of(regions, [&](const auto& region) {
    return region.second.lanes == 0 || state.plan().regions(region.first).wish() > 0;
  });
  const bool any_works =
      std::ranges::any_of(regions, [](const auto& region) { return region.second.lanes > 0; });
  std::vector<budget::OpeningClaim> claims;
  for (const auto& [index, matchers] : regions) {
    const wire::Plan::Region& region = state.plan().regions(index);
    const double part = !any_works ? 1 : planned ? region.wish() : matchers.lanes;
    const double spare = StandbysShare(region, matchers);
    for (budget::OpeningClaim claim : matchers.claims) {
      claim.weight =
          part * (claim.weight > 0 ? (1 - spare) * claim.weight / matchers.lanes : spare / matchers.standbys);
      claims.push_back(std::move(claim));
    }
  }
  return claims;
}

}  // namespace

void OpenFloors(Time now, const ReportBook& reports, wire::State& state) {
  const wire::Policy& policy = state.policy();
  for (wire::Cap& cap : *state.mutable_caps()) {
    if (cap.since() != state.version()) continue;
    const auto covers = [&](const std::string& region) {
      return Named(policy.regions(), region) != nullptr && (cap.region().empty() || cap.region() == region);
    };
    std::map<int, Reporting> regions;
    const auto of = [&](const std::string& region) -> Reporting& {
      return regions[PlaceOf(policy.regions(), region).value_or(0)];
    };
    std::vector<budget::OpeningClaim> tokens;
    std::set<std::string> heard;
    std::map<std::string, budget::ClassLanes> heard_lanes;
    for (const wire::CellReport* report : reports.Matchers(now)) {
      const double lanes = CountUsableLanes(policy, *report, heard_lanes[report->region()]);
      heard.insert(report->matcher());
      if (!covers(report->region())) continue;
      report->leaving() ? tokens.push_back({report->matcher(), 0, report->region()})
                        : of(report->region()).Add({report->matcher(), lanes, report->region()});
    }
    const bool any_heard = !regions.empty();
    for (const wire::Census& row : state.census()) {
      const double silent_lanes = SilentLanes(policy, row, heard_lanes[row.region()]);
      for (const wire::Census::Matcher& matcher : row.matchers()) {
        if (!covers(row.region()) || heard.contains(matcher.name())) continue;
        if (!any_heard) {
          of(row.region()).Add({matcher.name(), static_cast<double>(matcher.lanes()), row.region()});
        } else if (silent_lanes > 0) {
          tokens.push_back({matcher.name(), kToken, row.region()});
          // Matchers withhold this from their opening floors, since no planner may come to tell them.
          const int index = PlaceOf(policy.regions(), row.region()).value_or(0);
          if (std::isinf(row.region_cap()) && std::isinf(row.fleet_cap()))
            state.mutable_plan()->mutable_regions(index)->set_stranded(silent_lanes * row.host_budget());
        }
      }
    }
    std::vector<budget::OpeningClaim> claims = ClaimsOf(state, regions);
    // Tokens alone would share the whole cap.
    if (claims.empty()) continue;
    claims.insert(claims.end(), tokens.begin(), tokens.end());
    *cap.mutable_floors() = budget::OpeningFloors(claims);
  }
}

}  // namespace tariff
