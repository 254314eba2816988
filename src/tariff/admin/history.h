#pragma once

#include <functional>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/admin.pb.h"

// Finds old policies in a history that may have breaks: a refill or a restore, below which changes may be
// missing. These fail with NotFound sooner than take one policy for another.
namespace tariff {

using HistoryReader = std::function<absl::StatusOr<wire::ChangeHistory>(const wire::AdminRequest::History&)>;

// The policy that `version` held, with the change that made it.
absl::StatusOr<wire::ChangeHistory::Entry> FindPolicyAt(const HistoryReader& read, Version version);

// The entry just before `later`, which is in the history of `current`.
absl::StatusOr<wire::ChangeHistory::Entry> FindEntryBefore(const HistoryReader& read,
                                                           const wire::State& current,
                                                           const wire::ChangeHistory::Entry& later);

// "version 41 (+ drained.east = true)"
std::string NameChange(const wire::Change& change);

// Those of the changes that `query` asks for which touched one product, without their policies.
absl::StatusOr<wire::ChangeHistory> ProductHistory(const HistoryReader& read,
                                                   wire::AdminRequest::History query,
                                                   const std::string& product);

}  // namespace tariff
