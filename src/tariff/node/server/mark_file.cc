#include "tariff/node/server/mark_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <string>

#include "absl/strings/str_cat.h"
#include "tariff/disk/descriptor.h"
#include "tariff/disk/files.h"

namespace tariff::server {
namespace {

namespace fs = std::filesystem;

constexpr std::array kMarkFiles = {"sole-voter", "mark"};
constexpr const char* kBlankLine = "has yet to vote\n";

// Renaming the file, or changing its owner, leaves this as it is. Inodes' numbers are reused, and on some
// network disks change with each mount, so they serve only where no time of creation is kept.
absl::StatusOr<std::string> BirthOf(const fs::path& file) {
  struct statx facts {};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_INO, &facts) != 0)
    return absl::ErrnoToStatus(errno, "cannot read " + file.string());
  if ((facts.stx_mask & STATX_BTIME) == 0) return absl::StrCat("inode ", facts.stx_ino, "\n");
  return absl::StrCat("created ", facts.stx_btime.tv_sec, " s ", facts.stx_btime.tv_nsec, " ns\n");
}

absl::Status Flush(const fs::path& path, int flags) {
  const Descriptor file(open(path.c_str(), flags | O_CLOEXEC));
  if (file && fsync(file.get()) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot write " + path.string());
}

absl::Status Spoil(const fs::path& folder) {
  absl::Status spoilt;
  for (const char* name : kMarkFiles) {
    const absl::Status emptied = Flush(folder / name, O_WRONLY | O_TRUNC);
    if (!absl::IsNotFound(emptied)) spoilt.Update(emptied);
  }
  // Without any file, it would pass for a folder of an earlier release.
  return spoilt.ok() && !ReadMark(folder) ? WriteDurably(folder / kMarkFiles.back(), "") : spoilt;
}

}  // namespace

std::optional<Mark> ReadMark(const fs::path& folder) {
  std::optional<Mark> mark;
  for (const char* name : kMarkFiles) {
    const absl::StatusOr<std::string> stated = ReadFile(folder / name);
    if (absl::IsNotFound(stated.status())) continue;
    const absl::StatusOr<std::string> birth = stated.ok() ? BirthOf(folder / name) : stated;
    if (birth.ok() && stated->empty()) {
      mark = Mark::kBehind;
      continue;
    }
    if (!birth.ok() || (*stated != *birth && *stated != *birth + kBlankLine)) return Mark::kCopy;
    if (mark != Mark::kBehind) mark = *stated == *birth ? Mark::kCurrent : Mark::kBlank;
  }
  return mark;
}

absl::Status WriteMark(const fs::path& folder, Mark mark, bool sole_voter) {
  if (IsOld(mark)) return mark == Mark::kBehind ? Spoil(folder) : absl::OkStatus();
  const fs::path file = folder / kMarkFiles.at(sole_voter ? 0 : 1);
  const fs::path draft = file.string() + ".part";
  const absl::Status made = WriteFile(draft, "");
  const absl::StatusOr<std::string> birth = made.ok() ? BirthOf(draft) : made;
  absl::Status kept =
      birth.ok() ? WriteFile(draft, *birth + (mark == Mark::kBlank ? kBlankLine : "")) : birth.status();
  if (kept.ok()) kept = Flush(draft, O_RDONLY);
  if (!kept.ok()) return kept;
  if (std::rename(draft.c_str(), file.c_str()) != 0)
    return absl::ErrnoToStatus(errno, "cannot write " + file.string());
  unlink((folder / kMarkFiles.at(sole_voter ? 1 : 0)).c_str());
  return Flush(folder, O_RDONLY);
}

}  // namespace tariff::server
