#include "tariff/store/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "tariff/net/loop.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 10s;
constexpr Duration kAfterFailure = 1s;
constexpr Duration kSilence = 3s;
// A change that is dropped here is fetched from the store.
constexpr size_t kMostWaiting = 16;

// The version of the last entry that follows a refill or a restore, or is the first. 0 without a history.
uint64_t LastBreak(const std::set<std::string>& keys) {
  uint64_t last = 0;
  uint64_t before = 0;
  for (const std::string& key : keys) {
    const std::optional<uint64_t> version = NumberIn(key, kHistoryPrefix);
    if (version && (last == 0 || *version >= before + kLostVersions)) last = *version;
    before = version.value_or(before);
  }
  return last;
}

}  // namespace

Archive::Archive(LastVersion disk, const StoreAccess& access, std::function<void()> on_models)
    : disk_(std::move(disk)),
      members_(access.members),
      prefix_(access.prefix),
      on_models_(std::move(on_models)),
      rpc_(access),
      thread_([this] { Run(); }) {}

Archive::~Archive() {
  stopping_ = true;
  rpc_.Wake();
}

void Archive::OnVersion(const SnapshotPtr& version) {
  const std::lock_guard lock(mutex_);
  const bool is_change = Version{version->state().change().version()} == version->version();
  const bool leaps = !newest_ || Number(version->version()) >= Number(newest_->version()) + kLostVersions;
  newest_ = version;
  if (is_change && changes_.size() < kMostWaiting) changes_.push_back(version);
  if (leaps) sync_at_ = kLongAgo;
  if (is_change || leaps) rpc_.Wake();
}

SnapshotPtr Archive::KeepChanges() {
  std::unique_lock lock(mutex_);
  SnapshotPtr newest = newest_;
  const std::deque<SnapshotPtr> changes = std::exchange(changes_, {});
  lock.unlock();
  if (newest && !folder_) folder_.emplace(disk_.ArchiveOf(newest->state().fleet())).ForgetDamaged();
  for (const SnapshotPtr& change : changes) folder_->Put(HistoryKey(change->version()), StoredValue(*change));
  return newest;
}

void Archive::Run() {
  while (!stopping_) {
    const bool due = Now() >= sync_at_.load();
    if (due) sync_at_ = Now() + kPeriod;
    if (const SnapshotPtr known = KeepChanges(); known && due && !Sync(*known).ok())
      sync_at_ = Now() + kAfterFailure;
    rpc_.Poll(kAfterFailure);
  }
  KeepChanges();
}

template <class Request, class Response>
absl::StatusOr<Response> Archive::Ask(Method<Request, Response> method, Request request) {
  prefix_.Add(request);
  const auto answer = std::make_shared<std::optional<absl::StatusOr<Response>>>();
  rpc_.Start(
      UrlOf(members_[member_], Port::kClient), method, request, kSilence,
      [answer](absl::StatusOr<Response> response) { *answer = std::move(response); },
      /*require_leader=*/true);
  while (!*answer && !stopping_) {
    rpc_.Poll(kSilence);
    KeepChanges();
  }
  absl::StatusOr<Response> response = std::move(*answer).value_or(absl::CancelledError(""));
  if (response.ok()) prefix_.Remove(*response);
  if (!response.ok()) member_ = (member_ + 1) % members_.size();
  return response;
}

absl::Status Archive::Sync(const Snapshot& known) {
  const absl::StatusOr<etcd::TxnResponse> listing = Ask(kTxn, ListArchivedKeys());
  if (!listing.ok()) return listing.status();
  Keys stored;
  wire::State newest;
  for (const etcd::TxnResponse::Op& op : listing->responses()) {
    for (const etcd::KeyValue& entry : op.range().kvs()) {
      if (entry.key() == kStateKey) newest = OutlineOf(entry.value()).value_or(wire::State());
      if (NumberIn(entry.key(), kHistoryPrefix) || ModelAt(entry.key())) stored.insert(entry.key());
    }
  }
  if (newest.fleet() != known.state().fleet() || Version{newest.version()} < known.version() ||
      !Replaces(newest, TipOf(known.state())) || IsBareRestore(newest))
    return absl::UnavailableError("the store is behind");

  // Only a break can have given a key to another value. As the history is trimmed, its first entry moves on.
  const uint64_t last_break = LastBreak(stored);
  const absl::StatusOr<bool> settles = last_break > folder_->settled() ? PutBack(last_break, stored) : false;
  if (!settles.ok()) return settles.status();
  for (const auto& [key, size] : std::map(folder_->keys())) {
    if (!stored.contains(key) && NumberIn(key, kHistoryPrefix).value_or(0) <= newest.version())
      folder_->Erase(key);
  }
  absl::Status fetched = Fetch(stored, /*again=*/*settles);
  if (fetched.ok() && last_break > folder_->settled()) folder_->Settle(last_break);
  return fetched;
}

absl::StatusOr<std::string> Archive::ValueOf(const std::string& key) {
  etcd::RangeRequest request;
  request.set_key(key);
  const absl::StatusOr<etcd::RangeResponse> found = Ask(kRange, request);
  if (!found.ok()) return found.status();
  return found->kvs().empty() ? absl::StatusOr<std::string>(absl::NotFoundError(key)) : found->kvs(0).value();
}

absl::Status Archive::Fetch(const Keys& stored, bool again) {
  std::erase_if(left_out_, [&](const std::string& key) { return !stored.contains(key); });
  for (const std::string& key : std::views::reverse(stored)) {
    if (!again && (folder_->keys().contains(key) || left_out_.contains(key))) continue;
    const absl::StatusOr<std::string> value = ValueOf(key);
    if (!value.ok()) return value.status();
    if (!folder_->Put(key, *value)) left_out_.insert(key);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> Archive::PutBack(uint64_t version, Keys& stored) {
  const absl::StatusOr<std::string> bytes = ValueOf(HistoryKey(Version{version}));
  const absl::StatusOr<wire::State> entry = bytes.ok() ? OutlineOf(*bytes) : bytes.status();
  if (!entry.ok()) return entry.status();
  if (entry->change().previous_version() != 0 || version < kLostVersions) return false;
  // A backup brings its own history, and gives up what came later.
  if (entry->change().author() == kStoreAuthor && !entry->lineage().recovery()) return true;
  int count = 0;
  const std::map<std::string, size_t> kept = folder_->keys();
  for (const auto& [key, size] : std::views::reverse(kept)) {
    const std::optional<uint64_t> number = NumberIn(key, kHistoryPrefix);
    const std::optional<std::string> value =
        stored.contains(key) || number >= version ? std::nullopt : folder_->Get(key);
    if (!value || (number && SurelyLacksChange(*entry, TipOf(OutlineOf(*value).value_or(wire::State())))))
      continue;
    const absl::StatusOr<etcd::TxnResponse> put = Ask(kTxn, WriteIfAbsent(key, *value, Version{version}));
    if (!put.ok()) return put.status();
    stored.insert(key);
    count += put->succeeded() ? 1 : 0;
  }
  if (count > 0) spdlog::info("gave the store back {} entries of its history and models", count);
  on_models_();
  return true;
}

}  // namespace tariff::store
