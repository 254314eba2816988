#include "tariff/gateway/cell_links.h"

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

constexpr int kHomeCells = 6;
constexpr int kCellsAbroad = 2;

// By name. The spares share what the lost cells had.
std::map<std::string, float> Parts(const Aperture& aperture, const Subset& subset) {
  std::map<std::string, float> parts;
  for (size_t index = 0; index < aperture.parts.size(); ++index)
    parts[aperture.order[index]] = aperture.parts[index];
  float lost = 0;
  float spares = 0;
  for (const auto& [name, member] : subset.members()) {
    if (member.place == Subset::Place::kLost) lost += parts[name];
    if (member.place == Subset::Place::kSpare) ++spares;
  }
  for (const auto& [name, member] : subset.members()) {
    if (member.place == Subset::Place::kSpare) parts[name] = lost / spares;
    if (member.place == Subset::Place::kLeaving) parts[name] = subset.Retired(name) ? 0 : 1;
  }
  return parts;
}

}  // namespace

void CellLinks::Adopt(const SnapshotPtr& snapshot, int home, RingPlace place) {
  const SnapshotPtr before = std::exchange(snapshot_, snapshot);
  adopted_ = true;
  if (std::exchange(place_, place) == place && before && before->packing().HasPolicyOf(snapshot->packing()))
    return;
  const wire::Policy& policy = snapshot->policy();
  std::erase_if(regions_, [&](const auto& region) { return !snapshot->FindRegion(region.first); });
  for (int region = 0; region < policy.regions_size(); ++region) {
    // A drained cell keeps its place on the ring, so that draining moves no other link.
    std::vector<CellSize> cells;
    for (const int index : snapshot->CellsOf(region)) {
      CellSize& cell = cells.emplace_back(CellSize{policy.cells(index).name()});
      for (const auto& pool : policy.cells(index).pools()) cell.hosts += static_cast<float>(pool.count());
    }
    regions_[policy.regions(region).name()].aperture =
        ApertureOf(cells, place, region == home ? kHomeCells : kCellsAbroad, seed_);
  }
}

bool CellLinks::Update(Time now, Subset::Works cell_works) {
  bool changed = std::exchange(adopted_, false);
  for (auto& [name, region] : regions_) {
    const Aperture& aperture = region.aperture;
    changed |=
        region.subset.Update(now, aperture.order, aperture.parts.size(), snapshot_->deadline(), cell_works);
  }
  return changed;
}

std::vector<CellLinks::Link> CellLinks::links() const {
  std::vector<Link> links;
  for (const auto& [region_name, region] : regions_) {
    for (const auto& [name, part] : Parts(region.aperture, region.subset)) {
      if (const std::optional<int> cell = snapshot_->FindCell(name))
        links.push_back({*cell, snapshot_->IsCellDrained(*cell) ? 0 : part});
    }
  }
  std::ranges::sort(links, {}, &Link::cell);
  return links;
}

}  // namespace tariff
