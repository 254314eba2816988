#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "tariff/wire/admin.pb.h"

// How rollouts begin, move and end. Each of those is an ordinary change, and so a new version.
namespace tariff {

// A share of 5%, steps of two minutes, and the default limits.
wire::Rollout DefaultTerms(double deadline_ms, bool trial);

// Makes `wanted`, which is valid, the candidate of the request's product. Fails unless nothing else differs.
// The outcome of this and the next is yet to be validated.
absl::Status StartStage(const wire::ChangeRequest& request, const wire::Policy& wanted, wire::Policy& policy);
absl::Status MoveStage(const wire::ChangeRequest& request, wire::Policy& policy);

// The step after this one. A trial's is the first of a staged change, in which prices decide who gets the
// model.
wire::Rollout::Step NextStep(const wire::Rollout& rollout);
wire::ChangeRequest MakeMove(const wire::Policy::Product& table, wire::Rollout::Step to);
// The policy once that product's candidate is in force for all.
absl::StatusOr<wire::Policy> Promoted(wire::Policy policy, const std::string& product);

// After any other edit: gives each product the rollout that it had in `old`, whatever the edit said of that.
// One whose ground the edit has moved is aborted, so that no emergency waits for a rollout. So is one that
// would outlast a pin or a rollback, and later undo it.
void CarryRollouts(const wire::ChangeRequest& request, const wire::Policy& old, wire::Policy& policy);
// Fails if the request is an apply that changes a product under a rollout, or a staged deadline. Its author
// may not know of that.
absl::Status CheckSparesRollouts(const wire::ChangeRequest& request, const wire::Policy& before,
                                 const wire::Policy& after);

}  // namespace tariff
