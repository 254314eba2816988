#include "tariff/store/guard/seed.h"

#include <spdlog/spdlog.h>
#include "absl/random/random.h"
#include "absl/strings/str_cat.h"
#include "absl/time/clock.h"
#include "tariff/disk/files.h"
#include "tariff/net/loop.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"
#include "tariff/store/guard/child.h"
#include "tariff/store/guard/etcd_command.h"
#include "tariff/store/guard/upkeep.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kSlowStep = 60s;
constexpr const char* kSnapshotFile = "snapshot";

absl::Status Unpack(const std::string& snapshot, const Command& restore, int lock) {
  if (absl::Status saved = WriteFile(fs::path(kScratch) / kSnapshotFile, snapshot); !saved.ok()) return saved;
  const auto tool = Child::Start(restore, lock, kScratch, Child::kQuiet);
  return tool.ok() ? (*tool)->Wait() : tool.status();
}

absl::Status CopyLog(const Copy& copy) {
  const fs::path data = fs::path(kScratch) / kPrivateData;
  std::error_code error;
  fs::create_directories(data / "member/wal", error);
  if (!error) fs::copy(copy.data() / "member/snap", data / "member/snap", error);
  if (error) return absl::UnavailableError("cannot copy " + copy.data().string() + ": " + error.message());
  return CopyAsCommitted(copy.data(), data);
}

bool ReplaysLog(const SeedSource& source) {
  return source.copy && source.copy->damage == wire::GuardReport::INTACT;
}

absl::Status Prepare(const GuardOptions& options, const SeedSource& source, int lock) {
  if (absl::Status reset = ResetScratch(); !reset.ok()) return reset;
  if (ReplaysLog(source)) return CopyLog(*source.copy);
  Command restore = RestorePrivate(options, kSnapshotFile);
  if (!source.copy) return source.backup.empty() ? absl::OkStatus() : Unpack(source.backup, restore, lock);
  // The database has what a damaged log held, but for its last moment. It has no checksum of the whole.
  const absl::StatusOr<std::string> database = ReadFile(source.copy->database());
  restore.emplace_back("--skip-hash-check");
  return database.ok() ? Unpack(*database, restore, lock) : database.status();
}

std::string PrivateUrl() { return absl::StrCat("unix:", kScratch, "/", kPrivateSocket); }

absl::StatusOr<etcd::RangeResponse> AwaitState(Rpc& rpc, Child& etcd) {
  const Time limit = Now() + kSlowStep;
  while (etcd.IsRunning()) {
    absl::StatusOr<etcd::RangeResponse> state = rpc.Await(PrivateUrl(), kRange, ReadState());
    if (state.ok() || Now() > limit) return state;
    rpc.Poll(10ms);
  }
  absl::Status ended = etcd.Wait();
  ended.Update(absl::AbortedError("etcd ended"));
  return ended;
}

// The clock in microseconds is as a rule above every version, also those that followed an earlier restore of
// the same backup. If it is not, coordinators give the restore a higher number as they take it up.
absl::Status Supersede(Rpc& rpc, const std::string& stored, const SeedSource& source) {
  const absl::StatusOr<SnapshotPtr> parsed = ParseStored(stored);
  if (!parsed.ok()) return parsed.status();
  const Snapshot& last = **parsed;
  const absl::Time now = absl::Now();
  const Version version{1 + std::max({Number(last.version()), Number(*source.above),
                                      static_cast<uint64_t>(absl::ToUnixMicros(now))})};
  wire::State state = RestoredState(last.state(), version);
  EnterInHistory(state, kStoreAuthor,
                 absl::StrCat(source.copy ? "recovered" : "restored", " from version ",
                              Number(last.version()), "; later changes may be lost"));
  state.mutable_change()->set_unix_ms(absl::ToUnixMillis(now));
  const bool awaits_take_up = IsBareRestore(last.state()) && !last.state().lineage().recovery();
  const bool recovery = source.copy && !awaits_take_up;
  // Its new entry takes the place of the one that may hold an earlier release's restore.
  if (recovery) CarryLineage(last.state(), state);
  state.mutable_lineage()->set_recovery(recovery);
  state.set_mark(absl::Uniform<uint64_t>(absl::BitGen()));
  const absl::StatusOr<SnapshotPtr> next = Snapshot::Make(std::move(state));
  if (!next.ok()) return next.status();
  const auto response =
      rpc.Await(PrivateUrl(), kTxn, WriteVersion({last.version(), MarkInFront(stored)}, **next, 0));
  return response.ok() ? OutcomeIn(*response, last.version(), version, 0) : response.status();
}

absl::StatusOr<std::unique_ptr<Child>> Launch(const GuardOptions& options, Rpc& rpc, const SeedSource& source,
                                              int lock) {
  if (absl::Status prepared = Prepare(options, source, lock); !prepared.ok()) return prepared;
  auto etcd = Child::Start(RunPrivate(ReplaysLog(source)), lock, kScratch);
  const absl::Status serves = etcd.ok() ? AwaitState(rpc, **etcd).status() : etcd.status();
  return serves.ok() ? std::move(etcd) : serves;
}

// The key of each product's newest model.
std::map<std::string, std::string> NewestModels(const Keyspace& keys) {
  std::map<std::string, std::string> newest;
  for (const auto& [key, value] : keys.values) {
    if (const std::optional<ModelName> model = ModelAt(key)) newest[model->product] = key;
  }
  return newest;
}

// The writes to make again on the copy's database, if the private etcd's replay has passed over a version or
// a model. It skips the log up to an index in the database, which no checksum covers.
absl::StatusOr<std::vector<etcd::TxnRequest>> WritesToRepeat(Rpc& rpc, const Copy& copy) {
  if (copy.holdings.harm() != Holdings::NONE) return std::vector<etcd::TxnRequest>();
  const absl::StatusOr<std::string> database = ReadFile(copy.database());
  if (!database.ok()) return database.status();
  Keyspace before = ReadKeyspace(*database);
  std::vector<etcd::TxnRequest> writes;
  std::map<std::string, std::string> due = {{kVersionKey, before.values[kVersionKey]},
                                            {kStateKey, before.values[kStateKey]}};
  // Each write of a model drops old ones, so only the newest is sure to be there.
  std::map<std::string, std::string> models = NewestModels(before);
  for (etcd::TxnRequest& write : WritesAfter(copy.data(), before.values[kStateKey])) {
    if (write.compare().empty()) continue;
    const etcd::TxnRequest::Compare& compare = write.compare(0);
    if (compare.key() == kVersionKey && WouldSucceed(write, due)) {
      for (const etcd::TxnRequest::Op& op : write.success()) due[op.put().key()] = op.put().value();
    } else if (const auto model = ModelAt(compare.key()); model && compare.key() > models[model->product]) {
      due.erase(std::exchange(models[model->product], compare.key()));
      due[compare.key()] = write.success(0).put().value();
    } else {
      continue;
    }
    writes.push_back(std::move(write));
  }
  const absl::StatusOr<std::string> replayed = FetchDatabase(rpc, PrivateUrl());
  if (!replayed.ok()) return replayed.status();
  Keyspace after = ReadKeyspace(*replayed);
  // A snapshot from the leader may have taken it further.
  const bool further = after.values[kVersionKey] > due[kVersionKey] ||
                       std::ranges::any_of(NewestModels(after),
                                           [&](const auto& one) { return one.second > models[one.first]; });
  const auto is_there = [&](const auto& put) { return after.values[put.first] == put.second; };
  if (further || std::ranges::all_of(due, is_there)) writes.clear();
  return writes;
}

absl::StatusOr<std::unique_ptr<Child>> Open(const GuardOptions& options, Rpc& rpc, const SeedSource& source,
                                            int lock) {
  auto etcd = Launch(options, rpc, source, lock);
  if (!etcd.ok() || !ReplaysLog(source)) return etcd;
  const auto writes = WritesToRepeat(rpc, *source.copy);
  if (!writes.ok()) return writes.status();
  if (writes->empty()) return etcd;
  spdlog::warn("etcd passed over writes in its log; making them again");
  etcd->reset();
  SeedSource without_log = source;
  without_log.copy->damage = wire::GuardReport::HOLE;
  etcd = Launch(options, rpc, without_log, lock);
  if (!etcd.ok()) return etcd;
  if (absl::Status cleared = ClearSpaceAlarms(rpc, PrivateUrl()); !cleared.ok()) return cleared;
  for (const etcd::TxnRequest& write : *writes) {
    const absl::Status made = rpc.Await(PrivateUrl(), kTxn, write, kSlowStep).status();
    if (!made.ok()) return made;
  }
  return etcd;
}

// An operator who accepts a loss would rather have what can be read than no store.
absl::StatusOr<std::unique_ptr<Child>> OpenWhatIsSound(const GuardOptions& options, Rpc& rpc,
                                                       const SeedSource& source, int lock) {
  auto etcd = Open(options, rpc, source, lock);
  const absl::StatusOr<std::string> replayed = etcd.ok() ? FetchDatabase(rpc, PrivateUrl()) : etcd.status();
  Keyspace keys = ReadKeyspace(replayed.value_or(""));
  const Holdings found = TakeStock(keys);
  const bool sound = !source.copy || source.copy->holdings.harm() == Holdings::NONE;
  if (found.harm() == Holdings::NONE && sound) return etcd;
  // A fault that is not the source's, such as a full disk, must not cost the end of its log. If etcd gives up
  // on the copy's other files, the database is all there is.
  if (!replayed.ok() && !absl::IsAborted(replayed.status()) && sound &&
      (source.copy || TakeStock(ReadKeyspace(source.backup)).harm() == Holdings::NONE))
    return replayed.status();
  if (!source.copy || found.version() < source.copy->holdings.version())
    keys = ReadKeyspace(source.copy ? ReadFile(source.copy->database()).value_or("") : source.backup);
  const std::map<std::string, std::string> values = Salvage(keys);
  if (!values.contains(kStateKey))
    return absl::DataLossError("no version can be read in this member's database; move its folder away");
  spdlog::warn("leaving out what is damaged");
  if (etcd.ok()) etcd->reset();
  etcd = Open(options, rpc, {}, lock);
  if (!etcd.ok()) return etcd;
  for (const auto& [key, value] : values) {
    const absl::Status put = rpc.Await(PrivateUrl(), kTxn, WriteValue(key, value), kSlowStep).status();
    if (!put.ok()) return put;
  }
  return etcd;
}

// Whatever our own reading of the file has missed, this etcd can read all of it.
absl::Status CheckReadable(Rpc& rpc, const Keyspace& keys) {
  for (const auto& [key, value] : keys.values) {
    etcd::RangeRequest request;
    request.set_key(key);
    request.set_serializable(true);
    request.set_keys_only(true);
    const absl::StatusOr<etcd::RangeResponse> found = rpc.Await(PrivateUrl(), kRange, request, kSlowStep);
    if (!found.ok()) return found.status();
    if (found->kvs_size() != 1) return absl::DataLossError("this member's database is damaged");
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::string> MakeSeed(const GuardOptions& options, Rpc& rpc, const SeedSource& source,
                                     int lock) {
  const auto etcd = (source.above ? OpenWhatIsSound : Open)(options, rpc, source, lock);
  const absl::StatusOr<etcd::RangeResponse> state = etcd.ok() ? AwaitState(rpc, **etcd) : etcd.status();
  if (!state.ok()) return state.status();
  if (source.keeps) {
    const wire::State newest =
        state->kvs().empty() ? wire::State() : OutlineOf(state->kvs(0).value()).value_or(wire::State());
    if (newest.version() < source.keeps->version() || !AccountsFor(newest, *source.keeps)) {
      return absl::OutOfRangeError(
          absl::StrCat("this member lacks the coordinators' version ", source.keeps->version()));
    }
  }
  const std::string url = PrivateUrl();
  absl::Status status = ClearSpaceAlarms(rpc, url);
  status.Update(Compact(rpc, url, state->header().revision(), kSlowStep));
  status.Update(rpc.Await(url, kDefragment, {}, kSlowStep).status());
  if (source.above && !state->kvs().empty()) status.Update(Supersede(rpc, state->kvs(0).value(), source));
  absl::StatusOr<std::string> seed = status.ok() ? FetchDatabase(rpc, url) : status;
  if (!seed.ok()) return seed;
  const Keyspace keys = ReadKeyspace(*seed);
  const Holdings holdings = TakeStock(keys);
  if (holdings.harm() != Holdings::NONE) return absl::DataLossError("this member's database is damaged");
  if (absl::Status readable = CheckReadable(rpc, keys); !readable.ok()) return readable;
  if (!source.above && Refute(source.witnesses, holdings))
    return absl::DataLossError("this member's database is damaged: the others have what it lacks");
  return seed;
}

absl::StatusOr<Copy> PlantSeed(const GuardOptions& options, const wire::Founding& founding,
                               const std::string& seed, int lock) {
  if (absl::Status reset = ResetScratch(); !reset.ok()) return reset;
  absl::StatusOr<Copy> copy = MakeCopy(founding.id(), founding);
  if (!copy.ok()) return copy;
  absl::Status status =
      Unpack(seed, RestoreMember(options, founding, kSnapshotFile, ".." / copy->data()), lock);
  if (status.ok()) status = WriteLabel(*copy);
  return status.ok() ? copy : status;
}

absl::StatusOr<std::string> FetchDatabase(Rpc& rpc, const std::string& url) {
  std::string database;
  const auto append = [&](const std::string& bytes) {
    etcd::SnapshotResponse part;
    absl::Status parsed = Rpc::Parse(bytes, part);
    database += part.blob();
    return parsed;
  };
  const absl::Status status = rpc.Await({url, kSnapshot.path, "", 10s, false, append, nullptr});
  if (!status.ok()) return status;
  return database;
}

}  // namespace tariff::store
