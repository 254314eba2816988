#include "tariff/control/openings.h"

#include <algorithm>
#include <string>
#include <vector>

#include "tariff/budget/apportion.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

// In lanes.
constexpr double kToken = 1e-6;

double UsableLanes(const wire::Policy& policy, const wire::CellReport& report) {
  double lanes = 0;
  for (const wire::CellReport::Pool& pool : report.pools()) {
    if (const auto* hardware = Named(policy.classes(), pool.hardware()))
      lanes += 1.0 * pool.usable_hosts() * hardware->lanes();
  }
  return lanes;
}

// Without a cap. They may have missed a cut of the host budget too.
double MostSpent(const wire::Policy& policy, const wire::CellReport& report) {
  double allowed = 0;
  for (const wire::CellReport::Pool& pool : report.pools()) allowed += pool.allowance();
  const double lanes = UsableLanes(policy, report);
  return std::max(policy.host_budget() * lanes, budget::Within(allowed, lanes));
}

// One region's matchers that report, each with the lanes of its hosts.
struct Reporting {
  std::vector<budget::OpeningClaim> claims;
  double lanes = 0;
  int standbys = 0;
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
    for (const wire::CellReport* report : reports.Matchers(now)) {
      if (!covers(report->region())) continue;
      Reporting& matchers = regions[PlaceOf(policy.regions(), report->region()).value_or(0)];
      const double lanes = UsableLanes(policy, *report);
      matchers.claims.push_back({report->matcher(), lanes, report->region()});
      matchers.lanes += lanes;
      matchers.standbys += lanes == 0 ? 1 : 0;
    }
    std::vector<budget::OpeningClaim> claims = ClaimsOf(state, regions);
    // Tokens alone would share the whole cap.
    if (claims.empty()) continue;
    for (const wire::CellReport* report : reports.MissingMatchers(now)) {
      if (covers(report->region())) claims.push_back({report->matcher(), kToken, report->region()});
    }
    const Unaware unaware(now, policy, reports);
    for (const wire::Policy::Region& region : policy.regions()) {
      if (covers(region.name()) && unaware.IsUnheard(region.name()))
        claims.push_back({region.name(), kToken, region.name()});
    }
    *cap.mutable_floors() = budget::OpeningFloors(claims);
  }
}

Unaware::Unaware(Time now, const wire::Policy& policy, const ReportBook& reports) : policy_(policy) {
  for (const wire::CellReport* report : reports.Matchers(now)) heard_.insert(report->region());
  for (const wire::CellReport* report : reports.MissingMatchers(now)) {
    missing_[report->matcher()] = report;
    heard_.insert(report->region());
  }
}

double Unaware::Lanes(const wire::Cap& cap, const wire::Floors::Entry& entry) const {
  if (const auto last = missing_.find(entry.matcher()); last != missing_.end())
    return last->second->version() < cap.since() ? MostSpent(policy_, *last->second) : 0;
  // No real floor is this small a share, and no token larger.
  constexpr double kTokenShare = 1e-5;
  const std::optional<int> region = PlaceOf(policy_.regions(), entry.region());
  const auto is_token = [&](const wire::Floors::Entry& other) {
    return other.region() == entry.region() && other.floor() > 0 && other.floor() < kTokenShare;
  };
  if (!region || !IsUnheard(entry.region()) || !is_token(entry)) return 0;
  return policy_.host_budget() * AllLanes(policy_).regions[*region] /
         static_cast<double>(std::ranges::count_if(cap.floors().entries(), is_token));
}

}  // namespace tariff
