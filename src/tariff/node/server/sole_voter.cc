#include "tariff/node/server/sole_voter.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"

namespace tariff::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkFile = "sole-voter";

// Renaming the file, or changing its owner, leaves this as it is. Inodes' numbers are reused, and on some
// network disks change with each mount, so they serve only where no time of creation is kept.
absl::StatusOr<std::string> BirthOf(const fs::path& file) {
  struct statx facts {};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_INO, &facts) != 0)
    return absl::ErrnoToStatus(errno, "cannot read " + file.string());
  if ((facts.stx_mask & STATX_BTIME) == 0) return absl::StrCat("inode ", facts.stx_ino, "\n");
  return absl::StrCat("created ", facts.stx_btime.tv_sec, " s ", facts.stx_btime.tv_nsec, " ns\n");
}

absl::Status Mark(const fs::path& file) {
  const fs::path draft = file.string() + ".part";
  const absl::Status made = WriteFile(draft, "");
  const absl::StatusOr<std::string> birth = made.ok() ? BirthOf(draft) : made;
  absl::Status kept = birth.ok() ? WriteFile(draft, *birth) : birth.status();
  if (kept.ok()) kept = SyncTree(file.parent_path());
  if (kept.ok() && std::rename(draft.c_str(), file.c_str()) != 0)
    return absl::ErrnoToStatus(errno, "cannot write " + file.string());
  return kept;
}

}  // namespace

absl::Status ClaimSoleVote(const fs::path& folder) {
  const fs::path file = folder / kMarkFile;
  const absl::StatusOr<std::string> stated = ReadFile(file);
  if (absl::IsNotFound(stated.status())) return Mark(file);
  const absl::StatusOr<std::string> birth = stated.ok() ? BirthOf(file) : stated;
  if (!birth.ok() || *birth == *stated) return birth.status();
  return absl::FailedPreconditionError(
      absl::StrCat(folder.string(),
                   " is a copy from when this was the only voter, so it waits to hear from the others. If "
                   "this fleet has never had three servers, delete ",
                   file.string()));
}

void DropSoleVote(const fs::path& folder) { unlink((folder / kMarkFile).c_str()); }

}  // namespace tariff::server
