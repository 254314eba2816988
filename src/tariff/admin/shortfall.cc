#include "tariff/admin/shortfall.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_split.h"
#include "tariff/policy/named.h"
#include "tariff/policy/overload.h"
#include "tariff/policy/places.h"
#include "tariff/policy/products.h"
#include "tariff/policy/reach.h"
#include "tariff/policy/snapshot.h"

namespace tariff {
namespace {

using allowances::IndexOf;
using allowances::Place;
using allowances::Places;
using Names = absl::flat_hash_set<std::string>;
// By the names of region and class.
using ByClass = std::map<std::pair<std::string, std::string>, double>;

// Less of a loss than this is within the error of the figures.
constexpr double kWorse = 0.99;
// From this load on, bursts may pass the hard limit.
constexpr double kSafeLoad = 0.85;

ByClass::key_type ClassOf(const Place& place) { return {place.home->region(), place.hosts->hardware()}; }

// A host that is not running is as good as drained.
Names Closed(const wire::Policy& policy, const std::vector<std::string>& absent) {
  Names closed(policy.drained().begin(), policy.drained().end());
  closed.insert(absent.begin(), absent.end());
  return closed;
}

// The lanes of the hosts that `pool` includes and that are not drained.
double OpenLanes(const Place& place, const wire::Plan::Pool& pool, const Names& drained) {
  if (drained.contains(place.home->name()) || drained.contains(place.home->region())) return 0;
  const auto hosts = std::ranges::count_if(place.Included(pool), [&](uint32_t number) {
    return drained.empty() ||
           !drained.contains(HostName(place.home->region(), place.hosts->hardware(), number));
  });
  return static_cast<double>(hosts) * place.lanes;
}

struct Hosts {
  const std::vector<std::string>& absent;
  const std::vector<std::string>& running;
};

// The same of all running hosts.
ByClass OpenLanes(const wire::Policy& policy, const std::vector<std::string>& running, const Names& drained) {
  ByClass lanes;
  for (const std::string& name : running) {
    const ByClass::key_type key = absl::StrSplit(name, '/');
    const wire::Policy::HardwareClass* hardware = Named(policy.classes(), key.second);
    if (hardware != nullptr && Named(policy.regions(), key.first) != nullptr && !drained.contains(name) &&
        !drained.contains(key.first))
      lanes[key] += hardware->lanes();
  }
  return lanes;
}

// The baselines a second that an open lane answers. The plan's figure is a mean that also takes in drained
// hosts, for as long as they keep an allowance.
ByClass Yields(const wire::State& state, const Hosts& hosts) {
  const Names drained = Closed(state.policy(), hosts.absent);
  ByClass yields;
  if (state.policy().cells().empty()) {
    for (int region = 0; region < state.policy().regions_size(); ++region) {
      const auto& planned = state.plan().regions(region).baseline_yields();
      for (int hardware = 0; hardware < std::min(planned.size(), state.policy().classes_size()); ++hardware) {
        if (planned[hardware] > 0)
          yields[{state.policy().regions(region).name(), state.policy().classes(hardware).name()}] =
              planned[hardware];
      }
    }
    return yields;
  }
  ByClass open;
  for (const Place& place : Places(state.policy())) {
    const auto& planned = state.plan().regions(place.region).baseline_yields();
    const int hardware = IndexOf(state.policy().classes(), place.hosts->hardware());
    const double lanes = OpenLanes(place, {}, drained);
    const double idle = place.IncludedLanes(state.plan()) - OpenLanes(place, place.In(state.plan()), drained);
    const bool known = hardware < planned.size() && !state.plan().regions(place.region).lost();
    yields[ClassOf(place)] += known ? planned[hardware] * (lanes + idle) : 0;
    open[ClassOf(place)] += lanes;
  }
  // What is drained whole is not measured.
  std::erase_if(yields, [&](const auto& entry) { return open[entry.first] == 0; });
  for (auto& [key, yield] : yields) yield /= open[key];
  return yields;
}

// At the item costs of `priced` where it has them, since to restate a cost changes no work.
double BaselineCost(const wire::Policy::Product& product, const wire::Policy::Product& priced) {
  double cost = 0;
  for (const wire::Policy::Stage& stage : product.depths(kBaseline).stages()) {
    const wire::Policy::Scorer* scorer = Named(priced.scorers(), stage.scorer());
    if (scorer == nullptr) scorer = Named(product.scorers(), stage.scorer());
    cost += stage.items() * scorer->item_cost_us();
  }
  return cost;
}

// How much dearer baselines become. The mix of products is not known here, so it is the least of theirs.
double Dearer(const wire::Policy& before, const wire::Policy& after) {
  std::optional<double> least;
  for (const wire::Policy::Product& product : Tables(after)) {
    const std::optional<wire::Policy::Product> was = TableOf(before, product.name());
    if (!was) continue;
    const double ratio = BaselineCost(product, product) / BaselineCost(*was, product);
    least = std::min(ratio, least.value_or(ratio));
  }
  return least.value_or(1);
}

// What one version's hosts could answer.
class Capacity {
 public:
  // With `granted`, each cell keeps to its allowance. Otherwise the planner has moved them for the best.
  Capacity(const wire::State& state, const ByClass& yields, bool granted, const Hosts& hosts)
      : policy_(state.policy()), budgets_(Budgets(policy_)) {
    const Names drained = Closed(policy_, hosts.absent);
    double best = 0;
    for (const auto& [key, yield] : yields) best = std::max(best, yield);
    // By cell: the allowance of drained hosts, which its matchers hand to the others.
    std::vector<double> loans(policy_.cells_size());
    for (const Place& place : Places(policy_)) {
      const wire::Plan::Pool& pool = place.In(state.plan());
      loans[place.cell] +=
          place.GrantedLanes(state.plan()) - pool.allowance() * OpenLanes(place, pool, drained);
    }
    for (const Place& place : Places(policy_)) {
      const wire::Plan::Pool& pool = place.In(state.plan());
      const double most = policy_.host_budget() * OpenLanes(place, {}, drained);
      const double own = pool.allowance() * OpenLanes(place, pool, drained);
      const double lanes = granted ? std::min(most, own + loans[place.cell]) : most;
      loans[place.cell] -= lanes - own;
      // Hardware that is not yet measured gets the benefit of the doubt.
      const auto measured = yields.find(ClassOf(place));
      const double yield = measured == yields.end() ? best : measured->second;
      if (yield > 0) sources_.push_back({place.region, lanes, yield});
    }
    for (const auto& [key, lanes] : OpenLanes(policy_, hosts.running, drained)) {
      sources_.push_back({IndexOf(policy_.regions(), key.first), lanes * policy_.host_budget(),
                          yields.contains(key) ? yields.at(key) : best});
    }
    if (policy_.cells().empty()) {
      const std::vector<std::optional<double>> caps = CapLanes(policy_);
      for (size_t region = 0; region < budgets_.regions.size(); ++region)
        budgets_.regions[region] = caps[region].value_or(HUGE_VAL);
      budgets_.fleet = caps.back().value_or(HUGE_VAL);
    }
    std::ranges::sort(sources_, std::greater(), &BaselineSource::yield);
  }

  // For the requests that enter at `region`, or for all if that is empty.
  Shortfall For(const std::string& region) const {
    const int entry = IndexOf(policy_.regions(), region);
    LaneTotals left = budgets_;
    Shortfall found{.region = region};
    const Duration deadline = FromMillis(policy_.deadline_ms());
    for (const BaselineSource& source : sources_) {
      if (!region.empty() &&
          StatedRoundTrip(policy_, entry, source.region) > StrainedReach(deadline, deadline))
        continue;
      const double lanes = std::min({source.lanes, left.regions[source.region], left.fleet});
      left.regions[source.region] -= lanes;
      left.fleet -= lanes;
      found.lanes += lanes;
      found.room += lanes * source.yield;
    }
    return found;
  }

 private:
  const wire::Policy& policy_;
  LaneTotals budgets_;
  std::vector<BaselineSource> sources_;  // the best first
};

double Demand(const wire::State& state) {
  double demand = 0;
  for (const wire::Plan::Region& region : state.plan().regions()) demand += region.demand();
  return demand;
}

// The lanes that the budgets let running hosts spend.
double UsableLanes(const wire::State& state, const Hosts& hosts) {
  const ByClass alike = {{{}, 1}};
  return Capacity(state, alike, /*granted=*/false, hosts).For("").lanes;
}

std::vector<Shortfall> Compare(const wire::State& current, const Capacity& before, const Capacity& after,
                               const wire::Policy& policy) {
  std::vector<Shortfall> shortfalls;
  const auto check = [&](const std::string& region, double demand) {
    Shortfall found = after.For(region);
    found.demand = demand;
    if (kSafeLoad * found.room < demand && found.room < kWorse * before.For(region).room)
      shortfalls.push_back(std::move(found));
  };
  check("", Demand(current));
  if (!shortfalls.empty()) return shortfalls;
  for (int index = 0; index < current.policy().regions_size(); ++index) {
    const std::string& name = current.policy().regions(index).name();
    if (Named(policy.regions(), name) != nullptr) check(name, current.plan().regions(index).demand());
  }
  return shortfalls;
}

std::vector<Shortfall> Measured(const wire::State& current, const wire::Policy& policy, const Hosts& hosts) {
  const ByClass yields = Yields(current, hosts);
  ByClass next_yields = yields;
  const double dearer = Dearer(current.policy(), policy);
  for (auto& [key, yield] : next_yields) yield /= dearer;
  const auto compare = [&](const wire::Policy& wanted, bool granted) {
    const wire::State next = WithPolicy(current, wanted);
    return Compare(current, Capacity(current, yields, granted, hosts),
                   Capacity(next, next_yields, granted, hosts), policy);
  };
  std::vector<Shortfall> shortfalls = compare(policy, /*granted=*/false);
  if (!shortfalls.empty()) return shortfalls;
  shortfalls = compare(policy, /*granted=*/true);
  for (Shortfall& shortfall : shortfalls) shortfall.brief = true;
  return shortfalls;
}

wire::State WithDemand(wire::State state, const std::map<std::string, double>& arriving) {
  for (int index = 0; index < state.policy().regions_size(); ++index) {
    wire::Plan::Region& planned = *state.mutable_plan()->mutable_regions(index);
    if (const auto rate = arriving.find(state.policy().regions(index).name()); rate != arriving.end())
      planned.set_demand(std::max<double>(planned.demand(), rate->second));
  }
  return state;
}

}  // namespace

std::vector<Shortfall> Shortfalls(const wire::State& current, const wire::Policy& policy,
                                  const std::vector<std::string>& absent,
                                  const std::map<std::string, double>& arriving,
                                  const std::vector<std::string>& running) {
  const Hosts hosts{absent, running};
  // A plan without demand has no speeds either.
  if (Demand(current) > 0) {
    std::vector<Shortfall> shortfalls = Measured(WithDemand(current, arriving), policy, hosts);
    const bool idle =
        !arriving.empty() && std::ranges::all_of(arriving, [](const auto& rate) { return rate.second == 0; });
    if (!shortfalls.empty() || !idle) return shortfalls;
  }
  const double lanes = UsableLanes(WithPolicy(current, policy), hosts);
  if (lanes >= kWorse * UsableLanes(current, hosts)) return {};
  return {{.lanes = lanes, .unmeasured = true}};
}

}  // namespace tariff
