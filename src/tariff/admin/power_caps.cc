#include "tariff/admin/power_caps.h"

#include <algorithm>

#include "absl/status/statusor.h"
#include "absl/time/time.h"
#include "tariff/admin/budgets.h"
#include "tariff/admin/figures.h"
#include "tariff/admin/text.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// Absorbs the rounding of sums, and nothing else.
constexpr double kRounding = 1 + 1e-9;

// The cap of a `set_cap`, as it is to be stored.
absl::StatusOr<Policy::PowerCap> Timed(const wire::ChangeRequest& request) {
  Policy::PowerCap cap = request.set_cap();
  const wire::FleetTime& time = request.time();
  if (request.cap_seconds() != 0) {
    if (cap.start() == 0 && time.latest_ms() == 0)
      return absl::UnavailableError("the coordinator has yet to hear the clocks of half of the others");
    // Rounded up, so that it lasts no less than was asked. Validation rejects a time that is out of range.
    const int64_t start = cap.start() != 0 ? cap.start() : (time.latest_ms() + 999) / 1000;
    cap.set_end(absl::ToUnixSeconds(absl::FromUnixSeconds(start) + absl::Seconds(request.cap_seconds())));
  }
  if (Ends(time, cap))
    return absl::InvalidArgumentError(absl::StrCat("its end, ", FormatTime(cap.end()), ", has passed"));
  if (cap.start() > 0 && Begins(time, cap) && (cap.end() == 0 || cap.start() < cap.end())) cap.clear_start();
  return cap;
}

double Own(const Policy& policy, const Policy::PowerCap& cap, const LaneTotals& totals) {
  const std::optional<int> region = PlaceOf(policy.regions(), cap.region());
  return region ? totals.regions[*region] : totals.fleet;
}

}  // namespace

double LanesOf(const Policy& policy, const Policy::PowerCap& cap) {
  return StatedLanes(policy, cap).value_or(cap.share() * Own(policy, cap, AllWeightedLanes(policy)));
}

void StateAmount(const Policy& policy, double weighted_lanes, Policy::PowerCap& cap) {
  StatesWatts(policy) ? cap.set_kw(InUnit(policy, weighted_lanes)) : cap.set_lanes(weighted_lanes);
}

std::string PowerCapWarning(const Policy& policy) {
  if (StatesWatts(policy) || policy.classes_size() < 2) return "";
  return "the classes state no `watts`, so this cap counts the lanes of all alike and may save little power";
}

absl::Status EditPowerCaps(const wire::ChangeRequest& request, Policy& policy) {
  auto& caps = *policy.mutable_power_caps();
  const Policy::PowerCap& cap = request.set_cap();
  const auto old = std::ranges::find(caps, request.has_set_cap() ? cap.name() : request.remove_cap(),
                                     &Policy::PowerCap::name);
  if (request.has_remove_cap()) {
    if (old == caps.end())
      return absl::InvalidArgumentError("there is no cap " + Quote(request.remove_cap()));
    caps.erase(old);
  } else {
    const absl::StatusOr<Policy::PowerCap> timed = Timed(request);
    if (!timed.ok()) return timed.status();
    (old == caps.end() ? *caps.Add() : *old) = *timed;
  }
  return absl::OkStatus();
}

bool HasPlace(const Policy& policy, const Policy::PowerCap& cap) {
  return cap.region().empty() || Named(policy.regions(), cap.region()) != nullptr;
}

void KeepPowerCaps(const Policy& old, Policy& policy, google::protobuf::RepeatedPtrField<std::string>& kept) {
  for (const Policy::PowerCap& cap : old.power_caps()) {
    if (!HasPlace(policy, cap) || Named(policy.power_caps(), cap.name()) != nullptr) continue;
    *policy.add_power_caps() = cap;
    kept.Add("the cap " + cap.name());
  }
  for (Policy::PowerCap& cap : *policy.mutable_power_caps()) {
    const Policy::PowerCap* was = Named(old.power_caps(), cap.name());
    if (was == nullptr || !cap.has_share() || cap.share() != was->share() || cap.region() != was->region())
      continue;
    const Policy former = InUnitOf(policy, old);
    const double amount = InUnit(former, LanesOf(former, *was));
    if (cap.share() >= 1 || amount == 0 || InUnit(policy, LanesOf(policy, cap)) <= amount * kRounding)
      continue;
    StatesWatts(policy) ? cap.set_kw(amount) : cap.set_lanes(amount);
    kept.Add(absl::StrCat("the cap ", cap.name(), " at ", amount, " ", UnitOf(policy),
                          "; `tariff cap set` changes it"));
  }
}

wire::ChangeRequest::Elapse DuePowerCaps(const wire::FleetTime& time, const Policy& policy) {
  wire::ChangeRequest::Elapse due;
  for (const Policy::PowerCap& cap : policy.power_caps()) {
    if (Ends(time, cap)) {
      due.add_ended_caps(cap.name());
    } else if (Begins(time, cap)) {
      due.add_begun_caps(cap.name());
    }
  }
  return due;
}

std::optional<std::string> ChangedPowerCap(const wire::FleetTime& time, Policy old, Policy policy) {
  AdvancePowerCaps(time, old);
  AdvancePowerCaps(time, policy);
  for (const Policy::PowerCap& cap : policy.power_caps()) {
    const Policy::PowerCap* was = Named(old.power_caps(), cap.name());
    if (was != nullptr && was->SerializeAsString() != cap.SerializeAsString()) return cap.name();
  }
  return std::nullopt;
}

Policy WithNewCapsBegun(const Policy& old, Policy policy) {
  for (Policy::PowerCap& cap : *policy.mutable_power_caps()) {
    const Policy::PowerCap* was = Named(old.power_caps(), cap.name());
    if (was == nullptr || was->SerializeAsString() != cap.SerializeAsString()) cap.clear_start();
  }
  return policy;
}

std::string FormatPowerCaps(const Policy& policy) {
  if (policy.power_caps().empty()) return "There are no caps.\n";
  const LaneTotals budgets = Budgets(policy);
  std::vector<figures::Row> rows = {
      {"CAP", "OF", StatesWatts(policy) ? "KW" : "LANES", "FROM", "UNTIL", "STATE"}};
  for (const Policy::PowerCap& cap : policy.power_caps()) {
    const double lanes = LanesOf(policy, cap);
    const auto when = [](int64_t time) { return time == 0 ? "-" : FormatTime(time); };
    const char* begun = lanes <= Own(policy, cap, budgets) ? "the tightest" : "begun";
    rows.push_back({cap.name(), cap.region().empty() ? "the fleet" : cap.region(),
                    figures::Lanes(InUnit(policy, lanes)), when(cap.start()), when(cap.end()),
                    cap.start() != 0 ? "waiting" : begun});
  }
  return Table("llrlll", rows);
}

}  // namespace tariff
