#pragma once

#include <filesystem>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/store/guard/holdings.h"
#include "tariff/store/guard/wal.h"

// A member's folder, which is the guard's working directory. It holds:
// - `lock`, held by the guard and all its children, so that no etcd outlives a report that it stopped;
// - `copy-N/etcd`, the data of one etcd identity;
// - `copy-N/label`, written before that identity may vote, and `copy-N/draft` until then;
// - `damaged-*` and `other-*`, copies that are damaged or hold what the store lacks, left for an operator;
// - `scratch`, where a seed is made or unpacked.
// An earlier copy stays until a later one is current, since it may be the last to hold some write.
namespace tariff::store {

inline constexpr const char* kScratch = "scratch";

struct Copy {
  std::filesystem::path folder;
  // Generation 0 if its label is lost.
  wire::Founding founding = {};
  wire::LogPosition position = {};
  // Of the log or the label.
  Damage damage = wire::GuardReport::INTACT;
  // A log that is no worse than this has every write that this one has.
  wire::LogPosition last_write = {};
  Holdings holdings = {};

  std::filesystem::path data() const { return folder / "etcd"; }
  std::filesystem::path database() const { return data() / "member/snap/db"; }
  bool sound() const { return damage == wire::GuardReport::INTACT && holdings.harm() == Holdings::NONE; }
};

// Makes the folder if need be, enters it, and returns the descriptor that holds its lock.
absl::StatusOr<int> EnterFolder(const std::filesystem::path& folder);

// Every copy that may have voted, best last. No etcd may be running.
absl::StatusOr<std::vector<Copy>> ReadCopies();
// Fills in what a waiting member reports of them. If the best is `doubted`, it counts as damaged.
void DescribeDisk(const std::vector<Copy>& copies, bool doubted, wire::GuardReport& report);
// Deletes the scratch folder, and the copies that never voted.
void DeleteDrafts();
// Deletes what false starts leave: sound copies beside a sound one of their lineage that has all they have.
void DeleteOutdone(std::vector<Copy>& copies);
// For a copy that `successor` replaces. It is deleted only if that is seen to have all that it has.
void Discard(const Copy& copy, const Copy& successor);
// Fails unless the disk has room for another etcd, and for this many bytes of database.
absl::Status CheckRoom(uintmax_t bytes, const std::filesystem::path& folder = ".");
// The same for making a seed of the best copy, and planting it.
absl::Status CheckRoomToFound(const std::vector<Copy>& copies);
// The bytes of its database, and of any that it is receiving.
uintmax_t SizeOf(const Copy& copy);
absl::StatusOr<Copy> MakeCopy(uint64_t name, const wire::Founding& founding);
absl::Status WriteLabel(const Copy& copy);
absl::Status ResetScratch();

}  // namespace tariff::store
