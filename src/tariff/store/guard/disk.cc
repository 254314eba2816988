#include "tariff/store/guard/disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/store/checksum.h"
#include "tariff/store/guard/rules.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kLabelFormat = 1;
// etcd reserves two log files of 64 MB as it starts.
constexpr uintmax_t kRoomMb = 160;
// An etcd that was killed with its guard may take a moment to end.
constexpr int kLockTries = 100;
constexpr auto kLockPause = std::chrono::milliseconds(30);

absl::StatusOr<std::vector<fs::path>> CopyFolders(std::string_view prefix = "copy-") {
  std::vector<fs::path> folders;
  std::error_code error;
  for (fs::directory_iterator entry(".", error); !error && entry != end(entry); entry.increment(error)) {
    if (entry->path().filename().string().starts_with(prefix)) folders.push_back(entry->path().filename());
  }
  if (error) return absl::UnavailableError("cannot list the member's folder: " + error.message());
  return folders;
}

bool IsAbsent(const fs::path& path) { return access(path.c_str(), F_OK) != 0 && errno == ENOENT; }

// A missing label alone proves nothing: the disk may have lost it.
bool IsDraft(const fs::path& folder) {
  return IsAbsent(folder / "label") &&
         (access((folder / "draft").c_str(), F_OK) == 0 || IsAbsent(folder / "etcd"));
}

Copy ReadCopy(const fs::path& folder) {
  Copy copy{.folder = folder, .damage = Report::END_LOST};
  copy.holdings.set_harm(Holdings::DAMAGED);
  copy.holdings = TakeStockOfFile(copy.database()).value_or(copy.holdings);
  wire::DiskLabel label;
  // A label of a later format is as good as lost, and its copy is kept like any other such.
  if (!label.ParseFromString(ReadFile(folder / "label").value_or("")) || label.format() != kLabelFormat ||
      label.founding().generation() == 0 ||
      (label.has_checksum() && label.checksum() != Checksum(label.founding().SerializeAsString()))) {
    return copy;
  }
  copy.founding = label.founding();
  const LogEnd end = ReadLogEnd(copy.data());
  copy.damage = end.damage;
  copy.position = copy.last_write = PositionOf(copy.founding, end.term, end.index);
  if (end.damage == Report::INTACT && end.term > kSeedTerm) {
    const auto [term, index] = std::max(end.last_write, std::pair(kSeedTerm + 1, uint64_t{0}));
    copy.last_write = PositionOf(copy.founding, term, index);
  }
  return copy;
}

// By way of the scratch folder, so that half a copy is never taken for a damaged one.
void Delete(const fs::path& folder) {
  std::error_code ignored;
  fs::remove_all(kScratch, ignored);
  fs::rename(folder, kScratch, ignored);
  fs::remove_all(kScratch, ignored);
}

bool IsSucceeded(const Copy& copy, const Copy& successor) {
  return copy.founding.lineage() == successor.founding.lineage() && successor.sound() &&
         Covers(successor.holdings, copy.holdings);
}

absl::Status MakeFolder(const fs::path& folder) {
  if (mkdir(folder.c_str(), S_IRWXU) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot make " + fs::absolute(folder).string());
}

}  // namespace

absl::StatusOr<int> EnterFolder(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (!error) fs::current_path(folder, error);
  if (error) return absl::InvalidArgumentError("cannot use " + folder.string() + ": " + error.message());
  umask(S_IRWXG | S_IRWXO);
  const int lock = open("lock", O_CREAT | O_RDONLY | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (lock < 0) return absl::ErrnoToStatus(errno, "cannot write in " + folder.string());
  for (int tries = 0; tries < kLockTries; ++tries) {
    if (flock(lock, LOCK_EX | LOCK_NB) == 0) return lock;
    std::this_thread::sleep_for(kLockPause);
  }
  close(lock);
  return absl::FailedPreconditionError("another member is running in " + folder.string());
}

absl::StatusOr<std::vector<Copy>> ReadCopies() {
  const absl::StatusOr<std::vector<fs::path>> folders = CopyFolders();
  if (!folders.ok()) return folders.status();
  std::vector<Copy> copies;
  for (const fs::path& folder : *folders) {
    if (IsDraft(folder)) continue;
    copies.push_back(ReadCopy(folder));
    if (!copies.back().sound()) spdlog::warn("{} is damaged", fs::absolute(folder).string());
  }
  std::ranges::sort(copies, {}, [](const Copy& copy) {
    return std::tuple(Rank(copy.position), copy.sound(), copy.founding.generation());
  });
  return copies;
}

void DescribeDisk(const std::vector<Copy>& copies, bool doubted, Report& report) {
  report.clear_position();
  report.clear_lineage();
  report.clear_damage();
  report.clear_holdings();
  report.clear_holdings_of();
  report.set_full(!CheckRoomToFound(copies).ok());
  if (copies.empty()) return;
  const Copy& best = copies.back();
  report.set_damage(best.sound() && !doubted ? Report::INTACT : std::max(best.damage, Report::HOLE));
  // One that cannot found must not hold up the others for the sake of a logged read or an election.
  *report.mutable_position() =
      report.full() || report.damage() != Report::INTACT ? best.last_write : best.position;
  *report.mutable_former_members() = best.founding.members();
  if (best.founding.generation() != 0) report.set_lineage(best.founding.lineage());
  *report.mutable_holdings() = best.holdings;
  report.set_holdings_of(best.founding.id());
  for (const Copy& copy : copies) {
    if (copy.damage == Report::END_LOST) report.set_damage(copy.damage);
    report.set_newest_generation(std::max(report.newest_generation(), copy.founding.generation()));
  }
}

void DeleteOutdone(std::vector<Copy>& copies) {
  if (copies.empty() || !copies.back().sound()) return;
  std::erase_if(copies, [best = copies.back()](const Copy& copy) {
    const bool outdone = copy.folder != best.folder && copy.sound() && IsSucceeded(copy, best);
    if (outdone) Delete(copy.folder);
    return outdone;
  });
}

void DeleteDrafts() {
  for (const fs::path& folder : CopyFolders().value_or(std::vector<fs::path>())) {
    if (IsDraft(folder)) Delete(folder);
  }
  std::error_code ignored;
  fs::remove_all(kScratch, ignored);
}

void Discard(const Copy& copy, const Copy& successor) {
  const bool damaged = !copy.sound();
  // One is enough to show the operator. A disk that spoils every copy would fill up with them.
  const bool shown = !damaged || !CopyFolders("damaged-").value_or(std::vector<fs::path>()).empty();
  if (shown && copy.damage == Report::INTACT && IsSucceeded(copy, successor)) return Delete(copy.folder);
  const fs::path aside = fs::absolute((damaged ? "damaged-" : "other-") + copy.folder.string());
  std::error_code error;
  fs::rename(copy.folder, aside, error);
  spdlog::warn("keeping a copy that is no longer used as {}{}", aside.string(),
               error ? ": " + error.message() : "");
}

absl::Status CheckRoom(uintmax_t bytes, const fs::path& folder) {
  // A file system turns read-only after an error.
  if (access(folder.c_str(), W_OK) != 0) {
    return absl::ResourceExhaustedError("the disk takes no writes: " +
                                        std::error_code(errno, std::generic_category()).message());
  }
  std::error_code error;
  const uintmax_t free_mb = fs::space(folder, error).available >> 20;
  const uintmax_t needed_mb = kRoomMb + (bytes >> 20);
  if (free_mb >= needed_mb) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat("the disk is full: ", free_mb, " MB are free, and etcd needs ", needed_mb));
}

absl::Status CheckRoomToFound(const std::vector<Copy>& copies) {
  return CheckRoom(copies.empty() ? 0 : 2 * SizeOf(copies.back()));
}

uintmax_t SizeOf(const Copy& copy) {
  uintmax_t bytes = 0;
  std::error_code error;
  for (fs::directory_iterator file(copy.database().parent_path(), error); !error && file != end(file);
       file.increment(error)) {
    std::error_code gone;
    if (const uintmax_t size = file->file_size(gone); !gone) bytes += size;
  }
  return bytes;
}

absl::StatusOr<Copy> MakeCopy(uint64_t name, const wire::Founding& founding) {
  Copy copy{absl::StrCat("copy-", absl::Hex(name)), founding};
  absl::Status made = MakeFolder(copy.folder);
  if (made.ok()) made = WriteFile(copy.folder / "draft", "");
  if (!made.ok()) return made;
  return copy;
}

absl::Status WriteLabel(const Copy& copy) {
  wire::DiskLabel label;
  label.set_format(kLabelFormat);
  *label.mutable_founding() = copy.founding;
  label.set_checksum(Checksum(copy.founding.SerializeAsString()));
  absl::Status status = SyncTree(copy.folder);
  if (status.ok()) status = WriteDurably(copy.folder / "label", label.SerializeAsString());
  if (status.ok()) unlink((copy.folder / "draft").c_str());
  return status;
}

absl::Status ResetScratch() {
  std::error_code ignored;
  fs::remove_all(kScratch, ignored);
  return MakeFolder(kScratch);
}

}  // namespace tariff::store
