#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tariff/budget/session_memory.h"
#include "tariff/host/lanes.h"
#include "tariff/host/ledger.h"
#include "tariff/host/ranker.h"
#include "tariff/host/version_memory.h"
#include "tariff/mesh/role.h"

namespace tariff {

struct HostConfig {
  std::string region;
  std::string hardware;
  uint32_t number = 0;
  // In place of that it goes by `name`, or by one made of its seed.
  bool any_number = false;
  std::string name;
  // HOST:PORT of nodes that can tell it its region's matchers. Either list will do.
  std::vector<std::string> matchers;
  std::vector<std::string> coordinators;
  uint64_t seed = 0;
  // The product that the ranker's bare names, and its empty list, stand for.
  std::string product{kDefaultProduct};
  // Off for the lab's rivals, whose matchers expect no warmth. The pace is then the mean of warm and cold
  // work.
  bool tells_warm_from_cold = true;
  // It was given no `name`, and has taken that of its machine.
  bool named_after_machine = false;
  // Without it, a host that restarts under a cap needs a planner.
  std::shared_ptr<budget::SessionMemory> memory{};
  // Without it, a host that restarts needs a read.
  std::shared_ptr<VersionMemory> last_version{};
};

// Runs baselines first, buys optional steps by worth per cost, and meters its allowance.
class Host : public virtual Role {
 public:
  // Sends nothing, so a lane's own thread may call it under the lock that guards the host. It may bring
  // NextWake forward.
  virtual void OnCallDone(Time now, int lane, const CallResult& result) = 0;
  // What keeps it from serving as the policy expects, in words for the log. Empty if nothing does.
  virtual std::string Trouble() const { return ""; }
};

// The arguments outlive the host. `ledger` may be null.
std::unique_ptr<Host> MakeHost(HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                               Ledger* ledger);

}  // namespace tariff
