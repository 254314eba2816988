#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "fennel/ranker.h"
#include "fennel/value_model.h"
#include "lab/layout.h"
#include "lab/parts.h"
#include "lab/sim/engine.h"
#include "lab/sim/folder.h"
#include "lab/sim/lease_watch.h"
#include "lab/sim/machine_room.h"
#include "lab/sim/metrics.h"
#include "lab/sim/row_buffer.h"
#include "lab/sim/store.h"
#include "lab/timeline.h"

namespace tariff::lab::sim {

struct FleetOptions {
  Noise noise{};
  Machines machines = Machines::kSeparate;
  int threads = 1;
  Parts parts{};
  // Changes version 1 before it is stored.
  std::function<void(wire::Policy&)> edit_policy{};
  // Without scoring, answers have no items. Everything else is the same, and runs are faster.
  bool score = true;
  // Without this, every coordinator comes back with an empty folder.
  bool folders_last = true;
  // For ControlLoad. Runs are a little slower.
  bool meter_control = false;
  // If set, these stand between each process and Fennel's own, which they are given. Lanes need the
  // rankings to be fennel::Rankings. Returning null keeps Fennel's.
  std::function<std::unique_ptr<Ranker>(const Node&, Ranker& fennel)> wrap_ranker{};
  std::function<std::unique_ptr<ValueModel>(const Node&, ValueModel& fennel)> wrap_value_model{};
};

// A scenario's processes on simulated machines. A node of the layout is the machine with the same number.
class Fleet {
 public:
  // `scenario` outlives it. No process runs yet.
  Fleet(const Scenario& scenario, FleetOptions options);

  // A machine that stands where `node` does, and shares its cuts.
  MachineId AddBeside(NodeId node, MachineSpec spec);
  // For a machine that is added, if the fleet's processors are not free.
  Cpu* OwnCore() { return room_.OwnCore(); }
  // Carries out a moment's actions on processes and the network, and returns them all.
  std::vector<Action> Apply(const Moment& moment);
  // Rows count their times from here.
  void StartAt(Instant start);
  void MoveRowsTo(const std::vector<RunSink*>& sinks);

  Engine& engine() { return engine_; }
  const Layout& layout() const { return layout_; }
  const Faults& faults() const { return faults_; }
  const Parts& parts() const { return options_.parts; }
  StoreCluster& store() { return *store_; }
  Folder& folder(NodeId coordinator) { return folders_.at(coordinator); }
  // As a reboot does. The host's next process remembers no version.
  void ClearMemory(NodeId host) { last_versions_.erase(host); }
  Instant start() const { return start_; }
  // As far as rows have been moved.
  const LeaseWatch::Peak& leased_peak() const { return leases_.peak(); }
  double leased_lanes() const { return leases_.Lanes(engine_.now()); }
  RunSink& rows(MachineId machine) { return rows_[machine]; }
  // Null while the node is dead.
  Role* role(NodeId node) const { return engine_.machine(node).role(); }
  // Whether the node is the store's leader, or made the newest plan.
  bool Leads(NodeId node) const;
  // Of one kind of node, or of all.
  Metrics Scrape(std::optional<Node::Kind> kind = std::nullopt) const;
  // The machines of one kind of node, or those beside the users.
  std::vector<const Machine*> MachinesOf(Node::Kind kind) const;

 private:
  MachineSpec SpecOf(const Node& node);
  std::shared_ptr<Role> BootCoordinator(NodeId id, Machine& machine);
  std::shared_ptr<Role> BootRelay(NodeId id, Machine& machine);
  std::shared_ptr<Role> BootMatcher(NodeId id, Machine& machine);
  std::shared_ptr<Role> BootGateway(NodeId id, Machine& machine);
  std::shared_ptr<Role> BootHost(NodeId id, Machine& machine);
  void Carry(const Moment& moment, const Action& action);
  void Replace(Node& node);
  fennel::Bias Bias() const;

  const Scenario& scenario_;
  FleetOptions options_;
  Layout layout_;
  MachineRoom room_;
  Faults faults_;
  wire::Policy first_policy_;
  std::deque<fennel::Ranker> rankers_;  // by class
  std::map<NodeId, fennel::ValueModel> models_;
  std::deque<RowBuffer> rows_;                                    // by machine
  std::vector<std::shared_ptr<budget::SessionMemory>> sessions_;  // by machine
  std::map<NodeId, std::shared_ptr<VersionMemory>> last_versions_;
  std::map<NodeId, Folder> folders_;
  std::vector<NodeId> places_;  // by machine; -1 for none
  Instant start_{0};
  LeaseWatch leases_;
  Engine engine_;
  std::unique_ptr<StoreCluster> store_;
};

}  // namespace tariff::lab::sim
