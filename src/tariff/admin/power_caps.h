#pragma once

#include <optional>
#include <string>

#include "absl/status/status.h"
#include "tariff/policy/cap_times.h"
#include "tariff/wire/admin.pb.h"

// Named budgets that may have a start and an end.
namespace tariff {

// In weighted lanes.
double LanesOf(const wire::Policy& policy, const wire::Policy::PowerCap& cap);
// Gives the cap that amount, in kilowatts if the classes state watts.
void StateAmount(const wire::Policy& policy, double weighted_lanes, wire::Policy::PowerCap& cap);
// Why a cap may not lower the power that is drawn, or nothing.
std::string PowerCapWarning(const wire::Policy& policy);
// For `set_cap` and `remove_cap`.
absl::Status EditPowerCaps(const wire::ChangeRequest& request, wire::Policy& policy);
// Whether it caps the fleet, or a region that `policy` has.
bool HasPlace(const wire::Policy& policy, const wire::Policy::PowerCap& cap);
// Adds those of `old` that `policy` does not name, if it still has their regions. One whose share would come
// to more lanes than it did is held to those.
void KeepPowerCaps(const wire::Policy& old, wire::Policy& policy,
                   google::protobuf::RepeatedPtrField<std::string>& kept);
// Those that AdvancePowerCaps would begin and end.
wire::ChangeRequest::Elapse DuePowerCaps(const wire::FleetTime& time, const wire::Policy& policy);
// The name of one that both have, but differently.
std::optional<std::string> ChangedPowerCap(const wire::FleetTime& time, wire::Policy old,
                                           wire::Policy policy);
// `policy` as it will be once the caps that it adds to `old`, or changes, have begun.
wire::Policy WithNewCapsBegun(const wire::Policy& old, wire::Policy policy);
std::string FormatPowerCaps(const wire::Policy& policy);

}  // namespace tariff
