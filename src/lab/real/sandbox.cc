// Region R's nodes have addresses in 10.R.0.0/16. Most are local to one namespace, and bind them as their
// source. etcd cannot bind its source address, so each store member gets a namespace of its own, on a veth
// pair, with an address in 10.R.255.0/24.
#include "lab/real/sandbox.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <fstream>

#include "fmt/format.h"
#include "lab/real/try.h"

namespace tariff::lab {
namespace {

constexpr int kHostsPerBlock = 250;
constexpr int kStoreBlock = 255;
// In packets, as docs/deployment.md asks of the routes between regions.
constexpr int kFirstWindow = 1000;
constexpr const char* kReceiveBuffers = "4096 4194304 33554432";
// The members' next hop.
constexpr std::string_view kRouter = "10.255.0.1";

absl::Status WriteSetting(const std::string& path, const std::string& value) {
  std::ofstream file(path);
  file << value << std::flush;
  return file ? absl::OkStatus() : SystemError("write " + path);
}

absl::Status Unshare() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET | CLONE_NEWNS) != 0) {
    return SystemError("make a user namespace, which a run on one machine needs");
  }
  LAB_TRY(WriteSetting("/proc/self/setgroups", "deny"));
  LAB_TRY(WriteSetting("/proc/self/uid_map", fmt::format("0 {} 1", user)));
  return WriteSetting("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

absl::StatusOr<Descriptor> NewNetwork() {
  const auto current = [] { return Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)); };
  const Descriptor home = current();
  if (unshare(CLONE_NEWNET) != 0) return SystemError("make a network namespace");
  Descriptor made = current();
  if (setns(home.get(), CLONE_NEWNET) != 0) return SystemError("leave a network namespace");
  return made;
}

absl::Status Address(const Layout& layout, Placement& placement) {
  std::vector<int> counts(layout.users.size() + 1);
  for (NodeId id = 0; id < layout.size(); ++id) {
    const Node& node = layout.nodes[id];
    const bool is_store = node.kind == Node::Kind::kStore;
    const int serial = is_store ? kStoreBlock * kHostsPerBlock + node.number : counts[node.region]++;
    if (counts[node.region] > kStoreBlock * kHostsPerBlock)
      return absl::InvalidArgumentError("a region is too large for one machine");
    placement.sites[id].ip =
        fmt::format("10.{}.{}.{}", node.region, serial / kHostsPerBlock, serial % kHostsPerBlock + 1);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Sandbox> Sandbox::Enter(const Scenario& scenario, const Layout& layout, Placement& placement) {
  Sandbox sandbox;
  LAB_TRY(Address(layout, placement));
  LAB_TRY(Unshare());
  LAB_TRY(sandbox.Wire(layout, placement));
  LAB_TRY(sandbox.Delay(scenario));
  return sandbox;
}

absl::Status Sandbox::KeepInMemory(const std::filesystem::path& folder) {
  if (mount("tmpfs", folder.c_str(), "tmpfs", 0, "mode=0700") == 0) return absl::OkStatus();
  return SystemError("mount a tmpfs on " + folder.string());
}

absl::Status Sandbox::Wire(const Layout& layout, Placement& placement) {
  LAB_TRY(WriteSetting("/proc/sys/net/ipv4/ip_forward", "1"));
  // Only large payloads need it, and not every kernel lets a namespace have its own.
  WriteSetting("/proc/sys/net/ipv4/tcp_rmem", kReceiveBuffers).IgnoreError();
  std::string script = fmt::format(
      "link set lo up\naddress add {0}/32 dev lo\nroute add local 10.0.0.0/9 dev lo initcwnd {1} initrwnd "
      "{1}\n",
      kRouter, kFirstWindow);
  const std::vector<NodeId> members = layout.Find(Node::Kind::kStore);
  for (const NodeId id : members) {
    absl::StatusOr<Descriptor> network = NewNetwork();
    if (!network.ok()) return network.status();
    Site& site = placement.sites[id];
    site.surroundings.network = networks_.emplace_back(*std::move(network)).get();
    // In the local table, where the longer prefix wins over the route above.
    script += fmt::format(
        "link add store{0} up type veth peer name uplink netns /proc/{1}/fd/{2}\n"
        "route add {3}/32 dev store{0} table local\n",
        id, getpid(), site.surroundings.network, site.ip);
  }
  LAB_TRY(RunTool({"ip", "-batch", "-"}, script).status());
  for (const NodeId id : members) {
    const Site& site = placement.sites[id];
    script = fmt::format(
        "link set lo up\nlink set uplink up\naddress add {}/32 dev uplink\nroute add default via {} dev "
        "uplink onlink\n",
        site.ip, kRouter);
    LAB_TRY(RunTool({"ip", "-batch", "-"}, script, site.surroundings).status());
  }
  return absl::OkStatus();
}

// Every packet between regions passes the chain once: on its way in, or if it is for a store member and was
// sent from here, on its way out. Some kernels offer netfilter's queues only to iptables.
absl::Status Sandbox::Delay(const Scenario& scenario) {
  const auto one_way = [&](int a, int b) { return (scenario.RoundTrip(a, b) + Duration(1)) / 2; };
  std::vector<Duration> delays;
  for (int a = 0; a <= scenario.tiebreaker_site(); ++a) {
    for (int b = 0; b < a; ++b) {
      if (one_way(a, b) > Duration::zero() && std::ranges::count(delays, one_way(a, b)) == 0)
        delays.push_back(one_way(a, b));
    }
  }
  absl::StatusOr<std::unique_ptr<DelayLine>> line = DelayLine::Start(delays);
  if (!line.ok()) return line.status();
  delay_line_ = *std::move(line);
  std::string rules = "*raw\n:DELAY - [0:0]\n-A PREROUTING -j DELAY\n-A OUTPUT ! -o lo -j DELAY\n";
  for (int r = 0; r <= scenario.tiebreaker_site(); ++r)
    rules += fmt::format("-A DELAY -s 10.{0}.0.0/16 -d 10.{0}.0.0/16 -j ACCEPT\n", r);
  for (int a = 0; a <= scenario.tiebreaker_site(); ++a) {
    for (int b = 0; b <= scenario.tiebreaker_site(); ++b) {
      if (one_way(a, b) == Duration::zero()) continue;
      rules += fmt::format("-A DELAY -s 10.{}.0.0/16 -d 10.{}.0.0/16 -j NFQUEUE --queue-balance {}\n", a, b,
                           delay_line_->Queues(std::ranges::find(delays, one_way(a, b)) - delays.begin()));
    }
  }
  return RunTool({"iptables-nft-restore"}, rules + "COMMIT\n").status();
}

}  // namespace tariff::lab
