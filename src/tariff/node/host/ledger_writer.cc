#include "tariff/node/host/ledger_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

namespace tariff {
namespace {

namespace format = ledger_format;
using format::Frame;
using format::Kind;

constexpr Duration kRetryAfter = std::chrono::seconds(10);
// Segments that may wait in memory for the disk: 8 MB.
constexpr uint64_t kMostUnsaved = 32;
constexpr Duration kCutBurst = std::chrono::seconds(4);

template <class Body>
std::span<const std::byte> Bytes(const Body& body) {
  return std::as_bytes(std::span(&body, 1));
}

}  // namespace

absl::StatusOr<std::unique_ptr<LedgerWriter>> LedgerWriter::Open(const std::filesystem::path& folder,
                                                                 uint64_t most_bytes) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  const int lock = error ? -1 : open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (lock < 0)
    return absl::ErrnoToStatus(error ? error.value() : errno, "cannot keep a ledger in " + folder.string());
  std::unique_ptr<LedgerWriter> writer(new LedgerWriter(Descriptor(lock)));
  if (flock(lock, LOCK_EX | LOCK_NB) != 0) {
    return absl::FailedPreconditionError("another host keeps its ledger in " + folder.string());
  }
  const auto saved = format::ListSegments(folder);
  // A folder that has held a ledger is no mistake, so its disk has failed since.
  const bool used = saved.ok() && !saved->empty();
  if (access(folder.c_str(), W_OK) != 0 && !(used && errno == EROFS))
    return absl::ErrnoToStatus(errno, "cannot keep a ledger in " + folder.string());
  absl::Status status = writer->Begin(folder, most_bytes);
  if (!status.ok() && writer->saver_ && writer->saver_->copies()) {
    // A predecessor's memory may have filled. This saves what it holds, and gives it back.
    writer->saver_.reset();
    status = writer->Begin(folder, most_bytes);
  }
  if (!status.ok() && !(used && writer->saver_)) return status;
  return writer;
}

absl::Status LedgerWriter::Begin(const std::filesystem::path& folder, uint64_t most_bytes) {
  recent_ = format::ClaimRecent(folder);
  const auto saved = format::ListSegments(folder);
  const auto recent = format::ListSegments(recent_);
  if (!saved.ok() || !recent.ok()) return (saved.ok() ? recent : saved).status();
  newest_ = std::max(saved->empty() ? 0 : saved->back(), recent->empty() ? 0 : recent->back());
  const uint64_t first = recent->empty() || recent_ == folder ? newest_ + 1 : recent->front();
  saver_.emplace(folder, recent_, saved->empty() ? first : saved->front(), first, newest_,
                 std::max<uint64_t>(most_bytes / format::kSegmentBytes, 2));
  return NextSegment();
}

void LedgerWriter::OnGrant(const Grant& grant) {
  const format::GrantBody body{grant.request_id, Stamp(grant.start), grant.duration.count(), grant.optional};
  Append(grant.start, Kind::kGrant, Bytes(body));
}

void LedgerWriter::OnVersion(Time now, Version version, double allowance) {
  Append(now, Kind::kVersion, Bytes(format::VersionBody{Stamp(now), Number(version), allowance}));
}

void LedgerWriter::OnRefusal(Time now, const Refusal& refusal) {
  const format::RefusalBody body{Stamp(now),
                                 refusal.request_id,
                                 refusal.reason,
                                 refusal.time_left.count(),
                                 refusal.needed.amount,
                                 refusal.available.amount};
  Append(now, Kind::kRefusal, Bytes(body));
}

void LedgerWriter::OnCut(Time now, std::span<const Compute> rooms, std::span<const Step> steps) {
  if (!WantsCut(now)) return;
  cut_.clear();
  const auto add = [&](const auto& part) { std::ranges::copy(Bytes(part), std::back_inserter(cut_)); };
  add(format::CutBody{Stamp(now), static_cast<uint32_t>(rooms.size()), static_cast<uint32_t>(steps.size())});
  for (const Step& step : steps) {
    add(format::StepBody{step.job, step.worth.amount, step.cost.amount, static_cast<uint32_t>(step.fate)});
  }
  for (const Compute room : rooms) add(room.amount);
  if (rooms.size() % 2 != 0) add(0.0F);
  if (cut_.size() > format::kSegmentBytes / 4) return;
  cuts_paid_at_ = std::max(cuts_paid_at_, now - kCutBurst) +
                  FromSeconds(static_cast<double>(cut_.size()) / kCutBytesPerSecond);
  Append(now, Kind::kCut, cut_);
}

void LedgerWriter::Collect(MetricSink& sink) const {
  sink.Counter("tariff_host_ledger_lost_total", "Ledger records dropped because the disk failed or stalled",
               static_cast<double>(lost_));
}

void LedgerWriter::Append(Time now, Kind kind, std::span<const std::byte> body) {
  const bool full = used_ + sizeof(Frame) + body.size() > format::kSegmentBytes || saver_->IsDeleted(newest_);
  // Records are taken again as soon as the disk has made room.
  const bool behind = full && newest_ + 1 - saver_->unsaved() >= kMostUnsaved;
  if (!std::exchange(behind_, behind) && behind)
    spdlog::error("the ledger is losing records: the disk does not keep up");
  if (behind || now < retry_at_) {
    ++lost_;
    return;
  }
  absl::Status status = full ? NextSegment() : absl::OkStatus();
  if (status.ok()) status = Store(kind, body);
  if (status.ok()) return;
  spdlog::error("the ledger is losing records: {}", std::string(status.message()));
  // What a failed write left behind must not be taken for records.
  used_ = format::kSegmentBytes;
  retry_at_ = now + kRetryAfter;
  ++lost_;
}

absl::Status LedgerWriter::Store(Kind kind, std::span<const std::byte> body) {
  if (segment_) {
    used_ = format::StoreRecord(segment_, used_, kind, body);
    return absl::OkStatus();
  }
  const Frame frame{kind, static_cast<uint32_t>(body.size())};
  std::vector<std::byte> record(sizeof frame + body.size());
  std::ranges::copy(body, std::ranges::copy(Bytes(frame), record.begin()).out);
  return format::WriteRecords(file_, std::exchange(used_, used_ + record.size()), record);
}

absl::Status LedgerWriter::NextSegment() {
  if (saver_->copies()) {
    if (absl::Status kept = format::KeepRecent(recent_); !kept.ok()) return kept;
  }
  absl::StatusOr<Descriptor> file =
      format::CreateSegment(format::SegmentPath(recent_, newest_ + 1), {.starts_process = !file_});
  if (!file.ok()) return file.status();
  absl::StatusOr<format::Segment> segment = format::MapSegment(*file);
  if (!segment.ok()) return segment.status();
  file_ = *std::move(file);
  segment_ = *std::move(segment);
  used_ = sizeof(format::Header);
  saver_->OnNewSegment(++newest_);
  return absl::OkStatus();
}

}  // namespace tariff
