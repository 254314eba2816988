#include "tariff/node/server/stored_registry.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/join/secret.h"
#include "tariff/store/schema.h"

namespace tariff::server {
namespace {

using join::Registry;
namespace etcd = store::etcd;

// Its value is the registry, after the SHA-256 of that.
constexpr const char* kKey = "tariff/1/machines";
constexpr Duration kSilence = std::chrono::milliseconds(1500);
constexpr Duration kSilenceOfSync = std::chrono::milliseconds(500);
// Other servers' changes may come first this often.
constexpr int kMostTurns = 20;

// A damaged one counts as empty, and is written again. So does that of another fleet's backup.
Registry RegistryIn(const etcd::RangeResponse& read, const Registry& own) {
  Registry registry;
  const std::string value = read.kvs().empty() ? "" : read.kvs(0).value();
  const std::string bytes = value.substr(std::min(value.size(), join::Sha256("").size()));
  if (!value.starts_with(join::Sha256(bytes)) || !registry.ParseFromString(bytes)) registry.Clear();
  return join::AreOfOneFleet(registry, own) ? registry : Registry();
}

etcd::TxnRequest Swap(const etcd::RangeResponse& read, const std::string& bytes) {
  etcd::TxnRequest swap = store::WriteValue(kKey, join::Sha256(bytes) + bytes);
  etcd::TxnRequest::Compare& unchanged = *swap.add_compare();
  unchanged.set_key(kKey);
  unchanged.set_times_written(0);
  if (read.kvs().empty()) return swap;
  unchanged.set_target(etcd::TxnRequest::Compare::VALUE);
  unchanged.set_value(read.kvs(0).value());
  return swap;
}

int64_t RevisionIn(const etcd::RangeResponse& read) {
  return read.kvs().empty() ? 0 : read.kvs(0).revision();
}

}  // namespace

StoredRegistry::StoredRegistry(join::MachineFolder& folder)
    : folder_(folder), rpc_({.members = {}, .certs = folder.certs(), .bind = ""}) {}

// Aborted if another change came first.
absl::Status StoredRegistry::Attempt(const std::string& url, const Edit& edit, bool& sent) {
  etcd::RangeRequest request;
  request.set_key(kKey);
  const absl::StatusOr<etcd::RangeResponse> read = rpc_.Await(url, store::kRange, request, kSilence);
  if (!read.ok()) return absl::UnavailableError(read.status().message());
  const Registry stored = RegistryIn(*read, folder_.registry());
  // The folder heeds it even if it cannot be written, and a full disk must not hold up a revocation.
  folder_.Merge(stored).IgnoreError();
  revision_ = RevisionIn(*read);
  digest_ = join::DigestOf(stored);
  Registry next = folder_.registry();
  if (absl::Status edited = edit(next); !edited.ok()) return edited;
  next = join::Merged(next, {});
  if (join::DigestOf(next) != digest_) {
    const auto written = rpc_.Await(url, store::kTxn, Swap(*read, next.SerializeAsString()), kSilence);
    sent = sent || !written.ok();
    if (!written.ok()) return absl::UnavailableError(written.status().message());
    if (!written->succeeded()) return absl::AbortedError("other changes keep coming first");
  }
  absl::Status kept = folder_.Merge(next);
  if (kept.ok()) return kept;
  return {kept.code(),
          absl::StrCat("the change is stored, but this server cannot write its own copy: ", kept.message())};
}

absl::Status StoredRegistry::Change(const Edit& edit) {
  const std::vector<join::Machine> voters = join::Voters(folder_.registry());
  bool sent = false;
  absl::Status status;
  absl::Status edited;
  const auto noted = [&](Registry& registry) { return edited = edit(registry); };
  for (const std::string& member : join::AddressesOf(voters, join::Port::kStore)) {
    int turns = 0;
    do {
      status = Attempt(store::UrlOf(member, store::Port::kClient), noted, sent);
    } while (absl::IsAborted(status) && ++turns < kMostTurns);
    if (!edited.ok() || (!absl::IsUnavailable(status) && !absl::IsAborted(status))) return status;
  }
  return {sent ? absl::StatusCode::kUnknown : absl::StatusCode::kUnavailable,
          absl::StrCat(NoMajority(voters), ", so ", sent ? "the change may not be stored" : "nothing changed",
                       " (", status.message(), ")")};
}

void StoredRegistry::Sync(const std::string& member, const Edit& edit) {
  const std::string url = store::UrlOf(member, store::Port::kClient);
  etcd::RangeRequest request;
  request.set_key(kKey);
  request.set_keys_only(true);
  const absl::StatusOr<etcd::RangeResponse> read = rpc_.Await(url, store::kRange, request, kSilenceOfSync);
  if (!read.ok() || (RevisionIn(*read) == revision_ && join::DigestOf(folder_.registry()) == digest_)) return;
  bool sent = false;
  if (!Attempt(url, edit, sent).ok()) revision_ = -1;
}

absl::StatusOr<wire::Policy> StoredRegistry::ReadPolicy() {
  const std::vector<join::Machine> voters = join::Voters(folder_.registry());
  absl::Status failure;
  for (const std::string& member : join::AddressesOf(voters, join::Port::kStore)) {
    const auto read =
        rpc_.Await(store::UrlOf(member, store::Port::kClient), store::kRange, store::ReadState(), kSilence);
    const absl::StatusOr<SnapshotPtr> newest = read.ok() ? store::StateIn(*read) : read.status();
    if (newest.ok() && *newest) return (*newest)->policy();
    if (newest.ok()) return absl::UnavailableError("the fleet has no policy yet");
    failure = newest.status();
  }
  return absl::UnavailableError(
      absl::StrCat(NoMajority(voters), ", so nothing changed (", failure.message(), ")"));
}

std::string NoMajority(const std::vector<join::Machine>& voters) {
  const auto describe = [](std::string* text, const join::Machine& server) {
    absl::StrAppend(text, server.name(), " at ", server.address());
  };
  return absl::StrCat("no majority of the servers that vote is in service (",
                      absl::StrJoin(voters, ", ", describe), ")");
}

}  // namespace tariff::server
