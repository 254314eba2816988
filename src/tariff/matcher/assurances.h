#pragma once

#include <map>
#include <string>

#include "tariff/budget/class_lanes.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Rule 11 of budget/README.md. A matcher that has caught up *assures* its hosts that there is no cap, and
// they repeat that to its successor. So a region without a cap outlives a restart of all its matchers while
// no read can be had.
class Assurances {
 public:
  explicit Assurances(Time started) : started_(started) {}

  // `lanes` is what the host could spend, or 0 if another matcher answers for that.
  void Give(Time now, const Peer& host, double lanes, wire::Beat& beat);
  // The host has a version with a cap, and so repeats none.
  void Revoke(const Peer& host) { given_.erase(host.hello.name()); }
  // Under a cap: the weighted lanes of those that could still make a successor believe that there is none.
  // They have a moment from the first call to show that they have it.
  double Unrevoked(Time now, const budget::LaneWeights& weights);
  // Whether most of the hosts that its predecessor had just assured say so.
  bool Repeated(const std::vector<Peer*>& peers) const;

 private:
  struct Given {
    Time until;
    double lanes = 0;
    std::string hardware;
  };

  Time started_;
  // By the host's name.
  std::map<std::string, Given> given_;
  size_t stated_ = 0;
  Time answered_by_ = kNever;
  Time pruned_at_ = kLongAgo;
};

}  // namespace tariff
