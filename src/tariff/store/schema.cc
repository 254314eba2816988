#include "tariff/store/schema.h"

#include <algorithm>
#include <limits>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tariff/mesh/store.h"
#include "tariff/store/checksum.h"

namespace tariff::store {
namespace {

constexpr const char* kVersionKey = "tariff/1/version";
constexpr const char* kStateKey = "tariff/1/state";
constexpr const char* kAbsentKey = "tariff/1/absent";
// A write's last copy is answered within seconds, long before this many more versions are made.
constexpr uint64_t kReceipts = 1024;
constexpr Version kLast{std::numeric_limits<uint64_t>::max()};

std::string Digits(Version version) { return absl::StrCat(absl::Dec(Number(version), absl::kZeroPad20)); }
std::string HistoryKey(Version version) { return "tariff/1/history/" + Digits(version); }
std::string ModelKey(uint64_t number) { return "tariff/1/model/" + Digits(Version{number}); }
std::string ReceiptKey(Version version) {
  return absl::StrCat("tariff/1/receipt/", Number(version) % kReceipts);
}
std::string Receipt(Version version, uint64_t token) { return absl::StrCat(Digits(version), " ", token); }
// The least key above `key`, since a range leaves out its end.
std::string After(const std::string& key) { return key + '\0'; }

// A stored version ends with field 31 of `State`: its number and its checksum. A writer of release 0.1.0
// makes none, and passes on the one that it read, as an unknown field.
constexpr std::string_view kSealTag = "\xFA\x01\x1C";
constexpr size_t kSealSize = kSealTag.size() + 28;

std::string SealOf(std::string_view bytes, Version version) {
  return absl::StrCat(std::string(kSealTag), Digits(version), absl::Hex(Checksum(bytes), absl::kZeroPad8));
}

// Of a packed state, only the format and the version can be read.
absl::StatusOr<wire::State> Unseal(std::string_view bytes) {
  std::string_view seal = bytes.substr(bytes.size() - std::min(bytes.size(), kSealSize));
  if (!seal.starts_with(kSealTag) || !std::ranges::all_of(seal.substr(kSealTag.size()), absl::ascii_isxdigit))
    seal = {};
  bytes.remove_suffix(seal.size());
  wire::State state;
  if (state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    const std::string expected = SealOf(bytes, Version{state.version()});
    if (seal == expected || !seal.starts_with(expected.substr(0, kSealSize - 8))) return state;
  }
  return absl::DataLossError("a stored version is damaged");
}

etcd::RangeRequest Read(const std::string& key) {
  etcd::RangeRequest request;
  request.set_key(key);
  return request;
}

void Put(etcd::TxnRequest& txn, const std::string& key, const std::string& value) {
  etcd::PutRequest& put = *txn.add_success()->mutable_put();
  put.set_key(key);
  put.set_value(value);
}

}  // namespace

etcd::TxnRequest Logged(const etcd::RangeRequest& read) {
  etcd::TxnRequest txn;
  *txn.add_success()->mutable_range() = read;
  txn.add_success()->mutable_delete_range()->set_key(kAbsentKey);
  return txn;
}

absl::StatusOr<etcd::RangeResponse> RangeIn(const absl::StatusOr<etcd::TxnResponse>& response) {
  if (!response.ok()) return response.status();
  if (response->responses().empty()) return absl::UnknownError("the store's reply to a read is malformed");
  return response->responses(0).range();
}

etcd::RangeRequest ReadVersion() { return Read(kVersionKey); }

Version VersionIn(const etcd::RangeResponse& response) {
  uint64_t number = 0;
  if (response.kvs().empty() || !absl::SimpleAtoi(response.kvs(0).value().substr(0, 20), &number)) return {};
  return Version{number};
}

etcd::RangeRequest ReadState() { return Read(kStateKey); }

absl::StatusOr<SnapshotPtr> ParseStored(std::string_view value, const SnapshotPtr& earlier) {
  absl::StatusOr<wire::State> state = Unseal(value);
  if (!state.ok()) return state.status();
  if (state->format() != kPackedFormat) return Snapshot::Make(*std::move(state), earlier);
  return Snapshot::Unpack(value.substr(0, value.size() - kSealSize), earlier);
}

bool Stores(std::string_view value, const Snapshot& snapshot) {
  const auto is = [&](const std::string& bytes) {
    return value.size() == bytes.size() + kSealSize && value.starts_with(bytes);
  };
  return is(snapshot.packing().abridged() + snapshot.packing().cells()) || is(snapshot.Record());
}

absl::Status CheckNewest(const etcd::RangeResponse& version, const etcd::RangeResponse& state) {
  if (version.kvs().empty() && state.kvs().empty()) return absl::OkStatus();
  const absl::StatusOr<wire::State> newest = Unseal(state.kvs().empty() ? "" : state.kvs(0).value());
  if (newest.ok() && newest->version() != 0 && Version{newest->version()} == VersionIn(version))
    return absl::OkStatus();
  return absl::DataLossError("the newest version is damaged in this member's database");
}

absl::Status CheckHistory(const etcd::RangeResponse& response) {
  for (const etcd::KeyValue& entry : response.kvs()) {
    const absl::StatusOr<wire::State> state = Unseal(entry.value());
    if (state.ok() && entry.key() == HistoryKey(Version{state->version()})) continue;
    return absl::DataLossError("the history is damaged in this member's database");
  }
  return absl::OkStatus();
}

absl::StatusOr<SnapshotPtr> StateIn(const etcd::RangeResponse& response, const SnapshotPtr& earlier) {
  if (response.kvs().empty()) return SnapshotPtr();
  return ParseStored(response.kvs(0).value(), earlier);
}

etcd::RangeRequest ReadHistory(Version at_most, int limit) {
  etcd::RangeRequest request = Read(HistoryKey({}));
  request.set_range_end(After(HistoryKey(at_most)));
  request.set_order(etcd::RangeRequest::DESCEND);
  request.set_limit(std::clamp(limit, 1, kHistoryLength));
  return request;
}

absl::StatusOr<std::vector<SnapshotPtr>> HistoryIn(const etcd::RangeResponse& response) {
  std::vector<SnapshotPtr> history;
  for (const etcd::KeyValue& entry : response.kvs()) {
    absl::StatusOr<SnapshotPtr> snapshot =
        ParseStored(entry.value(), history.empty() ? nullptr : history.back());
    if (!snapshot.ok()) return snapshot.status();
    history.push_back(*std::move(snapshot));
  }
  return history;
}

etcd::RangeRequest ListHistory() {
  etcd::RangeRequest request = ReadHistory(kLast, kHistoryLength);
  request.set_limit(kHistoryLength + 1);
  request.set_keys_only(true);
  return request;
}

std::optional<etcd::DeleteRangeRequest> ExcessHistory(const etcd::RangeResponse& listed) {
  if (listed.kvs_size() <= kHistoryLength) return std::nullopt;
  etcd::DeleteRangeRequest request;
  request.set_key(HistoryKey({}));
  request.set_range_end(After(listed.kvs(kHistoryLength).key()));
  return request;
}

etcd::TxnRequest WriteVersion(Version expected, const Snapshot& next, uint64_t token) {
  etcd::TxnRequest txn;
  etcd::TxnRequest::Compare& compare = *txn.add_compare();
  compare.set_key(kVersionKey);
  if (expected == Version{}) {
    compare.set_times_written(0);
  } else {
    compare.set_target(etcd::TxnRequest::Compare::VALUE);
    compare.set_value(Digits(expected));
  }
  Put(txn, kVersionKey, Digits(next.version()));
  std::string sealed = next.Record();
  sealed += SealOf(sealed, next.version());
  Put(txn, kStateKey, sealed);
  Put(txn, ReceiptKey(next.version()), Receipt(next.version(), token));
  if (Version{next.state().change().version()} == next.version()) {
    Put(txn, HistoryKey(next.version()), sealed);
  }
  *txn.add_failure()->mutable_range() = ReadVersion();
  *txn.add_failure()->mutable_range() = Read(ReceiptKey(next.version()));
  return txn;
}

absl::Status OutcomeIn(const etcd::TxnResponse& response, Version expected, Version next, uint64_t token) {
  if (response.succeeded()) return absl::OkStatus();
  if (response.responses_size() != 2) return absl::UnknownError("the store's reply to a write is malformed");
  const Version stored = VersionIn(response.responses(0).range());
  const etcd::RangeResponse& receipt = response.responses(1).range();
  if (!receipt.kvs().empty() && receipt.kvs(0).value() == Receipt(next, token)) return absl::OkStatus();
  const std::string where =
      absl::StrCat("the store is at version ", Number(stored), ", not ", Number(expected));
  if (stored < expected) return absl::FailedPreconditionError(where);
  if (VersionIn(receipt) > next) return absl::UnknownError(where + ", and no longer knows who came first");
  return absl::AbortedError(where);
}

etcd::RangeRequest ListModels() {
  etcd::RangeRequest request = Read(ModelKey(0));
  request.set_range_end(After(ModelKey(Number(kLast))));
  request.set_order(etcd::RangeRequest::DESCEND);
  return request;
}

etcd::TxnRequest WriteModel(uint64_t number, const std::string& bytes) {
  etcd::TxnRequest txn;
  etcd::TxnRequest::Compare& compare = *txn.add_compare();
  compare.set_key(ModelKey(number));
  compare.set_times_written(0);
  Put(txn, ModelKey(number), bytes);
  etcd::DeleteRangeRequest& old = *txn.add_success()->mutable_delete_range();
  old.set_key(ModelKey(0));
  old.set_range_end(After(ModelKey(number - std::min(number, kKeptModels))));
  return txn;
}

}  // namespace tariff::store
