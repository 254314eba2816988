#include "tariff/control/planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/control/routes.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kShortestGap = 100ms;
// A solution takes about a millisecond for each pair of regions, and should leave most of the time free.
constexpr Duration kGapPerPair = 4ms;
// After news of hosts, for which lane time lies idle.
constexpr Duration kNewsGap = 50ms;
// A census takes longer in a larger fleet, so it is rarer there.
constexpr Duration kGapPerMatcher{65};
// Between the steps towards one solution.
constexpr Duration kStepGap = 600ms;
// Changes in the mix of requests show only in a solution.
constexpr Duration kLongestGap = 2000ms;
// The first counts of demand are of part of a report's period, and from part of the fleet.
constexpr Duration kFirstCounts = 1000ms;
// Each version goes to every node. So each recent plan past the first few raises what the next must be worth,
// unless it answers a change of hosts or policy.
constexpr double kRecentSeconds = 4;
constexpr double kCalmPlans = 3;
constexpr double kInputMoved = 0.04;
constexpr double kPriceMoved = 0.2;

std::vector<double> InputsOf(const Headcount& census, const DemandTracker& demand) {
  std::vector<double> inputs = demand.Rates();
  // Levels are noisier than rates, so they count as moved at about a sixth more worth.
  for (const double level : demand.MeanLevels()) inputs.push_back(std::exp2(level / 8));
  for (const Seller& seller : census.supply.sellers) {
    inputs.push_back(seller.live_lanes);
    inputs.push_back(seller.pace[0]);
  }
  for (const Lot& lot : census.supply.lots) inputs.push_back(lot.charged_lanes * lot.most);
  inputs.insert(inputs.end(), census.inputs.begin(), census.inputs.end());
  // Crews wait for this.
  inputs.push_back(census.supply.loads_settled ? 1 : 0);
  return inputs;
}

// Returns whether any moved far.
bool SetPrices(const Supply& supply, const Equilibrium& equilibrium, double reluctance, wire::Plan& plan) {
  bool moved = false;
  std::vector<double> worth(plan.regions_size() + 1);
  std::vector<double> lanes(plan.regions_size() + 1);
  for (size_t index = 0; index < supply.sellers.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    if (seller.live_lanes == 0) continue;
    const double price = equilibrium.prices[index];
    const double old = plan.regions(seller.region).class_prices(seller.hardware);
    moved = moved || old == 0 ||
            std::abs(price - old) >
                kPriceMoved * reluctance * std::min(price, old) + equilibrium.negligible_price;
    plan.mutable_regions(seller.region)->set_class_prices(seller.hardware, price);
    for (const int scope : {seller.region, plan.regions_size()}) {
      worth[scope] += price * seller.live_lanes;
      lanes[scope] += seller.live_lanes;
    }
  }
  // What one more lane-millisecond of the budget would buy or, if there is no room for more, of the hosts.
  const auto price_of = [&](int scope, double of_budget) {
    return of_budget > 0 ? of_budget : worth[scope] / lanes[scope];
  };
  const Division& division = equilibrium.division;
  for (int region = 0; region < plan.regions_size(); ++region) {
    if (lanes[region] == 0) continue;
    plan.mutable_regions(region)->set_price(price_of(region, division.region_prices[region]));
  }
  plan.set_fleet_price(price_of(plan.regions_size(), division.fleet_price));
  return moved;
}

// What an operator's cut needs to know.
void NoteBaselines(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids,
                   wire::Plan& plan) {
  for (wire::Plan::Region& region : *plan.mutable_regions()) {
    region.clear_demand();
    region.mutable_baseline_yields()->Resize(snapshot.policy().classes_size(), 0);
  }
  for (const Bid& bid : bids) {
    wire::Plan::Region& region = *plan.mutable_regions(bid.key.entry_region());
    region.set_demand(region.demand() + bid.rate);
  }
  for (int index = 0; const Duration left : TimesLeft(bids, plan.regions_size()))
    plan.mutable_regions(index++)->set_time_left_ms(Millis(left));
  const std::vector<BaselineSource> sources = BaselineSources(snapshot, supply, bids);
  for (size_t index = 0; index < sources.size(); ++index) {
    plan.mutable_regions(sources[index].region)
        ->set_baseline_yields(supply.sellers[index].hardware, sources[index].yield);
  }
}

// Returns whether a region was lost or regained, or its budget stranded or freed.
bool SetRegions(const Headcount& census, const std::vector<double>& capacities,
                std::vector<wire::Routes> routes, wire::Plan& plan) {
  bool changed = false;
  for (int index = 0; index < plan.regions_size(); ++index) {
    wire::Plan::Region& region = *plan.mutable_regions(index);
    changed = changed || region.lost() != (capacities[index] == 0) || !region.has_routes() ||
              (region.stranded() > 0) != (census.stranded[index] > 0);
    region.set_lost(capacities[index] == 0);
    region.set_stranded(census.stranded[index]);
    *region.mutable_routes() = std::move(routes[index]);
  }
  return changed;
}

}  // namespace

double Planner::RecentPlans(Time now) const {
  return recent_plans_ * std::exp(-Seconds(now - planned_at_) / kRecentSeconds);
}

bool Planner::HasMoved(const std::vector<double>& inputs) const {
  return !std::ranges::equal(
      inputs, inputs_, [](double a, double b) { return std::abs(a - b) <= kInputMoved * std::max(a, b); });
}

std::optional<wire::State> Planner::Replan(Time now, const Snapshot& snapshot, const ReportBook& reports,
                                           DemandTracker& demand, bool due, const LaneTotals& stranded) {
  if (std::exchange(leased_, snapshot.leased()) != snapshot.leased())
    budgeting_ = snapshot.leased() ? MakeLeasedBudgeting() : MakeCellBudgeting();
  demand.Follow(snapshot);
  const bool was_changed = snapshot.state().change().version() > Number(version_);
  if (!due && !was_changed && now - counted_at_ < kGapPerMatcher * reports.CountMatchers(snapshot))
    return std::nullopt;
  wire::Plan plan = snapshot.plan();
  const bool freed = budgeting_->Review(now, snapshot, reports, plan);
  const bool news = freed || reports.news_at() > counted_at_;
  const int pairs = snapshot.policy().regions_size() * snapshot.policy().regions_size();
  const Duration shortest_gap = news ? kNewsGap : std::clamp(kGapPerPair * pairs, kShortestGap, kStepGap);
  if (!due && !was_changed && now - solved_at_ < shortest_gap) return std::nullopt;
  const bool urgent = due || was_changed || freed;
  counted_at_ = now;
  const bool busy = std::ranges::any_of(demand.Rates(), [](double rate) { return rate > 0; });
  Headcount& census = budgeting_->Count(now, snapshot, reports, stranded, busy, plan);
  paces_.Temper(now, snapshot, census.supply);
  busy_since_ = busy ? std::min(busy_since_, now) : kNever;
  census.supply.loads_settled = busy && now - busy_since_ >= kFirstCounts;
  std::vector<double> inputs = InputsOf(census, demand);
  const Duration gap = snapshot.version() == version_ ? kLongestGap : kStepGap;
  if (!urgent && !census.pressing && now - solved_at_ < gap && !HasMoved(inputs)) return std::nullopt;
  inputs_ = std::move(inputs);
  version_ = snapshot.version();
  solved_at_ = now;

  wire::State next = snapshot.state();
  next.set_version(next.version() + 1);
  *next.mutable_plan() = std::move(plan);
  const Supply& supply = census.supply;
  const std::vector<Bid> bids = demand.Bids(snapshot);
  SetMinimums(snapshot, bids, census.supply);
  KeepProbes(snapshot, census.supply);
  bool changed = false;
  const double reluctance = std::max(1.0, RecentPlans(now) - kCalmPlans);
  std::vector<double> allowances;
  std::vector<wire::Routes> routes;
  if (bids.empty() ||
      std::ranges::none_of(supply.sellers, [](const Seller& s) { return s.live_lanes > 0; })) {
    allowances = Divide(supply, std::vector<double>(supply.sellers.size()), 1).allowances;
    routes = PlainRoutes(snapshot, census.Capacities(allowances), census.heard);
  } else {
    ++solves_;
    const Equilibrium equilibrium = Solve(snapshot, supply, bids);
    allowances = equilibrium.division.allowances;
    NoteBaselines(snapshot, supply, bids, *next.mutable_plan());
    RouteStep step =
        StepRoutes(snapshot, bids, equilibrium, census.Capacities(allowances), census.heard, reluctance);
    routes = std::move(step.routes);
    changed = SetPrices(supply, equilibrium, reluctance, *next.mutable_plan()) || step.needed || changed;
  }
  changed =
      SetRegions(census, census.Capacities(allowances), std::move(routes), *next.mutable_plan()) || changed;
  changed = budgeting_->Allot(now, allowances, reluctance, next) || changed;
  if (!changed && !due) return std::nullopt;
  recent_plans_ = RecentPlans(now) + 1;
  planned_at_ = now;
  return next;
}

}  // namespace tariff
