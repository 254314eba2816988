#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/net/loop.h"

namespace tariff {

// The users of this machine whom a plaintext listener serves, besides root and its own.
struct LocalUsers {
  // Each of these is a name or a number. An empty `group` is none. It may block on the user database.
  static absl::StatusOr<LocalUsers> Named(const std::vector<std::string>& users, const std::string& group);

  std::vector<uid_t> users;
  std::optional<gid_t> group;
};

// The user who made the socket at the other end of a loopback connection, by the kernel's socket table.
// NotFound if that socket has been closed.
absl::StatusOr<uid_t> PeerUser(int socket);

// Tells whether a plaintext connection comes from one of those users, in place of a certificate.
class LocalGate {
 public:
  using Verdict = std::function<void(const absl::Status&)>;

  LocalGate(Loop& loop, LocalUsers allowed) : loop_(loop), allowed_(std::move(allowed)) {}

  // `done` runs at once or, if the user database must be asked, later on the loop, unless this has gone.
  void Check(int socket, Verdict done);

 private:
  struct Membership {
    bool is_member = false;
    Time found_at = kLongAgo;
    std::vector<Verdict> waiting;
  };

  void LookUp(uid_t user, gid_t group);

  Loop& loop_;
  const LocalUsers allowed_;
  const std::shared_ptr<std::map<uid_t, Membership>> memberships_ =
      std::make_shared<std::map<uid_t, Membership>>();
};

}  // namespace tariff
