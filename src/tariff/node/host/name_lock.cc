#include "tariff/node/host/name_lock.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <chrono>
#include <thread>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

constexpr std::chrono::milliseconds kRetryPeriod{20};
constexpr std::chrono::seconds kLongestWait{2};

}  // namespace

// The lock is an abstract socket address, on which nothing listens. Unlike a file, that also binds services
// which share no user or folder, and leaves nothing behind.
absl::StatusOr<Descriptor> LockDefaultName(const std::string& name, const std::filesystem::path& certs) {
  const std::string key = absl::StrCat(
      "tariff-host-", absl::BytesToHexString(Digest({ReadFile(certs / "ca.crt").value_or(""), name})));
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  key.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  Descriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (auto left = kLongestWait / kRetryPeriod; lock; --left) {
    if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) return lock;
    if (errno != EADDRINUSE) break;
    if (left == 0) {
      return absl::InvalidArgumentError(absl::StrCat("another host of this machine is already running as ",
                                                     name, "; give this one a --name of its own"));
    }
    std::this_thread::sleep_for(kRetryPeriod);
  }
  return absl::ErrnoToStatus(errno,
                             "cannot tell whether this machine runs another host; give this one a --name");
}

}  // namespace tariff
