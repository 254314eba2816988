#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "tariff/join/machine_folder.h"
#include "tariff/node/server/options.h"
#include "tariff/store/guard/child.h"
#include "tariff/store/guard/rules.h"

namespace tariff::server {

// One node of a process that has several. Dropping it drains the node.
class NodeThread {
 public:
  // `on_failure` is called on that thread, if `run` ends untold.
  NodeThread(NodeOptions options, Credential::Kind kind, std::function<absl::Status(Node&)> run,
             std::function<void(absl::Status)> on_failure);

  bool ready() const { return ready_; }

 private:
  std::atomic<bool> ready_ = false;
  std::jthread thread_;
};

// The roles that one server runs, for one thread to look after. Dropping it drains them, callers' side first.
class ServerRoles {
 public:
  // `check_answers` is the coordinator's.
  ServerRoles(join::MachineFolder& folder, ServerOptions options, std::function<absl::Status()> check_answers,
              std::function<void(absl::Status)> on_failure);
  ~ServerRoles();

  // Starts what this server should run and does not, and restarts what has an old list of voters. It may
  // block for a few seconds. With `may_recover`, it has the store go on without a revoked voter.
  void Follow(const join::Registry& registry, bool may_recover);

  // Until the next Follow, the server takes no change and confirms no version.
  void StopCoordinator() { coordinator_.reset(); }

  // An operator gives up what its coordinator's folder held, if that was empty and the fleet waits for it.
  void AcceptLoss();
  // Whether its coordinator, since it started, is held up by a folder that was empty.
  bool AwaitsEmptyFolder() const;

  bool ready() const;
  // The last report of its store member, for the voters that it follows. It is not renewed once the store is
  // in service.
  const store::Report& store_report() const { return store_report_; }

 private:
  using Addresses = std::vector<std::string>;

  std::string Own(join::Port port) const;
  NodeOptions NodeFor(int pages_after) const;
  void StartRouters(const std::string& region);
  void FollowWithStore(const join::Registry& registry, bool may_recover);
  void FollowWithCoordinator(const join::Registry& registry);
  void StartCoordinator(const join::Registry& registry);
  void LookAtStore(const join::Registry& registry, bool may_recover);
  void LookAtCoordinator();

  join::MachineFolder& folder_;
  const ServerOptions options_;
  const std::function<absl::Status()> check_answers_;
  const std::function<void(absl::Status)> on_failure_;

  // Routers' threads read this list.
  std::mutex mutex_;
  Addresses coordinators_;

  // The store's member runs in a process of its own, since it changes its working directory and forks.
  std::unique_ptr<store::Child> store_;
  Addresses members_;
  store::Report store_report_;
  Time start_store_at_ = kLongAgo;
  // Since when it has had a quorum of `members_`, and no recovery that the coordinators have yet to take up.
  Time store_up_at_ = kNever;
  const std::shared_ptr<std::atomic<bool>> recovering_ = std::make_shared<std::atomic<bool>>();

  // These roles began as a replacement without a majority, and an operator has given up the former folder.
  bool provisional_ = false;
  bool accepts_loss_ = false;
  Addresses peers_;
  // Of the coordinator's present run. It is looked at until it can take changes.
  bool began_empty_ = false;
  Time look_at_coordinator_at_ = kNever;
  Time held_up_since_ = kNever;
  std::unique_ptr<NodeThread> coordinator_;
  // The router itself is ready only with a host, and hosts may be waiting for the server to be.
  std::atomic<bool> matcher_serves_ = false;
  std::unique_ptr<NodeThread> router_;
};

inline constexpr const char* kFirstPolicyFile = "first-policy.toml";

}  // namespace tariff::server
