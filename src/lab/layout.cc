#include "lab/layout.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "fmt/format.h"
#include "tariff/economy/random.h"
#include "tariff/policy/snapshot.h"

namespace tariff::lab {
namespace {

constexpr int kCoordinatorsPerRegion = 2;
constexpr int kMatchersPerCell = 2;
constexpr int kLeastGateways = 2;
constexpr int kLeastStoreMembers = 3;
constexpr int kMostStoreMembers = 7;
constexpr size_t kSeedCells = 2;
constexpr size_t kGivenGateways = 8;

Node& AddNode(const Scenario& scenario, Layout& layout, Node::Kind kind, int region, int number) {
  Node& node = layout.nodes.emplace_back();
  node.kind = kind;
  node.region = region;
  node.number = number;
  node.name = fmt::format("{}-{}", scenario.SiteName(region), KindName(kind));
  if (node.IsProcess()) node.name += fmt::format("-{}", number);
  return node;
}

// An odd number, dealt round the regions. With three regions or more, none gets a majority.
void AddStore(const Scenario& scenario, Layout& layout) {
  const int regions = scenario.region_count();
  const int members = std::clamp(regions | 1, kLeastStoreMembers, kMostStoreMembers);
  for (int m = 0; m < members; ++m) AddNode(scenario, layout, Node::Kind::kStore, m % regions, m / regions);
}

void AddRelays(const Scenario& scenario, int region, Layout& layout) {
  const int pairs = (CellCount(scenario, region) + scenario.relay_cells - 1) / scenario.relay_cells;
  for (int n = 0; pairs > 1 && n < 2 * pairs; ++n) AddNode(scenario, layout, Node::Kind::kRelay, region, n);
}

void AddCells(const Scenario& scenario, int region, Layout& layout) {
  for (int c = 0; c < CellCount(scenario, region); ++c) {
    Cell cell{fmt::format("{}-{}", scenario.regions[region].name, c), region, {}, {}};
    for (int seat = 0; seat < kMatchersPerCell; ++seat) {
      cell.matchers.push_back(layout.size());
      Node& matcher = AddNode(scenario, layout, Node::Kind::kMatcher, region, seat);
      matcher.name = fmt::format("{}-matcher-{}", cell.name, seat);
      matcher.cell = static_cast<int>(layout.cells.size());
    }
    layout.cells.push_back(std::move(cell));
  }
}

// Each cell gets a run of each class's numbers. The remainders go round, so that sizes differ by one at most.
void AddHosts(const Scenario& scenario, int region, Layout& layout) {
  const auto cells = std::ranges::equal_range(layout.cells, region, {}, &Cell::region);
  const int count = static_cast<int>(cells.size());
  int dealt = 0;
  for (int hardware = 0; hardware < scenario.class_count(); ++hardware) {
    const int hosts = scenario.regions[region].hosts[hardware];
    int number = 0;
    for (int c = 0; c < count; ++c) {
      const bool extra = (c + count - dealt % count) % count < hosts % count;
      for (const int end = number + hosts / count + (extra ? 1 : 0); number < end; ++number) {
        cells[c].hosts.push_back(layout.size());
        Node& host = AddNode(scenario, layout, Node::Kind::kHost, region, number);
        host.name = HostName(scenario.regions[region].name, scenario.classes[hardware].name, number);
        host.hardware = hardware;
        host.cell = static_cast<int>(&cells[c] - layout.cells.data());
      }
    }
    dealt += hosts;
  }
}

}  // namespace

int CellCount(const Scenario& scenario, int region) {
  const std::vector<int>& hosts = scenario.regions[region].hosts;
  return (std::reduce(hosts.begin(), hosts.end()) + scenario.cell_hosts - 1) / scenario.cell_hosts;
}

std::string Node::OwnName() const {
  const std::string first = kind == Kind::kHost ? std::to_string(number) : name;
  return replacements > 0 ? fmt::format("{}-{}", first, replacements) : first;
}

std::string_view KindName(Node::Kind kind) {
  constexpr std::array<std::string_view, 8> kNames = {"store",   "coordinator", "relay", "matcher",
                                                      "gateway", "host",        "users", "operators"};
  return kNames[static_cast<size_t>(kind)];
}

Layout::Layout(const Scenario& scenario) {
  const int regions = scenario.region_count();
  AddStore(scenario, *this);
  for (int r = 0; r < regions; ++r) {
    for (int n = 0; n < kCoordinatorsPerRegion; ++n) AddNode(scenario, *this, Node::Kind::kCoordinator, r, n);
  }
  AddNode(scenario, *this, Node::Kind::kCoordinator, scenario.tiebreaker_site(), 0);
  for (int r = 0; r < regions; ++r) AddRelays(scenario, r, *this);
  for (int r = 0; r < regions; ++r) AddCells(scenario, r, *this);
  for (int r = 0; r < regions; ++r) {
    const auto by_rate = static_cast<int>(std::ceil(scenario.regions[r].PeakRate() / scenario.gateway_rate));
    const int gateways = std::max({kLeastGateways, scenario.min_entry_routers, by_rate});
    for (int n = 0; n < gateways; ++n) AddNode(scenario, *this, Node::Kind::kGateway, r, n);
  }
  for (int r = 0; r < regions; ++r) AddHosts(scenario, r, *this);
  for (int r = 0; r < regions; ++r) {
    users.push_back(size());
    AddNode(scenario, *this, Node::Kind::kUsers, r, 0);
  }
  operators = size();
  AddNode(scenario, *this, Node::Kind::kOperators, 0, 0).name = "operators";

  Random random(Random::Mix(~scenario.seed));
  for (Node& node : nodes) {
    // The tiebreaker draws its own, so that a scenario's seed gives all other nodes the same with or without
    // it.
    node.seed = (node.region == scenario.tiebreaker_site() ? Random::Mix(scenario.seed) : random.Next()) >> 1;
    node.address = node.name + ":1";
    if (!node.IsProcess()) continue;
    Random clock(node.seed);
    node.clock_offset = FromSeconds(Seconds(scenario.clock_skew) * clock.Uniform());
    node.clock_drift = scenario.clock_drift * (2 * clock.Uniform() - 1);
  }
}

std::vector<NodeId> Layout::Find(Node::Kind kind, std::optional<int> region) const {
  std::vector<NodeId> ids;
  for (const Node& node : std::ranges::equal_range(nodes, kind, {}, &Node::kind)) {
    if (region.value_or(node.region) == node.region) ids.push_back(static_cast<NodeId>(&node - nodes.data()));
  }
  return ids;
}

std::vector<std::string> Layout::Addresses(const std::vector<NodeId>& ids) const {
  std::vector<std::string> addresses;
  addresses.reserve(ids.size());
  for (const NodeId id : ids) addresses.push_back(nodes[id].address);
  return addresses;
}

std::vector<std::string> Layout::PeersOf(NodeId coordinator) const {
  std::vector<NodeId> peers = Find(Node::Kind::kCoordinator);
  std::erase(peers, coordinator);
  return Addresses(peers);
}

std::vector<std::string> Layout::UplinksOf(NodeId id) const {
  const Node& node = nodes[id];
  const std::vector<NodeId> relays = Find(Node::Kind::kRelay, node.region);
  if (relays.empty() || node.kind == Node::Kind::kRelay)
    return Addresses(Find(Node::Kind::kCoordinator, node.region));
  const size_t first = 2 * static_cast<size_t>(node.cell >= 0 ? node.cell : node.number) % relays.size();
  return Addresses({relays[first], relays[first + 1]});
}

std::vector<std::string> Layout::SeedsOf(NodeId gateway) const {
  const Node& node = nodes[gateway];
  std::vector<NodeId> matchers = Find(Node::Kind::kMatcher, node.region);
  if (matchers.empty()) matchers = Find(Node::Kind::kMatcher);
  const size_t first = static_cast<size_t>(node.number) * kMatchersPerCell % matchers.size();
  std::rotate(matchers.begin(), matchers.begin() + static_cast<ptrdiff_t>(first), matchers.end());
  matchers.resize(std::min(matchers.size(), kSeedCells * kMatchersPerCell));
  return Addresses(matchers);
}

std::vector<std::vector<std::string>> Layout::GatewaysFor(const Scenario& scenario, int origin) const {
  std::vector<int> regions(scenario.regions.size());
  std::iota(regions.begin(), regions.end(), 0);
  std::ranges::stable_sort(regions, {},
                           [&](int r) { return r == origin ? -1 : scenario.regions[origin].rtt_ms[r]; });
  std::vector<std::vector<std::string>> lists;
  lists.reserve(regions.size());
  for (const int region : regions) {
    lists.push_back(Addresses(Find(Node::Kind::kGateway, region)));
    lists.back().resize(std::min(lists.back().size(), kGivenGateways));
  }
  return lists;
}

}  // namespace tariff::lab
