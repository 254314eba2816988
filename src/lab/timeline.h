#pragma once

#include <functional>
#include <vector>

#include "lab/layout.h"
#include "lab/scenario.h"

namespace tariff::lab {

// The start or the end of one event.
struct Moment {
  Duration at{};
  int event = 0;
  bool undo = false;
};

// In order of time, up to the scenario's end. At one instant, ends come before starts.
std::vector<Moment> Timeline(const Scenario& scenario);

struct Action {
  enum class Kind {
    kKill,
    kStart,  // with `disk`, and perhaps `replaced`
    kPause,
    kResume,
    kSetSpeed,  // to Faults::Speed(node); also for a host that is down
    kStall,     // as Faults::StallsOf says, until the event ends
    kSetCores,  // of its machine, to Faults::Cores(node)
    kRewire,    // Faults::cuts() has changed; no node
    kSetBias,   // Faults::Bias() has changed; no node
    kChange,    // an operator submits the moment's event; no node
  };
  Kind kind = Kind::kKill;
  NodeId node = -1;
  Event::Disk disk = Event::Disk::kKept;
  bool replaced = false;
};

// Packets from a sender to a receiver other than itself vanish with probability `loss`.
struct Cut {
  std::vector<bool> senders;  // by node
  std::vector<bool> receivers;
  double loss = 1;
};

// Turns events into actions on nodes. Faults overlap: a node is down until the last kill that selected it
// is undone, and one that is restarted during a pause is paused again.
class Faults {
 public:
  // Whether a coordinator is the planner, or a store member the leader, right now.
  using Leads = std::function<bool(NodeId)>;

  // The arguments outlive it.
  Faults(const Scenario& scenario, const Layout& layout);

  // Takes the timeline's moments in order. `leads` is asked only if the answer decides a victim.
  std::vector<Action> Apply(const Moment& moment, const Leads& leads);

  // Whom an event selected when it started.
  const std::vector<NodeId>& Victims(int event) const { return victims_[event]; }
  bool IsDown(NodeId node) const { return nodes_[node].kills > 0; }
  bool IsPaused(NodeId node) const { return nodes_[node].pauses > 0; }
  // What a host's speeds are multiplied by.
  double Speed(NodeId node) const;
  // When a victim of a stall event stands still, in times that count from `zero`.
  Stalls StallsOf(int event, NodeId node, Duration zero = {}) const;
  // The cores that squeezes leave a node's machine, if there are any.
  std::optional<double> Cores(NodeId node) const;
  // What the value model multiplies a scorer's gain or cost by.
  double Bias(Event::Of of, int scorer) const;
  const std::vector<Cut>& cuts() const { return cuts_; }
  // The share of packets that vanish on their way; 1 across a cut.
  double Loss(NodeId from, NodeId to) const;

 private:
  struct Counts {
    int kills = 0;
    int pauses = 0;
    int isolations = 0;  // from everyone
    Event::Disk disk = Event::Disk::kKept;
    bool replaced = false;
  };

  std::vector<NodeId> Select(const Event& event, const Leads& leads) const;
  std::vector<NodeId> SelectMachines(const Event& event) const;
  bool Acts(NodeId node, const Leads& leads) const;
  void Strike(const Event& event, bool undo, NodeId node, std::vector<Action>& actions);
  void Rewire();

  const Scenario& scenario_;
  const Layout& layout_;
  std::vector<Counts> nodes_;
  std::vector<std::vector<NodeId>> victims_;  // by event, sorted
  std::vector<int> active_;                   // events
  std::vector<Cut> cuts_;
};

}  // namespace tariff::lab
