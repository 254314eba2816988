#include "tariff/store/guard/operations.h"

#include <openssl/sha.h>

#include <array>
#include <set>
#include <thread>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/disk/files.h"
#include "tariff/net/loop.h"
#include "tariff/store/guard/desk.h"
#include "tariff/store/guard/seed.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 60s;

// etcd ends a snapshot with the SHA-256 of the rest.
bool IsWhole(const std::string& snapshot) {
  if (snapshot.size() <= SHA256_DIGEST_LENGTH) return false;
  const size_t size = snapshot.size() - SHA256_DIGEST_LENGTH;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(snapshot.data()), size, digest.data());
  return snapshot.substr(size) == std::string(digest.begin(), digest.end());
}

absl::StatusOr<Version> Carry(const StoreAccess& access, const wire::GuardOrder& order,
                              const std::vector<std::string>& guards) {
  Rpc rpc(access);
  for (const std::string& guard : guards) {
    const absl::StatusOr<Report> taken = rpc.Await(UrlOf(guard, Port::kGuard), kOrder, order, 10s);
    if (!taken.ok()) return taken.status();
  }
  for (const Time limit = Now() + kPatience; Now() < limit; std::this_thread::sleep_for(100ms)) {
    for (const absl::StatusOr<Report>& report : Survey(rpc, guards)) {
      if (report.ok() && report->quorum()) return Version{report->version()};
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

absl::StatusOr<Version> Backup(const StoreAccess& access, const std::filesystem::path& file) {
  if (absl::Status valid = Validate(access); !valid.ok()) return valid;
  Rpc rpc(access);
  absl::Status failure;
  for (const std::string& member : access.members) {
    const std::string url = UrlOf(member, Port::kClient);
    // A snapshot is of the member's own copy, which this read brings up to date.
    const absl::StatusOr<etcd::RangeResponse> read = RangeIn(rpc.Await(url, kTxn, Logged(ReadVersion())));
    const absl::StatusOr<std::string> database = read.ok() ? FetchDatabase(rpc, url) : read.status();
    failure = database.ok() ? absl::DataLossError("the database arrived damaged") : database.status();
    if (!database.ok() || !IsWhole(*database)) continue;
    if (absl::Status written = WriteDurably(file, *database); !written.ok()) return written;
    return VersionIn(*read);
  }
  return absl::UnavailableError(absl::StrCat("no member with a quorum gave a backup: ", failure.message()));
}

absl::StatusOr<Version> Restore(const StoreAccess& access, const std::filesystem::path& file, Version above) {
  absl::StatusOr<std::string> backup = ReadFile(file);
  if (!backup.ok()) return backup.status();
  if (!IsWhole(*backup)) return absl::InvalidArgumentError(file.string() + " is damaged, or is not a backup");
  const auto members = ReadStatus(access);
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
  wire::GuardOrder order;
  order.mutable_restore()->set_snapshot(*std::move(backup));
  order.set_above(Number(above));
  return Carry(access, order, {access.members.front()});
}

absl::StatusOr<Version> Recover(const StoreAccess& access, bool accept_loss, Version above) {
  const auto members = ReadStatus(access);
  if (!members.ok()) return members.status();
  std::vector<std::string> present;
  std::vector<const Report*> reports;
  std::set<std::string> listed;
  std::set<std::string> absent;
  for (const auto& [address, report] : *members) {
    if (!report.ok()) continue;
    if (report->quorum())
      return absl::FailedPreconditionError("the store has a quorum, and needs no recovery");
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
  for (const std::string& address : present) absent.erase(address);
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
  return Carry(access, order, present);
}

}  // namespace tariff::store
