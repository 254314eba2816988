#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/admin/receipts.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// The author of the changes that no operator made. No certificate can have this name.
inline constexpr char kPlannerAuthor[] = "(planner)";

// The summary of a freeze names it, even if that made no difference.
inline constexpr char kFrozenModelPath[] = "learning.frozen_model";

// What an operator's request makes of one version.
struct Proposal {
  // Valid, and to be stored as the very next version. Absent if an earlier attempt is already stored.
  std::optional<wire::Policy> policy;
  // That version's `State.change`.
  wire::Change change;
  // The answer, once it is stored.
  wire::ChangeResult result;
};

// `current` comes from a linearizable read, and `author` from an operator's certificate. Fails with
// InvalidArgument if the outcome is no valid policy, FailedPrecondition if `if_version` is out of date, and
// as `CheckBase` does.
absl::StatusOr<Proposal> Propose(const Snapshot& current, const wire::ChangeRequest& request,
                                 const std::string& author);

// Makes the request's edit and validates the outcome. Returns what it changed and kept, without a version.
absl::StatusOr<wire::ChangeResult> Edit(const wire::ChangeRequest& request, wire::Policy& policy);

// Whether the request, which had this result, is in force only once the gateways have its model: it changes
// the frozen model, or repeats a freeze.
bool SetsModel(const wire::ChangeRequest& request, const wire::ChangeResult& result);

inline wire::Change::Kind KindOf(const wire::Change& change) {
  return change.kind_version() == change.version() ? change.kind() : wire::Change::UNSTATED;
}

// Whether no operator's request made this version, not even one that made no difference.
bool IsPlan(const wire::State& state);

// Removes the drains, floors, caps and pins of the places and products that `today` has. Any other returns
// with its own, since today's policy says nothing of it.
void ClearOverrides(const wire::Policy& today, wire::Policy& policy);

}  // namespace tariff
