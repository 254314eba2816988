#include "tariff/node/host/ledger_format.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <optional>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"

namespace tariff::ledger_format {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecentPrefix = "tariff-ledger-";
constexpr uint64_t kLeastFreeMemory = 64 * kSegmentBytes;

// Shared memory does not outlive a container, or a dynamic user of systemd.
fs::path Memory() {
  const char* given = secure_getenv("TARIFF_LEDGER_MEMORY");
  return fs::absolute(given != nullptr && *given != 0 ? given : "/dev/shm");
}

// Anyone can make a folder in shared memory, so only this user's own is written to or removed.
bool IsOwn(const fs::path& recent) {
  struct stat found {};
  return lstat(recent.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid();
}

std::optional<fs::path> OwnRecent(const fs::path& folder) {
  std::error_code error;
  fs::path recent = fs::read_symlink(RecentPath(folder), error);
  if (error || !recent.filename().string().starts_with(kRecentPrefix) || !IsOwn(recent)) return std::nullopt;
  return recent;
}

bool IsInMemory(const Descriptor& file) {
  struct statfs system {};
  return fstatfs(file.get(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

absl::StatusOr<Segment> Map(int file, int protection, int flags) {
  void* bytes = mmap(nullptr, kSegmentBytes, protection, flags, file, 0);
  if (bytes == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map a segment");
  return Segment(static_cast<std::byte*>(bytes));
}

absl::Status Write(const Descriptor& file, size_t at, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written = pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(at));
    if (written < 0) return absl::ErrnoToStatus(errno, "cannot write a segment");
    at += written;
    bytes = bytes.subspan(written);
  }
  return absl::OkStatus();
}

}  // namespace

void Unmap::operator()(std::byte* bytes) const { munmap(bytes, kSegmentBytes); }

fs::path SegmentPath(const fs::path& folder, uint64_t number) {
  return folder / absl::StrFormat("%08d.ledger", number);
}

fs::path RecentPath(const fs::path& folder) { return folder / "recent"; }

fs::path ClaimRecent(const fs::path& folder) {
  if (std::optional<fs::path> recent = OwnRecent(folder)) return *std::move(recent);
  unlink(RecentPath(folder).c_str());
  struct statfs system {};
  if (statfs(folder.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC) return folder;
  const fs::path memory = Memory();
  if (statfs(memory.c_str(), &system) != 0 || system.f_bavail * system.f_bsize < kLeastFreeMemory)
    return folder;
  std::string recent = (memory / kRecentPrefix).string() + "XXXXXX";
  if (mkdtemp(recent.data()) == nullptr) return folder;
  if (symlink(recent.c_str(), RecentPath(folder).c_str()) == 0) return recent;
  rmdir(recent.c_str());
  return folder;
}

absl::Status KeepRecent(const fs::path& recent) {
  if (mkdir(recent.c_str(), S_IRWXU) == 0 || IsOwn(recent)) return absl::OkStatus();
  return absl::FailedPreconditionError(recent.string() + " is gone, or another user's");
}

void RemoveRecent(const fs::path& folder) {
  std::error_code ignored;
  if (const std::optional<fs::path> recent = OwnRecent(folder)) fs::remove_all(*recent, ignored);
  unlink(RecentPath(folder).c_str());
}

absl::StatusOr<std::vector<uint64_t>> ListSegments(const fs::path& folder) {
  std::vector<uint64_t> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    uint64_t number = 0;
    const fs::path& path = entry->path();
    if (path.extension() == ".ledger" && absl::SimpleAtoi(path.stem().string(), &number))
      numbers.push_back(number);
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list " + folder.string());
  std::ranges::sort(numbers);
  return numbers;
}

absl::StatusOr<Descriptor> CreateSegment(const fs::path& path, const Header& header) {
  const fs::path draft = path.parent_path() / "next";
  Descriptor file(open(draft.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!file) return absl::ErrnoToStatus(errno, "cannot create " + draft.string());
  // Without the space, a full memory would raise SIGBUS at some later store.
  if (const int error = posix_fallocate(file.get(), 0, kSegmentBytes); error != 0) {
    return absl::ErrnoToStatus(error, "cannot reserve space for " + path.string());
  }
  if (absl::Status status = Write(file, 0, std::as_bytes(std::span(&header, 1))); !status.ok()) return status;
  if (rename(draft.c_str(), path.c_str()) != 0)
    return absl::ErrnoToStatus(errno, "cannot create " + path.string());
  return file;
}

absl::StatusOr<Segment> MapSegment(const Descriptor& file) {
  // A fault for each page would cost more than its records do.
  return IsInMemory(file) ? Map(file.get(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE) : Segment();
}

absl::StatusOr<Segment> OpenSegment(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return absl::ErrnoToStatus(errno, "cannot open " + path.string());
  Header header{.magic = 0};
  if (read(file.get(), &header, sizeof header) != sizeof header || header.magic != kMagic) {
    return absl::DataLossError(path.string() + " is not a ledger segment");
  }
  if (header.version != kFormat) {
    return absl::FailedPreconditionError(absl::StrFormat("%s has format %d, and this program reads %d",
                                                         path.string(), header.version, kFormat));
  }
  if (lseek(file.get(), 0, SEEK_END) != kSegmentBytes)
    return absl::DataLossError(path.string() + " has the wrong size");
  if (IsInMemory(file)) return Map(file.get(), PROT_READ, MAP_SHARED);
  absl::StatusOr<Segment> copy = Map(-1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (copy.ok() && pread(file.get(), copy->get(), kSegmentBytes, 0) != kSegmentBytes)
    return absl::DataLossError(path.string() + " cannot be read to its end");
  return copy;
}

Frame LoadFrame(const Segment& segment, size_t at) {
  return std::atomic_ref(*reinterpret_cast<Frame*>(segment.get() + at)).load(std::memory_order_acquire);
}

size_t StoreRecord(const Segment& segment, size_t at, Kind kind, std::span<const std::byte> body) {
  std::byte* record = segment.get() + at;
  std::memcpy(record + sizeof(Frame), body.data(), body.size());
  std::atomic_ref(*reinterpret_cast<Frame*>(record))
      .store({kind, static_cast<uint32_t>(body.size())}, std::memory_order_release);
  return at + sizeof(Frame) + body.size();
}

absl::Status WriteRecords(const Descriptor& file, size_t at, std::span<const std::byte> records) {
  if (records.empty()) return absl::OkStatus();
  const absl::Status rest = Write(file, at + sizeof(Frame), records.subspan(sizeof(Frame)));
  return rest.ok() ? Write(file, at, records.first(sizeof(Frame))) : rest;
}

}  // namespace tariff::ledger_format
