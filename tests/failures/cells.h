#pragma once

#include <memory>

#include "failures/reshaping.h"

namespace tariff::lab {

inline constexpr std::string_view kTwoCells = R"(
  cell_hosts = 4
  regions.east = { hosts = { gen2 = 8 }, rate = 300 }
)";

inline wire::Policy::Pool& FirstPool(wire::Policy& policy, int cell) {
  return *policy.mutable_cells(cell)->mutable_pools(0);
}

// A fleet whose policy lists cells: pairs of matchers, each with the hosts that fail together with it. Hosts
// still choose among all matchers of their region. One that the first policy does not list has yet to start.
class Cells : public Reshaping {
 public:
  // Real hosts have only their own claims, so an added one waits 5 s before it serves.
  enum class Claims { kShared, kOwn };

  explicit Cells(Scenario scenario, const PolicyEdit& first = nullptr, Claims claims = Claims::kShared)
      : Cells(std::move(scenario), first, claims, std::make_shared<wire::Policy>()) {}

  // Starts the hosts that the newest policy adds.
  void StartListed();
  // Stops those that it drops, in order. That takes half a second.
  void StopUnlisted();
  // In lanes: what the hosts that run may spend.
  double Allowances() { return Metric(Kind::kHost, "tariff_host_allowance"); }

 private:
  Cells(Scenario scenario, const PolicyEdit& first, Claims claims,
        const std::shared_ptr<wire::Policy>& deployed);
  std::vector<NodeId> ListedOnlyBy(const wire::Policy& one, const wire::Policy& other);

  // It lists the hosts that have been started.
  std::shared_ptr<wire::Policy> deployed_;
};

}  // namespace tariff::lab
