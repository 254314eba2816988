#include "tariff/store/guard/etcd_command.h"

#include <spdlog/spdlog.h>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/store/guard/checked_credential.h"
#include "tariff/store/guard/programs.h"

namespace tariff::store {
namespace {

using absl::StrCat;

constexpr int kHeartbeatsPerElection = 10;
constexpr const char* kRetiredAlone = "unixs://retired:0";

Command Joined(Command a, const Command& b) {
  a.insert(a.end(), b.begin(), b.end());
  return a;
}

Command Etcd(const std::filesystem::path& data) {
  return {"etcd", "--data-dir=" + data.string(), "--logger=zap", "--log-outputs=stderr",
          spdlog::should_log(spdlog::level::debug) ? "--log-level=info" : "--log-level=error",
          "--enable-grpc-gateway=false",
          // A version goes in twice when it also enters the history.
          "--max-request-bytes=3000000"};
}

// etcd 3.6 renamed these.
std::string Experimental(const GuardOptions& options, const std::string& flag) {
  return (options.etcd_release >= 6 ? "--" : "--experimental-") + flag;
}

// Debian 12's etcd has no --tls-min-version. But TLS 1.3 ignores this list, and an older version cannot use a
// suite that is for another kind of key.
std::string OnlyTls13(const Tls& credential) {
  const bool rsa = EVP_PKEY_is_a(SSL_CTX_get0_privatekey(credential.context().get()), "RSA") == 1;
  return StrCat("--cipher-suites=TLS_ECDHE_", rsa ? "ECDSA" : "RSA", "_WITH_AES_128_GCM_SHA256");
}

Command Restore(const GuardOptions& options, const std::filesystem::path& snapshot,
                const std::filesystem::path& data) {
  return {RestoreTool(options.etcd_release), "snapshot", "restore", snapshot.string(),
          "--data-dir=" + data.string()};
}

std::string PeerUrl(const GuardOptions& options, const Seat& seat) {
  if (!seat.retired) return UrlOf(seat.member, Port::kPeer);
  const auto& members = options.access.members;
  return StrCat("unixs://retired-", std::ranges::find(members, seat.member) - members.begin(), "-", seat.id,
                ":0");
}

Command Identity(const GuardOptions& options, const std::vector<Seat>& roster) {
  std::vector<std::string> entries;
  entries.reserve(roster.size());
  for (const Seat& seat : roster) {
    entries.push_back(StrCat(seat.retired ? StrCat(seat.id) : seat.member, "=", PeerUrl(options, seat)));
  }
  return {"--name=" + options.listen, "--initial-advertise-peer-urls=" + UrlOf(options.listen, Port::kPeer),
          "--initial-cluster=" + absl::StrJoin(entries, ",")};
}

Command PrivateIdentity() {
  return {"--initial-advertise-peer-urls=unix://peer:0", "--initial-cluster=default=unix://peer:0"};
}

Command Security(const GuardOptions& options) {
  // A member may be behind address translation, so its certificate alone says what it is.
  Command flags = {StrCat("--peer-cert-allowed-cn=", kMemberName),
                   Experimental(options, "peer-skip-client-san-verification"),
                   OnlyTls13(*options.credential)};
  for (const std::string side : {"--", "--peer-"}) {
    flags = Joined(flags,
                   {side + "client-cert-auth", side + "trusted-ca-file=" + options.authority_file,
                    side + "cert-file=" + options.certificate_file, side + "key-file=" + options.key_file});
  }
  return flags;
}

}  // namespace

Command RunMember(const GuardOptions& options, const std::filesystem::path& data,
                  const std::vector<Seat>& roster) {
  const Command settings = {
      "--listen-client-urls=" + UrlOf(BoundAddress(options), Port::kClient),
      "--listen-peer-urls=" + UrlOf(BoundAddress(options), Port::kPeer),
      "--advertise-client-urls=" + UrlOf(options.listen, Port::kClient), "--initial-cluster-state=existing",
      StrCat("--election-timeout=", options.election_ms),
      StrCat("--heartbeat-interval=", options.election_ms / kHeartbeatsPerElection),
      // A member that was cut off does not depose the leader when it returns.
      "--pre-vote",
      // The check refuses any new member while another is down. The guard's rules take its place.
      "--strict-reconfig-check=false",
      // Entries stay in memory and on disk until a snapshot, and each can be large.
      "--snapshot-count=500", "--max-wals=2",
      StrCat("--quota-backend-bytes=", int64_t{options.quota_mb} << 20),
      Experimental(options, "watch-progress-notify-interval=500ms"),
      // Frees the watches of clients that vanished.
      "--grpc-keepalive-interval=30s"};
  const Command identity =
      Identity(options, roster.empty() ? std::vector<Seat>{{0, options.listen}} : roster);
  return Joined(Joined(Etcd(data), identity), Joined(settings, Security(options)));
}

Command RestoreMember(const GuardOptions& options, const wire::Founding& founding,
                      const std::filesystem::path& snapshot, const std::filesystem::path& data) {
  std::vector<Seat> roster;
  for (const std::string& member : founding.members()) roster.push_back({0, member});
  // The token goes into every identity, so members of different generations ignore each other.
  return Joined(Joined(Restore(options, snapshot, data), Identity(options, roster)),
                {StrCat("--initial-cluster-token=tariff-", founding.id())});
}

Command RunPrivate(bool on_a_members_log) {
  return Joined(
      Joined(Etcd(kPrivateData), PrivateIdentity()),
      {StrCat("--listen-client-urls=unix://", kPrivateSocket),
       StrCat("--advertise-client-urls=unix://", kPrivateSocket), "--listen-peer-urls=unix://peer:0",
       "--heartbeat-interval=10", "--election-timeout=50", "--quota-backend-bytes=-1",
       StrCat("--force-new-cluster=", on_a_members_log ? "true" : "false")});
}

Command RestorePrivate(const GuardOptions& options, const std::filesystem::path& snapshot) {
  return Joined(Restore(options, snapshot, kPrivateData), PrivateIdentity());
}

wire::etcd::MemberRequest Retirement(const GuardOptions& options, Seat seat, bool alone) {
  seat.retired = true;
  wire::etcd::MemberRequest request;
  request.set_id(seat.id);
  request.add_peer_urls(PeerUrl(options, seat));
  if (alone) request.add_peer_urls(kRetiredAlone);
  return request;
}

std::vector<Seat> RosterOf(const GuardOptions& options, const wire::etcd::MemberListResponse& list) {
  std::vector<Seat> roster;
  for (const wire::etcd::Member& entry : list.members()) {
    for (const std::string& member : options.access.members) {
      for (const bool retired : {false, true}) {
        const Seat seat{entry.id(), member, entry.learner(), retired};
        if (std::ranges::count(entry.peer_urls(), PeerUrl(options, seat)) > 0) roster.push_back(seat);
      }
    }
  }
  return roster;
}

}  // namespace tariff::store
