#include "tariff/policy/stored_form.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/named.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

void SetUnlistedDrainsApart(wire::Policy& policy) {
  if (policy.cells().empty() || policy.drained().empty()) return;
  const std::vector<std::string> names(policy.drained().begin(), policy.drained().end());
  const std::vector<std::string> known = KnownPlaces(policy, names);
  const absl::flat_hash_set<std::string> listed(known.begin(), known.end());
  policy.clear_drained();
  for (const std::string& name : names)
    listed.contains(name) ? policy.add_drained(name) : policy.add_unlisted_drains(name);
}

void PutLooseCapsInLanes(wire::Policy& policy) {
  std::optional<LaneTotals> all;
  for (wire::Policy::PowerCap& cap : *policy.mutable_power_caps()) {
    if (!cap.has_share() || cap.share() < policy.host_budget() || cap.share() >= 1) continue;
    if (!all) all = AllLanes(policy);
    const std::optional<int> region = PlaceOf(policy.regions(), cap.region());
    const double lanes = cap.share() * (region ? all->regions[*region] : all->fleet);
    if (lanes == 0) continue;
    cap.set_stated_share(cap.share());
    cap.set_lanes(lanes);
  }
}

}  // namespace

wire::Policy AsStored(wire::Policy policy) {
  policy = AsStated(std::move(policy));
  SetUnlistedDrainsApart(policy);
  PutLooseCapsInLanes(policy);
  return policy;
}

wire::Policy AsStated(wire::Policy policy) {
  policy.mutable_drained()->MergeFrom(policy.unlisted_drains());
  policy.clear_unlisted_drains();
  for (wire::Policy::PowerCap& cap : *policy.mutable_power_caps()) {
    if (cap.stated_share() != 0) cap.set_share(cap.stated_share());
    cap.clear_stated_share();
  }
  return policy;
}

}  // namespace tariff
