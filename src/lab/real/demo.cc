#include "lab/real/demo.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numbers>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "fmt/ostream.h"
#include "lab/real/fleet.h"
#include "lab/real/operators.h"
#include "lab/real/recorder.h"
#include "lab/real/try.h"
#include "tariff/admin/text.h"
#include "tariff/disk/files.h"
#include "tariff/net/listener.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartLimit = 120s;
constexpr Duration kRefresh = 1s;
// When the output is not a terminal, the status is printed once in this many refreshes.
constexpr int kRefreshesPerPrint = 5;
constexpr std::string_view kPidsFile = "last-region.pids";
// When this file appears, the nodes that have died are started again.
constexpr std::string_view kRestartFile = "restart";

// Each region's day takes this long, and the regions' days are evenly apart.
constexpr int kDaySeconds = 120;
constexpr double kMeanRate = 200;
constexpr double kSwing = 0.5;
constexpr std::string_view kDemoFleet = R"(
seed = 1
duration_s = 1e7
products.default = { salt = 0 }
products.ads = { salt = 1, deadline_ms = 120, cost = { light = 0.5 }, without = ["rerank"] }
surfaces.feed = { product = "default", share = 0.75, value_median = 1, value_sigma = 0.9 }
surfaces.ads = { product = "ads", share = 0.25, value_median = 2, value_sigma = 1.3 }
regions.east = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 0, rtt_ms = { central = 25, west = 60, europe = 75 } }
regions.central = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 0, rtt_ms = { west = 40, europe = 95 } }
regions.west = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 0, rtt_ms = { europe = 135 } }
regions.europe = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 0 }
)";

// A fleet's nodes on one loopback address.
struct Loopback {
  Loopback(const Scenario& scenario, const DemoOptions& options)
      : layout(scenario),
        placement(Place(scenario, layout, {{options.address, 1, std::nullopt}}, 0)),
        launch{scenario, layout, placement, options.fleet} {
    launch.options.plaintext = true;
    status = options.address.starts_with("127.")
                 ? AssignPorts(options.first_port, /*host_metrics=*/true, placement, layout)
                 : absl::InvalidArgumentError("the demo's address must start with 127.");
    launch.layout.nodes = layout.nodes;
  }

  Layout layout;
  Placement placement;
  Launch launch;
  absl::Status status;
};

absl::Status CheckPortsAreFree(const Placement& placement) {
  Loop loop;
  for (const Site& site : placement.sites) {
    for (int port = site.port; port < site.port + site.ports; ++port) {
      const absl::Status opened = Listener::Open(loop, fmt::format("{}:{}", site.ip, port), {}, {}).status();
      if (opened.ok()) continue;
      return absl::UnavailableError(
          fmt::format("{}. If another demo is running, stop it, or run `tariff demo --address 127.0.0.2`",
                      std::string(opened.message())));
    }
  }
  return absl::OkStatus();
}

absl::Status Describe(const Fleet& fleet, const std::filesystem::path& path) {
  if (path.empty()) return absl::OkStatus();
  const Launch& launch = fleet.launch();
  nlohmann::json nodes = nlohmann::json::array();
  for (const NodeId id : fleet.nodes()) {
    const Node& node = launch.layout.nodes[id];
    nodes.push_back({{"name", node.name},
                     {"kind", KindName(node.kind)},
                     {"region", launch.scenario.SiteName(node.region)},
                     {"cell", node.cell < 0 ? "" : launch.layout.cells[node.cell].name},
                     {"address", node.address},
                     {"http", launch.placement.sites[id].http},
                     // To `kill`, 0 would be the whole process group.
                     {"pid", fleet.pid(id) != 0 ? nlohmann::json(fleet.pid(id)) : nlohmann::json()},
                     {"log", launch.Log(id)},
                     {"command", launch.Command(id, /*first=*/false)}});
  }
  const nlohmann::json all = {
      {"format", 1}, {"certs", launch.options.certs}, {"policy", launch.Policy()}, {"nodes", nodes}};
  return ReplaceFile(path, all.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

// Process ids are reused, so it lists only the living.
absl::Status ListLastRegion(const Fleet& fleet) {
  const Launch& launch = fleet.launch();
  std::string pids;
  for (const NodeId id : fleet.nodes()) {
    if (launch.layout.nodes[id].region == launch.scenario.region_count() - 1 && fleet.pid(id) != 0)
      pids += fmt::format("{}\n", fleet.pid(id));
  }
  return ReplaceFile(launch.options.folder / kPidsFile, pids);
}

// The hints that crash the last region. The page and the gateways in the other hints are the first one's.
std::string CrashHints(const Launch& launch) {
  if (launch.scenario.region_count() == 1) return "";
  return fmt::format("  kill -9 $(cat '{}')  # lose {}\n  touch '{}'  # start again what has died\n",
                     (launch.options.folder / kPidsFile).string(), launch.scenario.regions.back().name,
                     (launch.options.folder / kRestartFile).string());
}

// A user may kill nodes to see what happens, and the status names those that are missing.
absl::Status TendNodes(Fleet& fleet, const std::filesystem::path& description) {
  const Launch& launch = fleet.launch();
  std::error_code ignored;
  const bool restart = std::filesystem::remove(launch.options.folder / kRestartFile, ignored);
  bool died = false;
  while (!fleet.CheckAlive().ok()) died = true;
  for (const NodeId id : fleet.nodes()) {
    if (!restart || fleet.pid(id) != 0) continue;
    LAB_TRY(fleet.Do({.kind = Action::Kind::kStart, .node = id}, Faults(launch.scenario, launch.layout)));
  }
  if (!died && !restart) return absl::OkStatus();
  LAB_TRY(ListLastRegion(fleet));
  return Describe(fleet, description);
}

absl::StatusOr<std::string> Welcome(const Fleet& fleet) {
  const Launch& launch = fleet.launch();
  const Layout& layout = launch.layout;
  const std::filesystem::path settings = launch.options.folder / "env";
  const std::string exports = fmt::format(
      "export PATH='{}':\"$PATH\"\nexport TARIFF_CERTS='{}'\nexport TARIFF_COORDINATORS={}\nexport "
      "TARIFF_GATEWAYS={}\nexport TARIFF_MEMBERS={}\n",
      TariffPath().parent_path().string(), launch.options.certs.string(),
      fmt::join(layout.Addresses(layout.Find(Node::Kind::kCoordinator)), ","),
      fmt::join(layout.Addresses(layout.Find(Node::Kind::kGateway, 0)), ","),
      fmt::join(layout.Addresses(layout.Find(Node::Kind::kStore)), ","));
  LAB_TRY(WriteFile(settings, exports));
  LAB_TRY(ListLastRegion(fleet));
  return fmt::format(
      R"(A fleet of {} processes is running. Ctrl-C stops it.
Live page: http://{}/   gRPC: {}
In another terminal:
  . {}
  tariff explain --value 2.5 --features 200,90,1  # a request, step by step
  tariff rank --product ads --features 200,90,1
  tariff budget 0.5 --region {} --wait
  tariff status; tariff policy history
{})",
      fleet.nodes().size(), launch.placement.sites[layout.Find(Node::Kind::kCoordinator)[0]].http,
      layout.nodes[layout.Find(Node::Kind::kGateway)[0]].address, settings.string(),
      launch.scenario.regions[0].name, CrashHints(launch));
}

// Draws over the last screen. If the terminal is too short, paragraphs go, from the one before the last
// upwards.
void Redraw(const std::string& text, const winsize& size, std::ostream& out) {
  std::vector<std::string> paragraphs = absl::StrSplit(text, "\n\n");
  const auto whole = [&] { return absl::StrJoin(paragraphs, "\n\n"); };
  while (size.ws_row > 0 && paragraphs.size() > 2 && std::ranges::count(whole(), '\n') >= size.ws_row) {
    paragraphs.erase(paragraphs.end() - 2);
  }
  // Home, no wrapping, each line cleared to its end, the rest of the screen cleared, wrapping again.
  out << "\x1b[H\x1b[?7l" << absl::StrReplaceAll(whole(), {{"\n", "\x1b[K\n"}}) << "\x1b[J\x1b[?7h"
      << std::flush;
}

absl::Status Show(Fleet& fleet, const std::string& welcome, const std::vector<std::unique_ptr<Load>>& loads,
                  const std::filesystem::path& description, Interrupts& interrupts, std::ostream& out) {
  absl::StatusOr<OperatorCall> call = OperatorAccess(fleet.launch());
  if (!call.ok()) return call.status();
  call->timeout = kRefresh;
  out << welcome << std::flush;
  for (int turn = 1; interrupts.SleepUntil(Now() + kRefresh).ok(); ++turn) {
    LAB_TRY(TendNodes(fleet, description));
    for (const std::unique_ptr<Load>& load : loads) load->TakeRows();
    winsize size{};
    const bool terminal = ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0;
    if (loads.empty() || (!terminal && turn % kRefreshesPerPrint != 0)) continue;
    const absl::StatusOr<wire::FleetStatus> status = Operator(*call).Status();
    const std::string text = "\n" + (status.ok() ? FormatStatus(*status) : status.status().ToString() + "\n");
    if (terminal) {
      Redraw(welcome + text, size, out);
    } else {
      out << text << std::flush;
    }
  }
  return absl::OkStatus();
}

}  // namespace

Scenario DemoScenario() {
  Scenario scenario = ParseScenario(kDemoFleet).value();
  for (int r = 0; r < scenario.region_count(); ++r) {
    std::vector<Region::RatePoint>& rate = scenario.regions[r].rate;
    rate.clear();
    for (int second = 0; second <= std::chrono::seconds(24h).count(); second += kDaySeconds / 12) {
      const double day =
          static_cast<double>(second) / kDaySeconds + static_cast<double>(r) / scenario.region_count();
      rate.push_back(
          {static_cast<double>(second), kMeanRate * (1 + kSwing * std::sin(2 * std::numbers::pi * day))});
    }
  }
  return scenario;
}

absl::Status RunDemo(const Scenario& scenario, const DemoOptions& options, std::ostream& out) {
  Interrupts interrupts;
  Loopback loopback(scenario, options);
  LAB_TRY(loopback.status);
  LAB_TRY(CheckPortsAreFree(loopback.placement));
  std::string temporary;
  if (options.fleet.folder.empty()) {
    temporary = std::filesystem::temp_directory_path() / "tariff-XXXXXX";
    if (mkdtemp(temporary.data()) == nullptr) return SystemError("make " + temporary);
    loopback.launch.options.folder = temporary;
  }
  const absl::Cleanup remove_temporary = [&] {
    std::error_code ignored;
    if (!temporary.empty()) std::filesystem::remove_all(temporary, ignored);
  };
  const absl::StatusOr<std::unique_ptr<Fleet>> prepared = Fleet::Prepare(loopback.launch);
  if (!prepared.ok()) return prepared.status();
  Fleet& fleet = **prepared;
  // Process ids are reused, so a folder that is kept must not keep these.
  const absl::Cleanup remove_pids = [&] {
    std::error_code ignored;
    std::filesystem::remove(fleet.launch().options.folder / kPidsFile, ignored);
  };
  out << "Starting " << fleet.nodes().size() << " processes..." << std::endl;
  LAB_TRY(fleet.Start(Now() + kStartLimit, interrupts));
  if (!options.traffic) loopback.placement.loads.clear();
  const auto loads = ConnectLoads(fleet.launch(), Now() + kStartLimit, interrupts);
  if (!loads.ok()) return loads.status();
  for (const std::unique_ptr<Load>& load : *loads) load->Begin(Now());
  const absl::StatusOr<std::string> welcome = Welcome(fleet);
  if (!welcome.ok()) return welcome.status();
  // Scripts wait for this file, so it comes after the others.
  LAB_TRY(Describe(fleet, options.describe));
  return Show(fleet, *welcome, *loads, options.describe, interrupts, out);
}

absl::Status LoadDemo(const Scenario& scenario, const DemoOptions& options,
                      const std::filesystem::path& folder, std::ostream& out) {
  Interrupts interrupts;
  const Loopback loopback(scenario, options);
  LAB_TRY(loopback.status);
  const auto loads = ConnectLoads(loopback.launch, Now() + kStartLimit, interrupts);
  if (!loads.ok()) return loads.status();
  RunWriter writer(scenario, folder);
  Recorder recorder(*loads, writer);
  const Time zero = Now();
  for (const std::unique_ptr<Load>& load : *loads) load->Begin(zero);
  out << "ready" << std::endl;
  interrupts.SleepUntil(zero + scenario.duration).IgnoreError();
  for (const std::unique_ptr<Load>& load : *loads) load->Quiet();
  std::this_thread::sleep_for(scenario.deadline + 1s);
  recorder.Finish();
  for (const std::unique_ptr<Load>& load : *loads) LAB_TRY(load->CheckAlive());
  return writer.Close();
}

}  // namespace tariff::lab
