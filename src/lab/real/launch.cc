#include "lab/real/launch.h"

#include <algorithm>

#include "fmt/format.h"

namespace tariff::lab {
namespace {

// More than any run writes: a ledger must not drop its start.
constexpr int kLedgerMegabytes = 4096;

struct Words {
  std::vector<std::string> all;

  void Add(std::string word) { all.push_back(std::move(word)); }
  template <class Value>
  void Add(std::string flag, const Value& value) {
    Add(std::move(flag));
    Add(fmt::to_string(value));
  }
  void Add(std::string flag, const std::filesystem::path& path) { Add(std::move(flag), path.string()); }
  void Add(std::string flag, const std::vector<std::string>& list) {
    if (!list.empty()) Add(std::move(flag), fmt::join(list, ","));
  }
};

// Of a host's gRPC ranker. It is short, as a socket's path must be.
std::string RankerAddress(const Launch& launch, NodeId host) {
  return "unix:" + (launch.options.folder / "world" / std::to_string(host)).string();
}

void AddHardware(const Launch& launch, NodeId host, Words& words) {
  const fennel::Hardware hardware = launch.scenario.HardwareOf(launch.layout.nodes[host].hardware);
  words.Add("--speed", fmt::join(hardware.speed, ","));
  words.Add("--cost-jitter", hardware.cost_jitter);
  words.Add("--call-us", hardware.call_us);
  words.Add("--batch-items", hardware.batch_items);
  for (const auto& [name, product] : hardware.products)
    words.Add(fmt::format("--holds={},{},{}", name, product.salt, fmt::join(product.cost, ",")));
  if (const auto& cache = hardware.cache)
    words.Add("--cache", fmt::format("{},{}", cache->warm, Seconds(cache->keep)));
  if (hardware.handoffs) words.Add("--handoffs");
  words.Add("--world", launch.World(host));
}

void AddHost(const Launch& launch, NodeId id, Words& words) {
  const Node& node = launch.layout.nodes[id];
  const HardwareClass& hardware = launch.scenario.classes[node.hardware];
  words.Add("--class", hardware.name);
  words.Add(node.replacements > 0 ? "--name" : "--number", node.OwnName());
  words.Add("--matchers", launch.layout.Addresses(launch.layout.cells[node.cell].matchers));
  words.Add("--coordinators", launch.layout.UplinksOf(id));
  words.Add("--lanes", hardware.lanes);
  const bool remote = !launch.options.grpc_ranker.empty();
  words.Add("--ranker", remote ? RankerAddress(launch, id) : "fennel");
  if (!remote) AddHardware(launch, id, words);
  if (launch.options.real_cpu) words.Add("--real-cpu");
  if (!launch.options.ledgers) return;
  words.Add("--ledger", launch.Ledger(id));
  words.Add("--ledger-mb", kLedgerMegabytes);
}

void AddMatcher(const Layout& layout, const Node& node, const std::string& prefix, Words& words) {
  words.Add("--cell", layout.cells[node.cell].name);
  words.Add("--name", node.OwnName());
  words.Add(prefix + "advertise", node.address);
  words.Add("--seat", node.number);
}

void AddParticulars(const Launch& launch, NodeId id, Words& words) {
  const Layout& layout = launch.layout;
  const Node& node = layout.nodes[id];
  words.Add("--region", launch.scenario.SiteName(node.region));
  if (node.IsRouter() || node.kind == Node::Kind::kRelay) words.Add("--coordinators", layout.UplinksOf(id));
  if (node.kind == Node::Kind::kHost) {
    AddHost(launch, id, words);
  } else if (node.kind == Node::Kind::kMatcher) {
    AddMatcher(layout, node, "--", words);
  } else if (node.kind == Node::Kind::kGateway) {
    words.Add("--number", node.number);
    words.Add("--advertise", node.address);
    words.Add("--seeds", layout.SeedsOf(id));
    words.Add("--model", launch.scenario.value_model == Scenario::ValueModel::kNone ? "none" : "fennel");
    words.Add("--estimate-noise", launch.scenario.estimate_noise);
    words.Add("--world", launch.World(id));
    if (!launch.options.plaintext) words.Add("--tls");
    if (const std::optional<NodeId> matcher = launch.placement.sites[id].partner) {
      AddMatcher(layout, layout.nodes[*matcher], "--matcher-", words);
      words.Add("--matcher-listen", layout.nodes[*matcher].address);
      words.Add("--threads", 1);
    }
  } else if (node.kind == Node::Kind::kRelay) {
    words.Add("--name", node.name);
  } else {
    words.Add("--name", node.name);
    words.Add("--peers", layout.PeersOf(id));
    words.Add("--store", layout.Addresses(layout.Find(Node::Kind::kStore)));
    words.Add("--policy", launch.Policy());
    words.Add("--data", launch.Disk(id));
  }
}

}  // namespace

std::filesystem::path TariffPath() {
  // Read once: the link changes if the file is rebuilt during a run.
  static const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

std::filesystem::path Launch::File(std::string_view kind, NodeId node) const {
  std::string name = layout.nodes[node].name;
  std::ranges::replace(name, '/', '.');
  return options.folder / kind / name;
}

std::vector<std::string> Launch::RankerCommand(NodeId host) const {
  Words words{{TariffPath(), "lab", "ranker"}};
  words.Add("--listen", RankerAddress(*this, host));
  if (options.grpc_ranker == "unary") words.Add("--unary");
  AddHardware(*this, host, words);
  return words.all;
}

std::vector<std::string> Launch::Command(NodeId id, bool first) const {
  const Node& node = layout.nodes[id];
  const Site& site = placement.sites[id];
  const std::string role(site.partner ? "router" : KindName(node.kind));
  Words words{{TariffPath(), role}};
  if (node.kind == Node::Kind::kStore) {
    words.Add("run");
    words.Add("--members", layout.Addresses(layout.Find(Node::Kind::kStore)));
    words.Add("--data", Disk(id));
    if (first) words.Add("--new");
  } else {
    if (!options.allocator.empty()) {
      words.all = {TariffPath(), "lab", "rival", options.allocator, role};
    } else if (node.kind == Node::Kind::kHost) {
      words.all = {TariffPath().replace_filename("tariff-host")};
    }
    AddParticulars(*this, id, words);
    words.Add("--bind", site.ip);
    if (!site.http.empty()) words.Add("--http", site.http);
    // A restarted process draws its own, as it would in a real fleet.
    if (first) words.Add("--seed", node.seed);
  }
  if (node.kind != Node::Kind::kHost) words.Add("--listen", node.address);
  words.Add("--certs", options.certs);
  words.Add("--log-level", options.log_level);
  return words.all;
}

}  // namespace tariff::lab
