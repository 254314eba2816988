#include "tariff/store/guard/seed.h"

#include "absl/strings/str_cat.h"
#include "absl/time/clock.h"
#include "tariff/disk/files.h"
#include "tariff/net/loop.h"
#include "tariff/policy/allowances.h"
#include "tariff/store/guard/child.h"
#include "tariff/store/guard/etcd_command.h"
#include "tariff/store/guard/upkeep.h"
#include "tariff/store/guard/wal.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kSlowStep = 60s;
constexpr const char* kSnapshotFile = "snapshot";

absl::Status Unpack(const std::string& snapshot, const Command& restore, int lock) {
  if (absl::Status saved = WriteFile(fs::path(kScratch) / kSnapshotFile, snapshot); !saved.ok()) return saved;
  const auto etcdctl = Child::Start(restore, lock, kScratch, Child::kQuiet);
  return etcdctl.ok() ? (*etcdctl)->Wait() : etcdctl.status();
}

absl::Status Prepare(const SeedSource& source, int lock) {
  if (absl::Status reset = ResetScratch(); !reset.ok()) return reset;
  if (!source.copy) {
    return source.backup.empty() ? absl::OkStatus()
                                 : Unpack(source.backup, RestorePrivate(kSnapshotFile), lock);
  }
  const fs::path data = fs::path(kScratch) / kPrivateData;
  std::error_code error;
  fs::create_directories(data / "member/wal", error);
  if (!error) fs::copy(source.copy->data() / "member/snap", data / "member/snap", error);
  // The other files there are only reserved space.
  for (const auto& file : fs::directory_iterator(source.copy->data() / "member/wal")) {
    if (!error && file.path().extension() == ".wal") fs::copy(file, data / "member/wal", error);
  }
  if (error)
    return absl::UnavailableError("cannot copy " + source.copy->data().string() + ": " + error.message());
  return CommitWholeLog(data);
}

absl::StatusOr<etcd::RangeResponse> AwaitState(Rpc& rpc, const std::string& url, Child& etcd) {
  const Time limit = Now() + kSlowStep;
  while (etcd.IsRunning()) {
    absl::StatusOr<etcd::RangeResponse> state = rpc.Await(url, kRange, ReadState());
    if (state.ok() || Now() > limit) return state;
    rpc.Poll(10ms);
  }
  absl::Status ended = etcd.Wait();
  ended.Update(absl::AbortedError("etcd ended"));
  return ended;
}

// The store makes far fewer than a thousand versions a second, so the clock in milliseconds is above them
// all, also above those that followed an earlier restore of the same backup.
absl::Status Supersede(Rpc& rpc, const std::string& url, const Snapshot& last, const SeedSource& source) {
  const int64_t unix_ms = absl::ToUnixMillis(absl::Now());
  const Version version{
      1 + std::max({Number(last.version()), Number(*source.above), static_cast<uint64_t>(unix_ms)})};
  wire::State state = RestoredState(last.state(), version);
  EnterInHistory(state, "store",
                 absl::StrCat(source.copy ? "recovered" : "restored", " from version ",
                              Number(last.version()), "; later changes may be lost"));
  state.mutable_change()->set_unix_ms(unix_ms);
  const absl::StatusOr<SnapshotPtr> next = Snapshot::Make(std::move(state));
  if (!next.ok()) return next.status();
  const auto response = rpc.Await(url, kTxn, WriteVersion(last.version(), **next, 0));
  return response.ok() ? OutcomeIn(*response, last.version(), version, 0) : response.status();
}

}  // namespace

absl::StatusOr<std::string> MakeSeed(Rpc& rpc, const SeedSource& source, int lock) {
  if (absl::Status prepared = Prepare(source, lock); !prepared.ok()) return prepared;
  const auto etcd = Child::Start(RunPrivate(source.copy.has_value()), lock, kScratch);
  if (!etcd.ok()) return etcd.status();
  const std::string url = absl::StrCat("unix:", kScratch, "/", kPrivateSocket);
  const absl::StatusOr<etcd::RangeResponse> state = AwaitState(rpc, url, **etcd);
  if (!state.ok()) return state.status();

  absl::Status status = ClearSpaceAlarms(rpc, url);
  status.Update(Compact(rpc, url, state->header().revision(), kSlowStep));
  status.Update(rpc.Await(url, kDefragment, {}, kSlowStep).status());
  if (source.above && !state->kvs().empty()) {
    const absl::StatusOr<SnapshotPtr> last = StateIn(*state);
    status.Update(last.ok() ? Supersede(rpc, url, **last, source) : last.status());
  }
  if (!status.ok()) return status;
  return FetchDatabase(rpc, url);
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
