#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario.h"
#include "tariff/wire/policy.pb.h"

namespace tariff::lab {

// An index into Layout::nodes.
using NodeId = int;

struct Node {
  // Users and operators are the lab's own, but have a place in the network like any process.
  enum class Kind { kStore, kCoordinator, kRelay, kMatcher, kGateway, kHost, kUsers, kOperators };

  Kind kind = Kind::kHost;
  // east/gen1/3 for a host; else east-gateway-0, east-0-matcher-1, east-users and so on.
  std::string name;
  int region = 0;  // or the tiebreaker's site; the operators sit in the first
  // Counts a host within its region and class, a matcher within its cell, and others within their region.
  int number = 0;
  int hardware = -1;  // hosts
  int cell = -1;      // hosts and matchers
  uint64_t seed = 0;
  // Its clock reads clock_offset + (1 + clock_drift) * the true time.
  Duration clock_offset{};
  double clock_drift = 0;
  // Where it listens. NAME:1 until whoever runs the fleet replaces it.
  std::string address;
  // Which machine a process runs on. Likewise theirs to set.
  int machine = 0;
  // How often it has come back under a new name. Likewise.
  int replacements = 0;

  // What a matcher calls itself, or a host within its region and class: 3, and once it is replaced, 3-1.
  std::string OwnName() const;
  bool IsProcess() const { return kind <= Kind::kHost; }
  bool IsRouter() const { return kind == Kind::kMatcher || kind == Kind::kGateway; }
  bool HasDisk() const { return kind <= Kind::kCoordinator; }
  bool IsControlOrStore() const { return kind <= Kind::kRelay; }
};

std::string_view KindName(Node::Kind kind);

struct Cell {
  std::string name;
  int region = 0;
  std::vector<NodeId> matchers;  // the owner, then the standby
  std::vector<NodeId> hosts;     // by class, then number
};

int CellCount(const Scenario& scenario, int region);

// Which nodes a scenario's fleet has.
struct Layout {
  explicit Layout(const Scenario& scenario);

  // In order of id. Every region's if `region` is absent.
  std::vector<NodeId> Find(Node::Kind kind, std::optional<int> region = std::nullopt) const;
  std::vector<std::string> Addresses(const std::vector<NodeId>& ids) const;
  // The other coordinators of the fleet.
  std::vector<std::string> PeersOf(NodeId coordinator) const;
  // What a router, a host or a relay is given as its coordinators.
  std::vector<std::string> UplinksOf(NodeId id) const;
  // A few matchers from which a gateway can learn its first version.
  std::vector<std::string> SeedsOf(NodeId gateway) const;
  // The gateways that callers are given: the first few of each region, nearest to `origin` first.
  std::vector<std::vector<std::string>> GatewaysFor(const Scenario& scenario, int origin) const;
  int size() const { return static_cast<int>(nodes.size()); }

  std::vector<Node> nodes;  // sorted by kind
  std::vector<Cell> cells;
  std::vector<NodeId> users;  // by region
  NodeId operators = 0;
};

// Version 1.
wire::Policy FirstPolicy(const Scenario& scenario, const Layout& layout);
// Lists the cells, with the nodes' present addresses, in place of the regions' expected hosts.
void ListCells(const Scenario& scenario, const Layout& layout, wire::Policy& policy);
// Makes the change that a budget, policy or floor event calls for.
void ApplyChange(const Scenario& scenario, const Event& event, wire::Policy& policy);
// Whether `policy` has what the event set.
bool HoldsChange(const Scenario& scenario, const Event& event, const wire::Policy& policy);

}  // namespace tariff::lab
