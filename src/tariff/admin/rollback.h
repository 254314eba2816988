#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "tariff/admin/history.h"
#include "tariff/wire/admin.pb.h"

// The requests of `tariff policy rollback`. Each is right only on top of the `current` that it was made for.
// An empty `product` is the whole policy.
namespace tariff {

// Restores the policy of `version`, with today's drains, floors, caps and pins unless `exact`. It aborts the
// rollouts that have begun or moved since.
absl::StatusOr<wire::ChangeRequest> MakeRollback(const HistoryReader& read, const wire::State& current,
                                                 const std::string& product, Version version, bool exact);

// Undoes the last change that made a difference, and nothing else. It passes over what the planner has ended,
// and caps that it has begun. It fails with NotFound if that change cannot be undone, or has lapsed, and
// never takes an earlier one in its place. The request's reason differs with the change that it undoes.
absl::StatusOr<wire::ChangeRequest> MakeUndo(const HistoryReader& read, const wire::State& current,
                                             const std::string& product, const wire::FleetTime& time);

}  // namespace tariff
