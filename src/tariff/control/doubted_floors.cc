#include "tariff/control/doubted_floors.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "tariff/policy/census_rows.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using Entry = wire::Floors::Entry;

// In weighted lanes. Nothing if the reports tell no bound.
std::optional<double> Unreported(const Snapshot& snapshot, const CensusBook& book, const std::string& name) {
  const std::optional<int> region = snapshot.FindRegion(name);
  const budget::Census* census = book.Find(name);
  if (!region || census == nullptr) return std::nullopt;
  if (!snapshot.ExpectsHosts(*region) && (!census->heard() || census->MissesMatchers())) return std::nullopt;
  const double missing =
      snapshot.expected_lanes().regions[*region] - static_cast<double>(census->heard_lanes());
  return book.WeighSilent(snapshot, name, {std::max(missing, 0.0)}).amount * snapshot.policy().host_budget();
}

void DoubtCensus(wire::State& state) {
  OpenCensus(state);
  const LaneTotals expected = AllLanes(state.policy());
  for (wire::Census& row : *state.mutable_census()) {
    if (const std::optional<int> region = PlaceOf(state.policy().regions(), row.region()))
      row.set_lanes(std::max(row.lanes(), static_cast<uint64_t>(expected.regions[*region])));
    row.set_doubted_lanes(row.lanes());
    row.set_host_budget(std::max(row.host_budget(), state.policy().host_budget()));
    row.set_version(state.version());
  }
}

}  // namespace

void DoubtFloors(const wire::Policy& former, wire::State& state) {
  DoubtCensus(state);
  std::set<std::string> regions;
  for (const wire::Policy* policy : {&former, &state.policy()}) {
    for (const wire::Policy::Region& region : policy->regions()) regions.insert(region.name());
  }
  for (wire::Cap& cap : *state.mutable_caps()) {
    auto& entries = *cap.mutable_floors()->mutable_entries();
    for (const std::string& region : regions) {
      if (!cap.region().empty() && cap.region() != region) continue;
      const auto listed = std::ranges::find(entries, StandInName(region), &Entry::matcher);
      Entry& entry = listed != entries.end() ? *listed : *entries.Add();
      entry.set_matcher(StandInName(region));
      entry.set_region(region);
      entry.set_floor(1);
    }
    std::sort(entries.begin(), entries.end(),
              [](const Entry& a, const Entry& b) { return a.matcher() < b.matcher(); });
  }
}

bool HasStandIns(const wire::State& state) {
  return std::ranges::any_of(state.caps(), [](const wire::Cap& cap) {
    return std::ranges::any_of(cap.floors().entries(), [](const Entry& entry) {
      return entry.matcher() == StandInName(entry.region());
    });
  });
}

bool NarrowDoubts(const Snapshot& snapshot, const CensusBook& census,
                  google::protobuf::RepeatedPtrField<wire::Cap>& caps) {
  bool changed = false;
  for (wire::Cap& cap : caps) {
    const std::optional<int> scope = snapshot.FindRegion(cap.region());
    const std::optional<Snapshot::Cap> stated = scope ? snapshot.RegionCap(*scope) : snapshot.FleetCap();
    auto& entries = *cap.mutable_floors()->mutable_entries();
    for (int index = entries.size(); stated && index-- > 0;) {
      Entry& entry = entries[index];
      if (entry.matcher() != StandInName(entry.region())) continue;
      const std::optional<double> lanes = Unreported(snapshot, census, entry.region());
      if (!lanes || *lanes / stated->lanes >= entry.floor()) continue;
      changed = true;
      entry.set_floor(*lanes / stated->lanes);
      if (*lanes == 0) entries.DeleteSubrange(index, 1);
    }
  }
  return changed;
}

}  // namespace tariff
