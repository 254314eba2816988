#pragma once

#include <functional>
#include <set>

#include "failures/trial.h"
#include "tariff/policy/succession.h"

namespace tariff::lab {

using PolicyEdit = std::function<void(wire::Policy&)>;

// A run whose policy a test edits as it goes. The checker knows only the scenario's, so the test
// judges the run.
class Reshaping : public Trial {
 public:
  using Trial::Trial;

  void Until(Duration time) { run().RunUntil(time); }
  const wire::State& newest() { return run().fleet().store().newest()->state(); }
  const Cell& cell(int index) { return run().fleet().layout().cells[index]; }
  std::vector<NodeId> All(Kind kind) { return run().fleet().layout().Find(kind); }
  void Kill(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) engine().Kill(node);
  }
  void Start(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) engine().Start(node);
  }
  // In order. That takes half a second.
  void Stop(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes)
      engine().Call(node, [role = run().fleet().role(node)](Time now) { role->Drain(now); });
    Until(run().now() + 500ms);
    Kill(nodes);
  }
  void Restart(const std::vector<NodeId>& nodes) {
    Kill(nodes);
    Start(nodes);
  }

  // Applies the newest policy, so edited, and lets that be stored.
  void Edit(const PolicyEdit& edit) {
    wire::ChangeRequest change;
    change.mutable_apply()->set_exact(true);
    edit(*change.mutable_apply()->mutable_policy() = newest().policy());
    Make(change);
  }
  void Retire(const std::string& name) {
    wire::ChangeRequest change;
    change.mutable_retire()->add_names(name);
    Make(change);
  }
  void Make(const wire::ChangeRequest& change) {
    wire::AdminRequest request;
    *request.mutable_change() = change;
    request.mutable_change()->set_id(++changes_);
    const auto response = std::make_shared<std::optional<wire::AdminResponse>>();
    run().Ask(request, [response](Time, const wire::AdminResponse& given) { *response = given; });
    for (int wait = 0; wait < 500 && !*response; ++wait) Until(run().now() + 10ms);
    ASSERT_TRUE(*response && (*response)->has_changed()) << (*response ? (*response)->DebugString() : "");
  }

  // The store is down for a second.
  void Restore(const wire::State& backup, Version version) {
    const std::vector<NodeId> members = run().fleet().layout().Find(Kind::kStore);
    for (const NodeId member : members) engine().Kill(member);
    run().fleet().store().Restore(Snapshot::Make(RestoredState(backup, version)).value());
    Until(run().now() + 1s);
    for (const NodeId member : members) engine().Start(member);
  }

  // Cuts the region off, with its users and its coordinators. With none, all can talk again.
  void CutOff(std::optional<int> region) {
    const std::vector<Node>& nodes = run().fleet().layout().nodes;
    std::set<sim::MachineId> away;
    for (size_t id = 0; id < nodes.size(); ++id) {
      if (nodes[id].region == region) away.insert(static_cast<sim::MachineId>(id));
    }
    Partition(away);
  }
  // Cuts these machines off from the other nodes, but not from callers.
  void Partition(const std::set<sim::MachineId>& away) {
    const Layout& layout = run().fleet().layout();
    engine().paths().SetLoss([away, &layout](sim::MachineId from, sim::MachineId to) {
      const auto is_node = [&](sim::MachineId id) {
        return id < layout.size() && layout.nodes[id].IsProcess();
      };
      return is_node(from) && is_node(to) && away.contains(from) != away.contains(to) ? 1.0 : 0.0;
    });
  }
  // The cell, and one gateway through which it goes on serving.
  void CutOffCell(int index) {
    std::set<sim::MachineId> away(cell(index).hosts.begin(), cell(index).hosts.end());
    away.insert(cell(index).matchers.begin(), cell(index).matchers.end());
    away.insert(Find(Kind::kGateway, 0, cell(index).region));
    Partition(away);
  }
  void KillCell(int index) {
    for (const NodeId node : cell(index).matchers) engine().Kill(node);
    for (const NodeId node : cell(index).hosts) engine().Kill(node);
  }

  // Kept busy on average.
  double Lanes(Duration from, Duration to, std::optional<int> region = std::nullopt) const {
    return Seconds(Sum(from, to, region).spend) / Seconds(to - from);
  }
  double MostLanes(Duration from, Duration to) const {
    double most = 0;
    for (; from + 1s <= to; from += 250ms) most = std::max(most, Lanes(from, from + 1s));
    return most;
  }

 private:
  uint64_t changes_ = 1000;
};

// In a region with hosts of one class.
inline void ExpectHosts(wire::Policy& policy, int region, uint32_t count) {
  policy.mutable_regions(region)->mutable_hosts()->begin()->second = count;
}

// What the commands would learn from status.
inline std::vector<std::string> RunningHosts(Trial& trial) {
  std::vector<std::string> names;
  for (const Node& node : trial.run().fleet().layout().nodes) {
    if (node.kind == Kind::kHost) names.push_back(node.name);
  }
  return names;
}

inline sim::Options WithFirstPolicy(PolicyEdit edit) {
  sim::Options options;
  options.edit_policy = std::move(edit);
  return options;
}

}  // namespace tariff::lab
