#include "tariff/net/local_users.h"

#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/errands.h"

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

// See sock_diag(7).
absl::StatusOr<uid_t> PeerUser(int socket) {
  const absl::Status gone = absl::NotFoundError("the connection has ended");
  Endpoint own;
  Endpoint peer;
  auto size = static_cast<socklen_t>(own.capacity());
  if (getsockname(socket, own.data(), &size) != 0 || getpeername(socket, peer.data(), &size) != 0)
    return gone;
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof(question), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = static_cast<uint8_t>(own.protocol().family()), .sdiag_protocol = IPPROTO_TCP}};
  inet_diag_sockid& id = question.body.id;
  Describe(peer, id.idiag_sport, id.idiag_src);
  Describe(own, id.idiag_dport, id.idiag_dst);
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
  const auto unknown = [] {
    return absl::UnavailableError("the kernel does not say who is calling, so use TLS: " + LastError());
  };
  // The kernel answers within the send.
  const Descriptor table(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  if (!table || send(table.get(), &question, sizeof(question), 0) < 0 ||
      recv(table.get(), &reply, sizeof(reply), 0) < 0)
    return unknown();
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    errno = -reply.failure.error;
    return unknown();
  }
  // A closed socket has no inode, and reads as root's. Once it is gone, the table gives any listener on its
  // port.
  if (reply.found.idiag_inode == 0 || reply.found.idiag_state == TCP_LISTEN) return gone;
  return reply.found.idiag_uid;
}

void LocalGate::Check(int socket, Verdict done) {
  const absl::StatusOr<uid_t> user = PeerUser(socket);
  if (!user.ok()) return done(user.status());
  const bool named = *user == 0 || *user == geteuid() || std::ranges::count(allowed_.users, *user) > 0;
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
