#include "tariff/admin/releases.h"

#include <algorithm>
#include <string>
#include <vector>

#include "tariff/policy/stored_form.h"
#include "tariff/policy/validate.h"

namespace tariff {

absl::Status CheckSettingsKnown(const wire::Policy& policy) {
  wire::Policy known = policy;
  known.DiscardUnknownFields();
  if (known.ByteSizeLong() == policy.ByteSizeLong()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "the stored policy has settings of a later release, which this `tariff` would leave out; upgrade it");
}

void CarryUnlistedDrains(const wire::Policy& current, wire::ChangeRequest::Apply& apply) {
  if (apply.exact()) return;
  wire::Policy& policy = *apply.mutable_policy();
  const auto unlisted = AsStored(current).unlisted_drains();
  const std::vector<std::string> names = PossiblePlaces(policy, {unlisted.begin(), unlisted.end()});
  const std::vector<std::string> listed = KnownPlaces(policy, names);
  for (const std::string& name : names) {
    auto& stated = *policy.mutable_drained();
    stated.erase(std::remove(stated.begin(), stated.end(), name), stated.end());
    std::ranges::count(listed, name) > 0 ? policy.add_drained(name) : policy.add_unlisted_drains(name);
  }
}

absl::Status CheckSenderKnows(const wire::ChangeRequest& request) {
  // Every release's command names the version that it has read. The earlier ones do not name its history.
  const bool is_earlier = request.sent_after() != 0 && !request.has_seen();
  if (!is_earlier || !(request.has_apply() || request.has_apply_product())) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "this `tariff` is older than the coordinators, so its `apply` or `rollback` could drop settings; "
      "upgrade it");
}

}  // namespace tariff
