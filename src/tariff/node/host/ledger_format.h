#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/disk/descriptor.h"

// A ledger is a folder of numbered segments. A segment is a Header and then records, in the machine's byte
// order. A record is a Frame and a body; the Frame is stored last, so a record is either whole or absent.
// Its newest segments are in a folder in shared memory, which the link `recent` names, and count before their
// copies.
namespace tariff::ledger_format {

inline constexpr uint64_t kMagic = 0x52'45'47'44'45'4C'46'54;  // "TFLEDGER"
inline constexpr uint32_t kFormat = 1;
// Small, because the open segment counts as the host's memory.
inline constexpr size_t kSegmentBytes = size_t{256} << 10;

struct Header {
  uint64_t magic = kMagic;
  uint32_t version = kFormat;
  uint32_t starts_process = 0;
};

enum class Kind : uint32_t { kNothing, kGrant, kVersion, kRefusal, kCut };

struct alignas(8) Frame {
  Kind kind = Kind::kNothing;
  uint32_t body_bytes = 0;  // a multiple of 8
};

struct GrantBody {
  uint64_t request_id;
  int64_t start_us;
  int64_t duration_us;
  uint64_t optional;
};

struct VersionBody {
  int64_t at_us;
  uint64_t version;
  double allowance;
};

struct RefusalBody {
  int64_t at_us;
  uint64_t request_id;
  int64_t reason;
  int64_t time_left_us;
  float needed_ms;
  float available_ms;
};

// Followed by `steps` StepBodies and `rooms` floats.
struct CutBody {
  int64_t at_us;
  uint32_t rooms;
  uint32_t steps;
};

struct StepBody {
  int32_t job;
  float worth;
  float cost_ms;
  uint32_t fate;
};

struct Unmap {
  void operator()(std::byte* bytes) const;
};
// kSegmentBytes of a file in memory, or a copy of one on a disk. Those are never mapped, since a disk's error
// would then be a SIGBUS.
using Segment = std::unique_ptr<std::byte, Unmap>;

std::filesystem::path SegmentPath(const std::filesystem::path& folder, uint64_t number);
std::filesystem::path RecentPath(const std::filesystem::path& folder);
// The folder in memory that an earlier process left, or a new one. Where memory is not needed or not to be
// had, `folder` itself.
std::filesystem::path ClaimRecent(const std::filesystem::path& folder);
// Makes that folder again if the memory was cleared, as it may be when its user logs out.
absl::Status KeepRecent(const std::filesystem::path& recent);
void RemoveRecent(const std::filesystem::path& folder);
// In rising order.
absl::StatusOr<std::vector<uint64_t>> ListSegments(const std::filesystem::path& folder);
// The segment gets its name only once it has its header and all its space.
absl::StatusOr<Descriptor> CreateSegment(const std::filesystem::path& path, const Header& header);
// For writing; null if the file is on a disk.
absl::StatusOr<Segment> MapSegment(const Descriptor& file);
// For reading. Checks the size and the header.
absl::StatusOr<Segment> OpenSegment(const std::filesystem::path& path);

Frame LoadFrame(const Segment& segment, size_t at);
// Returns where the record ends.
size_t StoreRecord(const Segment& segment, size_t at, Kind kind, std::span<const std::byte> body);
// The same for whole records, frames and all, through the file.
absl::Status WriteRecords(const Descriptor& file, size_t at, std::span<const std::byte> records);

}  // namespace tariff::ledger_format
