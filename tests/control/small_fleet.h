#pragma once

#include <gmock/gmock.h>

#include "lab/sim/simulation.h"
#include "tariff/admin/text.h"
#include "tariff/control/coordinator.h"
#include "tariff/economy/random.h"

namespace tariff {

using namespace std::chrono_literals;
using lab::NodeId;
using Kind = lab::Node::Kind;

// Two simulated regions under load, with two coordinators each and a fifth at a third site. A coordinator
// that restarts has an empty folder, unless a test says otherwise.
class SmallFleet : public testing::Test {
 protected:
  explicit SmallFleet(const std::string& settings = "", const lab::sim::Options& options = Options(),
                      int rate = 100)
      : run_(Scenario(settings, rate), options) {
    RunFor(3s);
  }

  // The rate is each region's.
  static lab::Scenario Scenario(const std::string& settings, int rate = 100) {
    const std::string region = "hosts = { gen2 = 3 }, rate = " + std::to_string(rate);
    return lab::ParseScenario("seed = 1\nduration_s = 900\n" + settings + "\nregions.east = { " + region +
                              ", rtt_ms = { west = 20 } }\nregions.west = { " + region + " }")
        .value();
  }
  static lab::sim::Options Options() {
    lab::sim::Options options;
    options.score = false;
    options.folders_last = false;
    return options;
  }

  void RunFor(Duration time) { run_.RunUntil(run_.now() + time); }
  lab::sim::Engine& engine() { return run_.fleet().engine(); }
  lab::sim::StoreCluster& store() { return run_.fleet().store(); }
  std::vector<NodeId> All(Kind kind) { return run_.fleet().layout().Find(kind); }
  bool Is(NodeId node, Kind kind) { return std::ranges::count(All(kind), node) > 0; }
  void Cut(const std::function<bool(NodeId, NodeId)>& apart) {
    engine().paths().SetLoss([apart](NodeId a, NodeId b) { return apart(a, b) || apart(b, a) ? 1 : 0; });
  }
  // So that none can hand a lost version back.
  void CutRoutersFromCoordinators() {
    Cut([this](NodeId a, NodeId b) {
      return Is(a, Kind::kCoordinator) && (Is(b, Kind::kMatcher) || Is(b, Kind::kGateway));
    });
  }
  void Heal() {
    Cut([](NodeId, NodeId) { return false; });
  }
  void Restart(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) engine().Kill(node);
    for (const NodeId node : nodes) engine().Start(node);
  }

  // The coordinators among `nodes` will come back with the folders that they had when the store had so many
  // versions. Unlike an empty folder, an old one keeps its vote.
  void RewindFolders(const std::vector<NodeId>& nodes, size_t versions) {
    for (const NodeId node : nodes) {
      if (!Is(node, Kind::kCoordinator)) continue;
      run_.fleet().folder(node).saved = store().versions().at(versions - 1);
      run_.fleet().folder(node).lasts = true;
    }
  }

  wire::AdminResponse Ask(const wire::AdminRequest& request) {
    const auto answer = std::make_shared<std::optional<wire::AdminResponse>>();
    run_.Ask(request, [answer](Time, const wire::AdminResponse& response) { *answer = response; });
    for (int step = 0; step < 1000 && !*answer; ++step) RunFor(10ms);
    EXPECT_TRUE(*answer);
    return answer->value_or(wire::AdminResponse());
  }
  uint64_t SetBudget(double share) {
    wire::AdminRequest request;
    request.mutable_change()->mutable_budget()->set_share(share);
    return Ask(request).changed().version();
  }
  // As `tariff policy restore` does.
  wire::AdminResponse RestoreCopy(Version version, int64_t unix_ms = 1, const std::string& history = "") {
    const wire::AdminResponse preview = PreviewRestore(version, unix_ms, history);
    return preview.has_restore() ? SendRestore(preview, Random::Mix(++restores_)) : preview;
  }
  wire::AdminResponse SendRestore(const wire::AdminResponse& preview, uint64_t id) {
    wire::AdminRequest request;
    *request.mutable_restore() = preview.restore();
    request.mutable_restore()->set_id(id);
    return Ask(request);
  }
  wire::AdminResponse PreviewRestore(Version version, int64_t unix_ms = 1, const std::string& history = "") {
    wire::AdminRequest request;
    request.mutable_restore()->set_history(history);
    request.mutable_restore()->set_version(Number(version));
    request.mutable_restore()->set_unix_ms(unix_ms);
    request.mutable_restore()->set_preview(true);
    return Ask(request);
  }
  wire::FleetStatus StatusAt(NodeId node) {
    wire::FleetStatus status;
    engine().Call(node, [&](Time now) {
      status = dynamic_cast<const Coordinator&>(*run_.fleet().role(node)).Status(now);
    });
    RunFor(50ms);
    return status;
  }
  double Metric(Kind kind, const char* name) { return run_.fleet().Scrape(kind).Sum(name); }

  lab::sim::Simulation run_;
  const std::vector<NodeId> coordinators_ = All(Kind::kCoordinator);
  uint64_t restores_ = 0;
};

}  // namespace tariff
