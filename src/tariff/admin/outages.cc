#include "tariff/admin/outages.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "tariff/admin/stage_change.h"
#include "tariff/admin/text.h"
#include "tariff/economy/inventory.h"
#include "tariff/economy/pipelines.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"
#include "tariff/policy/reach.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

Policy WithoutCuts(const Policy& before, Policy policy) {
  // Amounts in two units do not compare, so such a change is judged as it is.
  if (StatesWatts(before) != StatesWatts(policy)) return policy;
  *policy.mutable_power_caps() = before.power_caps();
  policy.set_host_budget(std::max(policy.host_budget(), before.host_budget()));
  policy.set_fleet_budget(std::max(policy.fleet_budget(), before.fleet_budget()));
  if (!before.has_fleet_budget_lanes()) policy.clear_fleet_budget_lanes();
  if (policy.has_fleet_budget_lanes())
    policy.set_fleet_budget_lanes(std::max(policy.fleet_budget_lanes(), before.fleet_budget_lanes()));
  if (!before.has_fleet_budget_kw()) policy.clear_fleet_budget_kw();
  if (policy.has_fleet_budget_kw())
    policy.set_fleet_budget_kw(std::max(policy.fleet_budget_kw(), before.fleet_budget_kw()));
  for (Policy::Region& region : *policy.mutable_regions()) {
    const Policy::Region* was = Named(before.regions(), region.name());
    if (was == nullptr) continue;
    region.set_budget(std::max(region.budget(), was->budget()));
    if (!was->has_budget_lanes()) region.clear_budget_lanes();
    if (region.has_budget_lanes())
      region.set_budget_lanes(std::max(region.budget_lanes(), was->budget_lanes()));
    if (!was->has_budget_kw()) region.clear_budget_kw();
    if (region.has_budget_kw()) region.set_budget_kw(std::max(region.budget_kw(), was->budget_kw()));
  }
  return policy;
}

// On an idle host of the quickest class, at the policy's figures.
double BaselineMs(const Policy& policy, const Pipeline& pipeline) {
  const Catalog& catalog = pipeline.catalog();
  double least = HUGE_VAL;
  for (int hardware = 0; hardware < policy.classes_size(); ++hardware) {
    double ms = 0;
    for (const Stage& stage : catalog.depths()[kBaseline].stages)
      ms += 1e-3 * stage.items * catalog.scorers()[stage.scorer].item_cost_us /
            pipeline.Speed(hardware, stage.scorer);
    least = std::min(least, ms / policy.classes(hardware).lanes());
  }
  return least;
}

// Why all of the product's requests would be refused. Empty if they would not.
std::string WhyUnserved(const Policy& policy, const Pipeline& pipeline, const wire::FleetStatus& status) {
  if (NoHostHolds(status, pipeline.catalog(), kBaseline))
    return "no running host has the scorers of its baseline, or its number among any --depth-values";
  const double ms = BaselineMs(policy, pipeline);
  if (ms <= kMostTimeForBaseline * Millis(pipeline.deadline())) return "";
  return absl::StrFormat("its baseline takes %.3g ms at the stated costs, and its deadline is %g ms", ms,
                         Millis(pipeline.deadline()));
}

absl::Status Outage(const std::string& forecast) {
  return absl::FailedPreconditionError(
      absl::StrCat(absl::StripAsciiWhitespace(forecast), " Nothing was changed; to go ahead, add --force"));
}

}  // namespace

bool NoHostHolds(const wire::FleetStatus& status, const Catalog& catalog, int depth) {
  return !status.inventories().empty() && std::ranges::none_of(status.inventories(), [&](const auto& listed) {
    const auto inventory = Inventory::Parse(std::vector(listed.scorers().begin(), listed.scorers().end()));
    return !inventory.ok() || Has(inventory->Depths(catalog), depth);
  });
}

absl::Status CheckRemovesNothingInUse(const Policy& before, const Policy& after,
                                      const wire::FleetStatus& status) {
  const auto removes = [](const auto& old, const auto& next, const std::string& name) {
    return Named(old, name) != nullptr && Named(next, name) == nullptr;
  };
  for (const wire::FleetStatus::Region& region : status.regions()) {
    if (removes(before.regions(), after.regions(), region.name()) && region.traffic().answers() > 0)
      return Outage("this removes the region " + region.name() + ", whose callers will be refused.");
  }
  for (const wire::FleetStatus::Host& host : status.hosts()) {
    const std::pair<std::string, std::string> place = absl::StrSplit(host.name(), '/');
    const bool works = host.state() == "serving" || host.state() == "resting";
    if (works && (removes(before.regions(), after.regions(), place.first) ||
                  removes(before.classes(), after.classes(), place.second)))
      return Outage("this removes the region or the class of " + host.name() +
                    ", which has not been drained.");
  }
  return absl::OkStatus();
}

absl::Status CheckNoOutage(const Policy& before, const Policy& after, const wire::FleetStatus& status,
                           ShortfallsOf shortfalls) {
  const Pipelines old(before, nullptr);
  const Pipelines next(after, &old);
  for (const PipelinePtr& pipeline : next.all()) {
    const PipelinePtr& was = old.WithId(pipeline->product());
    if (was && pipeline->staged() && !was->staged()) {
      const Arm& arm = pipeline->arm(true);
      if (arm.on_trial && NoHostHolds(status, arm.catalog, arm.fixed_depth.value_or(kBaseline)))
        return Outage("no running host has the scorers of " + pipeline->table().rollout().trial_depth() +
                      ".");
      const absl::StatusOr<Policy> promoted = Promoted(after, pipeline->name());
      return promoted.ok() ? CheckNoOutage(before, *promoted, status, shortfalls) : promoted.status();
    }
    if (!was || !WhyUnserved(before, *was, status).empty()) continue;
    if (const std::string why = WhyUnserved(after, *pipeline, status); !why.empty())
      return Outage(
          absl::StrCat("every request for the product ", pipeline->name(), " will be refused: ", why, "."));
  }
  for (const Shortfall& shortfall : shortfalls(WithoutCuts(before, after))) {
    if (shortfall.room < shortfall.demand) return Outage(FormatShortfall(shortfall));
  }
  return absl::OkStatus();
}

}  // namespace tariff
