#include "tariff/node/host/ledger_saver.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

namespace tariff {
namespace {

namespace format = ledger_format;

constexpr auto kSaveEvery = std::chrono::seconds(1);

}  // namespace

LedgerSaver::LedgerSaver(std::filesystem::path folder, std::filesystem::path recent, uint64_t oldest,
                         uint64_t first, uint64_t newest, uint64_t most_segments)
    : folder_(std::move(folder)),
      recent_(std::move(recent)),
      most_segments_(most_segments),
      oldest_(oldest),
      unsaved_(first),
      newest_(newest) {
  // The thread inherits the mask, and signals are the loop's.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  thread_ = std::thread(&LedgerSaver::Run, this);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

LedgerSaver::~LedgerSaver() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
  if (Save(newest_).ok()) format::RemoveRecent(folder_);
}

void LedgerSaver::OnNewSegment(uint64_t number) {
  const std::lock_guard lock(mutex_);
  newest_ = number;
  wake_.notify_one();
}

void LedgerSaver::Run() {
  absl::Status before;
  std::unique_lock lock(mutex_);
  for (uint64_t newest = 0;;) {
    wake_.wait_for(lock, kSaveEvery, [&] { return stopping_ || newest != newest_; });
    if (stopping_) return;
    newest = newest_;
    lock.unlock();
    const absl::Status status = Save(newest);
    if (std::exchange(before, status).ok() && !status.ok())
      spdlog::error("the ledger cannot be saved: {}", std::string(status.message()));
    lock.lock();
  }
}

absl::Status LedgerSaver::Save(uint64_t newest) {
  for (; unsaved_ <= newest; ++unsaved_) {
    for (; oldest_ + most_segments_ <= unsaved_; ++oldest_)
      unlink(format::SegmentPath(folder_, oldest_).c_str());
    NoticeDeletion();
    absl::Status status = copies() ? CopyNewRecords(unsaved_ < newest) : absl::OkStatus();
    // Someone may have cleared the memory, and waiting would not bring it back.
    if (!status.ok() && (from_ || unsaved_ == newest)) return status;
    if (unsaved_ == newest) break;
    from_.reset();
    to_ = Descriptor();
    if (copies()) unlink(format::SegmentPath(recent_, unsaved_).c_str());
  }
  return absl::OkStatus();
}

// Writes to a deleted file succeed, and nobody could read them.
void LedgerSaver::NoticeDeletion() {
  if (access(format::SegmentPath(folder_, unsaved_).c_str(), F_OK) == 0 || errno != ENOENT) return;
  if (!copies()) {
    deleted_ = unsaved_.load();
    return;
  }
  to_ = Descriptor();
  std::error_code ignored;
  std::filesystem::create_directory_symlink(recent_, format::RecentPath(folder_), ignored);
}

absl::Status LedgerSaver::CopyNewRecords(bool complete) {
  // Each time, since a file that is not in memory is read once, and not mapped.
  absl::StatusOr<format::Segment> from = format::OpenSegment(format::SegmentPath(recent_, unsaved_));
  if (!from.ok() && !from_) return from.status();
  if (from.ok()) from_ = *std::move(from);
  if (!to_) {
    format::Header header;
    std::memcpy(&header, from_.get(), sizeof header);
    absl::StatusOr<Descriptor> to = format::CreateSegment(format::SegmentPath(folder_, unsaved_), header);
    if (!to.ok()) return to.status();
    to_ = *std::move(to);
    copied_ = sizeof header;
  }
  size_t end = copied_;
  while (end + sizeof(format::Frame) <= format::kSegmentBytes) {
    const format::Frame frame = format::LoadFrame(from_, end);
    const size_t next = end + sizeof frame + frame.body_bytes;
    if (frame.kind == format::Kind::kNothing || frame.body_bytes % sizeof frame != 0 ||
        next > format::kSegmentBytes)
      break;
    end = next;
  }
  absl::Status status = format::WriteRecords(to_, copied_, {from_.get() + copied_, end - copied_});
  if (!status.ok()) return status;
  copied_ = end;
  // The memory is given back next, and a disk tells of a failed write only here.
  if (!complete || fdatasync(to_.get()) == 0) return absl::OkStatus();
  status = absl::ErrnoToStatus(errno, "cannot flush a segment");
  to_ = Descriptor();
  return status;
}

}  // namespace tariff
