#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "lab/layout.h"
#include "lab/product_tables.h"
#include "tariff/policy/settings.h"

namespace tariff::lab {
namespace {

void AddCell(const Scenario& scenario, const Layout& layout, const Cell& cell, wire::Policy::Cell& out) {
  out.set_name(cell.name);
  out.set_region(scenario.regions[cell.region].name);
  for (const NodeId matcher : cell.matchers) out.add_matchers(layout.nodes[matcher].address);
  wire::Policy::Pool* pool = nullptr;
  for (const NodeId id : cell.hosts) {
    const Node& host = layout.nodes[id];
    const std::string& hardware = scenario.classes[host.hardware].name;
    if (pool == nullptr || pool->hardware() != hardware) {
      pool = out.add_pools();
      pool->set_hardware(hardware);
      pool->set_first(host.number);
    }
    pool->set_count(pool->count() + 1);
  }
}

wire::Policy::PriceFloor FloorOf(const Scenario& scenario, const Event& event) {
  wire::Policy::PriceFloor floor;
  if (event.region) floor.set_region(scenario.regions[*event.region].name);
  if (event.hardware) floor.set_hardware(scenario.classes[*event.hardware].name);
  floor.set_price(event.value);
  return floor;
}

void SetFloor(const wire::Policy::PriceFloor& floor, wire::Policy& policy) {
  auto& floors = *policy.mutable_price_floors();
  const auto old = std::ranges::find_if(floors, [&](const wire::Policy::PriceFloor& other) {
    return other.region() == floor.region() && other.hardware() == floor.hardware();
  });
  if (floor.price() > 0) {
    *(old == floors.end() ? floors.Add() : &*old) = floor;
  } else if (old != floors.end()) {
    floors.erase(old);
  }
}

}  // namespace

wire::Policy FirstPolicy(const Scenario& scenario, const Layout& layout) {
  wire::Policy policy;
  policy.set_host_budget(scenario.host_budget);
  policy.set_fleet_budget(scenario.fleet_budget);
  policy.set_sample_share(kDefaultSampleShare);
  FillProducts(scenario, policy);
  DisableScorers(scenario.disabled, policy);
  for (const HardwareClass& hardware : scenario.classes) {
    wire::Policy::HardwareClass& out = *policy.add_classes();
    out.set_name(hardware.name);
    out.set_lanes(hardware.lanes);
    if (hardware.watts > 0) out.set_watts(hardware.watts);
    // Hosts say themselves which scorers they lack.
    for (int scorer = 0; scorer < fennel::kScorerCount; ++scorer) {
      if (hardware.speed[scorer] > 0 && AnyProductHas(scenario, scorer))
        (*out.mutable_speed())[std::string(kScorerNames[scorer])] = hardware.speed[scorer];
    }
  }
  for (int r = 0; r < scenario.region_count(); ++r) {
    const Region& region = scenario.regions[r];
    wire::Policy::Region& out = *policy.add_regions();
    out.set_name(region.name);
    out.set_budget(region.budget);
    out.set_gateways(layout.Find(Node::Kind::kGateway, r).size());
    for (int c = 0; c < scenario.class_count(); ++c) {
      if (region.Expected(c) > 0) (*out.mutable_hosts())[scenario.classes[c].name] = region.Expected(c);
    }
    for (int other = 0; other < scenario.region_count(); ++other) {
      if (other != r) (*out.mutable_rtt_ms())[scenario.regions[other].name] = region.rtt_ms[other];
    }
  }
  return policy;
}

void ListCells(const Scenario& scenario, const Layout& layout, wire::Policy& policy) {
  for (wire::Policy::Region& region : *policy.mutable_regions()) region.clear_hosts();
  for (const Cell& cell : layout.cells) AddCell(scenario, layout, cell, *policy.add_cells());
}

void ApplyChange(const Scenario& scenario, const Event& event, wire::Policy& policy) {
  if (event.kind == Event::Kind::kPolicy) DisableScorers(event.disabled, policy);
  if (event.kind == Event::Kind::kFloor) SetFloor(FloorOf(scenario, event), policy);
  if (event.kind != Event::Kind::kBudget) return;
  if (!event.region) return policy.set_fleet_budget(event.value);
  for (wire::Policy::Region& region : *policy.mutable_regions()) {
    if (region.name() == scenario.regions[*event.region].name) region.set_budget(event.value);
  }
}

bool HoldsChange(const Scenario& scenario, const Event& event, const wire::Policy& policy) {
  wire::Policy changed = policy;
  ApplyChange(scenario, event, changed);
  return google::protobuf::util::MessageDifferencer::Equals(policy, changed);
}

}  // namespace tariff::lab
