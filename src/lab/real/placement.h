// Which machine runs which part of a fleet. Every machine works out the same answer by itself.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "lab/layout.h"
#include "lab/real/process.h"

namespace tariff::lab {

// A fleet listens on ports from here up, below those that systems hand to outbound connections.
inline constexpr int kFirstPort = 7400;
inline constexpr int kPortLimit = 16384;

struct Machine {
  std::string ip;
  int cores = 1;
  // Absent if it runs every region.
  std::optional<int> region;
  // It sends load, and runs no node.
  bool callers_only = false;
};

// Reads lines of `address,cores,region`, with or without that header, and `callers` in a fourth column for a
// machine that only sends load. An address may be a name.
absl::StatusOr<std::vector<Machine>> ParseMachines(const Scenario& scenario, std::string_view text,
                                                   std::string_view source);

// Where one node runs.
struct Site {
  int machine = 0;
  std::string ip;
  int port = 0;   // the first that it listens on
  int ports = 0;  // and how many in a row; the last is for metrics if `http` is set
  std::string http;
  Surroundings surroundings;
  // Of a gateway and a matcher that are one router: the other. The process counts as the gateway's.
  std::optional<NodeId> partner;
};

// One of the equal parts of a region's traffic. Each has a thread and a client of its own.
struct LoadShare {
  int region = 0;
  int shard = 0;
  int shards = 1;
  int machine = 0;
};

struct Placement {
  std::vector<Machine> machines;
  int self = 0;
  std::vector<Site> sites;  // by node; a region's users are wherever its load is
  std::vector<LoadShare> loads;

  bool IsHere(NodeId node) const { return sites[node].machine == self; }
};

// Divides each region's nodes and traffic among its machines by their cores. A cell's hosts stay together,
// with its owner; its standby goes to the next machine. A region's machines for callers, if it has any, send
// all its load.
Placement Place(const Scenario& scenario, const Layout& layout, std::vector<Machine> machines, int self);

// Makes one router of each region's first gateway and first matcher, and so on while it has both. The matcher
// moves to the gateway's machine and address.
void PairRouters(const Layout& layout, Placement& placement);

// Then moves each host to the machine of the router that will feed it, as an operator would want.
absl::Status MoveHostsToRouters(const Scenario& scenario, const Layout& layout, Placement& placement);

// On this machine.
bool HostsOutnumberCores(const Layout& layout, const Placement& placement);

// Gives each site its ports, and each node its address. Hosts get a metrics port only if asked.
absl::Status AssignPorts(int first_port, bool host_metrics, Placement& placement, Layout& layout);

}  // namespace tariff::lab
