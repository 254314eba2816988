#include "tariff/store/guard/upkeep.h"
#include "tariff/net/errands.h"

#include <spdlog/spdlog.h>

#include "tariff/disk/files.h"
#include "tariff/policy/history_length.h"
#include "tariff/store/guard/etcd_command.h"
#include "tariff/store/guard/holdings.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

constexpr Duration kSlowCall = std::chrono::seconds(10);
constexpr int64_t kPeriodsToCompact = 3;

}  // namespace

Upkeep::Upkeep(const GuardOptions& options)
    : options_(options), rpc_(options.access), url_(UrlOf(options.listen, Port::kClient)) {}

void Upkeep::Begin(const std::filesystem::path& database) {
  if (round_.valid() && round_.wait_for(Duration(0)) != std::future_status::ready) return;
  database_ = database;
  const auto round = std::make_shared<std::packaged_task<void()>>([this] {
    if (const absl::Status kept = Run(); !kept.ok()) spdlog::info("upkeep: {}", kept.ToString());
  });
  round_ = round->get_future();
  RunErrand([round] { (*round)(); });
}

Upkeep::~Upkeep() {
  if (round_.valid()) round_.wait();
}

absl::Status Upkeep::Run() {
  const absl::StatusOr<etcd::StatusResponse> member = rpc_.Await(url_, kStatus, {});
  if (!member.ok()) return member.status();
  const bool leads = member->leader() == member->header().member_id();
  const bool alarmed = !member->errors().empty();
  const int64_t quota = int64_t{options_.quota_mb} << 20;

  absl::Status status = leads ? Lead(*member) : absl::OkStatus();
  // etcd counts its free pages only as it writes, so once writes have stopped, its size is all there is to go
  // by.
  const int64_t revision = member->header().revision();
  quiet_periods_ = std::exchange(seen_revision_, revision) == revision ? quiet_periods_ + 1 : 0;
  const bool left_large = quiet_periods_ == kPeriodsToCompact && member->db_size() >= quota / 2;
  // Compacted pages are used again, so this is rare. It stalls the member briefly.
  if (alarmed || left_large || member->db_size() - member->db_size_in_use() > quota / 4) {
    status.Update(rpc_.Await(url_, kDefragment, {}, kSlowCall).status());
  }
  // A member that is still too full raises its alarm again.
  if (leads && alarmed && member->db_size() < quota / 4 * 3) status.Update(ClearSpaceAlarms(rpc_, url_));
  return status;
}

absl::Status Upkeep::Lead(const etcd::StatusResponse& member) {
  absl::Status status = TidyRoster();
  // One period behind, so that watches which are keeping up are not cancelled.
  const int64_t target = std::exchange(last_revision_, member.header().revision());
  const bool alarmed = !member.errors().empty();
  if (target <= compacted_ && !alarmed) return status;
  if (status.ok())
    status = TrimHistory(alarmed || member.db_size_in_use() >= (int64_t{options_.quota_mb} << 20) / 2);
  if (status.ok()) status = Compact(rpc_, url_, target, kSlowCall);
  if (status.ok()) compacted_ = target;
  return status;
}

// The history may take half of the quota, which leaves room for the versions between two compactions.
absl::Status Upkeep::TrimHistory(bool crowded) {
  const absl::StatusOr<etcd::RangeResponse> read = rpc_.Await(url_, kRange, ReadState());
  if (!read.ok()) return read.status();
  const SnapshotPtr newest = StateIn(*read).value_or(nullptr);
  const int length = newest ? HistoryLength(newest->state().change()) : kHistoryLength;
  const absl::StatusOr<etcd::RangeResponse> listed =
      rpc_.Await(url_, kRange, ListHistory(newest ? newest->version() : Version{UINT64_MAX}, length + 1));
  if (!listed.ok()) return listed.status();
  std::optional<uint64_t> excess;
  if (listed->kvs_size() > length) excess = NumberIn(listed->kvs(length).key(), kHistoryPrefix);
  if (crowded) {
    const Keyspace keys = ReadKeyspace(ReadFile(database_).value_or(""));
    if (TakeStock(keys).harm() == Holdings::NONE)
      excess = std::max(excess, Overflow(keys, (int64_t{options_.quota_mb} << 20) / 2));
  }
  return excess ? rpc_.Await(url_, kDeleteRange, ForgetHistory(Version{*excess})).status() : absl::OkStatus();
}

absl::Status Upkeep::TidyRoster() {
  const absl::StatusOr<etcd::MemberListResponse> list = rpc_.Await(url_, kMemberList, {});
  const int members = static_cast<int>(options_.access.members.size());
  const auto former = list.ok() ? Removable(RosterOf(options_, *list), members) : std::nullopt;
  // A live guard removes it sooner, and etcd drops one of two changes made at once.
  if (std::exchange(removable_, former) != former || !former) return list.status();
  etcd::MemberRequest removal;
  removal.set_id(former->id);
  return rpc_.Await(url_, kMemberRemove, removal).status();
}

absl::Status Compact(Rpc& rpc, const std::string& url, int64_t revision, Duration limit) {
  etcd::CompactionRequest request;
  request.set_revision(revision);
  request.set_physical(true);
  const absl::Status status = rpc.Await(url, kCompact, request, limit).status();
  return absl::IsOutOfRange(status) ? absl::OkStatus() : status;
}

absl::Status ClearSpaceAlarms(Rpc& rpc, const std::string& url) {
  const absl::StatusOr<etcd::AlarmResponse> raised = rpc.Await(url, kAlarm, {});
  if (!raised.ok()) return raised.status();
  absl::Status status;
  for (const etcd::Alarm& alarm : raised->alarms()) {
    if (alarm.kind() != etcd::Alarm::NOSPACE) continue;
    etcd::AlarmRequest request;
    request.set_action(etcd::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_kind(alarm.kind());
    status.Update(rpc.Await(url, kAlarm, request).status());
  }
  return status;
}

}  // namespace tariff::store
