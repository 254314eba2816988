#include "tariff/net/local_users.h"

#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/hash/hash.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/errands.h"
#include "tariff/net/listening.h"

namespace tariff {
namespace {

// A change to the group applies to new connections within this time.
constexpr Duration kMembershipLasts = std::chrono::seconds(5);
// For one entry of the user database. A group's lists its members.
constexpr size_t kEntryBytes = 1 << 20;
// The same in every network namespace.
constexpr uint32_t kLoopbackInterface = 1;

// Calls getpwnam_r or one of its kin. The entry points into `text`.
template <class Entry, class Key>
std::optional<Entry> Find(int (*get)(Key, Entry*, char*, size_t, Entry**), std::type_identity_t<Key> key,
                          std::vector<char>& text) {
  Entry entry{};
  Entry* found = nullptr;
  get(key, &entry, text.data(), text.size(), &found);
  return found != nullptr ? std::optional(entry) : std::nullopt;
}

bool IsMember(uid_t user, gid_t group) {
  std::vector<char> text(kEntryBytes);
  const std::optional<passwd> entry = Find(getpwuid_r, user, text);
  if (!entry) return false;
  std::vector<gid_t> groups(NGROUPS_MAX);
  int count = NGROUPS_MAX;
  if (getgrouplist(entry->pw_name, entry->pw_gid, groups.data(), &count) < 0) return false;
  groups.resize(count);
  return std::ranges::count(groups, group) > 0;
}

absl::Status VerdictOn(uid_t user, bool allowed) {
  if (allowed) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrCat("user ", user,
                   " may not use this plaintext port; start its daemon with --local-users or --local-group"));
}

// One end of a connection, as the socket table names it.
void Describe(const Endpoint& end, __be16& port, void* address) {
  port = htons(end.port());
  const auto copy = [address](const auto& bytes) { std::memcpy(address, bytes.data(), bytes.size()); };
  end.address().is_v4() ? copy(end.address().to_v4().to_bytes()) : copy(end.address().to_v6().to_bytes());
}

// The socket at `near` that is connected to `far`, or else a listener there. Sets errno if there is none. See
// sock_diag(7).
std::optional<inet_diag_msg> FindSocket(const Endpoint& near, const Endpoint& far) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof(question), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = static_cast<uint8_t>(near.protocol().family()), .sdiag_protocol = IPPROTO_TCP}};
  inet_diag_sockid& id = question.body.id;
  Describe(near, id.idiag_sport, id.idiag_src);
  Describe(far, id.idiag_dport, id.idiag_dst);
  // A socket that is bound to an interface is found only by that one. Any other is found by all.
  id.idiag_if = kLoopbackInterface;
  std::ranges::fill(id.idiag_cookie, INET_DIAG_NOCOOKIE);

  struct {
    nlmsghdr header;
    union {
      inet_diag_msg found;
      nlmsgerr failure;
    };
  } reply{};
  // The kernel answers within the send.
  const Descriptor table(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  if (!table || send(table.get(), &question, sizeof(question), 0) < 0 ||
      recv(table.get(), &reply, sizeof(reply), 0) < 0)
    return std::nullopt;
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    errno = -reply.failure.error;
    return std::nullopt;
  }
  return reply.found;
}

std::vector<Endpoint> LoopbackEnds(const std::string& address) {
  const absl::StatusOr<HostPort> parsed = ParseAddress(address);
  if (!parsed.ok()) return {};
  if (IsIpAddress(parsed->host)) return {{asio::ip::make_address(parsed->host), parsed->port}};
  return {{asio::ip::address_v4::loopback(), parsed->port}, {asio::ip::address_v6::loopback(), parsed->port}};
}

bool IsNamed(uid_t user, const LocalUsers& allowed) {
  return user == 0 || user == geteuid() || std::ranges::count(allowed.users, user) > 0;
}

}  // namespace

absl::StatusOr<LocalUsers> LocalUsers::Named(const std::vector<std::string>& users,
                                             const std::string& group) {
  std::vector<char> text(users.empty() && group.empty() ? 0 : kEntryBytes);
  LocalUsers allowed;
  for (const std::string& name : users) {
    uid_t& user = allowed.users.emplace_back();
    if (const std::optional<passwd> entry = Find(getpwnam_r, name.c_str(), text)) {
      user = entry->pw_uid;
    } else if (!absl::SimpleAtoi(name, &user)) {
      return absl::InvalidArgumentError(absl::StrCat("--local-users: this machine has no user `", name, "`"));
    }
  }
  if (group.empty()) return allowed;
  gid_t& number = allowed.group.emplace();
  if (const auto entry = Find(getgrnam_r, group.c_str(), text)) {
    number = entry->gr_gid;
  } else if (!absl::SimpleAtoi(group, &number)) {
    return absl::InvalidArgumentError(absl::StrCat("--local-group: this machine has no group `", group, "`"));
  }
  return allowed;
}

absl::StatusOr<uid_t> PeerUser(int socket) {
  const absl::Status gone = absl::NotFoundError("the connection has ended");
  Endpoint own;
  Endpoint peer;
  auto size = static_cast<socklen_t>(own.capacity());
  if (getsockname(socket, own.data(), &size) != 0 || getpeername(socket, peer.data(), &size) != 0)
    return gone;
  const std::optional<inet_diag_msg> found = FindSocket(peer, own);
  if (!found)
    return absl::UnavailableError("the kernel does not say who is calling, so use TLS: " + LastError());
  // A closed socket has no inode, and reads as root's.
  if (found->idiag_inode == 0 || found->idiag_state == TCP_LISTEN) return gone;
  return found->idiag_uid;
}

Listening WhoListens(const std::string& address, const LocalUsers& trusted) {
  if (const std::optional<std::string> path = SocketPath(address)) {
    struct stat file {};
    stat(path->c_str(), &file);
    return {absl::HashOf(file.st_dev, file.st_ino, file.st_mtim.tv_sec, file.st_mtim.tv_nsec)};
  }
  Listening listening;
  for (const Endpoint& end : LoopbackEnds(address)) {
    const std::optional<inet_diag_msg> found = FindSocket(end, {end.address(), 0});
    if (!found) continue;
    listening.key = absl::HashOf(listening.key, found->idiag_inode);
    const uid_t user = found->idiag_uid;
    if (IsNamed(user, trusted) || (trusted.group && IsMember(user, *trusted.group))) continue;
    listening.trusted = absl::PermissionDeniedError(
        absl::StrCat("user ", user, " listens at ", address,
                     "; to send it requests, start this host with --local-users or --local-group"));
  }
  if (listening.key == 0) {
    listening.trusted = absl::UnavailableError(
        absl::StrCat("the kernel shows nobody who listens at ", address, "; if someone does, use unix:PATH"));
  }
  return listening;
}

void LocalGate::Check(int socket, Verdict done) {
  const absl::StatusOr<uid_t> user = PeerUser(socket);
  if (!user.ok()) return done(user.status());
  const bool named = IsNamed(*user, allowed_);
  if (named || !allowed_.group) return done(VerdictOn(*user, named));
  Membership& known = (*memberships_)[*user];
  if (Now() < known.found_at + kMembershipLasts) return done(VerdictOn(*user, known.is_member));
  known.waiting.push_back(std::move(done));
  if (known.waiting.size() == 1) LookUp(*user, *allowed_.group);
}

// The user database may be a server, so the loop must not wait for it.
void LocalGate::LookUp(uid_t user, gid_t group) {
  RunErrand([user, group, post = loop_.Poster(), wanted = std::weak_ptr(memberships_)] {
    post([user, wanted, is_member = IsMember(user, group)] {
      const auto memberships = wanted.lock();
      if (!memberships) return;
      const Membership asked = std::exchange((*memberships)[user], {is_member, Now()});
      for (const Verdict& done : asked.waiting) done(VerdictOn(user, is_member));
    });
  });
}

}  // namespace tariff
