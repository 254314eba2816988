#include "tariff/control/overdue_caps.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "tariff/admin/power_caps.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

// Half of the planner's lead, so that it has had time to store the start, and hosts have time to obey.
constexpr int64_t kGraceMs = 1500;

// Those of the hosts that can get work. A region that is not heard is taken to run those that it
// expects.
LaneTotals WorkingLanes(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  const wire::Policy& policy = snapshot.policy();
  std::map<std::string, double> reported;
  for (const wire::CellReport* report : reports.Matchers(now)) {
    double& lanes = reported[report->region()];
    for (const wire::CellReport::Pool& pool : report->pools()) {
      if (const auto* hardware = Named(policy.classes(), pool.hardware()))
        lanes += 1.0 * pool.usable_hosts() * hardware->lanes();
    }
  }
  LaneTotals lanes{AllLanes(policy).regions};
  for (int region = 0; region < policy.regions_size(); ++region) {
    if (const auto found = reported.find(policy.regions(region).name()); found != reported.end())
      lanes.regions[region] = found->second;
    lanes.fleet += lanes.regions[region];
  }
  return lanes;
}

}  // namespace

std::map<std::string, float> CeilingsForOverdueCaps(Time now, wire::FleetTime time, const Snapshot& snapshot,
                                                    const ReportBook& reports) {
  std::map<std::string, float> ceilings;
  time.set_reached_ms(time.reached_ms() - kGraceMs);
  if (DuePowerCaps(time, snapshot.policy()).begun_caps().empty()) return ceilings;
  wire::Policy policy = snapshot.policy();
  const std::vector<std::optional<double>> in_force = CapLanes(policy);
  AdvancePowerCaps(time, policy);
  const std::vector<std::optional<double>> due = CapLanes(policy);
  const auto share = [&](int scope, double lanes) {
    const double cap = due[scope].value_or(HUGE_VAL);
    return cap < std::min(in_force[scope].value_or(HUGE_VAL), lanes) ? cap / lanes : 1;
  };
  const LaneTotals lanes = WorkingLanes(now, snapshot, reports);
  for (int region = 0; region < policy.regions_size(); ++region) {
    const double ceiling =
        std::min(share(region, lanes.regions[region]), share(policy.regions_size(), lanes.fleet));
    if (ceiling < policy.host_budget()) ceilings[policy.regions(region).name()] = static_cast<float>(ceiling);
  }
  return ceilings;
}

}  // namespace tariff
