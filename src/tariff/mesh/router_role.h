#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/mesh/cap_clock.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/merkle_tree.h"
#include "tariff/policy/shared_deadline.h"

namespace tariff {

// What gateways, matchers and relays share: a path to the control plane for reports and for reads of the
// store, through a neighbour if they have none of their own.
class RouterRole : public MeshRole {
 public:
  Duration BatchPeriod() const final {
    return snapshot() ? Rhythm::For(SharedDeadline(snapshot()->pipelines().shortest_deadline(),
                                                   snapshot()->deadline()))
                            .batch
                      : Duration::zero();
  }
  Time NextExactWake() const override { return kNever; }

 protected:
  // Long enough for its peers to hear that it drains, and for their last requests to arrive.
  static constexpr Duration kDrainNotice = FromMillis(500);

  RouterRole(Network& network, wire::Hello self, uint64_t seed);

  bool ReachesControl(Time now) const;
  // Whether none of the coordinators that it reaches hears a majority. Reports then go to another region too.
  bool IsApart(Time now) const;
  // The lowest `Beat.ceiling` of its coordinators, or 0. While it hears none, it works that out from their
  // last time and counts of lanes.
  float Ceiling(Time now);
  // The part of a ceiling that depth may use too, if the rest is only kept for baselines. Otherwise 0.
  float DepthCeiling(Time now);
  CapClock& cap_clock() { return cap_clock_; }
  void Report(Time now, wire::Message& report);
  // The first half of that: it says which history the report's version is of.
  void Identify(wire::Message& report);
  // To its coordinators, and through a neighbour if those will not do.
  void SendUp(Time now, const wire::Message& message);
  // Asks the control plane for its version, and retries until OnRead.
  void Read(Time now);
  // The node's version is now at least any that a router had before Read.
  virtual void OnRead(Time /*now*/) {}

  // It may have to report and read through that neighbour.
  bool ReliesOn(Time now, const Peer& peer) const final {
    return peer.beat.reaches_control() && IsApart(now);
  }

  // Passes the reply on to those who asked, and starts the next read.
  void FinishRead(Time now, const wire::ReadReply& reply);
  void SendToCoordinators(Time now, const wire::Message& report);

  // Handles reads, and passes reports, holdings and grants on. Ignores anything else.
  void OnUplinkMessage(Time now, Peer& peer, const wire::Message& message);
  Time NextUplinkTick() const { return retry_at_; }
  void OnUplinkTick(Time now);

 private:
  struct Asker {
    LinkId link{};  // 0 for this node
    uint64_t id = 0;
    std::string nonce;
  };

  float OwnCeiling(int64_t fleet_ms, const wire::Absence& absence) const;
  void Ask(Time now, Asker asker);
  void StartRead(Time now);
  void OnReadReply(Time now, const wire::ReadReply& reply);
  // Takes turns among coordinators that reach the store, or else among neighbours that reach one.
  Peer* PickUplink(Time now);
  // Among neighbours in other regions that reach one.
  Peer* PickAbroad(Time now);

  Random random_;
  uint64_t turn_ = 0;
  uint64_t read_id_ = 0;
  // A read serves only those who asked before it started.
  std::vector<Asker> served_;
  std::vector<Asker> waiting_;
  // Of the nonces of `served_`, unless that is empty.
  std::optional<MerkleTree> nonces_;
  uint64_t own_reads_ = 0;
  Time retry_at_ = kNever;
  CapClock cap_clock_{*this};
  float ceiling_ = 0;
  Time ceiling_at_ = kLongAgo;
};

}  // namespace tariff
