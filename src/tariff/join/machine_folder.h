#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/disk/descriptor.h"
#include "tariff/join/registry.h"

namespace tariff::join {

using wire::joining::Identity;

// The certificate whose hash a secret holds. ca.crt is this and the revocations.
inline constexpr const char* kAuthorityFile = "authority.crt";

// What a machine keeps of its fleet. Each write is durable when it returns. Any thread may use it, but only
// one the identity. The folder is its user's alone, and holds:
// - `identity`, which is written first, and again once the rest is there;
// - `registry`, this machine's copy;
// - `part`, on a host: the newest part of the registry that a server has sealed;
// - `certs`, its credentials;
// - `lock`, held by the process that runs from it.
class MachineFolder {
 public:
  // Makes the folder if need be. It refuses one that holds anything else, or is in use.
  static absl::StatusOr<std::shared_ptr<MachineFolder>> Open(const std::filesystem::path& path);
  // For commands that only read, beside the process that runs.
  static absl::StatusOr<std::shared_ptr<const MachineFolder>> Inspect(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path certs() const { return path_ / "certs"; }
  int lock() const { return lock_.get(); }

  const Identity& identity() const { return identity_; }
  absl::Status Save(const Identity& identity);
  // Gives a machine that has not joined its password, and no credentials.
  absl::Status Begin(const Machine& machine);
  // Fails unless the folder is that machine's, as far as `wanted` says, and the machine is not revoked.
  absl::Status CheckIs(const Machine& wanted) const;

  Registry registry() const;
  // Adds this to the registry. The process heeds it at once, its revocations too, and touches no disk.
  void Heed(const Registry& more);
  // Adds any revocation that `tariff certs` has put in ca.crt, and brings that and the registry's file up to
  // date.
  absl::Status Flush();
  // Both of those.
  absl::Status Merge(const Registry& more);

  // Empty if none can be read.
  SealedPart ReadPart() const;
  absl::Status SavePart(const SealedPart& part);

 private:
  explicit MachineFolder(const std::filesystem::path& path);
  absl::Status Load();

  const std::filesystem::path path_;
  Descriptor lock_;
  Identity identity_;
  // Never held while a file is touched, since a disk may hang.
  mutable std::mutex mutex_;
  Registry registry_;
  std::mutex disk_mutex_;
  // What the registry's file holds, serialized, and ca.crt, as of the last Flush.
  std::string written_;
  std::string trusted_;
};

// Writes a file that only its user can read, unless it already holds that.
absl::Status KeepPrivate(const std::filesystem::path& file, const std::string& text);

}  // namespace tariff::join
