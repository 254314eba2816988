#include "tariff/join/machine_folder.h"

#include <fcntl.h>
#include <google/protobuf/stubs/logging.h>
#include <google/protobuf/text_format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <thread>
#include <vector>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/disk/files.h"
#include "tariff/join/refusal.h"
#include "tariff/join/secret.h"
#include "tariff/net/revocation.h"

namespace tariff::join {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIdentityFile = "identity";
constexpr const char* kRegistryFile = "registry";
constexpr const char* kPartFile = "part";
// A store member that was killed with its server may take a moment to end.
constexpr int kLockTries = 50;
constexpr auto kLockPause = std::chrono::milliseconds(30);

absl::Status Write(const fs::path& file, const google::protobuf::Message& message) {
  std::string text;
  google::protobuf::TextFormat::PrintToString(message, &text);
  return KeepPrivate(file, absl::StrCat(Sha256(text), "\n", text));
}

absl::Status Read(const fs::path& file, google::protobuf::Message& message) {
  const absl::StatusOr<std::string> whole = ReadFile(file);
  if (!whole.ok()) return whole.status();
  const std::string text = whole->substr(whole->find('\n') + 1);
  const google::protobuf::LogSilencer quiet;
  google::protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  if (whole->starts_with(Sha256(text)) && parser.ParseFromString(text, &message)) return absl::OkStatus();
  return absl::DataLossError(file.string() +
                             " is damaged; restore the folder, or join from an empty one with --replace");
}

// A write that was cut short leaves a draft, whose name begins with that of its file.
absl::Status CheckUnused(const fs::path& folder) {
  std::error_code error;
  if (fs::exists(folder / kIdentityFile, error)) return absl::OkStatus();
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name == "lock" || name == "lost+found" || name.starts_with(kIdentityFile)) continue;
    return absl::FailedPreconditionError(absl::StrCat(
        folder.string(), " holds ", name, ", but no machine's identity; give --data an empty folder"));
  }
  return absl::OkStatus();
}

// Root would leave files that the owner cannot read. It may take over an empty folder, which systemd then
// hands back to its unit with all that is in it.
absl::Status MakeOwn(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) return absl::InvalidArgumentError("cannot make " + folder.string() + ": " + error.message());
  if (absl::Status unused = CheckUnused(folder); !unused.ok()) return unused;
  struct stat facts {};
  if (stat(folder.c_str(), &facts) == 0 && facts.st_uid != geteuid() &&
      (fs::exists(folder / kIdentityFile, error) || chown(folder.c_str(), geteuid(), getegid()) != 0)) {
    return absl::InvalidArgumentError(
        absl::StrCat(folder.string(), " belongs to user ", facts.st_uid, "; run this as that user"));
  }
  // A disk that is read-only refuses even a chmod that changes nothing.
  if ((facts.st_mode & ALLPERMS) == S_IRWXU || chmod(folder.c_str(), S_IRWXU) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot use " + folder.string());
}

}  // namespace

MachineFolder::MachineFolder(const fs::path& path) : path_(fs::absolute(path)) {}

absl::StatusOr<std::shared_ptr<MachineFolder>> MachineFolder::Open(const fs::path& path) {
  if (path.empty()) return absl::InvalidArgumentError("HOME is not set; give --data a folder");
  if (absl::Status made = MakeOwn(path); !made.ok()) return made;
  std::shared_ptr<MachineFolder> folder(new MachineFolder(path));
  folder->lock_ = Descriptor(open((path / "lock").c_str(), O_CREAT | O_RDONLY | O_CLOEXEC, S_IRUSR));
  if (!folder->lock_) return absl::ErrnoToStatus(errno, "cannot write in " + path.string());
  for (int tries = 0; flock(folder->lock(), LOCK_EX | LOCK_NB) != 0; ++tries) {
    if (tries == kLockTries) {
      return absl::FailedPreconditionError("another process runs from " + path.string() +
                                           "; a second one needs its own --name and --data");
    }
    std::this_thread::sleep_for(kLockPause);
  }
  if (absl::Status loaded = folder->Load(); !loaded.ok()) return loaded;
  return folder;
}

absl::StatusOr<std::shared_ptr<const MachineFolder>> MachineFolder::Inspect(const fs::path& path) {
  std::shared_ptr<MachineFolder> folder(new MachineFolder(path.empty() ? "." : path));
  if (absl::Status loaded = folder->Load(); !loaded.ok()) return loaded;
  return folder;
}

absl::Status MachineFolder::Load() {
  absl::Status read = Read(path_ / kIdentityFile, identity_);
  if (absl::IsNotFound(read)) return absl::OkStatus();
  return read.ok() && identity_.joined() ? Read(path_ / kRegistryFile, registry_) : read;
}

absl::Status MachineFolder::Save(const Identity& identity) {
  absl::Status written = Write(path_ / kIdentityFile, identity);
  if (written.ok()) identity_ = identity;
  return written;
}

absl::Status MachineFolder::Begin(const Machine& machine) {
  const Machine& before = identity_.machine();
  const bool same = !identity_.password().empty() && before.kind() == machine.kind() &&
                    before.name() == machine.name() && before.address() == machine.address();
  const absl::StatusOr<std::string> password = same ? identity_.password() : DrawKey();
  if (!password.ok()) return password.status();
  Identity identity;
  identity.set_password(*password);
  *identity.mutable_machine() = machine;
  identity.mutable_machine()->set_id(Sha256(*password));
  if (absl::Status saved = Save(identity); !saved.ok()) return saved;
  std::error_code error;
  fs::remove_all(certs(), error);
  if (!error) fs::create_directory(certs(), error);
  if (error) return absl::InvalidArgumentError("cannot make " + certs().string() + ": " + error.message());
  return absl::OkStatus();
}

absl::Status MachineFolder::CheckIs(const Machine& wanted) const {
  const Machine& own = identity_.machine();
  const auto fits = [](const std::string& given, const std::string& kept) {
    return given.empty() || given == kept;
  };
  if (wanted.kind() != own.kind() || !fits(wanted.name(), own.name()) ||
      !fits(wanted.address(), own.address()) || !fits(wanted.hardware(), own.hardware())) {
    const bool renamed = wanted.kind() == own.kind() && !fits(wanted.name(), own.name());
    return absl::FailedPreconditionError(absl::StrCat(
        path_.string(), " is the folder of ", Describe(own), own.hardware().empty() ? "" : " of class ",
        own.hardware(), "; another machine must join from an empty folder, and not from a copy",
        renamed ? ". If this machine has only been renamed, give --name " + own.name() : ""));
  }
  const Registry known = registry();
  const Machine* entry = FindById(known, own.id());
  return entry != nullptr && entry->revoked() ? Revoked(own) : absl::OkStatus();
}

Registry MachineFolder::registry() const {
  const std::lock_guard lock(mutex_);
  return registry_;
}

void MachineFolder::Heed(const Registry& more) {
  const std::lock_guard lock(mutex_);
  Registry all = Merged(registry_, more);
  std::vector<std::string> added;
  std::ranges::set_difference(all.revocations(), registry_.revocations(), std::back_inserter(added));
  KeepUnwritten(certs() / "ca.crt", added);
  registry_ = std::move(all);
}

absl::Status MachineFolder::Merge(const Registry& more) {
  Heed(more);
  return Flush();
}

absl::Status MachineFolder::Flush() {
  const std::lock_guard lock(disk_mutex_);
  const absl::StatusOr<Descriptor> turn = LockRevocations(certs());
  if (!turn.ok()) return turn.status();
  const absl::StatusOr<std::string> authority = ReadFile(certs() / kAuthorityFile);
  if (!authority.ok()) return authority.status();
  absl::StatusOr<std::string> trusted = ReadFile(certs() / "ca.crt");
  if (absl::IsNotFound(trusted.status())) trusted = "";
  if (trusted.ok() && *trusted != trusted_) {
    Registry by_hand;
    for (std::string& line : RevocationsIn(*trusted)) by_hand.add_revocations(std::move(line));
    Heed(by_hand);
  }
  const Registry all = registry();
  if (std::string bytes = all.SerializeAsString(); bytes != written_) {
    if (absl::Status written = Write(path_ / kRegistryFile, all); !written.ok()) return written;
    written_ = std::move(bytes);
  }
  // A file that cannot be read may hold a revocation, so it stays.
  if (!trusted.ok()) return trusted.status();
  // An operator may have added other authorities, and their lists.
  const std::string others = WithoutRevocations(*trusted);
  trusted_ = absl::StrCat(absl::StrContains(others, *authority) ? others : *authority,
                          absl::StrJoin(all.revocations(), ""));
  return KeepPrivate(certs() / "ca.crt", trusted_);
}

SealedPart MachineFolder::ReadPart() const {
  SealedPart part;
  return Read(path_ / kPartFile, part).ok() ? part : SealedPart();
}

absl::Status MachineFolder::SavePart(const SealedPart& part) { return Write(path_ / kPartFile, part); }

absl::Status KeepPrivate(const fs::path& file, const std::string& text) {
  if (const absl::StatusOr<std::string> held = ReadFile(file); held.ok() && *held == text)
    return absl::OkStatus();
  absl::Status written = WriteDurably(file, text);
  // Until then the folder's own mode guards it. This one goes with copies.
  if (written.ok()) chmod(file.c_str(), S_IRUSR | S_IWUSR);
  return written;
}

}  // namespace tariff::join
