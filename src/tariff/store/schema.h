#pragma once

#include <map>
#include <vector>

#include "tariff/mesh/store.h"
#include "tariff/policy/history_length.h"
#include "tariff/store/etcd_api.h"

// What the store keeps in etcd. Numbers are written with 20 digits, so that they sort.
//   tariff/1/version       the newest version's number
//   tariff/1/state         the newest version, with its mark in front
//   tariff/1/unbroken      the id of the last etcd cluster that was found complete, or a tombstone; see
//                          Store::Generation
//   tariff/1/history/N     each version that an operator made
//   tariff/1/receipt/SLOT  the number of a recent version, and its writer's token
//   tariff/1/request       a backup's question to the coordinators; see backup_challenge.h
//   tariff/1/answer/SLOT   an answer to that
//   tariff/1/model/N       each of the latest learned models of the product `default`
//   tariff/1/product/NAME/model/N    those of any other
namespace tariff::store {

inline constexpr const char* kVersionKey = "tariff/1/version";
inline constexpr const char* kStateKey = "tariff/1/state";
inline constexpr const char* kHistoryPrefix = "tariff/1/history/";
// The author of the entries for backups that are restored, and for recoveries.
inline constexpr const char* kStoreAuthor = "store";
std::string HistoryKey(Version version);
// The N of such a key, or nothing for another key.
std::optional<uint64_t> NumberIn(std::string_view key, std::string_view prefix);

struct ModelName {
  std::string product;
  uint64_t number = 0;
};
std::string ModelKey(const ModelName& name);
// Nothing for another key.
std::optional<ModelName> ModelAt(std::string_view key);

inline constexpr size_t kMaxStateBytes = size_t{1} << 20;

// The read as a write that changes nothing, so that it takes its place in the log. etcd's own linearizable
// read can be stale: a deposed leader may take late answers to a repeated question for proof that it still
// leads.
etcd::TxnRequest Logged(const etcd::RangeRequest& read);
absl::StatusOr<etcd::RangeResponse> RangeIn(const absl::StatusOr<etcd::TxnResponse>& response);

// A check of a read's reply, made for the reply to its Logged() form.
template <absl::Status (*kCheck)(const etcd::RangeResponse&)>
absl::Status CheckLogged(const etcd::TxnResponse& response) {
  return response.responses().empty() ? absl::OkStatus() : kCheck(response.responses(0).range());
}

etcd::RangeRequest ReadVersion();
Version VersionIn(const etcd::RangeResponse& response);

// A version as it is stored, with its checksum.
std::string StoredValue(const Snapshot& version);
// An `earlier` one saves work.
absl::StatusOr<SnapshotPtr> ParseStored(std::string_view value, const SnapshotPtr& earlier = nullptr);
bool Stores(std::string_view value, const Snapshot& snapshot);
// The same without its policy's tables, if that is quicker, and not validated.
absl::StatusOr<wire::State> OutlineOf(std::string_view value);
// Whether `value` is the undamaged version, or model, of this number or name.
bool IsVersion(std::string_view value, std::string_view number);
bool IsModel(std::string_view value, const ModelName& name);

// Each Check finds damage in the reply to the read above it.

// The newest version, and its number.
etcd::RangeRequest ReadState();
absl::Status CheckNewest(const etcd::RangeResponse& response);
// Null before the first version.
absl::StatusOr<SnapshotPtr> StateIn(const etcd::RangeResponse& response,
                                    const SnapshotPtr& earlier = nullptr);

// Each of the guards' generations is an etcd cluster of its own.
Store::Generation GenerationIn(const etcd::RangeResponse& response);
// With `before`, it fails unless that generation was complete.
etcd::TxnRequest WriteComplete(uint64_t generation, std::optional<uint64_t> before = std::nullopt);
// The tombstone of a store that the fleet has left.
etcd::TxnRequest WriteMoved(Version moved_at);

// These give the newest first. A listing has only keys.
etcd::RangeRequest ReadHistory(Version oldest, Version newest);
absl::Status CheckHistory(const etcd::RangeResponse& response);
etcd::RangeRequest ListHistory(Version at_most, int limit);
absl::Status CheckHistoryKeys(const etcd::RangeResponse& response);
etcd::DeleteRangeRequest ForgetHistory(Version up_to);

// The write may be sent many times. It takes effect once, and by its random `token` every copy learns so.
etcd::TxnRequest WriteVersion(VersionId expected, const Snapshot& next, uint64_t token);
// The mark that a write must expect of this stored version. It is 0 if an earlier release has written that.
uint64_t MarkInFront(std::string_view value);
// Whether the write failed only for that reason.
bool LacksMarkInFront(const etcd::TxnResponse& response, VersionId expected);
// Whether etcd would make the write, on a database of these keys and values.
bool WouldSucceed(const etcd::TxnRequest& write, const std::map<std::string, std::string>& values);
absl::Status CheckOutcome(const etcd::TxnResponse& response);
// Aborted if no copy was or will be written, and FailedPrecondition if the store has lost `expected`.
absl::Status OutcomeIn(const etcd::TxnResponse& response, Version expected, Version next, uint64_t token);

etcd::RangeRequest ListModels(const std::string& product);
absl::Status CheckModels(const etcd::RangeResponse& response);
std::vector<std::string> ModelsIn(const etcd::RangeResponse& response);
// Fails if the number is taken.
etcd::TxnRequest WriteModel(const ModelName& name, const std::string& bytes, uint64_t oldest_kept);

// Reads the newest version, and the keys of the history and of all models, at one moment.
etcd::TxnRequest ListArchivedKeys();
// Fails if the key has a value, or the store is below that version.
etcd::TxnRequest WriteIfAbsent(const std::string& key, const std::string& value, Version at_least);

etcd::TxnRequest WriteValue(const std::string& key, const std::string& value);

}  // namespace tariff::store
