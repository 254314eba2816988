#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tariff/host/version_memory.h"
#include "tariff/membership/claims.h"
#include "tariff/membership/vows.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Whether a host's version is as new as any that it had before it restarted: by a read that a coordinator
// has signed, or else by its matchers' word. Any router's key can give that word, so it counts only while no
// coordinator tells the host that a read can be had. For its successor's sake, a host with contacts keeps to
// vows (membership/README.md). Those bind no process with other contacts, so every host also leaves its
// version in the machine's memory, and never serves below that. On a machine that has no claim to its name,
// it first waits until the vows that it may have made elsewhere have ended.
class CatchingUp {
 public:
  // Vows need `contacts` to be the addresses that matchers advertise. `name` is the same after a restart.
  CatchingUp(Time started, MeshRole& host, Notary* notary, VersionMemory* memory,
             std::vector<std::string> contacts, const std::string& name, uint64_t seed)
      : host_(host),
        started_(started),
        notary_(notary),
        memory_(memory),
        contacts_(std::move(contacts)),
        vows_(started, membership::VowKey(name), seed) {}

  // The host has dialled coordinators, which get a moment to answer.
  void AwaitCoordinators(Time now);
  void AskForRead(const Peer& matcher);
  void OnMatcherUp(Time now, const Peer& matcher);
  void OnMatcherDown(const Peer& matcher);
  void OnMessage(Time now, const Peer& matcher, const wire::Message& message);
  void FillBeat(Time now, const Peer& matcher, wire::Beat& beat);
  // Called until it is true.
  bool CaughtUp(Time now);
  // Why it is not, in words for an operator.
  std::string Obstacle() const;
  Version first_version() const { return first_version_; }
  bool HasClaim() const { return claim_ != Version{}; }
  // The host has caught up, and is about to serve on its version.
  void Remember(Time now);
  // Whether a vow stands between it and one of its matchers. A contact could end that.
  bool Bound(Time now) const;

  // Each version waits here until a matcher that the vows allow has it too.
  void Hold(SnapshotPtr offered);
  // The newest that may be taken, or null.
  SnapshotPtr Release(Time now);
  // When Release or CaughtUp may give more, though nothing is heard.
  Time NextWake() const { return std::min(NextRelease(), vouched_at_); }
  // The host must not serve then, since the change would not be in force.
  bool HoldsAChange() const;

 private:
  struct Assurance {
    Time given_after;
    uint32_t hosts = 0;
  };

  void Rename();
  bool HasRememberedChange() const;
  // When it may serve, as far as is known. kNever until a read or its matchers vouch for its version.
  Time CurrentAt() const;
  bool AreVowsKept() const;
  bool InheritsClaim() const { return last_claim_ != Version{} && remembered_->claim == last_claim_; }
  void OnBeat(Time now, const wire::Beat& beat);
  void OnRead(const Peer& matcher, const wire::ReadReply& reply);
  Time NextRelease() const;
  Time FreeAt(Version version) const;

  MeshRole& host_;
  Time started_;
  Notary* notary_;
  VersionMemory* memory_;
  // What its predecessors left. Absent until it knows its fleet.
  std::optional<Remembered> remembered_;
  Time remembered_at_ = kLongAgo;
  Remembered stored_;
  // That with which it caught up, or 0.
  Version first_version_{};
  // Its region's claims, as of a version.
  Version last_claim_{};
  membership::Standing standing_;
  Version claims_as_of_{};
  // The region's last claim, while its machine has the name. Otherwise 0.
  Version claim_{};
  std::string nonce_ = host_.SecretFor("read");
  std::vector<std::string> contacts_;
  membership::Vows vows_;
  std::map<LinkId, membership::Vows::Matcher> matchers_;
  std::map<Version, SnapshotPtr> held_;
  // By the matcher's name, for its successor (budget/README.md, rule 11).
  std::map<std::string, Assurance> assurances_;
  // The lowest version that a read has found, by fleet, since the host may not yet know its own.
  std::map<uint64_t, Version> reads_;
  // These are asked again at their next beat, since another coordinator may be trusted here.
  std::set<LinkId> unproven_;
  Time awaited_until_ = kLongAgo;
  // The end of its wait, while nothing else is left.
  Time vouched_at_ = kNever;
};

}  // namespace tariff
