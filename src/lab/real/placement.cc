#include "lab/real/placement.h"

#include <netdb.h>

#include <array>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "fmt/format.h"
#include "lab/table.h"
#include "lab/traffic.h"
#include "tariff/membership/groups.h"
#include "tariff/policy/succession.h"

namespace tariff::lab {
namespace {

// What one thread sends with time to spare.
constexpr double kShardRate = 200'000;
// A machine that has only callers gives each of them this many cores, of which the network takes some.
constexpr int kCoresForACaller = 2;
constexpr int kStorePorts = 3;

absl::StatusOr<std::string> Resolve(const std::string& name) {
  addrinfo hints{};
  hints.ai_family = AF_INET;
  addrinfo* found = nullptr;
  std::array<char, NI_MAXHOST> ip{};
  int error = getaddrinfo(name.c_str(), nullptr, &hints, &found);
  if (error == 0) {
    error = getnameinfo(found->ai_addr, found->ai_addrlen, ip.data(), ip.size(), nullptr, 0, NI_NUMERICHOST);
    freeaddrinfo(found);
  }
  if (error == 0) return ip.data();
  return absl::InvalidArgumentError(fmt::format("no IPv4 address for `{}`: {}", name, gai_strerror(error)));
}

// The first that stands outside a comment. No address, number or region holds one.
char SeparatorOf(std::string_view text) {
  for (const absl::string_view line : absl::StrSplit(std::string(text), '\n')) {
    const size_t at = line.find_first_of("#,;\t");
    if (at != absl::string_view::npos && line[at] != '#') return line[at];
  }
  return ',';
}

// The list's columns: those of its header, or else the usual ones.
class Columns {
 public:
  // False if the row is no header.
  bool TakeHeader(const Row& row) {
    std::vector<std::string> names(row.cells.size());
    std::ranges::transform(row.cells, names.begin(), ColumnName);
    if (std::ranges::count(names, "address") + std::ranges::count(names, "cores") == 0) return false;
    names_ = std::move(names);
    return true;
  }

  // Address, cores, region, and "callers" or nothing.
  absl::StatusOr<std::array<std::string, 4>> Arrange(const Row& row) const {
    const auto unfit = [&] {
      return absl::InvalidArgumentError(
          "expected address,cores,region and perhaps `callers`, in that order or in the order of a header "
          "with those names");
    };
    std::array<std::string, 4> fields;
    for (size_t column = 0; column < row.cells.size(); ++column) {
      const std::string& cell = row.cells[column];
      const std::string name = column < names_.size() ? names_[column] : "";
      const auto* known = std::ranges::find(kNeeded, name);
      if (known != kNeeded.end()) {
        if (!std::exchange(fields[known - kNeeded.begin()], cell).empty()) return unfit();
      } else if (ColumnName(cell) == "callers") {
        fields.back() = cell;
      } else if (!cell.empty() && (name.empty() || name == "callers")) {
        return unfit();
      }
    }
    if (std::any_of(fields.begin(), fields.end() - 1, std::mem_fn(&std::string::empty))) return unfit();
    return fields;
  }

 private:
  static constexpr std::array<std::string_view, 3> kNeeded = {"address", "cores", "region"};

  std::vector<std::string> names_{kNeeded.begin(), kNeeded.end()};
};

absl::StatusOr<Machine> ParseMachine(const Scenario& scenario, const std::array<std::string, 4>& fields) {
  Machine machine;
  machine.callers_only = !fields[3].empty();
  if (!absl::SimpleAtoi(fields[1], &machine.cores) || machine.cores < 1 || machine.cores > 100'000) {
    return absl::InvalidArgumentError("cores must be a whole number from 1 to 100000");
  }
  machine.region = scenario.FindRegion(fields[2]);
  if (!machine.region)
    return absl::InvalidArgumentError(fmt::format("the scenario has no region `{}`", fields[2]));
  absl::StatusOr<std::string> ip = Resolve(fields[0]);
  if (!ip.ok()) return ip.status();
  machine.ip = *std::move(ip);
  return machine;
}

// A region's machines, laid end to end by their cores.
class Rack {
 public:
  Rack(const std::vector<Machine>& machines, int region, bool callers_only = false) {
    for (int m = 0; m < static_cast<int>(machines.size()); ++m) {
      if (machines[m].region.value_or(region) != region || machines[m].callers_only != callers_only) continue;
      machines_.push_back(m);
      ends_.push_back((ends_.empty() ? 0 : ends_.back()) + machines[m].cores);
    }
  }

  int size() const { return static_cast<int>(machines_.size()); }
  int cores() const { return ends_.empty() ? 0 : static_cast<int>(ends_.back()); }
  // The machine of the index-th of `count` like things.
  int At(size_t index, size_t count) const {
    const double point = (static_cast<double>(index) + 0.5) / static_cast<double>(count) * ends_.back();
    return machines_[std::ranges::upper_bound(ends_, point) - ends_.begin()];
  }
  int After(int machine) const {
    return machines_[(std::ranges::find(machines_, machine) - machines_.begin() + 1) % size()];
  }

 private:
  std::vector<int> machines_;
  std::vector<double> ends_;
};

void PlaceCells(const Layout& layout, int region, const Rack& rack, std::vector<Site>& sites) {
  const size_t hosts = layout.Find(Node::Kind::kHost, region).size();
  size_t placed = 0;
  for (const Cell& cell : layout.cells) {
    if (cell.region != region) continue;
    const size_t size = cell.hosts.size();
    const int owner = rack.At(placed + size / 2, hosts);
    int machine = owner;
    for (const NodeId matcher : cell.matchers)
      sites[matcher].machine = std::exchange(machine, rack.After(machine));
    // Hosts apart from their owner cost far more, so a cell that nearly fits stays whole.
    const bool whole = rack.At(placed + size / 4, hosts) == rack.At(placed + size * 3 / 4, hosts);
    for (size_t index = 0; index < size; ++index)
      sites[cell.hosts[index]].machine = whole ? owner : rack.At(placed + index, hosts);
    placed += size;
  }
}

void PlaceLoad(const Scenario& scenario, int region, const Rack& nodes, const Rack& callers,
               std::vector<LoadShare>& loads) {
  const Rack& rack = callers.size() > 0 ? callers : nodes;
  const auto each =
      static_cast<int>(std::ceil(scenario.regions[region].PeakRate() / kShardRate / rack.size()));
  const int shards =
      std::min(std::max(each * rack.size(), callers.cores() / kCoresForACaller), Traffic::kMaxShards);
  for (int s = 0; s < shards; ++s) loads.push_back({region, s, shards, rack.At(s, shards)});
}

}  // namespace

absl::StatusOr<std::vector<Machine>> ParseMachines(const Scenario& scenario, std::string_view text,
                                                   std::string_view source) {
  std::vector<Machine> machines;
  Columns columns;
  const absl::Status read = ReadRows(text, SeparatorOf(text), [&](const Row& row) {
    if (row.cells[0].starts_with('#') || columns.TakeHeader(row)) return absl::OkStatus();
    const auto fields = columns.Arrange(row);
    absl::StatusOr<Machine> machine = fields.ok() ? ParseMachine(scenario, *fields) : fields.status();
    if (!machine.ok()) return machine.status();
    if (std::ranges::count(machines, machine->ip, &Machine::ip) > 0) {
      return absl::InvalidArgumentError(machine->ip + " is listed twice");
    }
    machines.push_back(*std::move(machine));
    return absl::OkStatus();
  });
  if (!read.ok())
    return absl::InvalidArgumentError(fmt::format("{}:{}", source, std::string(read.message())));
  for (int r = 0; r < scenario.region_count(); ++r) {
    if (Rack(machines, r).size() > 0) continue;
    return absl::InvalidArgumentError(
        fmt::format("{}: no machine is in {} to run its nodes", source, scenario.regions[r].name));
  }
  return machines;
}

Placement Place(const Scenario& scenario, const Layout& layout, std::vector<Machine> machines, int self) {
  Placement placement{std::move(machines), self, std::vector<Site>(layout.size()), {}};
  std::vector<Site>& sites = placement.sites;
  for (int r = 0; r < scenario.region_count(); ++r) {
    const Rack rack(placement.machines, r);
    PlaceCells(layout, r, rack, sites);
    const std::vector<NodeId> gateways = layout.Find(Node::Kind::kGateway, r);
    for (size_t g = 0; g < gateways.size(); ++g) sites[gateways[g]].machine = rack.At(g, gateways.size());
    int machine = rack.At(0, 1);
    for (const Node::Kind kind : {Node::Kind::kStore, Node::Kind::kCoordinator, Node::Kind::kRelay,
                                  Node::Kind::kOperators, Node::Kind::kUsers}) {
      for (const NodeId id : layout.Find(kind, r))
        sites[id].machine = std::exchange(machine, rack.After(machine));
    }
    const Rack callers(placement.machines, r, /*callers_only=*/true);
    PlaceLoad(scenario, r, rack, callers, placement.loads);
  }
  // The machines are all in regions, so the tiebreaker borrows the last one's.
  const Rack last(placement.machines, scenario.region_count() - 1);
  for (const NodeId id : layout.Find(Node::Kind::kCoordinator, scenario.tiebreaker_site()))
    sites[id].machine = last.At(last.size() - 1, last.size());
  for (const NodeId users : layout.users) sites[users].machine = self;
  for (Site& site : sites) site.ip = placement.machines[site.machine].ip;
  return placement;
}

void PairRouters(const Layout& layout, Placement& placement) {
  for (int region = 0; region < std::ssize(layout.users); ++region) {
    const std::vector<NodeId> gateways = layout.Find(Node::Kind::kGateway, region);
    const std::vector<NodeId> matchers = layout.Find(Node::Kind::kMatcher, region);
    for (size_t index = 0; index < std::min(gateways.size(), matchers.size()); ++index) {
      placement.sites[matchers[index]] = placement.sites[gateways[index]];
      placement.sites[matchers[index]].partner = gateways[index];
      placement.sites[gateways[index]].partner = matchers[index];
    }
  }
}

absl::Status MoveHostsToRouters(const Scenario& scenario, const Layout& layout, Placement& placement) {
  const absl::StatusOr<SnapshotPtr> snapshot = Snapshot::Make(FirstState(FirstPolicy(scenario, layout)));
  if (!snapshot.ok()) return snapshot.status();
  for (int region = 0; region < scenario.region_count(); ++region) {
    const std::vector<NodeId> matchers = layout.Find(Node::Kind::kMatcher, region);
    std::vector<std::string> names(matchers.size());
    std::ranges::transform(matchers, names.begin(), [&](NodeId id) { return layout.nodes[id].OwnName(); });
    const membership::Placement shards(names, membership::GroupsOf(**snapshot, region));
    for (const NodeId host : layout.Find(Node::Kind::kHost, region)) {
      const uint64_t key = shards.Key(layout.nodes[host].name, scenario.regions[region].name);
      const Site& router = placement.sites[matchers[shards.Order(key).front()]];
      placement.sites[host].machine = router.machine;
      placement.sites[host].ip = router.ip;
    }
  }
  return absl::OkStatus();
}

bool HostsOutnumberCores(const Layout& layout, const Placement& placement) {
  const auto here = [&](NodeId host) { return placement.IsHere(host); };
  return std::ranges::count_if(layout.Find(Node::Kind::kHost), here) >
         placement.machines[placement.self].cores;
}

absl::Status AssignPorts(int first_port, bool host_metrics, Placement& placement, Layout& layout) {
  std::map<std::string, int> next_port;
  for (NodeId id = 0; id < layout.size(); ++id) {
    Node& node = layout.nodes[id];
    Site& site = placement.sites[id];
    if (!node.IsProcess() || (node.kind == Node::Kind::kHost && !host_metrics)) continue;
    int& next = next_port.try_emplace(site.ip, first_port).first->second;
    site.port = next;
    site.ports = node.kind == Node::Kind::kStore ? kStorePorts : node.kind == Node::Kind::kHost ? 1 : 2;
    next += site.ports;
    if (next > kPortLimit) {
      return absl::InvalidArgumentError(
          fmt::format("{} would need ports from {} past {}", site.ip, first_port, kPortLimit));
    }
    node.address = node.kind == Node::Kind::kHost ? "" : fmt::format("{}:{}", site.ip, site.port);
    if (node.kind != Node::Kind::kStore) site.http = fmt::format("{}:{}", site.ip, next - 1);
  }
  return absl::OkStatus();
}

}  // namespace tariff::lab
