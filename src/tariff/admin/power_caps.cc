#include "tariff/admin/power_caps.h"

#include "tariff/admin/figures.h"
#include "tariff/admin/text.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/named.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// A second to reach every host, one for the meters' window, and one to spare.
constexpr int64_t kLeadSeconds = 3;

bool Begins(int64_t unix_ms, const Policy::PowerCap& cap) {
  return cap.start() != 0 && cap.start() - kLeadSeconds <= unix_ms / 1000;
}

double Own(const Policy& policy, const Policy::PowerCap& cap, const LaneTotals& totals) {
  const std::optional<int> region = PlaceOf(policy.regions(), cap.region());
  return region ? totals.regions[*region] : totals.fleet;
}

double LanesOf(const Policy& policy, const Policy::PowerCap& cap) {
  return cap.has_lanes() ? cap.lanes() : cap.share() * Own(policy, cap, AllLanes(policy));
}

}  // namespace

absl::Status EditPowerCaps(const wire::ChangeRequest& request, Policy& policy) {
  auto& caps = *policy.mutable_power_caps();
  const Policy::PowerCap& cap = request.set_cap();
  const auto old = std::ranges::find(caps, request.has_set_cap() ? cap.name() : request.remove_cap(),
                                     &Policy::PowerCap::name);
  if (request.has_remove_cap()) {
    if (old == caps.end())
      return absl::InvalidArgumentError("there is no cap " + Quote(request.remove_cap()));
    caps.erase(old);
  } else if (cap.end() != 0 && cap.end() <= request.unix_ms() / 1000) {
    return absl::InvalidArgumentError(absl::StrCat("its end, ", FormatTime(cap.end()), ", has passed"));
  } else {
    (old == caps.end() ? *caps.Add() : *old) = cap;
  }
  return absl::OkStatus();
}

void KeepPowerCaps(const Policy& old, Policy& policy, google::protobuf::RepeatedPtrField<std::string>& kept) {
  for (const Policy::PowerCap& cap : old.power_caps()) {
    const bool placed = cap.region().empty() || Named(policy.regions(), cap.region()) != nullptr;
    if (!placed || Named(policy.power_caps(), cap.name()) != nullptr) continue;
    *policy.add_power_caps() = cap;
    kept.Add("the cap " + cap.name());
  }
  for (Policy::PowerCap& cap : *policy.mutable_power_caps()) {
    const Policy::PowerCap* was = Named(old.power_caps(), cap.name());
    if (was == nullptr || !cap.has_share() || cap.share() != was->share() || cap.region() != was->region())
      continue;
    const double lanes = LanesOf(old, *was);
    if (cap.share() >= old.host_budget() || lanes == 0 || LanesOf(policy, cap) <= lanes) continue;
    cap.set_lanes(lanes);
    kept.Add(absl::StrCat("the cap ", cap.name(), " at ", lanes, " lanes; `tariff cap set` changes it"));
  }
}

void BeginPowerCaps(int64_t unix_ms, Policy& policy) {
  for (Policy::PowerCap& cap : *policy.mutable_power_caps()) {
    if (Begins(unix_ms, cap)) cap.clear_start();
  }
}

std::optional<std::string> ChangedPowerCap(int64_t unix_ms, Policy old, Policy policy) {
  BeginPowerCaps(unix_ms, old);
  BeginPowerCaps(unix_ms, policy);
  for (const Policy::PowerCap& cap : policy.power_caps()) {
    const Policy::PowerCap* was = Named(old.power_caps(), cap.name());
    if (was != nullptr && was->SerializeAsString() != cap.SerializeAsString()) return cap.name();
  }
  return std::nullopt;
}

std::optional<wire::ChangeRequest> DuePowerCap(int64_t unix_ms, const wire::State& state) {
  const auto ends = [&](const Policy::PowerCap& cap) {
    return cap.end() != 0 && cap.end() <= unix_ms / 1000;
  };
  const auto begins = [&](const Policy::PowerCap& cap) { return Begins(unix_ms, cap) && !ends(cap); };
  const auto& caps = state.policy().power_caps();
  wire::ChangeRequest request;
  if (const auto first = std::ranges::find_if(caps, begins); first != caps.end()) {
    *request.mutable_set_cap() = *first;
    request.set_reason(first->name() + " begins");
  } else if (const auto over = std::ranges::find_if(caps, ends); over != caps.end()) {
    request.set_remove_cap(over->name());
    request.set_reason(over->name() + " has ended");
  } else {
    return std::nullopt;
  }
  // An operator may be moving it just now.
  request.set_if_version(state.change().version());
  request.set_unix_ms(unix_ms);
  return request;
}

std::string FormatPowerCaps(const Policy& policy) {
  if (policy.power_caps().empty()) return "There are no caps.\n";
  const LaneTotals budgets = Budgets(policy);
  std::vector<figures::Row> rows = {{"CAP", "OF", "LANES", "FROM", "UNTIL", "STATE"}};
  for (const Policy::PowerCap& cap : policy.power_caps()) {
    const double lanes = LanesOf(policy, cap);
    const auto when = [](int64_t time) { return time == 0 ? "-" : FormatTime(time); };
    const char* begun = lanes <= Own(policy, cap, budgets) ? "the tightest" : "begun";
    rows.push_back({cap.name(), cap.region().empty() ? "the fleet" : cap.region(), figures::Lanes(lanes),
                    when(cap.start()), when(cap.end()), cap.start() != 0 ? "waiting" : begun});
  }
  return Table("llrlll", rows);
}

}  // namespace tariff
