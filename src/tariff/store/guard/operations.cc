#include "tariff/store/guard/operations.h"

#include <openssl/sha.h>

#include <array>
#include <set>
#include <thread>

#include "absl/random/random.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/disk/files.h"
#include "tariff/net/loop.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"
#include "tariff/store/backup_challenge.h"
#include "tariff/store/guard/desk.h"
#include "tariff/store/guard/seed.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 60s;
// Long enough for coordinators that have just restarted to catch up.
constexpr std::chrono::seconds kAwaitCoordinators = 8s;
constexpr Duration kChallengePeriod = 500ms;
// With room for the rest of the order.
constexpr size_t kMaxBackupBytes = kMaxDatabaseBytes - 1024;

// etcd ends a snapshot with the SHA-256 of the rest.
bool IsWhole(const std::string& snapshot) {
  if (snapshot.size() <= SHA256_DIGEST_LENGTH) return false;
  const size_t size = snapshot.size() - SHA256_DIGEST_LENGTH;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(snapshot.data()), size, digest.data());
  return snapshot.substr(size) == std::string(digest.begin(), digest.end());
}

absl::StatusOr<std::pair<std::string, Holdings>> FetchBackup(Rpc& rpc, const std::string& url) {
  // A snapshot is of the member's own copy, which this read brings up to date.
  const absl::StatusOr<etcd::RangeResponse> read = RangeIn(rpc.Await(url, kTxn, Logged(ReadVersion())));
  absl::StatusOr<std::string> database = read.ok() ? FetchDatabase(rpc, url) : read.status();
  // Much of it may be free pages.
  if (database.ok() && database->size() > kMaxBackupBytes && rpc.Await(url, kDefragment, {}, kPatience).ok())
    database = FetchDatabase(rpc, url);
  if (!database.ok()) return database.status();
  if (database->size() > kMaxBackupBytes)
    return absl::OutOfRangeError("the database is over the 512 MiB that a restore takes");
  if (!IsWhole(*database)) return absl::DataLossError("the database arrived damaged");
  const Holdings holdings = TakeStock(ReadKeyspace(*database));
  if (holdings.harm() != Holdings::NONE || Version{holdings.version()} < VersionIn(*read))
    return absl::DataLossError("the database of " + url + " is damaged");
  return std::pair(*std::move(database), holdings);
}

absl::StatusOr<Countersignature> AskCoordinators(Rpc& rpc, const std::vector<std::string>& members) {
  absl::BitGen random;
  const auto nonce = absl::Uniform<uint64_t>(random);
  size_t member = 0;
  Time asked_at = kLongAgo;
  absl::Status written;
  for (const Time limit = Now() + kAwaitCoordinators; Now() < limit; std::this_thread::sleep_for(20ms)) {
    const std::string url = UrlOf(members[member % members.size()], Port::kClient);
    if (Now() >= asked_at + kChallengePeriod) {
      asked_at = Now();
      written = rpc.Await(url, kTxn, WriteChallenge(nonce), 1s).status();
    }
    const absl::StatusOr<etcd::RangeResponse> read =
        written.ok() ? rpc.Await(url, kRange, ReadCountersignature(nonce), 1s) : written;
    if (!read.ok()) {
      ++member;
      asked_at = kLongAgo;
    } else if (std::optional<Countersignature> answer = CountersignatureIn(*read, nonce)) {
      return *std::move(answer);
    }
  }
  return absl::UnavailableError(absl::StrCat(
      written.ok()
          ? absl::StrCat("no majority of coordinators answered within ", kAwaitCoordinators.count(), " s")
          : absl::StrCat("the coordinators could not be asked (", written.message(), ")"),
      ", so the store may have lost changes, which a backup would lack; `tariff status` says why, and "
      "--accept-loss saves what the store has"));
}

absl::Status CheckHasEveryChange(const std::string& database, const Countersignature& fleet) {
  Keyspace keys = ReadKeyspace(database);
  const wire::State stored = OutlineOf(keys.values[kStateKey]).value_or(wire::State());
  // The store lists the nodes that hold a change which no coordinator has.
  const auto is_lost = [&](const auto& lost) { return AwaitsRestore(stored, lost.first); };
  if (stored.fleet() == fleet.fleet && stored.version() >= fleet.newest.version() &&
      Replaces(stored, fleet.newest) && std::ranges::none_of(stored.lost_versions(), is_lost))
    return absl::OkStatus();
  return absl::UnavailableError(
      "the store has lost versions, which a backup would lack; `tariff status` says what that waits for, and "
      "--accept-loss saves what the store has");
}

// The file may be the last copy of what the store has lost.
absl::Status CheckReplaces(const std::string& database, const std::filesystem::path& file) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(file, error)) return absl::OkStatus();
  const auto refuse = [&](const auto&... why) {
    return absl::FailedPreconditionError(absl::StrCat(file.string(), why..., ", or name another file"));
  };
  const absl::StatusOr<std::string> bytes = ReadFile(file, kMaxBackupBytes);
  if (!bytes.ok())
    return refuse(" may be a later backup, and cannot be read (", bytes.status().message(),
                  "); move it away");
  if (bytes->empty()) return absl::OkStatus();
  Keyspace saved_keys = ReadKeyspace(*bytes);
  const Holdings saved = TakeStock(saved_keys);
  if (saved.version() == 0 && (!IsWhole(*bytes) || saved.harm() != Holdings::NONE))
    return refuse(" is damaged, or is not a backup; move it away");
  Keyspace store_keys = ReadKeyspace(database);
  const wire::State store = OutlineOf(store_keys.values[kStateKey]).value_or(wire::State());
  const std::string holds = absl::StrCat(" holds version ", saved.version());
  if (saved.fleet() != 0 && store.fleet() != 0 && saved.fleet() != store.fleet())
    return refuse(holds, " of another fleet; restore it");
  if (saved.version() > store.version())
    return refuse(holds, ", and the store only ", store.version(), "; restore it");
  // A store that has gone back soon counts past that number.
  const absl::StatusOr<wire::State> newest = OutlineOf(saved_keys.values[kStateKey]);
  if (newest.ok() && SurelyLacks(store, TipOf(*newest)))
    return refuse(holds, ", with a change that the store has lost; restore it");
  // The file may be the only way back from a mistaken restore.
  const auto is_its_last_change = [&](const auto& stored) {
    return NumberIn(stored.first, kHistoryPrefix) == newest->change().version();
  };
  if (newest.ok() && (IsBareRestore(store) || TipOf(store).restore() != TipOf(*newest).restore()) &&
      std::ranges::any_of(saved_keys.values, is_its_last_change) &&
      std::ranges::none_of(store_keys.values, is_its_last_change))
    return refuse(holds, ", with a change that a restore may have given up; move it away");
  return absl::OkStatus();
}

// A member that is starting cannot yet say what its disk holds, or whom it shared that with. On a busy
// machine it does not even listen at first.
absl::StatusOr<std::vector<MemberStatus>> AwaitStarted(const StoreAccess& access) {
  const auto starts = [missing_from = Now() + 10s](const MemberStatus& member) {
    return member.report.ok() ? member.report->phase() == Report::STARTING : Now() < missing_from;
  };
  for (const Time limit = Now() + kPatience; Now() < limit; std::this_thread::sleep_for(100ms)) {
    auto members = ReadStatus(access);
    if (!members.ok() || std::ranges::none_of(*members, starts)) return members;
  }
  return absl::UnavailableError("a member is still starting; `tariff store status` says which");
}

// A store that comes up below `least` was founded without the order.
absl::StatusOr<Version> Carry(const StoreAccess& access, const wire::GuardOrder& order,
                              const std::vector<std::string>& guards, Version least) {
  Rpc rpc(access);
  for (const std::string& guard : guards) {
    const absl::StatusOr<Report> taken = rpc.Await(UrlOf(guard, Port::kGuard), kOrder, order, 10s);
    if (!taken.ok()) return taken.status();
  }
  for (const Time limit = Now() + kPatience; Now() < limit; std::this_thread::sleep_for(100ms)) {
    for (const absl::StatusOr<Report>& report : Survey(rpc, guards)) {
      if (!report.ok() || !report->quorum()) continue;
      if (Version{report->version()} >= least) return Version{report->version()};
      return absl::FailedPreconditionError(absl::StrCat("the members came up by themselves, at version ",
                                                        report->version(),
                                                        ", and did not carry out the order"));
    }
  }
  return absl::DeadlineExceededError("the store has not come up; `tariff store status` says why");
}

}  // namespace

absl::StatusOr<std::vector<MemberStatus>> ReadStatus(const StoreAccess& access) {
  if (absl::Status valid = Validate(access); !valid.ok()) return valid;
  Rpc rpc(access);
  std::vector<MemberStatus> members;
  for (absl::StatusOr<Report>& report : Survey(rpc, access.members)) {
    members.push_back({access.members[members.size()], std::move(report)});
  }
  return members;
}

absl::StatusOr<Version> Backup(const StoreAccess& access, const std::filesystem::path& file,
                               bool accept_loss) {
  if (absl::Status valid = Validate(access); !valid.ok()) return valid;
  Rpc rpc(access);
  const absl::StatusOr<Countersignature> fleet =
      accept_loss ? Countersignature() : AskCoordinators(rpc, access.members);
  absl::Status failure;
  for (const std::string& member : access.members) {
    const auto fetched = FetchBackup(rpc, UrlOf(member, Port::kClient));
    if (!fetched.ok()) {
      if (!absl::IsDataLoss(failure)) failure = fetched.status();
      continue;
    }
    const auto& [database, holdings] = *fetched;
    // This comes first, since to restore the file would give up what the coordinators can still refill.
    absl::Status written =
        fleet.ok() && !accept_loss ? CheckHasEveryChange(database, *fleet) : absl::OkStatus();
    written.Update(CheckReplaces(database, file));
    written.Update(fleet.status());
    if (written.ok()) written = WriteDurably(file, database);
    return written.ok() ? absl::StatusOr<Version>(Version{holdings.version()}) : written;
  }
  return absl::UnavailableError(absl::StrCat("no member with a quorum gave a backup: ", failure.message()));
}

absl::StatusOr<Version> Restore(const StoreAccess& access, const std::filesystem::path& file, Version above) {
  absl::StatusOr<std::string> backup = ReadFile(file, kMaxBackupBytes);
  if (!backup.ok()) return backup.status();
  const Holdings holdings = TakeStock(ReadKeyspace(*backup));
  if (!IsWhole(*backup) || (holdings.harm() != Holdings::NONE && holdings.version() == 0))
    return absl::InvalidArgumentError(file.string() + " is damaged, or is not a backup");
  const auto members = AwaitStarted(access);
  if (!members.ok()) return members.status();
  for (const auto& [address, report] : *members) {
    if (!report.ok())
      return absl::UnavailableError(absl::StrCat("every member must run: ", report.status().message()));
    if (report->phase() != Report::WAITING || report->has_position()) {
      return absl::FailedPreconditionError(
          absl::StrCat(address, " holds data in ", report->folder(),
                       "; to replace it, start every member on an empty folder, without --new"));
    }
  }
  if (std::ranges::all_of(*members, [](const MemberStatus& member) { return member.report->may_create(); })) {
    return absl::FailedPreconditionError(
        "the members are making an empty store; start every member on an empty folder, without --new");
  }
  wire::GuardOrder order;
  order.mutable_restore()->set_snapshot(*std::move(backup));
  order.set_above(Number(above));
  // So that one guard sees both of two restores, however their commands list the members.
  const MemberStatus& first = *std::ranges::min_element(
      *members, {}, [](const MemberStatus& member) { return member.report->address(); });
  return Carry(access, order, {first.address},
               holdings.version() == 0 ? Version{} : std::max(above, Version{holdings.version()}));
}

absl::StatusOr<Version> Recover(const StoreAccess& access, bool accept_loss, Version above) {
  const auto members = AwaitStarted(access);
  if (!members.ok()) return members.status();
  std::vector<std::string> present;
  std::vector<const Report*> reports;
  std::set<std::string> running;
  std::set<std::string> listed;
  std::set<std::string> absent;
  for (const auto& [address, report] : *members) {
    if (!report.ok()) continue;
    if (report->quorum())
      return absl::FailedPreconditionError("the store has a quorum, and needs no recovery");
    // The command may have other names for the members than they have for each other, or two for one.
    if (!running.insert(report->address()).second) continue;
    present.push_back(address);
    reports.push_back(&*report);
    listed.insert(report->members().begin(), report->members().end());
    absent.insert(report->former_members().begin(), report->former_members().end());
  }
  if (std::ssize(present) < Majority(static_cast<int>(listed.size()))) {
    return absl::FailedPreconditionError(
        "a majority of members must run; start replacements on empty folders, at the same addresses or new "
        "ones");
  }
  absent.merge(listed);
  for (const std::string& address : running) absent.erase(address);
  std::vector<std::string> lacking(absent.begin(), absent.end());
  if (const Report* damaged = LastHolderIfDamaged(reports))
    lacking.push_back("the damaged log of " + damaged->address());
  if (lacking.empty())
    return absl::FailedPreconditionError("no member is missing or damaged; see `tariff store status`");
  if (!accept_loss) {
    return absl::FailedPreconditionError(absl::StrCat(
        "going on without ", absl::StrJoin(lacking, ", "),
        " loses for good any acknowledged change that is now only there; add --accept-loss to do so"));
  }
  wire::GuardOrder order;
  order.mutable_recover()->mutable_without()->Add(absent.begin(), absent.end());
  order.set_above(Number(above));
  return Carry(access, order, present, above);
}

}  // namespace tariff::store
