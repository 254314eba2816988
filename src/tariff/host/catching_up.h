#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tariff/membership/vows.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Whether a host's version is as new as any that it had before it restarted: by a read, or by its matchers'
// word. For its successor's sake, a host with contacts keeps to vows (membership/README.md).
class CatchingUp {
 public:
  // Vows need `contacts` to be the addresses that matchers advertise. `name` is the same after a restart.
  CatchingUp(Time started, MeshRole& host, std::vector<std::string> contacts, const std::string& name,
             uint64_t seed)
      : host_(host), contacts_(std::move(contacts)), vows_(started, membership::VowKey(name), seed) {}

  void OnMatcherUp(Time now, const Peer& matcher);
  void OnMatcherDown(const Peer& matcher);
  void OnMessage(const Peer& matcher, const wire::Message& message);
  void FillBeat(Time now, const Peer& matcher, bool caught_up, wire::Beat& beat);
  bool CaughtUp() const;
  // Whether a vow stands between it and one of its matchers. A contact could end that.
  bool Bound(Time now) const;

  // Each version waits here until a matcher that the vows allow has it too.
  void Hold(SnapshotPtr offered);
  // The newest that may be taken, or null.
  SnapshotPtr Release(Time now);
  Time NextRelease() const;
  // The host must not serve then, since the change would not be in force.
  bool HoldsAChange() const;

 private:
  struct Assurance {
    Time given_after;
    uint32_t hosts = 0;
  };

  void Rename();
  Time FreeAt(Version version) const;

  MeshRole& host_;
  std::vector<std::string> contacts_;
  membership::Vows vows_;
  std::map<LinkId, membership::Vows::Matcher> matchers_;
  std::map<Version, SnapshotPtr> held_;
  // By the matcher's name, for its successor (budget/README.md, rule 11).
  std::map<std::string, Assurance> assurances_;
  // The lowest that a read has found.
  std::optional<Version> read_;
};

}  // namespace tariff
