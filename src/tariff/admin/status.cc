#include "tariff/admin/status.h"

#include <algorithm>

#include "tariff/admin/figures.h"
#include "tariff/admin/health.h"
#include "tariff/admin/power_caps.h"
#include "tariff/admin/product_status.h"
#include "tariff/admin/response.h"
#include "tariff/admin/survey.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/stored_form.h"

namespace tariff {
namespace {

using Status = wire::FleetStatus;

// A limit counts as reached at this share of it.
constexpr double kSpent = 0.9;
constexpr double kGranted = 0.98;
// Small allowances leave this much over, because steps are whole.
constexpr double kNearlySpent = 0.8;
// Spend is a mean of two seconds from reports up to one old, and a plan takes up to one more.
constexpr Duration kSettling = std::chrono::seconds(4);
// Below this share of a region's hosts, TariffHostsMissing pages.
constexpr double kEnoughHosts = 0.8;

Status::Traffic SumTraffic(std::span<const RegionSurvey> regions, double deadline_ms) {
  TrafficSum sum;
  for (const RegionSurvey& region : regions) sum += region.traffic;
  return sum.Describe(deadline_ms);
}

void AddClasses(const Snapshot& snapshot, int index, const RegionSurvey& seen, Status::Region& region) {
  double price_sum = 0;
  uint32_t all_working = 0;
  for (int hardware = 0; hardware < snapshot.policy().classes_size(); ++hardware) {
    const RegionSurvey::Class& pool = seen.classes[hardware];
    if (pool.hosts == 0) continue;
    Status::HardwareClass& out = *region.add_classes();
    out.set_name(snapshot.policy().classes(hardware).name());
    out.set_hosts(pool.hosts);
    out.set_live_hosts(pool.live_hosts);
    out.set_resting_hosts(pool.resting_hosts);
    out.set_unknown_hosts(pool.unknown_hosts);
    out.set_plan_price(snapshot.plan().regions(index).class_prices(hardware));
    out.set_floor(snapshot.Floor(region.name(), out.name()).amount);
    region.set_hosts(region.hosts() + pool.hosts);
    region.set_live_hosts(region.live_hosts() + pool.live_hosts);
    region.set_unknown_hosts(region.unknown_hosts() + pool.unknown_hosts);
    if (pool.unknown_hosts == pool.hosts) continue;
    out.set_allowance(pool.allowance);
    out.set_spend(pool.spend);
    region.set_spend(region.spend() + pool.spend);
    const uint32_t working = pool.live_hosts - pool.resting_hosts;
    if (working == 0) continue;
    out.set_cell_price(pool.price_sum / working);
    out.set_backlog_ms(pool.backlog_ms_sum / working);
    price_sum += pool.price_sum;
    all_working += working;
  }
  if (all_working > 0) region.set_cell_price(price_sum / all_working);
}

// What most refusals name.
Status::Limit RefusedFor(const TrafficSum& traffic) {
  if (traffic.by_reason.empty()) return Status::REFUSALS;
  switch (std::ranges::max_element(traffic.by_reason, {}, [](const auto& entry) {
            return entry.second;
          })->first) {
    case v1::Refusal::OVER_HARD_LIMIT:
      return Status::HOSTS_HARD_LIMIT;
    case v1::Refusal::NO_TIME:
      return Status::DEADLINE;
    case v1::Refusal::RANKER_FAILED:
      return Status::RANKER_FAILURES;
    case v1::Refusal::RANKER_BUSY:
      return Status::BUSY_RANKERS;
    case v1::Refusal::TOO_MANY_REQUESTS:
      return Status::REQUESTS_IN_FLIGHT;
    case v1::Refusal::NO_HOST:
      return Status::NO_HOSTS;
    case v1::Refusal::OVERLOADED:
      return Status::PROCESSOR_TIME;
    default:
      return Status::REFUSALS;
  }
}

double LanesOf(const wire::Policy& policy, const RegionSurvey& seen) {
  double lanes = 0;
  for (int hardware = 0; hardware < policy.classes_size(); ++hardware)
    lanes += 1.0 * seen.classes[hardware].hosts * policy.classes(hardware).lanes();
  return lanes;
}

double WeightedLanesOf(const wire::Policy& policy, const RegionSurvey& seen) {
  double lanes = 0;
  for (int hardware = 0; hardware < policy.classes_size(); ++hardware)
    lanes +=
        1.0 * seen.classes[hardware].hosts * policy.classes(hardware).lanes() * LaneWeight(policy, hardware);
  return lanes;
}

double Weighted(const wire::Policy& policy, const RegionSurvey& seen, double RegionSurvey::Class::*lanes) {
  double sum = 0;
  for (int hardware = 0; hardware < policy.classes_size(); ++hardware)
    sum += seen.classes[hardware].*lanes * LaneWeight(policy, hardware);
  return sum;
}

// In weighted lanes. One that is no cap grows with the hosts that start.
LaneTotals BudgetsNow(const Snapshot& snapshot, std::span<const RegionSurvey> surveys) {
  LaneTotals lanes;
  for (const RegionSurvey& seen : surveys)
    lanes.fleet += lanes.regions.emplace_back(WeightedLanesOf(snapshot.policy(), seen));
  LaneTotals budgets = BudgetsFor(snapshot.policy(), lanes);
  for (int index = 0; index < std::ssize(surveys); ++index) {
    if (const auto cap = snapshot.RegionCap(index)) budgets.regions[index] = cap->lanes;
  }
  if (const auto cap = snapshot.FleetCap()) budgets.fleet = cap->lanes;
  return budgets;
}

double GrantedNow(const Snapshot& snapshot, std::span<const RegionSurvey> surveys) {
  double lanes = 0;
  for (int index = 0; const RegionSurvey& seen : surveys) {
    lanes += snapshot.plan().regions(index++).stranded();
    lanes += Weighted(snapshot.policy(), seen, &RegionSurvey::Class::allowance);
  }
  return lanes;
}

struct Drains {
  double lanes = 0;
  bool all = true;
};

// By whatever name.
Drains DrainsIn(const Snapshot& snapshot, int region, const RegionSurvey& seen) {
  if (!HasDrains(snapshot.policy())) return {.all = false};
  const bool each = seen.drained_lanes > 0 && seen.drained_lanes >= LanesOf(snapshot.policy(), seen);
  return {seen.drained_lanes, each || snapshot.IsDrained(snapshot.policy().regions(region).name())};
}

Status::Limit BindingLimit(const Snapshot& snapshot, const RegionSurvey& seen, const Status::Region& region,
                           double budget, bool fleet_granted, bool fleet_spent) {
  if (!seen.heard) return Status::UNKNOWN;
  const int index = *snapshot.FindRegion(region.name());
  const Drains drains = DrainsIn(snapshot, index, seen);
  if (drains.all) return Status::DRAINED;
  if (region.live_hosts() == 0) return region.unknown_hosts() > 0 ? Status::UNKNOWN : Status::NO_HOSTS;
  if (seen.pressure >= 1) return Status::PROCESSOR_TIME;
  double allowed = 0;
  double live_lanes = 0;
  bool floored = false;
  bool full_class = false;
  for (const auto& hardware : region.classes()) {
    allowed += hardware.allowance();
    live_lanes +=
        hardware.live_hosts() * snapshot.policy().classes(*snapshot.FindClass(hardware.name())).lanes();
    full_class = full_class || (hardware.spend() > 0 && hardware.spend() >= kSpent * hardware.allowance());
    floored = floored || (hardware.floor() > 0 && hardware.floor() >= kGranted * hardware.cell_price());
  }
  // Those that are not drained are not running.
  if (allowed == 0 && drains.lanes >= live_lanes) return Status::NO_HOSTS;
  Status::Limit cap = fleet_granted ? Status::FLEET_BUDGET : Status::ALLOWANCES;
  const double granted = Weighted(snapshot.policy(), seen, &RegionSurvey::Class::allowance);
  const double spent = Weighted(snapshot.policy(), seen, &RegionSurvey::Class::spend);
  if (granted >= kGranted * budget) cap = Status::REGION_BUDGET;
  if (allowed >= kGranted * snapshot.policy().host_budget() * (live_lanes - drains.lanes))
    cap = Status::HOST_BUDGET;
  const bool refuses = seen.traffic.refusals > 0;
  if (std::ranges::all_of(snapshot.pipelines().all(),
                          [](const PipelinePtr& it) { return it->pinned_depth().has_value(); }) &&
      !refuses)
    return Status::PIN;
  if (spent >= kSpent * granted) return cap;
  if (refuses) return RefusedFor(seen.traffic);
  if (seen.pressure > 0) return Status::PROCESSOR_TIME;
  if (floored) return Status::PRICE_FLOOR;
  if (spent >= kNearlySpent * granted) return cap;
  // A spent fleet budget sets every region's price, also where the last plan left some allowance over.
  if (cap == Status::FLEET_BUDGET && fleet_spent) return cap;
  if (full_class) return Status::FULL_CLASS;
  if (std::ranges::count(snapshot.plan().wanted_models(), region.name(), &wire::WantedModel::region) > 0)
    return Status::SCARCE_MODEL;
  const bool forbids = std::ranges::any_of(snapshot.pipelines().all(), [](const PipelinePtr& it) {
    return std::ranges::any_of(it->table().scorers(), &wire::Policy::Scorer::disabled);
  });
  return forbids ? Status::DISABLED_SCORERS : Status::DEMAND;
}

Status::Region MakeRegion(const Snapshot& snapshot, int index, const RegionSurvey& seen) {
  const wire::Policy& policy = snapshot.policy();
  Status::Region region;
  region.set_name(policy.regions(index).name());
  region.set_version_in_force(seen.in_force);
  region.set_version_last_heard(seen.last_heard.value_or(0));
  region.set_version_with_model(seen.with_model);
  region.set_in_force(region.version_in_force() >=
                      std::max<uint64_t>(snapshot.state().change().version(), 1));
  region.set_stranded(snapshot.plan().regions(index).stranded());
  region.set_price(snapshot.plan().regions(index).price());
  if (seen.live_gateways > 0 || seen.pressure > 0) region.set_pressure(seen.pressure);
  region.set_silent_matchers(seen.silent_matchers);
  region.set_silent_gateways(seen.silent_gateways);
  region.set_live_matchers(seen.live_matchers);
  AddClasses(snapshot, index, seen, region);
  region.set_too_few_hosts(region.live_hosts() + region.unknown_hosts() < kEnoughHosts * region.hosts());
  if (seen.live_gateways > 0 || (seen.heard && seen.silent_gateways == 0))
    *region.mutable_traffic() = SumTraffic({&seen, 1}, policy.deadline_ms());
  for (int to = 0; to < policy.regions_size(); ++to) {
    if (seen.routed[to] > 0) (*region.mutable_flows())[policy.regions(to).name()] = seen.routed[to];
  }
  return region;
}

// Restates budgets and spend as power, and as the same shares of the plain lanes, so that alerts and charts
// which divide one by the other stay true.
void AddPower(const Snapshot& snapshot, std::span<const RegionSurvey> surveys, Status& status) {
  const wire::Policy& policy = snapshot.policy();
  const double kw = KwOfALane(policy);
  const auto restate = [&](auto& scope, double plain, double weighted, double price) {
    scope.mutable_power()->set_budget_kw(scope.budget() * kw);
    // A millisecond of a lane that draws a kilowatt is a joule.
    scope.mutable_power()->set_joule_price(price / kw);
    if (weighted == 0) return;
    scope.set_budget(scope.budget() * plain / weighted);
    if (scope.has_spend()) scope.set_spend(scope.power().spend_kw() / kw * plain / weighted);
  };
  Status::Power& fleet = *status.mutable_power();
  double all_plain = 0;
  double all_weighted = 0;
  for (int index = 0; index < policy.regions_size(); ++index) {
    Status::Region& region = *status.mutable_regions(index);
    const double plain = LanesOf(policy, surveys[index]);
    const double weighted = WeightedLanesOf(policy, surveys[index]);
    all_plain += plain;
    all_weighted += weighted;
    region.mutable_power()->set_stranded_kw(region.stranded() * kw);
    fleet.set_stranded_kw(fleet.stranded_kw() + region.power().stranded_kw());
    if (weighted > 0) region.set_stranded(region.stranded() * plain / weighted);
    if (region.has_spend()) {
      region.mutable_power()->set_spend_kw(Weighted(policy, surveys[index], &RegionSurvey::Class::spend) *
                                           kw);
      fleet.set_spend_kw(fleet.spend_kw() + region.power().spend_kw());
    }
    restate(region, plain, weighted, snapshot.plan().regions(index).budget_price());
  }
  restate(status, all_plain, all_weighted, snapshot.plan().budget_price());
}

void NameEjectedHosts(const FleetView& view, Status& status) {
  for (const FleetView::Host& host : view.hosts) {
    if (host.report->ejected_for() == wire::NO_FAULT) continue;
    status.set_ejected_host_count(status.ejected_host_count() + 1);
    if (status.ejected_host_count() > figures::kNamesShown) continue;
    Status::EjectedHost& entry = *status.add_ejected_hosts();
    entry.set_name(host.report->name());
    entry.set_cause(host.report->ejected_for());
  }
}

void NameSlowHosts(const FleetView& view, Status& status) {
  std::vector<const wire::HostReport*> slow;
  for (const FleetView::Host& host : view.hosts) {
    if (host.report->slower() > 0) slow.push_back(host.report);
  }
  status.set_slow_host_count(slow.size());
  std::ranges::stable_sort(slow, std::greater(), &wire::HostReport::slower);
  slow.resize(std::min(slow.size(), figures::kNamesShown));
  for (const wire::HostReport* host : slow) {
    Status::SlowHost& entry = *status.add_slow_hosts();
    entry.set_name(host->name());
    entry.set_times_slower(host->slower());
  }
}

}  // namespace

uint32_t CountedGateways(const wire::State& state, const std::string& region) {
  const auto found = std::ranges::find(state.gateway_counts(), region, &wire::GatewayCount::region);
  return found == state.gateway_counts().end() ? 0 : found->gateways();
}

wire::FleetStatus MakeStatus(const Snapshot& snapshot, const FleetView& view) {
  const wire::Policy& policy = snapshot.policy();
  const std::vector<RegionSurvey> surveys = Survey(snapshot, view);
  const LaneTotals budgets = BudgetsNow(snapshot, surveys);
  const bool fleet_granted = GrantedNow(snapshot, surveys) >= kGranted * budgets.fleet;
  Status status;
  status.set_coordinator(view.coordinator);
  status.set_reaches_store(view.reaches_store);
  status.set_planner(snapshot.plan().planner());
  status.set_version(Number(snapshot.version()));
  *status.mutable_change() = WithoutReceipts(snapshot.state().change());
  status.set_deadline_ms(policy.deadline_ms());
  status.set_budget(budgets.fleet);
  status.set_spend_predates_change(view.change_age < kSettling);
  status.set_price(snapshot.plan().fleet_price());
  for (int index = 0; index < policy.regions_size(); ++index) {
    Status::Region& region = *status.add_regions() = MakeRegion(snapshot, index, surveys[index]);
    region.set_budget(budgets.regions[index]);
    if (region.has_spend()) status.set_spend(status.spend() + region.spend());
    status.set_laggard_count(status.laggard_count() + surveys[index].laggard_count);
    status.mutable_laggards()->Add(surveys[index].laggards.begin(), surveys[index].laggards.end());
  }
  // A region without gateways has no traffic, which says nothing of the others'.
  const auto is_silent = [](const Status::Region& region) { return !region.has_traffic(); };
  if (std::ranges::any_of(surveys, &RegionSurvey::live_gateways) ||
      std::ranges::none_of(status.regions(), is_silent))
    *status.mutable_traffic() = SumTraffic(surveys, policy.deadline_ms());
  double spent = 0;
  for (const RegionSurvey& seen : surveys) spent += Weighted(policy, seen, &RegionSurvey::Class::spend);
  const bool fleet_spent = spent >= kSpent * budgets.fleet;
  if (StatesWatts(policy)) AddPower(snapshot, surveys, status);
  for (int index = 0; index < policy.regions_size(); ++index) {
    Status::Region& region = *status.mutable_regions(index);
    const Status::Limit limit =
        BindingLimit(snapshot, surveys[index], region, budgets.regions[index], fleet_granted, fleet_spent);
    const bool spare = limit == Status::DEMAND || limit == Status::DISABLED_SCORERS ||
                       limit == Status::FULL_CLASS || limit == Status::SCARCE_MODEL;
    region.set_limit(spare && view.change_age < kSettling ? Status::SETTLING : limit);
  }
  status.set_in_force(std::ranges::all_of(status.regions(), &Status::Region::in_force));
  *status.mutable_drained() = policy.drained();
  status.mutable_drained()->MergeFrom(policy.unlisted_drains());
  *status.mutable_price_floors() = policy.price_floors();
  for (const wire::Policy::PowerCap& cap : policy.power_caps())
    StateAmount(policy, tariff::LanesOf(policy, cap), *status.add_power_caps() = cap);
  AddProducts(snapshot, view, status);
  NameSlowHosts(view, status);
  NameEjectedHosts(view, status);
  JudgeHealth(surveys, status);
  return status;
}

}  // namespace tariff
