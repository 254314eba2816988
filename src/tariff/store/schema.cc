#include "tariff/store/schema.h"

#include <algorithm>
#include <limits>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tariff/economy/product_salt.h"
#include "tariff/store/seal.h"
#include "tariff/wire/learning.pb.h"

namespace tariff::store {
namespace {

constexpr const char* kAbsentKey = "tariff/1/absent";
// Sorts between the state's key and the version's, so that one read has all three.
constexpr const char* kUnbrokenKey = "tariff/1/unbroken";
constexpr std::string_view kTombstone = "moved at ";
constexpr std::string_view kProductPrefix = "tariff/1/product/";
// A write's last copy is answered within seconds, long before this many more versions are made.
constexpr uint64_t kReceipts = 1024;
// A sealed model also begins with an unknown field, so that one whose whole seal is lost does not pass for an
// earlier release's.
constexpr std::string_view kModelMark = "\xF0\x01\x01";
// The tag of `State.mark`, which sorts after that of any state's first field. etcd compares only whole
// values, but in order, and so it can test how one begins. Earlier releases read the field twice, or ignore
// it.
constexpr std::string_view kMarkTag = "\x81\x0A";
constexpr size_t kFrontSize = kMarkTag.size() + sizeof(uint64_t);
constexpr Version kLast{std::numeric_limits<uint64_t>::max()};

using Compare = etcd::TxnRequest::Compare;

// Empty for 0.
std::string Front(uint64_t mark) {
  wire::State front;
  front.set_mark(mark);
  return front.SerializeAsString();
}
std::string_view WithoutFront(std::string_view value) {
  return value.substr(MarkInFront(value) != 0 ? kFrontSize : 0);
}

std::string ModelPrefix(const std::string& product) {
  return product == kDefaultProduct ? "tariff/1/model/" : std::string(kProductPrefix) + product + "/model/";
}
// So that a model whose key is damaged does not pass for another product's.
uint64_t SealNumber(const ModelName& name) { return name.number + SaltOf(IdOfProduct(name.product)); }
std::string ReceiptKey(Version version) {
  return absl::StrCat("tariff/1/receipt/", Number(version) % kReceipts);
}
std::string Receipt(Version version, uint64_t token) {
  return absl::StrCat(Digits(Number(version)), " ", token);
}
// The least key above `key`, since a range leaves out its end.
std::string After(const std::string& key) { return key + '\0'; }

absl::Status Damaged(const std::string& what) {
  return absl::DataLossError(what + " is damaged in a member's database; see `tariff store status`");
}

// An earlier release passes on seals unchanged, so any other bytes there are what is left of a damaged one.
bool HasStraySeal(const wire::State& state) {
  const auto& unknown = wire::State::GetReflection()->GetUnknownFields(state);
  for (int index = 0; index < unknown.field_count(); ++index) {
    const auto& field = unknown.field(index);
    if (field.number() == kSealField &&
        field.type() == google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED &&
        !std::ranges::all_of(field.length_delimited(), absl::ascii_isxdigit)) {
      return true;
    }
  }
  return false;
}

// Of a packed state, only the format and the version can be read.
absl::StatusOr<wire::State> Unseal(std::string_view value) {
  const bool sealed = IsSealed(value);
  const std::string_view bytes = sealed ? Unsealed(value) : value;
  wire::State state;
  if (state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) && state.version() != 0) {
    const Seal seal = SealOn(value, state.version());
    if (seal == Seal::kIntact ||
        (seal == Seal::kAbsent && state.format() != kPackedFormat && !HasStraySeal(state)))
      return state;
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

void Require(etcd::TxnRequest& txn, const char* key, Compare::Result result, const std::string& value) {
  Compare& compare = *txn.add_compare();
  compare.set_key(key);
  compare.set_target(Compare::VALUE);
  compare.set_result(result);
  compare.set_value(value);
}

}  // namespace

std::string HistoryKey(Version version) { return kHistoryPrefix + Digits(Number(version)); }

std::string StoredValue(const Snapshot& version) {
  return Sealed(Front(version.state().mark()) + version.Record(), Number(version.version()));
}

uint64_t MarkInFront(std::string_view value) {
  wire::State front;
  const bool has =
      value.starts_with(kMarkTag) && front.ParseFromString(std::string(value.substr(0, kFrontSize)));
  return has ? front.mark() : 0;
}

std::optional<uint64_t> NumberIn(std::string_view key, std::string_view prefix) {
  if (!key.starts_with(prefix)) return std::nullopt;
  const std::string digits(key.substr(prefix.size()));
  uint64_t number = 0;
  return absl::SimpleAtoi(digits, &number) && Digits(number) == digits ? std::optional(number) : std::nullopt;
}

std::string ModelKey(const ModelName& name) { return ModelPrefix(name.product) + Digits(name.number); }

std::optional<ModelName> ModelAt(std::string_view key) {
  const size_t start = kProductPrefix.size();
  std::string product(key.starts_with(kProductPrefix) ? key.substr(start, key.find('/', start) - start)
                                                      : kDefaultProduct);
  const std::optional<uint64_t> number = NumberIn(key, ModelPrefix(product));
  return number ? std::optional(ModelName{std::move(product), *number}) : std::nullopt;
}

etcd::TxnRequest Logged(const etcd::RangeRequest& read) {
  etcd::TxnRequest txn;
  *txn.add_success()->mutable_range() = read;
  txn.add_success()->mutable_delete_range()->set_key(kAbsentKey);
  return txn;
}

absl::StatusOr<etcd::RangeResponse> RangeIn(const absl::StatusOr<etcd::TxnResponse>& response) {
  if (!response.ok()) return response.status();
  if (response->responses().empty()) return absl::UnknownError("the store's reply to a read is malformed");
  // Only the outer header names the cluster.
  etcd::RangeResponse range = response->responses(0).range();
  range.mutable_header()->set_cluster_id(response->header().cluster_id());
  return range;
}

etcd::RangeRequest ReadVersion() { return Read(kVersionKey); }

Version VersionIn(const etcd::RangeResponse& response) {
  uint64_t number = 0;
  if (response.kvs().empty() || !absl::SimpleAtoi(response.kvs(0).value().substr(0, 20), &number)) return {};
  return Version{number};
}

etcd::RangeRequest ReadState() {
  etcd::RangeRequest request = Read(kStateKey);
  request.set_range_end(After(kVersionKey));
  return request;
}

absl::StatusOr<SnapshotPtr> ParseStored(std::string_view value, const SnapshotPtr& earlier) {
  absl::StatusOr<wire::State> state = Unseal(value);
  if (!state.ok()) return state.status();
  if (state->format() != kPackedFormat) return Snapshot::Make(*std::move(state), earlier);
  return Snapshot::Unpack(WithoutFront(Unsealed(value)), earlier);
}

bool Stores(std::string_view value, const Snapshot& snapshot) {
  value = WithoutFront(value);
  const auto is = [&](const std::string& bytes) {
    return value.starts_with(bytes) && Unsealed(value).size() == bytes.size();
  };
  return is(snapshot.packing().abridged() + snapshot.packing().tables()) || is(snapshot.Record());
}

absl::StatusOr<wire::State> OutlineOf(std::string_view value) {
  absl::StatusOr<wire::State> state = Unseal(value);
  return state.ok() && state->format() == kPackedFormat ? Packing::OutlineIn(Unsealed(value)) : state;
}

bool IsVersion(std::string_view value, std::string_view number) {
  const std::optional<uint64_t> version = NumberIn(number, "");
  const Seal seal = version ? SealOn(value, *version) : Seal::kBroken;
  if (seal != Seal::kAbsent) return seal == Seal::kIntact;
  const absl::StatusOr<wire::State> state = Unseal(value);
  return state.ok() && state->version() == version;
}

absl::Status CheckNewest(const etcd::RangeResponse& response) {
  const auto& found = response.kvs();
  if (found.empty() || IsVersion(found.begin()->value(), found.rbegin()->value())) return absl::OkStatus();
  return Damaged("the newest version");
}

absl::StatusOr<SnapshotPtr> StateIn(const etcd::RangeResponse& response, const SnapshotPtr& earlier) {
  if (response.kvs().empty()) return SnapshotPtr();
  return ParseStored(response.kvs(0).value(), earlier);
}

Store::Generation GenerationIn(const etcd::RangeResponse& response) {
  const uint64_t cluster = response.header().cluster_id();
  const auto mark = std::ranges::find(response.kvs(), std::string(kUnbrokenKey), &etcd::KeyValue::key);
  if (mark == response.kvs().end()) return {cluster, false};
  return {cluster, mark->value() == Digits(cluster),
          Version{NumberIn(mark->value(), kTombstone).value_or(0)}};
}

etcd::TxnRequest WriteMoved(Version moved_at) {
  etcd::TxnRequest txn = WriteValue(kUnbrokenKey, std::string(kTombstone) + Digits(Number(moved_at)));
  Require(txn, kVersionKey, Compare::GREATER, Digits(0));
  return txn;
}

etcd::TxnRequest WriteComplete(uint64_t generation, std::optional<uint64_t> before) {
  etcd::TxnRequest txn = WriteValue(kUnbrokenKey, Digits(generation));
  // In an empty store, readers would take it for the state.
  Require(txn, kVersionKey, Compare::GREATER, Digits(0));
  if (before) Require(txn, kUnbrokenKey, Compare::EQUAL, Digits(*before));
  return txn;
}

etcd::RangeRequest ReadHistory(Version oldest, Version newest) {
  etcd::RangeRequest request = Read(HistoryKey(oldest));
  request.set_range_end(After(HistoryKey(newest)));
  request.set_order(etcd::RangeRequest::DESCEND);
  return request;
}

absl::Status CheckHistory(const etcd::RangeResponse& response) {
  for (const etcd::KeyValue& entry : response.kvs()) {
    if (!IsVersion(entry.value(), Digits(NumberIn(entry.key(), kHistoryPrefix).value_or(0))))
      return Damaged("the history");
  }
  return absl::OkStatus();
}

etcd::RangeRequest ListHistory(Version at_most, int limit) {
  etcd::RangeRequest request = ReadHistory({}, at_most);
  request.set_limit(limit);
  request.set_keys_only(true);
  return request;
}

absl::Status CheckHistoryKeys(const etcd::RangeResponse& response) {
  const auto fits = [](const etcd::KeyValue& entry) {
    return NumberIn(entry.key(), kHistoryPrefix).has_value();
  };
  return std::ranges::all_of(response.kvs(), fits) ? absl::OkStatus() : Damaged("the history");
}

etcd::DeleteRangeRequest ForgetHistory(Version up_to) {
  etcd::DeleteRangeRequest request;
  request.set_key(HistoryKey({}));
  request.set_range_end(After(HistoryKey(up_to)));
  return request;
}

etcd::TxnRequest WriteVersion(VersionId expected, const Snapshot& next, uint64_t token) {
  etcd::TxnRequest txn;
  if (expected.number == Version{}) {
    Compare& compare = *txn.add_compare();
    compare.set_key(kVersionKey);
    compare.set_times_written(0);
  } else {
    Require(txn, kVersionKey, Compare::EQUAL, Digits(Number(expected.number)));
    const std::string front = Front(expected.mark);
    if (!front.empty()) Require(txn, kStateKey, Compare::GREATER, front);
    Require(txn, kStateKey, Compare::LESS, front.empty() ? std::string(kMarkTag) : front + '\xFF');
  }
  Put(txn, kVersionKey, Digits(Number(next.version())));
  const std::string sealed = StoredValue(next);
  Put(txn, kStateKey, sealed);
  Put(txn, ReceiptKey(next.version()), Receipt(next.version(), token));
  if (Version{next.state().change().version()} == next.version()) {
    Put(txn, HistoryKey(next.version()), sealed);
  }
  *txn.add_failure()->mutable_range() = ReadVersion();
  *txn.add_failure()->mutable_range() = Read(ReceiptKey(next.version()));
  *txn.add_failure()->mutable_range() = ReadState();
  return txn;
}

bool LacksMarkInFront(const etcd::TxnResponse& response, VersionId expected) {
  if (expected.mark == 0 || response.succeeded() || response.responses().empty()) return false;
  const auto& found = response.responses().rbegin()->range().kvs();
  if (found.empty() || MarkInFront(found[0].value()) != 0) return false;
  const absl::StatusOr<wire::State> stored = OutlineOf(found[0].value());
  return stored.ok() && VersionId{Version{stored->version()}, stored->mark()} == expected;
}

bool WouldSucceed(const etcd::TxnRequest& write, const std::map<std::string, std::string>& values) {
  return std::ranges::all_of(write.compare(), [&](const Compare& compare) {
    const auto found = values.find(compare.key());
    if (found == values.end() || found->second.empty()) return compare.target() != Compare::VALUE;
    const int order = found->second.compare(compare.value());
    return compare.result() == (order == 0 ? Compare::EQUAL : order > 0 ? Compare::GREATER : Compare::LESS);
  });
}

// A member whose number is damaged fails a write that the others make.
absl::Status CheckOutcome(const etcd::TxnResponse& response) {
  if (response.succeeded() || response.responses().empty()) return absl::OkStatus();
  return CheckNewest(response.responses().rbegin()->range());
}

absl::Status OutcomeIn(const etcd::TxnResponse& response, Version expected, Version next, uint64_t token) {
  if (response.succeeded()) return absl::OkStatus();
  if (response.responses_size() != 3) return absl::UnknownError("the store's reply to a write is malformed");
  const Version stored = VersionIn(response.responses(0).range());
  const etcd::RangeResponse& receipt = response.responses(1).range();
  if (!receipt.kvs().empty() && receipt.kvs(0).value() == Receipt(next, token)) return absl::OkStatus();
  if (stored == expected)
    return absl::FailedPreconditionError(absl::StrCat("the store has another version ", Number(stored)));
  const std::string where =
      absl::StrCat("the store is at version ", Number(stored), ", not ", Number(expected));
  if (stored < expected) return absl::FailedPreconditionError(where);
  if (VersionIn(receipt) > next) return absl::UnknownError(where + ", and no longer knows who came first");
  return absl::AbortedError(where);
}

etcd::RangeRequest ListModels(const std::string& product) {
  etcd::RangeRequest request = Read(ModelKey({product, 0}));
  request.set_range_end(After(ModelKey({product, Number(kLast)})));
  request.set_order(etcd::RangeRequest::DESCEND);
  return request;
}

bool IsModel(std::string_view value, const ModelName& name) {
  const Seal seal = SealOn(value, SealNumber(name));
  if (seal != Seal::kAbsent) return seal == Seal::kIntact;
  // One of release 0.2.0 has no seal, but begins with its number.
  wire::Model head;
  head.set_number(name.number);
  return name.product == kDefaultProduct && name.number != 0 && value.starts_with(head.SerializeAsString());
}

absl::Status CheckModels(const etcd::RangeResponse& response) {
  for (const etcd::KeyValue& entry : response.kvs()) {
    const std::optional<ModelName> name = ModelAt(entry.key());
    if (!name || !IsModel(entry.value(), *name)) return Damaged("a model");
  }
  return absl::OkStatus();
}

std::vector<std::string> ModelsIn(const etcd::RangeResponse& response) {
  std::vector<std::string> models;
  for (const etcd::KeyValue& entry : response.kvs()) {
    const std::string_view value = entry.value();
    models.emplace_back(value.starts_with(kModelMark) ? Unsealed(value).substr(kModelMark.size()) : value);
  }
  return models;
}

etcd::TxnRequest WriteValue(const std::string& key, const std::string& value) {
  etcd::TxnRequest txn;
  Put(txn, key, value);
  return txn;
}

etcd::TxnRequest ListArchivedKeys() {
  etcd::TxnRequest txn;
  *txn.add_success()->mutable_range() = Read(kStateKey);
  // The history's keys sort first, then the models', and then the other products'.
  etcd::RangeRequest& keys = *txn.add_success()->mutable_range() = Read(kHistoryPrefix);
  keys.set_range_end(std::string(kProductPrefix) + '\xFF');
  keys.set_keys_only(true);
  return txn;
}

etcd::TxnRequest WriteIfAbsent(const std::string& key, const std::string& value, Version at_least) {
  etcd::TxnRequest txn = WriteValue(key, value);
  Compare& absent = *txn.add_compare();
  absent.set_key(key);
  absent.set_times_written(0);
  Require(txn, kVersionKey, Compare::GREATER, Digits(Number(at_least) - 1));
  return txn;
}

etcd::TxnRequest WriteModel(const ModelName& name, const std::string& bytes, uint64_t oldest_kept) {
  etcd::TxnRequest txn;
  Compare& compare = *txn.add_compare();
  compare.set_key(ModelKey(name));
  compare.set_times_written(0);
  Put(txn, ModelKey(name), Sealed(std::string(kModelMark) + bytes, SealNumber(name)));
  etcd::DeleteRangeRequest& old = *txn.add_success()->mutable_delete_range();
  old.set_key(ModelKey({name.product, 0}));
  old.set_range_end(ModelKey({name.product, std::max<uint64_t>(oldest_kept, 1)}));
  return txn;
}

}  // namespace tariff::store
