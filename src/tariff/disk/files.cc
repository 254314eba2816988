#include "tariff/disk/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
#include <tuple>

#include "absl/strings/str_cat.h"

#include "tariff/disk/descriptor.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;

absl::Status Failure(const std::string& verb, const fs::path& path) {
  return absl::ErrnoToStatus(errno, "cannot " + verb + " " + path.string());
}

absl::Status Sync(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return Failure("open", path);
  return fsync(file.get()) == 0 ? absl::OkStatus() : Failure("flush", path);
}

fs::path FolderOf(const fs::path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

// Otherwise root, or a writer with another umask, would leave a file that its readers cannot open.
absl::Status CopyAccess(const fs::path& from, const fs::path& to) {
  struct stat old {};
  if (stat(from.c_str(), &old) != 0) return absl::OkStatus();
  const Descriptor file(open(to.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  if (!file) return Failure("open", to);
  // Only root may give a file away, and some file systems have neither owners nor modes.
  std::ignore = fchown(file.get(), old.st_uid, old.st_gid);
  std::ignore = fchmod(file.get(), old.st_mode & ACCESSPERMS);
  return absl::OkStatus();
}

absl::Status Replace(fs::path path, const std::string& bytes, bool durably) {
  std::error_code error;
  const fs::file_type old = fs::status(path, error).type();
  if (old != fs::file_type::not_found && old != fs::file_type::regular) {
    return absl::InvalidArgumentError("cannot write " + path.string() + ": " +
                                      (error ? error.message() : "it is not a regular file"));
  }
  // Renaming would replace the link itself.
  while (fs::is_symlink(path, error)) path = path.parent_path() / fs::read_symlink(path, error);
  const fs::path draft = absl::StrCat(path.string(), ".", gettid(), ".part");
  absl::Status status = WriteFile(draft, bytes);
  if (status.ok()) status = CopyAccess(path, draft);
  if (status.ok() && durably) status = Sync(draft);
  if (status.ok() && rename(draft.c_str(), path.c_str()) != 0) status = Failure("write", path);
  if (status.ok()) return durably ? Sync(FolderOf(path)) : status;
  unlink(draft.c_str());
  return status;
}

}  // namespace

absl::StatusOr<std::string> ReadFile(const fs::path& path, size_t max_bytes) {
  std::ifstream in(path, std::ios::binary);
  std::string bytes;
  for (std::array<char, 16 << 10> block{}; in && bytes.size() <= max_bytes;) {
    in.read(block.data(), block.size());
    bytes.append(block.data(), in.gcount());
  }
  if (bytes.size() > max_bytes)
    return absl::InvalidArgumentError(absl::StrCat(path.string(), ": is over ", max_bytes, " bytes"));
  if (in.eof()) return bytes;
  const int cause = errno;
  return absl::Status(cause == ENOENT ? absl::StatusCode::kNotFound : absl::StatusCode::kInvalidArgument,
                      absl::StrCat("cannot read ", path.string(), ": ", std::strerror(cause)));
}

absl::Status WriteFile(const fs::path& path, const std::string& bytes) {
  std::ofstream out(path, std::ios::binary);
  if (out << bytes) out.close();
  return out ? absl::OkStatus() : Failure("write", path);
}

absl::Status ReplaceFile(const fs::path& path, const std::string& bytes) {
  return Replace(path, bytes, /*durably=*/false);
}

absl::Status WriteDurably(const fs::path& path, const std::string& bytes) {
  return Replace(path, bytes, /*durably=*/true);
}

absl::Status SyncTree(const fs::path& folder) {
  absl::Status status = Sync(folder);
  std::error_code error;
  for (const auto& entry : fs::recursive_directory_iterator(folder, error)) status.Update(Sync(entry.path()));
  if (error) status.Update(absl::ErrnoToStatus(error.value(), "cannot flush " + folder.string()));
  status.Update(Sync(FolderOf(folder)));
  return status;
}

}  // namespace tariff
