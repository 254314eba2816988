#pragma once

#include <vector>

#include "tariff/mesh/router_role.h"

namespace tariff {

// A matcher, as its parts see it.
class MatcherRole : public RouterRole {
 public:
  using RouterRole::KeepLinks;
  using RouterRole::network;
  using RouterRole::Read;
  using RouterRole::Report;
  using RouterRole::SendUp;

  // Tells the gateways, if its hosts or its trust have changed what it can serve.
  virtual void Announce(Time now) = 0;
  virtual bool crowded() const = 0;

 protected:
  using RouterRole::RouterRole;
};

// What a matcher may let its hosts spend. It sets the roster's shares, and sends whatever that takes.
class HostsBudget {
 public:
  virtual ~HostsBudget() = default;

  // Whether the matcher's version is new enough to feed hosts.
  virtual bool trusted() const = 0;
  virtual void OnRead(Time now) = 0;
  // The process was stopped for so long that its peers gave it up.
  virtual void OnResume(Time now) = 0;

  // Whether hosts must have this version at once. Asked before the roster has it.
  virtual bool MattersToHosts(Time now, const Snapshot& slice_before, const Snapshot& slice) const = 0;
  // The roster has a new version, and hosts are about to. Returns the links of those that must go.
  virtual std::vector<LinkId> OnVersion(Time now) = 0;

  // The roster has already let it go.
  virtual void OnPeerDown(Time now, Peer& peer) = 0;
  // Sees every message first, but no frame. Returns whether the matcher is to ignore it.
  virtual bool OnMessage(Time now, Peer& peer, wire::Message& message) = 0;
  virtual void FillBeat(Time now, const Peer& peer, wire::Beat& beat) = 0;
  virtual void FillWork(Time /*now*/, const Peer& /*host*/, frame::Work& /*work*/) {}

  // No work may be sent after this time until Update has been called.
  virtual Time NextUpdate() const = 0;
  virtual void Update(Time now) = 0;
  // At each of the matcher's wakes, and a few times a second.
  virtual void OnTick(Time now) = 0;
  virtual void Survey(Time now) = 0;

  // The matcher will send no more work, so it gives back what it holds. It should not exit until that is
  // done.
  virtual void Close(Time now) = 0;
  virtual bool Closed() const = 0;
};

}  // namespace tariff
