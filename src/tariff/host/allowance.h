#pragma once

#include "tariff/membership/attachment.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// What a host may spend. It sets the host's meters by its version and by what its matchers say, and sends
// whatever that takes.
class Allowance {
 public:
  virtual ~Allowance() = default;

  // A version that is current. Returns whether the policy has a place for the host.
  virtual bool Adopt(Time now, const Snapshot& snapshot) = 0;
  // Where the host is fed. At its start, that is where its last process was.
  virtual membership::Place place() const = 0;
  virtual void MoveTo(Time now, const membership::Place& place) = 0;
  virtual membership::Shelter ShelterAt(Time now, const Peer& matcher) const = 0;
  // When the shelter at a lodger's home can change, though nothing is heard.
  virtual Time leaves_heir_at() const = 0;
  // The host is stopping in order.
  virtual void Finish(Time now) = 0;
  // False if the host could spend nothing under that matcher's version.
  virtual bool CanBeFedBy(const Peer& matcher) const = 0;

  // Sees every message of a matcher first.
  virtual void OnMessage(Time now, Peer& matcher, const wire::Message& message) = 0;
  // For a sublease that came with work.
  virtual void OnSublease(Time now, const Peer& matcher, const wire::Sublease& lease) = 0;

  virtual void FillBeat(Time now, const Peer& matcher, wire::Beat& beat) = 0;
  // For work that would outlast its lease.
  virtual void AskForLonger(Time now) = 0;

  virtual Time NextWake() const = 0;
  virtual void OnWake(Time now) = 0;
};

}  // namespace tariff
