#pragma once

#include <filesystem>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/store/guard/wal.h"

// A member's folder, which is the guard's working directory. It holds:
// - `lock`, held by the guard and all its children, so that no etcd outlives a report that it stopped;
// - `copy-N/etcd`, the data of one etcd identity;
// - `copy-N/label`, written before that identity may vote, and `copy-N/draft` until then;
// - `damaged-*` and `other-*`, copies that are damaged or of another lineage, left for an operator;
// - `scratch`, where a seed is made or unpacked.
// An earlier copy stays until a later one is current, since it may be the last to hold some write.
namespace tariff::store {

inline constexpr const char* kScratch = "scratch";

struct Copy {
  std::filesystem::path folder;
  // Generation 0 if its label is lost.
  wire::Founding founding = {};
  wire::LogPosition position = {};
  Damage damage = wire::GuardReport::INTACT;

  std::filesystem::path data() const { return folder / "etcd"; }
};

// Makes the folder if need be, enters it, and returns the descriptor that holds its lock.
absl::StatusOr<int> EnterFolder(const std::filesystem::path& folder);

// Every copy that may have voted, best last. No etcd may be running.
absl::StatusOr<std::vector<Copy>> ReadCopies();
// Fills in what a waiting member reports of them.
void DescribeDisk(const std::vector<Copy>& copies, wire::GuardReport& report);
// Deletes the scratch folder, and the copies that never voted.
void DeleteDrafts();
// Deletes what false starts leave: intact copies beside an intact one of their lineage that is no worse.
void DeleteOutdone(std::vector<Copy>& copies);
// For a copy whose acknowledged writes `successor` holds. It is deleted only if that could be checked.
void Discard(const Copy& copy, const Copy& successor);
// Fails unless the disk has room for another etcd.
absl::Status CheckRoom();
absl::StatusOr<Copy> MakeCopy(uint64_t name, const wire::Founding& founding);
absl::Status WriteLabel(const Copy& copy);
absl::Status ResetScratch();

}  // namespace tariff::store
