#include "tariff/control/doubted_floors.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tariff {
namespace {

using Entry = wire::Floors::Entry;

std::string StandIn(const std::string& region) { return region + "/unknown"; }

// In lanes. Nothing if the reports tell no bound.
std::optional<double> Unreported(const Snapshot& snapshot,
                                 const std::vector<const wire::CellReport*>& reports,
                                 const wire::Floors& floors, const std::string& name) {
  const wire::Policy& policy = snapshot.policy();
  const std::optional<int> region = snapshot.FindRegion(name);
  if (!region) return std::nullopt;
  const bool heard = std::ranges::count(reports, name, &wire::CellReport::region) > 0;
  const auto is_silent = [&](const Entry& entry) {
    return entry.region() == name && entry.matcher() != StandIn(name) &&
           std::ranges::count(reports, entry.matcher(), &wire::CellReport::matcher) == 0;
  };
  if (!snapshot.ExpectsHosts(*region) && (!heard || std::ranges::any_of(floors.entries(), is_silent)))
    return std::nullopt;
  double lanes = 0;
  for (int hardware = 0; hardware < policy.classes_size(); ++hardware) {
    double missing = ExpectedHosts(policy, *region, hardware);
    for (const wire::CellReport* report : reports) {
      for (const wire::CellReport::Pool& pool : report->pools()) {
        if (report->region() == name && pool.hardware() == policy.classes(hardware).name())
          missing -= pool.live_hosts();
      }
    }
    lanes += std::max(missing, 0.0) * policy.classes(hardware).lanes();
  }
  return lanes * policy.host_budget();
}

}  // namespace

void DoubtFloors(const wire::Policy& former, wire::State& state) {
  std::set<std::string> regions;
  for (const wire::Policy* policy : {&former, &state.policy()}) {
    for (const wire::Policy::Region& region : policy->regions()) regions.insert(region.name());
  }
  for (wire::Cap& cap : *state.mutable_caps()) {
    auto& entries = *cap.mutable_floors()->mutable_entries();
    for (const std::string& region : regions) {
      if (!cap.region().empty() && cap.region() != region) continue;
      const auto listed = std::ranges::find(entries, StandIn(region), &Entry::matcher);
      Entry& entry = listed != entries.end() ? *listed : *entries.Add();
      entry.set_matcher(StandIn(region));
      entry.set_region(region);
      entry.set_floor(1);
    }
    std::sort(entries.begin(), entries.end(),
              [](const Entry& a, const Entry& b) { return a.matcher() < b.matcher(); });
  }
}

bool HasStandIns(const wire::State& state) {
  return std::ranges::any_of(state.caps(), [](const wire::Cap& cap) {
    return std::ranges::any_of(cap.floors().entries(),
                               [](const Entry& entry) { return entry.matcher() == StandIn(entry.region()); });
  });
}

bool NarrowDoubts(Time now, const Snapshot& snapshot, const ReportBook& reports,
                  google::protobuf::RepeatedPtrField<wire::Cap>& caps) {
  bool changed = false;
  for (wire::Cap& cap : caps) {
    const std::optional<int> scope = snapshot.FindRegion(cap.region());
    const std::optional<Snapshot::Cap> stated = scope ? snapshot.RegionCap(*scope) : snapshot.FleetCap();
    auto& entries = *cap.mutable_floors()->mutable_entries();
    for (int index = entries.size(); stated && index-- > 0;) {
      Entry& entry = entries[index];
      if (entry.matcher() != StandIn(entry.region())) continue;
      const std::optional<double> lanes =
          Unreported(snapshot, reports.Matchers(now), cap.floors(), entry.region());
      if (!lanes || *lanes / stated->lanes >= entry.floor()) continue;
      changed = true;
      entry.set_floor(*lanes / stated->lanes);
      if (*lanes == 0) entries.DeleteSubrange(index, 1);
    }
  }
  return changed;
}

}  // namespace tariff
