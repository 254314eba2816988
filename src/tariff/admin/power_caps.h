#pragma once

#include <optional>
#include <string>

#include "absl/status/status.h"
#include "tariff/wire/admin.pb.h"

// Named budgets that may have a start and an end.
namespace tariff {

// For `set_cap` and `remove_cap`.
absl::Status EditPowerCaps(const wire::ChangeRequest& request, wire::Policy& policy);
// Adds those of `old` that `policy` does not name, if it still has their regions. One whose share would come
// to more lanes than it did is held to those.
void KeepPowerCaps(const wire::Policy& old, wire::Policy& policy,
                   google::protobuf::RepeatedPtrField<std::string>& kept);
// Begins those whose start has come, so that an old copy of one that binds does not lift it for a moment.
void BeginPowerCaps(int64_t unix_ms, wire::Policy& policy);
// The name of one that both have, but differently.
std::optional<std::string> ChangedPowerCap(int64_t unix_ms, wire::Policy old, wire::Policy policy);
// The change that begins or ends one, if that is due. Beginnings come first, so that no gap opens between
// two.
std::optional<wire::ChangeRequest> DuePowerCap(int64_t unix_ms, const wire::State& state);
std::string FormatPowerCaps(const wire::Policy& policy);

}  // namespace tariff
