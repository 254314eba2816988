#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "tariff/node/host/ledger_format.h"

namespace tariff {

// Copies a ledger's recent segments from memory to its folder, and deletes the oldest there. It has a thread
// of its own, so that only it ever waits for the disk.
class LedgerSaver {
 public:
  // `recent` holds the segments from `first` to `newest`. If it is `folder` itself, there is nothing to copy.
  LedgerSaver(std::filesystem::path folder, std::filesystem::path recent, uint64_t oldest, uint64_t first,
              uint64_t newest, uint64_t most_segments);
  // Saves what is left, and if that succeeds gives the memory back.
  ~LedgerSaver();

  // Whether the writer's segments are in shared memory, and not in the folder itself.
  bool copies() const { return recent_ != folder_; }
  // Those before it are complete.
  void OnNewSegment(uint64_t number);
  // The first segment that is not wholly on the disk.
  uint64_t unsaved() const { return unsaved_; }
  // Whether that segment, which the writer keeps in the folder itself, has been deleted there.
  bool IsDeleted(uint64_t number) const { return deleted_ == number; }

 private:
  void Run();
  absl::Status Save(uint64_t newest);
  void NoticeDeletion();
  absl::Status CopyNewRecords(bool complete);

  const std::filesystem::path folder_;
  const std::filesystem::path recent_;
  const uint64_t most_segments_;
  uint64_t oldest_;
  std::atomic<uint64_t> unsaved_;
  std::atomic<uint64_t> deleted_ = 0;
  // That segment in memory and on the disk, and how far the two agree.
  ledger_format::Segment from_;
  Descriptor to_;
  size_t copied_ = 0;

  std::mutex mutex_;
  std::condition_variable wake_;
  uint64_t newest_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tariff
