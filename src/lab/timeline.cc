#include "lab/timeline.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

bool HasRole(const Node& node, Event::Role role) {
  switch (role) {
    case Event::Role::kHost:
      return node.kind == Node::Kind::kHost;
    case Event::Role::kRouter:
      return node.IsRouter();
    case Event::Role::kControl:
      return node.kind == Node::Kind::kCoordinator || node.kind == Node::Kind::kRelay;
    case Event::Role::kStore:
      return node.kind == Node::Kind::kStore;
    case Event::Role::kAll:
    case Event::Role::kMachine:
      break;
  }
  return node.IsProcess();
}

bool IsCandidate(const Scenario& scenario, const Node& node, const Event& event) {
  // A fraction is rounded up, so it would always take a site's only node. That goes when both of a pair do.
  if (node.region == scenario.tiebreaker_site() && event.fraction <= 0.5) return false;
  if (!HasRole(node, event.role) || event.region.value_or(node.region) != node.region) return false;
  if (event.only_matchers) return node.kind == Node::Kind::kMatcher;
  if (node.kind != Node::Kind::kHost) return event.kind != Event::Kind::kSlow;
  return event.hardware.value_or(node.hardware) == node.hardware;
}

// Whether an isolation parts `node` from its victims in `region`.
bool IsBeyond(const Node& node, const Event& event, int region) {
  if (event.from == Event::From::kControl) return node.IsControlOrStore();
  if (event.from == Event::From::kCoordinators) return node.kind == Node::Kind::kCoordinator;
  if (event.from == Event::From::kEveryone) return true;
  return node.region != region || node.kind == Node::Kind::kOperators;
}

size_t Count(const Event& event, const std::vector<int>& group) {
  return static_cast<size_t>(std::ceil(event.fraction * static_cast<double>(group.size())));
}

void KeepFraction(const Event& event, std::vector<int>& group) {
  if (event.pick) {
    std::ranges::sort(group, {},
                      [seed = Random::Mix(*event.pick)](int id) { return Random::Mix(seed + id); });
  }
  group.resize(Count(event, group));
}

}  // namespace

std::vector<Moment> Timeline(const Scenario& scenario) {
  std::vector<Moment> moments;
  for (int e = 0; e < static_cast<int>(scenario.events.size()); ++e) {
    const Event& event = scenario.events[e];
    moments.push_back({event.at, e, false});
    if (event.end < scenario.duration) moments.push_back({event.end, e, true});
  }
  std::ranges::sort(moments, {}, [](const Moment& m) { return std::tuple(m.at, !m.undo, m.event); });
  return moments;
}

Faults::Faults(const Scenario& scenario, const Layout& layout)
    : scenario_(scenario), layout_(layout), nodes_(layout.size()), victims_(scenario.events.size()) {}

std::vector<Action> Faults::Apply(const Moment& moment, const Leads& leads) {
  const Event& event = scenario_.events[moment.event];
  if (event.IsChange()) return {{.kind = Action::Kind::kChange}};
  if (moment.undo) {
    std::erase(active_, moment.event);
  } else {
    active_.push_back(moment.event);
    if (event.HasVictims()) victims_[moment.event] = Select(event, leads);
  }
  std::vector<Action> actions;
  for (const NodeId node : victims_[moment.event]) Strike(event, moment.undo, node, actions);
  if (event.kind == Event::Kind::kEstimatorBias) actions.push_back({.kind = Action::Kind::kSetBias});
  if (event.kind == Event::Kind::kIsolate) {
    Rewire();
    actions.push_back({.kind = Action::Kind::kRewire});
  }
  return actions;
}

std::vector<NodeId> Faults::Select(const Event& event, const Leads& leads) const {
  if (event.role == Event::Role::kMachine) return SelectMachines(event);
  std::map<std::tuple<Node::Kind, int, int>, std::vector<NodeId>> groups;
  for (NodeId id = 0; id < layout_.size(); ++id) {
    const Node& node = layout_.nodes[id];
    if (IsCandidate(scenario_, node, event)) groups[{node.kind, node.region, node.hardware}].push_back(id);
  }
  std::vector<NodeId> victims;
  for (auto& [key, group] : groups) {
    if (!event.pick && Count(event, group) < group.size()) {
      std::ranges::stable_partition(group, [&](NodeId id) { return Acts(id, leads); });
    }
    KeepFraction(event, group);
    victims.insert(victims.end(), group.begin(), group.end());
  }
  std::ranges::sort(victims);
  return victims;
}

std::vector<NodeId> Faults::SelectMachines(const Event& event) const {
  std::map<int, std::set<int>> regions;
  for (const Node& node : layout_.nodes) {
    if (IsCandidate(scenario_, node, event)) regions[node.region].insert(node.machine);
  }
  std::set<int> machines;
  for (const auto& [region, all] : regions) {
    std::vector<int> group(all.begin(), all.end());
    KeepFraction(event, group);
    machines.insert(group.begin(), group.end());
  }
  std::vector<NodeId> victims;
  for (NodeId id = 0; id < layout_.size(); ++id) {
    if (layout_.nodes[id].IsProcess() && machines.contains(layout_.nodes[id].machine)) victims.push_back(id);
  }
  return victims;
}

bool Faults::Acts(NodeId node, const Leads& leads) const {
  const Node& it = layout_.nodes[node];
  if (it.IsControlOrStore()) return !IsDown(node) && !IsPaused(node) && leads(node);
  if (it.kind != Node::Kind::kMatcher) return false;
  for (const NodeId matcher : layout_.cells[it.cell].matchers) {
    if (!IsDown(matcher) && !IsPaused(matcher) && nodes_[matcher].isolations == 0) return matcher == node;
  }
  return it.number == 0;
}

void Faults::Strike(const Event& event, bool undo, NodeId node, std::vector<Action>& actions) {
  Counts& counts = nodes_[node];
  const int step = undo ? -1 : 1;
  const int edge = undo ? 0 : 1;  // the count just after the first fault starts, or the last one ends
  if (event.kind == Event::Kind::kSlow) {
    actions.push_back({Action::Kind::kSetSpeed, node});
  } else if (event.kind == Event::Kind::kStall) {
    if (!undo) actions.push_back({Action::Kind::kStall, node});
  } else if (event.kind == Event::Kind::kSqueeze) {
    actions.push_back({Action::Kind::kSetCores, node});
  } else if (event.kind == Event::Kind::kIsolate) {
    if (event.from == Event::From::kEveryone && event.loss == 1) counts.isolations += step;
  } else if (event.kind == Event::Kind::kPause) {
    counts.pauses += step;
    if (counts.pauses == edge && counts.kills == 0) {
      actions.push_back({undo ? Action::Kind::kResume : Action::Kind::kPause, node});
    }
  } else {
    counts.kills += step;
    if (!undo && event.disk != Event::Disk::kKept) counts.disk = event.disk;
    if (!undo && event.replace) counts.replaced = true;
    if (counts.kills != edge) return;
    if (!undo) return actions.push_back({Action::Kind::kKill, node});
    actions.push_back({Action::Kind::kStart, node, std::exchange(counts.disk, Event::Disk::kKept),
                       std::exchange(counts.replaced, false)});
    if (counts.pauses > 0) actions.push_back({Action::Kind::kPause, node});
  }
}

void Faults::Rewire() {
  cuts_.clear();
  for (const int e : active_) {
    const Event& event = scenario_.events[e];
    if (event.kind != Event::Kind::kIsolate) continue;
    std::map<int, std::vector<bool>> sides;  // by region, if that matters
    for (const NodeId victim : victims_[e]) {
      const int region = event.from == Event::From::kOtherRegions ? layout_.nodes[victim].region : -1;
      std::vector<bool>& side = sides.try_emplace(region, layout_.size()).first->second;
      side[victim] = true;
      if (event.MakesIsland() && region != scenario_.tiebreaker_site()) side[layout_.users[region]] = true;
    }
    for (const auto& [region, side] : sides) {
      std::vector<bool> beyond(layout_.size());
      for (NodeId id = 0; id < layout_.size(); ++id) beyond[id] = IsBeyond(layout_.nodes[id], event, region);
      if (event.direction != Event::Direction::kIn) cuts_.push_back({side, beyond, event.loss});
      if (event.direction != Event::Direction::kOut) cuts_.push_back({beyond, side, event.loss});
    }
  }
}

double Faults::Speed(NodeId node) const {
  double speed = 1;
  for (const int e : active_) {
    const Event& event = scenario_.events[e];
    if (event.kind == Event::Kind::kSlow && std::ranges::binary_search(victims_[e], node))
      speed *= event.factor;
  }
  return speed;
}

Stalls Faults::StallsOf(int event, NodeId node, Duration zero) const {
  const Event& stall = scenario_.events[event];
  const uint64_t seed =
      Random::Mix(Random::Mix(Random::Mix(scenario_.seed) + event) + layout_.nodes[node].machine);
  return {stall.stalls, seed, zero + stall.at, zero + std::min(stall.end, scenario_.duration)};
}

std::optional<double> Faults::Cores(NodeId node) const {
  std::optional<double> cores;
  for (const int e : active_) {
    const Event& event = scenario_.events[e];
    if (event.kind == Event::Kind::kSqueeze && std::ranges::binary_search(victims_[e], node))
      cores = std::min(event.cores, cores.value_or(event.cores));
  }
  return cores;
}

double Faults::Bias(Event::Of of, int scorer) const {
  double bias = 1;
  for (const int e : active_) {
    const Event& event = scenario_.events[e];
    if (event.kind == Event::Kind::kEstimatorBias && event.of == of && event.scorer == scorer)
      bias *= event.factor;
  }
  return bias;
}

double Faults::Loss(NodeId from, NodeId to) const {
  double passes = 1;
  for (const Cut& cut : cuts_) {
    if (from != to && cut.senders[from] && cut.receivers[to]) passes *= 1 - cut.loss;
  }
  return 1 - passes;
}

}  // namespace tariff::lab
