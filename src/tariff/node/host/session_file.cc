#include "tariff/node/host/session_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <functional>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "tariff/budget/terms.h"
#include "tariff/disk/descriptor.h"
#include "tariff/disk/files.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;

// A kill cannot interrupt the write of one page. It holds two bytes of length, the inode and the session.
constexpr size_t kPage = 4096;

std::string BootId() { return ReadFile("/proc/sys/kernel/random/boot_id").value_or(""); }

std::string LastingName(const HostConfig& host) {
  return host.any_number ? host.name : absl::StrCat(host.number);
}

std::string Prefix(const std::string& kind, const std::string& digest) {
  return absl::StrCat(kind, "-", absl::BytesToHexString(digest.substr(0, 12)), "-");
}

// Addresses mean one fleet only within a network namespace, and times one clock only within a boot.
std::string PrefixOf(const HostConfig& host) {
  std::error_code ignored;
  return Prefix("session",
                Digest({BootId(), fs::read_symlink("/proc/self/ns/net", ignored).string(), host.region,
                        host.hardware, host.product, LastingName(host), absl::StrJoin(host.matchers, ","),
                        absl::StrJoin(host.coordinators, ",")}));
}

bool IsPrivate(const fs::path& folder) {
  struct stat facts {};
  if (lstat(folder.c_str(), &facts) != 0) return false;
  errno = EPERM;
  return S_ISDIR(facts.st_mode) && facts.st_uid == geteuid() && (facts.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

std::vector<fs::path> FilesIn(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator it(folder, error), end; it != end; it.increment(error))
    files.push_back(it->path());
  return files;
}

bool HasExpired(fs::file_time_type written) {
  return written < fs::file_time_type::clock::now() - budget::kFloorTerm;
}

// Whoever had the lock before may have removed the file.
bool Lock(const Descriptor& file) {
  struct stat facts {};
  return file && flock(file.get(), LOCK_EX | LOCK_NB) == 0 && fstat(file.get(), &facts) == 0 &&
         facts.st_nlink > 0;
}

class SessionFile final : public budget::SessionMemory {
 public:
  SessionFile(fs::path folder, std::string prefix) : folder_(std::move(folder)), prefix_(std::move(prefix)) {
    if (!IsPrivate(folder_)) return;
    std::error_code error;
    std::vector<std::pair<fs::file_time_type, fs::path>> files;
    for (const fs::path& path : FilesIn(folder_)) {
      if (const auto written = fs::last_write_time(path, error); !error) files.emplace_back(written, path);
    }
    std::ranges::sort(files, std::greater());
    for (const auto& [written, path] : files) {
      const bool expired = HasExpired(written);
      if (!expired && (file_ || !path.filename().string().starts_with(prefix_))) continue;
      Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
      if (!Lock(file)) continue;
      if (expired) {
        unlink(path.c_str());
      } else {
        path_ = path;
        file_ = std::move(file);
      }
    }
  }

  std::string Load() const override {
    std::string page(kPage, '\0');
    if (!file_ || pread(file_.get(), page.data(), kPage, 0) != std::ssize(page)) return "";
    page = page.substr(2, static_cast<uint8_t>(page[0]) << 8 | static_cast<uint8_t>(page[1]));
    return page.starts_with(Inode()) ? page.substr(Inode().size()) : "";
  }

  void Store(const std::string& bytes) override {
    if (!bytes.empty() && Write(bytes)) return;
    if (!bytes.empty() && !std::exchange(warned_, true)) {
      spdlog::warn(
          "this host will need a planner after a restart, since it cannot keep its session in {}: {}",
          folder_.string(), std::generic_category().message(errno));
    }
    // An earlier session must not be resumed.
    if (file_) unlink(path_.c_str());
    file_ = Descriptor();
  }

 private:
  // A copy has a lock of its own, so it must not be resumed.
  std::string Inode() const {
    struct stat facts {};
    fstat(file_.get(), &facts);
    return absl::StrCat(facts.st_dev, ":", facts.st_ino, " ");
  }

  bool Write(std::string bytes) {
    if (!file_) {
      mkdir(folder_.c_str(), S_IRWXU);
      if (!IsPrivate(folder_)) return false;
      path_ = folder_ / (prefix_ + "XXXXXX");
      file_ = Descriptor(mkostemp(path_.data(), O_CLOEXEC));
      if (!Lock(file_)) return false;
    }
    bytes.insert(0, Inode());
    std::string page = {static_cast<char>(bytes.size() >> 8), static_cast<char>(bytes.size())};
    page += bytes;
    errno = EFBIG;
    if (page.size() > kPage) return false;
    page.resize(kPage);
    return pwrite(file_.get(), page.data(), kPage, 0) == std::ssize(page);
  }

  fs::path folder_;
  std::string prefix_;
  std::string path_;
  Descriptor file_;
  bool warned_ = false;
};

// Two processes in one name share this, and a lock would let a paused one stop the others. So each write
// makes a file whose name is its content, and only then removes those that add nothing to it.
class VersionFiles final : public VersionMemory {
 public:
  VersionFiles(fs::path folder, const HostConfig& host)
      : folder_(std::move(folder)),
        prefix_(Prefix(kKind, Digest({BootId(), host.region, host.hardware, LastingName(host)}))),
        warns_(!host.matchers.empty()) {
    if (!IsPrivate(folder_)) return;
    std::error_code error;
    for (const fs::path& path : FilesIn(folder_)) {
      const fs::file_time_type written = fs::last_write_time(path, error);
      if (!error && path.filename().string().starts_with(kKind) && HasExpired(written))
        fs::remove_all(path, error);
    }
  }

  Remembered Load(uint64_t fleet) const override {
    Remembered all;
    if (!IsPrivate(folder_)) return all;
    for (const fs::path& file : FilesIn(PathOf(fleet))) all.Merge(Parse(file.filename()));
    return all;
  }

  void Store(uint64_t fleet, const Remembered& served) override {
    mkdir(folder_.c_str(), S_IRWXU);
    if (IsPrivate(folder_)) {
      if (Write(PathOf(fleet), served)) return;
      // An earlier version must not pass for the last.
      std::error_code ignored;
      fs::remove_all(PathOf(fleet), ignored);
    }
    if (std::exchange(warns_, false)) {
      spdlog::warn(
          "this host will need a coordinator after a restart, since it cannot keep its version in {}",
          folder_.string());
    }
  }

 private:
  static constexpr const char* kKind = "versions";

  static std::string NameOf(const Remembered& served) {
    return absl::StrCat(Number(served.version), "-", Number(served.claim), "-",
                        absl::BytesToHexString(served.tip.SerializeAsString()));
  }

  static Remembered Parse(const std::string& name) {
    const std::vector<std::string> parts = absl::StrSplit(name, '-');
    uint64_t version = 0;
    uint64_t claim = 0;
    wire::LineageTip tip;
    if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &version) || !absl::SimpleAtoi(parts[1], &claim) ||
        !tip.ParseFromString(absl::HexStringToBytes(parts[2])))
      return {};
    return {Version{version}, tip, Version{claim}};
  }

  static bool Write(const fs::path& folder, Remembered served) {
    mkdir(folder.c_str(), S_IRWXU);
    const std::vector<fs::path> earlier = FilesIn(folder);
    for (const fs::path& file : earlier) served.Merge(Parse(file.filename()));
    const fs::path own = folder / NameOf(served);
    if (!Descriptor(open(own.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR))) return false;
    // Two writers may order equal records either way, and must not remove each other's.
    const auto rank = [](const Remembered& it) { return std::tuple(it.version, it.claim, it.tip.version()); };
    for (const fs::path& file : earlier) {
      if (rank(Parse(file.filename())) < rank(served)) unlink(file.c_str());
    }
    utimensat(AT_FDCWD, folder.c_str(), nullptr, 0);
    return true;
  }

  fs::path PathOf(uint64_t fleet) const { return folder_ / absl::StrCat(prefix_, absl::Hex(fleet)); }

  fs::path folder_;
  std::string prefix_;
  bool warns_;
};

}  // namespace

fs::path SessionFolder() {
  const char* own = std::getenv("RUNTIME_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  const std::string folders = own != nullptr ? own : "/dev/shm";
  return fs::path(folders.substr(0, folders.find(':'))) / absl::StrCat("tariff-sessions-", geteuid());
}

std::shared_ptr<budget::SessionMemory> OpenSessionFile(fs::path folder, const HostConfig& host) {
  return std::make_shared<SessionFile>(std::move(folder), PrefixOf(host));
}

std::shared_ptr<VersionMemory> OpenVersionFile(fs::path folder, const HostConfig& host) {
  return std::make_shared<VersionFiles>(std::move(folder), host);
}

}  // namespace tariff
