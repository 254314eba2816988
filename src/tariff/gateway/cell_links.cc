#include "tariff/gateway/cell_links.h"

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

constexpr int kHomeCells = 6;
constexpr int kCellsAbroad = 2;
// A spare that replaces no cell gets next to nothing but what the others have no room for.
constexpr float kOverflowPart = 1e-4F;
// Any other gets a first attempt only if none of those has its pool.
constexpr float kUnfedPart = 1e-6F;

bool IsWhollyDrained(const Snapshot& snapshot, int index) {
  if (snapshot.policy().drained().empty()) return false;
  if (snapshot.IsCellDrained(index)) return true;
  const wire::Policy::Cell& cell = snapshot.policy().cells(index);
  for (const wire::Policy::Pool& pool : cell.pools()) {
    for (uint32_t offset = 0; offset < pool.count(); ++offset) {
      if (!snapshot.IsDrained(HostName(cell.region(), pool.hardware(), pool.first() + offset))) return false;
    }
  }
  return true;
}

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
    if (member.place == Subset::Place::kSpare) parts[name] = std::max(lost / spares, kOverflowPart);
    if (member.place == Subset::Place::kLeaving) parts[name] = subset.Retired(name) ? 0 : 1;
  }
  return parts;
}

}  // namespace

void CellLinks::Adopt(const SnapshotPtr& snapshot, int home, RingPlace place) {
  const SnapshotPtr before = std::exchange(snapshot_, snapshot);
  adopted_ = true;
  home_ = home;
  if (std::exchange(place_, place) == place && before && before->packing().HasPolicyOf(snapshot->packing()))
    return;
  const wire::Policy& policy = snapshot->policy();
  std::erase_if(regions_, [&](const auto& region) { return !snapshot->FindRegion(region.first); });
  drained_.clear();
  for (int region = 0; region < policy.regions_size(); ++region) {
    // A drained cell keeps its place on the ring, so that draining moves no other link.
    std::vector<CellSize> cells;
    for (const int index : snapshot->CellsOf(region)) {
      if (IsWhollyDrained(*snapshot, index)) drained_.insert(policy.cells(index).name());
      CellSize& cell = cells.emplace_back(CellSize{policy.cells(index).name()});
      for (const auto& pool : policy.cells(index).pools()) cell.hosts += static_cast<float>(pool.count());
    }
    Aperture& aperture = regions_[policy.regions(region).name()].aperture =
        ApertureOf(cells, place, region == home ? kHomeCells : kCellsAbroad, seed_);
    const auto spares = aperture.order.begin() + std::ssize(aperture.parts);
    aperture.order.erase(std::remove_if(spares, aperture.order.end(),
                                        [&](const std::string& cell) { return drained_.contains(cell); }),
                         aperture.order.end());
  }
}

bool CellLinks::Update(Time now, Subset::Works cell_works,
                       absl::FunctionRef<Crowding(const std::string& cell)> crowding) {
  bool changed = std::exchange(adopted_, false);
  const auto is_drained = [&](const std::string& cell) { return drained_.contains(cell); };
  const auto works = [&](const std::string& cell) { return !is_drained(cell) && cell_works(cell); };
  for (auto& [name, region] : regions_) {
    const Aperture& aperture = region.aperture;
    const size_t candidates = aperture.order.size() - aperture.parts.size();
    std::vector<Widening::Cell> cells;
    for (const auto& [cell, member] : region.subset.members()) {
      if (member.place != Subset::Place::kLeaving && works(cell))
        cells.push_back({member.place == Subset::Place::kSpare, crowding(cell)});
    }
    const size_t extra = region.widening.Update(now, cells, candidates);
    region.subset.GiveUp(is_drained);
    changed |=
        region.subset.Update(now, aperture.order, aperture.parts.size(), snapshot_->deadline(), works, extra);
  }
  return changed;
}

std::vector<CellLinks::Link> CellLinks::links() const {
  std::vector<Link> links;
  for (const auto& [region_name, region] : regions_) {
    std::map<std::string, float> parts = Parts(region.aperture, region.subset);
    const int index = snapshot_->FindRegion(region_name).value_or(0);
    if (snapshot_->pipelines().all().size() > 1 &&
        snapshot_->RoundTrip(home_, index) < snapshot_->deadline()) {
      for (const std::string& name : region.aperture.order) parts.try_emplace(name, kUnfedPart);
    }
    for (const auto& [name, part] : parts) {
      if (const std::optional<int> cell = snapshot_->FindCell(name))
        links.push_back({*cell, drained_.contains(name) ? 0 : part, part != kUnfedPart});
    }
  }
  std::ranges::sort(links, {}, &Link::cell);
  return links;
}

}  // namespace tariff
