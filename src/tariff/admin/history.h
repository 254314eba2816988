#pragma once

#include <functional>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/admin.pb.h"

// Finds old policies in a history that may have breaks: a refill or a restore, below which changes may be
// missing. These fail with NotFound sooner than take one policy for another.
namespace tariff {

// The author of the changes that no operator made. No certificate can have this name.
inline constexpr char kPlannerAuthor[] = "(planner)";

using HistoryReader = std::function<absl::StatusOr<wire::ChangeHistory>(const wire::AdminRequest::History&)>;

// The policy that `version` held, with the change that made it.
absl::StatusOr<wire::ChangeHistory::Entry> FindPolicyAt(const HistoryReader& read, Version version);

// The policy before the last change in `current` that made a difference.
absl::StatusOr<wire::ChangeHistory::Entry> FindPolicyBefore(const HistoryReader& read,
                                                            const wire::State& current);

// Those of the changes that `query` asks for which touched one product, without their policies.
absl::StatusOr<wire::ChangeHistory> ProductHistory(const HistoryReader& read,
                                                   wire::AdminRequest::History query,
                                                   const std::string& product);

}  // namespace tariff
