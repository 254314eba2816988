#pragma once

#include <vector>

#include "tariff/policy/snapshot.h"
#include "tariff/store/etcd_api.h"

// What the store keeps in etcd. Numbers are written with 20 digits, so that they sort.
//   tariff/1/version       the newest version's number
//   tariff/1/state         the newest version
//   tariff/1/history/N     each version that an operator made
//   tariff/1/receipt/SLOT  the number of a recent version, and its writer's token
//   tariff/1/model/N       each of the latest learned models
namespace tariff::store {

inline constexpr int kHistoryLength = 256;
inline constexpr size_t kMaxStateBytes = size_t{1} << 20;

// The read as a write that changes nothing, so that it takes its place in the log. etcd's own linearizable
// read can be stale: a deposed leader may take late answers to a repeated question for proof that it still
// leads.
etcd::TxnRequest Logged(const etcd::RangeRequest& read);
absl::StatusOr<etcd::RangeResponse> RangeIn(const absl::StatusOr<etcd::TxnResponse>& response);

etcd::RangeRequest ReadVersion();
Version VersionIn(const etcd::RangeResponse& response);

// A version as it is stored, with its checksum. An earlier one saves work.
absl::StatusOr<SnapshotPtr> ParseStored(std::string_view value, const SnapshotPtr& earlier = nullptr);
bool Stores(std::string_view value, const Snapshot& snapshot);
// These find damage, given the replies to ReadVersion(), ReadState() and ReadHistory().
absl::Status CheckNewest(const etcd::RangeResponse& version, const etcd::RangeResponse& state);
absl::Status CheckHistory(const etcd::RangeResponse& response);

etcd::RangeRequest ReadState();
// Null before the first version.
absl::StatusOr<SnapshotPtr> StateIn(const etcd::RangeResponse& response,
                                    const SnapshotPtr& earlier = nullptr);

etcd::RangeRequest ReadHistory(Version at_most, int limit);
absl::StatusOr<std::vector<SnapshotPtr>> HistoryIn(const etcd::RangeResponse& response);
etcd::RangeRequest ListHistory();
// What to delete, given the reply to ListHistory().
std::optional<etcd::DeleteRangeRequest> ExcessHistory(const etcd::RangeResponse& listed);

// The write may be sent many times. It takes effect once, and by its random `token` every copy learns so.
etcd::TxnRequest WriteVersion(Version expected, const Snapshot& next, uint64_t token);
// Aborted if no copy was or will be written, and FailedPrecondition if the store has not reached `expected`.
absl::Status OutcomeIn(const etcd::TxnResponse& response, Version expected, Version next, uint64_t token);

etcd::RangeRequest ListModels();
// Fails if the number is taken.
etcd::TxnRequest WriteModel(uint64_t number, const std::string& bytes);

}  // namespace tariff::store
