#include "tariff/admin/shortfall.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/policy/cells.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"
#include "tariff/policy/overload.h"
#include "tariff/policy/products.h"
#include "tariff/policy/reach.h"
#include "tariff/policy/snapshot.h"

namespace tariff {
namespace {

using Hosts = std::vector<std::string>;
using Rates = std::map<std::string, double>;
// By the names of region and class.
using ByClass = std::map<std::pair<std::string, std::string>, double>;

// Less of a loss than this is within the error of the figures.
constexpr double kWorse = 0.99;
// From this load on, bursts may pass the hard limit.
constexpr double kSafeLoad = 0.85;

// Of the running hosts that are not drained.
ByClass OpenLanes(const wire::Policy& policy, const Hosts& running) {
  const absl::flat_hash_set<std::string> drained = DrainedNames(policy);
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

// The baselines a second that an open lane answers.
ByClass Yields(const wire::State& state) {
  ByClass yields;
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

// How much dearer the mean baseline becomes. If the mix of products is not known, it is the least of theirs.
double Dearer(const wire::Policy& before, const wire::Policy& after,
              const std::map<std::string, double>& mix) {
  std::optional<double> least;
  double old_cost = 0;
  double new_cost = 0;
  for (const wire::Policy::Product& product : Tables(after)) {
    const std::optional<wire::Policy::Product> was = TableOf(before, product.name());
    if (!was) continue;
    const double ratio = BaselineCost(product, product) / BaselineCost(*was, product);
    least = std::min(ratio, least.value_or(ratio));
    const double cost =
        mix.contains(product.name()) ? mix.at(product.name()) * BaselineCost(*was, product) : 0;
    old_cost += cost;
    new_cost += cost * ratio;
  }
  return old_cost > 0 ? new_cost / old_cost : least.value_or(1);
}

double DeadlineMs(const wire::Policy& policy, const std::string& product) {
  const wire::Policy::Product* table = Named(policy.products(), product);
  return table != nullptr && table->has_deadline_ms() ? table->deadline_ms() : policy.deadline_ms();
}

// A product's requests go no further than its deadline allows, and nor do those with a shorter one.
struct Tier {
  std::string product;
  // Of all requests, and of the lane time of all baselines: the share of those that have at most its
  // deadline.
  double requests = 0;
  double cost = 0;
};

// One for each product that has requests, the shortest deadline first. If the mix is not known, all have as
// many.
std::vector<Tier> Tiers(const wire::Policy& policy, const std::map<std::string, double>& mix) {
  std::vector<wire::Policy::Product> tables = Tables(policy);
  const auto rate = [&](const wire::Policy::Product& table) {
    return mix.contains(table.name()) ? mix.at(table.name()) : 0;
  };
  const bool known = std::ranges::any_of(tables, [&](const auto& table) { return rate(table) > 0; });
  std::ranges::stable_sort(tables, {}, [&](const auto& table) { return DeadlineMs(policy, table.name()); });
  std::vector<Tier> tiers;
  Tier sum;
  for (const wire::Policy::Product& table : tables) {
    const double requests = known ? rate(table) : 1;
    sum = {table.name(), sum.requests + requests, sum.cost + requests * BaselineCost(table, table)};
    if (requests > 0) tiers.push_back(sum);
  }
  for (Tier& tier : tiers) {
    tier.requests /= sum.requests;
    tier.cost /= sum.cost;
  }
  return tiers;
}

// That of the requests that enter at `region`, if its gateways report any, and otherwise the fleet's.
Rates MixAt(const std::string& region, const Rates& arriving, const Rates& mix) {
  Rates own;
  for (const auto& [product, rate] : mix) {
    const auto found = arriving.find(absl::StrCat(region, "/", product));
    if (found != arriving.end() && found->second > 0) own[product] = found->second;
  }
  return own.empty() ? mix : own;
}

// What the hosts could answer under one policy.
class Capacity {
 public:
  Capacity(const wire::Policy& policy, const ByClass& yields, const Hosts& hosts) : policy_(policy) {
    double best = 0;
    for (const auto& [key, yield] : yields) best = std::max(best, yield);
    for (const auto& [key, lanes] : OpenLanes(policy_, hosts)) {
      sources_.push_back({PlaceOf(policy_.regions(), key.first).value_or(0), lanes * policy_.host_budget(),
                          yields.contains(key) ? yields.at(key) : best, LaneWeight(policy_, key.second)});
    }
    const std::vector<std::optional<double>> caps = CapLanes(policy_);
    for (int region = 0; region < policy_.regions_size(); ++region)
      budgets_.regions.push_back(caps[region].value_or(HUGE_VAL));
    budgets_.fleet = caps.back().value_or(HUGE_VAL);
    std::ranges::sort(sources_, std::greater(), [](const BaselineSource& it) { return it.Weighted().yield; });
  }

  // For the requests of `product` that enter at `region`, or for all requests if that is empty.
  Shortfall For(const std::string& region, const std::string& product = "") const {
    const int entry = PlaceOf(policy_.regions(), region).value_or(0);
    LaneTotals left = budgets_;
    Shortfall found{.region = region};
    const Duration deadline = FromMillis(DeadlineMs(policy_, product));
    for (const BaselineSource& source : sources_) {
      if (!region.empty() && source.region != entry &&
          StatedRoundTrip(policy_, entry, source.region) > StrainedReach(deadline, deadline))
        continue;
      const double weighted = std::min({source.Weighted().lanes, left.regions[source.region], left.fleet});
      left.regions[source.region] -= weighted;
      left.fleet -= weighted;
      const double lanes = weighted / source.weight;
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
double UsableLanes(const wire::Policy& policy, const Hosts& hosts) {
  const ByClass alike = {{{}, 1}};
  return Capacity(policy, alike, hosts).For("").lanes;
}

std::vector<Shortfall> Compare(const wire::State& current, const Capacity& before, const Capacity& after,
                               const wire::Policy& policy, const Rates& arriving, const Rates& mix) {
  const auto check = [&](const std::string& region, double demand, const Tier& tier) {
    Shortfall found = after.For(region, tier.product);
    const bool worse = found.room < kWorse * before.For(region, tier.product).room;
    found.demand = demand * tier.requests;
    found.room *= tier.requests / tier.cost;
    if (tier.requests < 1) found.deadline_ms = DeadlineMs(policy, tier.product);
    return worse && kSafeLoad * found.room < found.demand ? std::optional(found) : std::nullopt;
  };
  if (const std::optional<Shortfall> whole = check("", Demand(current), {"", 1, 1})) return {*whole};
  std::vector<Shortfall> shortfalls;
  for (int index = 0; index < current.policy().regions_size(); ++index) {
    const std::string& name = current.policy().regions(index).name();
    if (Named(policy.regions(), name) == nullptr) continue;
    std::optional<Shortfall> worst;
    for (const Tier& tier : Tiers(policy, MixAt(name, arriving, mix))) {
      const std::optional<Shortfall> found = check(name, current.plan().regions(index).demand(), tier);
      if (found && (!worst || found->room / found->demand <= worst->room / worst->demand)) worst = found;
    }
    if (worst) shortfalls.push_back(*worst);
  }
  return shortfalls;
}

std::vector<Shortfall> Measured(const wire::State& current, const wire::Policy& policy, const Hosts& hosts,
                                const Rates& arriving, const Rates& mix) {
  const ByClass yields = Yields(current);
  const double dearer = Dearer(current.policy(), policy, mix);
  ByClass next_yields = yields;
  for (auto& [key, yield] : next_yields) yield /= dearer;
  return Compare(current, Capacity(current.policy(), yields, hosts), Capacity(policy, next_yields, hosts),
                 policy, arriving, mix);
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
                                  const Hosts& running, const std::map<std::string, double>& arriving,
                                  const std::map<std::string, double>& mix) {
  // A plan without demand has no speeds either.
  if (Demand(current) > 0) {
    std::vector<Shortfall> shortfalls =
        Measured(WithDemand(current, arriving), policy, running, arriving, mix);
    const bool idle =
        !arriving.empty() && std::ranges::all_of(arriving, [](const auto& rate) { return rate.second == 0; });
    if (!shortfalls.empty() || !idle) return shortfalls;
  }
  const double lanes = UsableLanes(policy, running);
  if (lanes >= kWorse * UsableLanes(current.policy(), running)) return {};
  return {{.lanes = lanes, .unmeasured = true}};
}

}  // namespace tariff
