#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "lab/real/launch.h"
#include "lab/timeline.h"

namespace tariff::lab {

// This machine's processes of a fleet. Only the main thread may use it, since they die with their starter.
class Fleet {
 public:
  // Claims the folder, clearing what an earlier fleet left, and writes the policy and the certificates.
  static absl::StatusOr<std::unique_ptr<Fleet>> Prepare(Launch launch);
  // Kills every process, and removes their disks.
  ~Fleet();

  // Starts every node, and waits until each says that it is ready. A failure quotes the node's log.
  absl::Status Start(Time deadline, Interrupts& interrupts);
  // Keeps a copy of each disk, for a restart with an old one.
  absl::Status SaveDisks();
  // Carries out the part of an action that falls to this machine's processes.
  absl::Status Do(const Action& action, const Faults& faults);
  // Stops processes, or lets them go on unless they are paused. Stalls nest. For any thread.
  void Stall(const std::vector<NodeId>& nodes, bool stalled);
  // An error that names the first process that has ended by itself since the last call.
  absl::Status CheckAlive();
  // Ends the hosts cleanly, and returns the processor time that they say went to scoring.
  Duration StopHosts();

  const Launch& launch() const { return launch_; }
  const std::vector<NodeId>& nodes() const { return nodes_; }
  // 0 while it is down.
  pid_t pid(NodeId node) const { return processes_[node].pid(); }
  // Of the gRPC ranker beside a host; 0 without one.
  pid_t ranker_pid(NodeId node) const { return rankers_[node].pid(); }

 private:
  explicit Fleet(Launch launch);
  absl::Status Furnish();
  absl::Status Spawn(NodeId node, bool first);
  absl::Status SwapDisk(NodeId node, Event::Disk disk);
  absl::Status Tell(NodeId node, const Faults& faults);
  void StopOrContinue(NodeId node);
  absl::Status Failure(NodeId node, std::string_view what) const;
  const Node& About(NodeId node) const { return launch_.layout.nodes[node]; }

  Launch launch_;
  Descriptor lock_;
  std::vector<NodeId> nodes_;
  std::vector<Process> processes_;  // by node
  // By node. They outlive their hosts' faults.
  std::vector<Process> rankers_;
  std::vector<Process> killed_;
  // Held to change `processes_` while the scenario plays, and for these two. They are by node.
  std::mutex mutex_;
  std::vector<bool> paused_;
  std::vector<int> stalls_;
};

}  // namespace tariff::lab
