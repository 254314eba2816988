#include "tariff/gateway/cell_links.h"

#include <algorithm>
#include <utility>

#include "tariff/membership/groups.h"
#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

constexpr int kHomeCells = 6;
constexpr int kCellsAbroad = 2;
constexpr size_t kSearchStep = 4;
// A spare that replaces no cell gets next to nothing but what the others have no room for.
constexpr float kOverflowPart = 1e-4F;
// Any other gets a first attempt only if none of those has its pool.
constexpr float kUnfedPart = 1e-6F;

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

bool CellLinks::PlaceMatchers(const Snapshot& snapshot, int index, const MatcherDirectory& directory,
                              Region& region) {
  std::vector<membership::Member> matchers = directory.Of(snapshot.policy().regions(index).name());
  std::vector<membership::Group> groups = membership::GroupsOf(snapshot, index);
  if (matchers == region.matchers && groups == region.groups) return false;
  region.cells.clear();
  for (const membership::Member& matcher : matchers) region.cells[matcher.name].addresses = {matcher.address};
  region.placement = membership::PlacementOf(matchers, groups);
  for (const auto& [key, shard] : region.placement.shards()) {
    Cell& home = region.cells[matchers[shard.home].name];
    home.hosts += static_cast<float>(std::max(shard.hosts, 1.0));
    home.shards.push_back(key);
  }
  region.matchers = std::move(matchers);
  region.groups = std::move(groups);
  return true;
}

void CellLinks::Adopt(const SnapshotPtr& snapshot, const MatcherDirectory& directory, int home,
                      RingPlace place) {
  const SnapshotPtr before = std::exchange(snapshot_, snapshot);
  adopted_ = true;
  home_ = home;
  const bool same =
      std::exchange(place_, place) == place && before && before->packing().HasPolicyOf(snapshot->packing());
  const wire::Policy& policy = snapshot->policy();
  std::erase_if(regions_, [&](const auto& region) { return !snapshot->FindRegion(region.first); });
  for (int index = 0; index < policy.regions_size(); ++index) {
    Region& region = regions_[policy.regions(index).name()];
    region.far = IsFar(*snapshot, home, index);
    const bool moved = PlaceMatchers(*snapshot, index, directory, region);
    if (same && !moved) continue;
    for (auto& [name, cell] : region.cells) cell.drained = snapshot->IsDrained(policy.regions(index).name());
    // A drained cell keeps its place on the ring, so that draining moves no other link.
    std::vector<CellSize> cells;
    for (const auto& [name, cell] : region.cells) {
      if (cell.hosts > 0) cells.push_back({name, cell.hosts});
    }
    Aperture& aperture = region.aperture =
        ApertureOf(cells, place, index == home ? kHomeCells : kCellsAbroad, seed_);
    const auto spares = aperture.order.begin() + std::ssize(aperture.parts);
    aperture.order.erase(std::remove_if(spares, aperture.order.end(),
                                        [&](const std::string& cell) { return region.cells[cell].drained; }),
                         aperture.order.end());
  }
}

bool CellLinks::Update(Time now, Subset::Works cell_works,
                       absl::FunctionRef<Crowding(const std::string& cell)> crowding,
                       Subset::Works has_own_hosts, Subset::Works answers) {
  bool changed = std::exchange(adopted_, false);
  for (auto& [name, region] : regions_) {
    const auto is_drained = [&known = region.cells](const std::string& cell) {
      const auto found = known.find(cell);
      return found != known.end() && found->second.drained;
    };
    const auto works = [&](const std::string& cell) { return !is_drained(cell) && cell_works(cell); };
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
    changed |= FindHeirs(now, has_own_hosts, answers, region);
    if (!region.far) region.whole_until = now + kDeadAfter + snapshot_->deadline();
    changed |= std::exchange(region.whole, now < region.whole_until) != (now < region.whole_until);
  }
  return changed;
}

bool CellLinks::FindHeirs(Time now, Subset::Works has_own_hosts, Subset::Works answers,
                          Region& region) const {
  std::map<std::string, float> parts;
  for (const auto& [owner, part] : Parts(region.aperture, region.subset)) {
    const auto placed = region.cells.find(owner);
    if (placed == region.cells.end()) continue;
    const bool lost = !has_own_hosts(owner);
    Cell& cell = placed->second;
    while (cell.successors.size() < cell.shards.size()) {
      const std::vector<size_t> order = region.placement.Order(cell.shards[cell.successors.size()]);
      cell.successors.emplace_back(order.begin() + 1, order.end());
    }
    for (const std::vector<size_t>& successors : cell.successors) {
      // Others may have failed with it, so it goes down the order as the hosts do, but in longer steps.
      size_t depth = lost ? kSearchStep : 1;
      for (size_t place = 0; place < std::min(depth, successors.size()); ++place) {
        const std::string& name = region.matchers[successors[place]].name;
        parts[name] = std::max(parts[name], part);
        if (lost && region.heirs.contains(name) && !answers(name)) depth += kSearchStep;
        if (lost && region.subset.members().contains(name) && !answers(name)) ++depth;
      }
    }
  }
  bool changed = false;
  for (const auto& [name, cell] : region.cells) {
    if (cell.hosts > 0) continue;
    float part = parts[name];
    if (part == 0 && !has_own_hosts(name)) continue;
    Heir& heir = region.heirs[name];
    if (part == 0) part = heir.part > 0 ? heir.part : 1;
    changed |= heir.part != part;
    heir = {part, now + kDeadAfter + snapshot_->deadline()};
  }
  return std::erase_if(region.heirs, [&](const auto& heir) { return now >= heir.second.kept_until; }) > 0 ||
         changed;
}

std::vector<CellLinks::Link> CellLinks::links() const {
  std::vector<Link> links;
  for (const auto& [region_name, region] : regions_) {
    std::map<std::string, float> parts = Parts(region.aperture, region.subset);
    for (const auto& [name, heir] : region.heirs) parts[name] = std::max(parts[name], heir.part);
    const int index = snapshot_->FindRegion(region_name).value_or(0);
    for (const membership::Member& matcher : region.matchers) {
      if (index == home_ && matcher.address == own_) parts.try_emplace(matcher.name, kOverflowPart);
    }
    if (region.whole && (snapshot_->pipelines().by_pools() || keyed_) &&
        snapshot_->RoundTrip(home_, index) < snapshot_->deadline()) {
      for (const auto& [name, cell] : region.cells) parts.try_emplace(name, kUnfedPart);
    }
    for (const auto& [name, part] : parts) {
      const auto found = region.cells.find(name);
      if (found == region.cells.end()) continue;
      const Cell& cell = found->second;
      links.push_back(
          {name, index, cell.addresses, cell.drained ? 0 : part, part != kUnfedPart, cell.hosts > 0});
    }
  }
  return links;
}

}  // namespace tariff
