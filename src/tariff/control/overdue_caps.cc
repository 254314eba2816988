#include "tariff/control/overdue_caps.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "tariff/policy/cap_times.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

// Those of the hosts that can get work. Any that are counted but not heard are taken to.
LaneTotals WorkingLanes(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  std::vector<double> unheard = CountedLanes(snapshot.state()).regions;
  LaneTotals lanes{std::vector<double>(unheard.size())};
  for (const wire::CellReport* report : reports.Matchers(now)) {
    const std::optional<int> region = snapshot.FindRegion(report->region());
    for (const wire::CellReport::Pool& pool : report->pools()) {
      const auto* hardware = Named(snapshot.policy().classes(), pool.hardware());
      if (!region || hardware == nullptr) continue;
      lanes.regions[*region] += 1.0 * pool.usable_hosts() * hardware->lanes();
      unheard[*region] -= 1.0 * pool.live_hosts() * hardware->lanes();
    }
  }
  for (size_t region = 0; region < unheard.size(); ++region) {
    lanes.regions[region] += std::max(unheard[region], 0.0);
    lanes.fleet += lanes.regions[region];
  }
  return lanes;
}

}  // namespace

std::map<std::string, float> CeilingsForOverdueCaps(Time now, const wire::FleetTime& time,
                                                    const Snapshot& snapshot, const ReportBook& reports) {
  if (!HasWaitingCap(snapshot.policy())) return {};
  return CeilingsForOverdueCaps(time, snapshot.policy(), WorkingLanes(now, snapshot, reports));
}

}  // namespace tariff
