#include "lab/sim/machine_room.h"

#include <algorithm>
#include <cmath>

namespace tariff::lab::sim {
namespace {

// Processes outside cells fill further racks. A window lasts as long as its busiest rack, so callers and
// coordinators, which do far more than gateways, take more room.
constexpr int kRackSize = 16;
constexpr int kLargeMachine = 8;
// Even with free processors, a fleet of more lanes than this spans buildings.
constexpr int64_t kLanesPerBuilding = 2000;
constexpr Duration kBetweenBuildings{500};

// These are of the machines in journal/earlier-figures.md, "On separate machines".
constexpr Duration kBetweenMachines{750};
constexpr Duration kJitterBetweenMachines{500};
constexpr StallPattern kStolen{Duration(1000), Duration(8000), 0.03};
constexpr double kRatePerCore = 1000;
// Its beats alone cost a gateway as much as this many requests a second.
constexpr double kIdleGateway = 40;
constexpr double kLeastCores = 2;
constexpr double kHostWeight = 335 / 1024.0;  // nice 5

// A region has two machines at least, so that no standby is on its owner's. Returns the number in all.
int Spread(const Scenario& scenario, Layout& layout) {
  int first = 0;
  for (int region = 0; region < scenario.region_count(); ++region) {
    const auto cells = std::ranges::equal_range(layout.cells, region, {}, &Cell::region);
    const int count = std::max(2, static_cast<int>(cells.size()));
    const auto first_cell = static_cast<int>(cells.begin() - layout.cells.begin());
    for (Node& node : layout.nodes) {
      if (node.region != region) continue;
      const int cell = node.cell >= 0 ? node.cell - first_cell : 0;
      node.machine = first + (cell + (node.kind == Node::Kind::kHost ? 0 : node.number)) % count;
    }
    first += count;
  }
  for (const NodeId id : layout.Find(Node::Kind::kCoordinator, scenario.tiebreaker_site()))
    layout.nodes[id].machine = first++;
  return first;
}

}  // namespace

MachineRoom::MachineRoom(const Scenario& scenario, Layout& layout, Machines machines)
    : machines_(machines),
      lanes_(scenario.Lanes(std::nullopt)),
      count_(machines == Machines::kOne ? 1 : Spread(scenario, layout)),
      cells_(static_cast<int>(layout.cells.size())) {
  if (machines == Machines::kFree) return;
  // Each machine is sized for its lanes' share of the peak, and for its gateways' share of their region's.
  double peak = 0;
  for (const Region& region : scenario.regions) peak += region.PeakRate();
  std::vector<double> for_hosts(count_);
  std::vector<double> for_gateways(count_);
  for (const NodeId id : layout.Find(Node::Kind::kHost)) {
    const Node& host = layout.nodes[id];
    for_hosts[host.machine] += peak * scenario.classes[host.hardware].lanes / static_cast<double>(lanes_);
  }
  for (int region = 0; region < scenario.region_count(); ++region) {
    const std::vector<NodeId> gateways = layout.Find(Node::Kind::kGateway, region);
    for (const NodeId id : gateways) {
      for_gateways[layout.nodes[id].machine] +=
          std::max(scenario.regions[region].PeakRate() / static_cast<double>(gateways.size()), kIdleGateway);
    }
  }
  for (int m = 0; m < count_; ++m) {
    cpus_.emplace_back(
        std::max(kLeastCores, std::ceil(std::max(for_hosts[m], for_gateways[m]) / kRatePerCore)));
  }
}

Noise MachineRoom::Adjust(Noise noise) const {
  if (machines_ == Machines::kSeparate) {
    noise.between_racks = std::max(noise.between_racks, kBetweenMachines);
    noise.in_rack = kBetweenMachines;
    noise.jitter = std::max(noise.jitter, kJitterBetweenMachines);
  }
  if (machines_ == Machines::kFree && lanes_ > kLanesPerBuilding)
    noise.between_racks = std::max(noise.between_racks, kBetweenBuildings);
  return noise;
}

Duration MachineRoom::BetweenSites(Duration round_trip) const {
  return machines_ == Machines::kSeparate ? std::max(round_trip - 2 * kBetweenMachines, Duration{})
                                          : round_trip;
}

void MachineRoom::Equip(const Node& node, MachineSpec& spec) {
  if (machines_ == Machines::kFree) return;
  if (node.kind == Node::Kind::kCoordinator || node.kind == Node::Kind::kRelay) spec.cpu = OwnCore();
  if (node.IsRouter() || node.kind == Node::Kind::kHost) spec.cpu = &cpus_[node.machine];
  if (node.kind != Node::Kind::kHost) return;
  spec.costs = kHostCosts;
  if (machines_ == Machines::kSeparate) spec.weight = kHostWeight;
}

std::optional<Stalls> MachineRoom::StolenFrom(const Node& node, uint64_t seed) const {
  if (machines_ != Machines::kSeparate || !node.IsProcess()) return std::nullopt;
  return Stalls(kStolen, Random::Mix(Random::Mix(seed) - node.machine), Instant::zero(), kEndOfTime);
}

Cpu* MachineRoom::OwnCore() { return machines_ == Machines::kFree ? nullptr : &cpus_.emplace_back(1); }

int MachineRoom::RackFor(const Node& place, const MachineSpec& spec) {
  if (machines_ == Machines::kOne) return 0;
  if (machines_ == Machines::kFree && place.cell >= 0) return place.cell;
  if (machines_ == Machines::kSeparate && spec.cpu == &cpus_[place.machine]) return place.machine;
  const int rack = (machines_ == Machines::kFree ? cells_ : count_) + racked_ / kRackSize;
  racked_ += place.kind == Node::Kind::kGateway ? 1 : kLargeMachine;
  return rack;
}

void MachineRoom::Limit(int machine, std::optional<double> cores) {
  if (machines_ != Machines::kFree) cpus_[machine].Limit(cores);
}

}  // namespace tariff::lab::sim
