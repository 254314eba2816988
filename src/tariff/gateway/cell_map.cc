#include "tariff/gateway/cell_map.h"

#include <algorithm>
#include <utility>

#include "tariff/gateway/aperture.h"

namespace tariff {
namespace {

constexpr int kHomeCells = 6;
constexpr int kCellsAbroad = 2;
// The standby takes over when it reaches this much more capacity than the owner.
constexpr float kTakeOver = 1.2F;
// A matcher this much further away than its neighbours has a link in trouble.
constexpr Duration kFurther = FromMillis(20);
// A cell is within easy reach if the way there and back leaves time for this many baselines.
constexpr float kAmpleBaselines = 3;
constexpr Duration kStrainedFor = FromMillis(3000);
// With less than this, a retry is not worth its messages.
constexpr Duration kLeastTime = FromMillis(1);

}  // namespace

bool CellMap::Takes(const Peer* matcher, bool desperate) const {
  return matcher != nullptr && (matcher->beat.serving() || (desperate && matcher->beat.cell().gathering())) &&
         !matcher->watchdog.suspect() && matcher->clock.round_trip().known() &&
         matcher->beat.cell().capacity() > 0 && refreshed_at_ < matcher->heard_at + kDeadAfter;
}

float CellMap::LagMs(const Peer& matcher) const {
  return matcher.beat.cell().lag_ms() + Millis(matcher.clock.Standing(refreshed_at_));
}

Peer* CellMap::Active(const std::array<Peer*, 2>& matchers, bool desperate) const {
  const auto [owner, standby] = matchers;
  if (!Takes(standby, desperate)) return Takes(owner, desperate) ? owner : nullptr;
  if (!Takes(owner, desperate)) return standby;
  const auto unsound = [&](const Peer& matcher) {
    return std::pair(Overdue(refreshed_at_, matcher.heard_at, rhythm_),
                     !matcher.sluggish && matcher.watchdog.Flaky(refreshed_at_));
  };
  if (unsound(*owner) != unsound(*standby)) return unsound(*standby) < unsound(*owner) ? standby : owner;
  const bool outdone = standby->beat.cell().capacity() >= kTakeOver * owner->beat.cell().capacity() ||
                       owner->round_trip() > standby->round_trip() + kFurther ||
                       (!owner->sluggish && Promptness(*standby) > kPrompter * Promptness(*owner));
  return outdone ? standby : owner;
}

std::vector<std::string> CellMap::Adopt(const SnapshotPtr& snapshot, int home, uint32_t gateway) {
  snapshot_ = snapshot;
  home_ = home;
  rhythm_ = Rhythm::For(snapshot->deadline());
  const wire::Policy& policy = snapshot->policy();
  const std::vector<Region> before = std::exchange(regions_, std::vector<Region>(policy.regions_size()));
  reopenings_.resize(regions_.size());
  strained_until_.resize(regions_.size(), kLongAgo);
  turnouts_.assign(regions_.size(), {});
  const auto names_before = std::exchange(by_name_, {});
  OnLinks();
  std::vector<std::string> addresses;
  for (int region = 0; region < policy.regions_size(); ++region) {
    // A drained cell keeps its place on the ring, so that draining moves no other link.
    const std::vector<int>& cells = snapshot->CellsOf(region);
    std::vector<float> sizes;
    for (const int cell : cells) {
      sizes.push_back(0);
      for (const auto& pool : policy.cells(cell).pools()) sizes.back() += static_cast<float>(pool.count());
    }
    const std::vector<float> parts =
        Aperture(sizes, gateway, policy.regions(home).gateways(), region == home ? kHomeCells : kCellsAbroad);
    for (size_t place = 0; place < cells.size(); ++place) {
      if (parts[place] <= 0) continue;
      const wire::Policy::Cell& cell = policy.cells(cells[place]);
      by_name_[cell.name()] = {region, regions_[region].cells.size()};
      regions_[region].cells.push_back(
          {cells[place], snapshot->IsCellDrained(cells[place]) ? 0 : parts[place]});
      if (const auto known = names_before.find(cell.name()); known != names_before.end()) {
        const Cell& was = before[known->second.first].cells[known->second.second];
        regions_[region].cells.back().lean = was.lean;
        regions_[region].cells.back().lag = was.lag;
      }
      addresses.insert(addresses.end(), cell.matchers().begin(), cell.matchers().end());
    }
  }
  return addresses;
}

void CellMap::Seat(const std::vector<Peer*>& peers) {
  for (Region& region : regions_) {
    for (Cell& cell : region.cells) cell.matchers = {};
  }
  for (Peer* peer : peers) {
    const auto found = peer->Is(wire::Hello::MATCHER) ? by_name_.find(peer->hello.cell()) : by_name_.end();
    if (found == by_name_.end()) continue;
    regions_[found->second.first].cells[found->second.second].matchers[peer->hello.seat() == 0 ? 0 : 1] =
        peer;
  }
}

void CellMap::FindSluggish(Time now) {
  const auto lags = [&](const Peer* matcher) { return matcher == nullptr || Promptness(*matcher) < 1; };
  int lagging = 0;
  for (Region& region : regions_) {
    region.linked_cells = region.lagging_cells = 0;
    for (Cell& cell : region.cells) {
      const auto [owner, standby] = cell.matchers;
      if (owner == nullptr && standby == nullptr) continue;
      ++region.linked_cells;
      region.lagging_cells += cell.lag.Follow(now, lags(owner), lags(standby)) ? 1 : 0;
    }
    lagging += region.lagging_cells;
  }
  for (const Region& region : regions_) {
    const bool sluggish = IsSluggish(region.lagging_cells, region.linked_cells, lagging);
    for (const Cell& cell : region.cells) {
      for (Peer* matcher : cell.matchers) {
        if (matcher != nullptr) matcher->sluggish = sluggish;
      }
    }
  }
}

void CellMap::Refresh(Time now, const std::vector<Peer*>& peers) {
  if (!std::exchange(stale_, false) && now < refreshed_at_ + kDeadAfter) return;
  refreshed_at_ = now;
  if (serving_ != 0) none_since_ = now;
  if (!std::exchange(seated_, true)) Seat(peers);
  FindSluggish(now);
  serving_ = Weigh(now, false);
  desperate_ = serving_ == 0;
  if (desperate_) serving_ = Weigh(now, true);
  cut_off_ = false;
  for (int index = 0; index < std::ssize(regions_); ++index) {
    Region& region = regions_[index];
    turnouts_[index] = TurnoutOf(region);
    region.room_elsewhere = Duration::max();
    for (const Region& other : regions_) {
      if (&other != &region && other.has_room)
        region.room_elsewhere = std::min(region.room_elsewhere, other.round_trip);
    }
    const bool heard = std::ranges::any_of(region.cells, [&](const Cell& cell) {
      return cell.active != nullptr && !Doubtful(*cell.active, index);
    });
    cut_off_ = cut_off_ || (!heard && !region.cells.empty() && !snapshot_->plan().regions(index).lost());
  }
}

Turnout CellMap::TurnoutOf(const Region& region) const {
  Turnout sum;
  for (const Cell& cell : region.cells) {
    if (cell.active == nullptr) continue;
    sum.capacity += cell.active->beat.cell().capacity();
    // The region's own gateways may have chosen the other matcher.
    for (const Peer* matcher : cell.matchers) {
      if (matcher == cell.active ||
          (Takes(matcher, false) && !Overdue(refreshed_at_, matcher->heard_at, rhythm_)))
        sum.rate += matcher->beat.cell().turnout();
    }
  }
  return sum;
}

float CellMap::Present(const Region& region) const {
  float present = 0;
  float all = 0;
  for (const Cell& cell : region.cells) {
    all += cell.part;
    if (Takes(cell.matchers[0], false) || Takes(cell.matchers[1], false)) present += cell.part;
  }
  return present > 0 ? present / all : 0;
}

RegionSet CellMap::Weigh(Time now, bool desperate) {
  RegionSet serving = 0;
  for (size_t region = 0; region < regions_.size(); ++region) {
    if (desperate || reopenings_[region].Open(now, Present(regions_[region]))) {
      Weigh(now, regions_[region], desperate);
    } else {
      for (Cell& cell : regions_[region].cells) cell.active = nullptr;
      regions_[region].round_trip = Duration::max();
      regions_[region].has_room = false;
    }
    if (regions_[region].round_trip != Duration::max()) serving |= RegionSet{1} << region;
  }
  return serving;
}

void CellMap::Weigh(Time now, Region& region, bool desperate) {
  region.round_trip = Duration::max();
  region.has_room = false;
  float priced = 0;
  float income = 0;
  for (Cell& cell : region.cells) {
    cell.active = cell.part > 0 ? Active(cell.matchers, desperate) : nullptr;
    if (cell.active == nullptr) continue;
    region.round_trip = std::min(region.round_trip, cell.active->round_trip());
    const wire::CellLoad& load = cell.active->beat.cell();
    if (load.crowded()) strained_until_[&region - regions_.data()] = now + kStrainedFor;
    region.has_room = region.has_room || !load.crowded();
    if (load.price() > 0) priced += cell.part * load.capacity();
    if (load.price() > 0) income += cell.part * load.capacity() * load.price();
  }
  float total = 0;
  for (Cell& cell : region.cells) {
    if (cell.active != nullptr && cell.active->round_trip() > region.round_trip + kFurther)
      cell.active = nullptr;
    if (cell.active != nullptr) {
      const wire::CellLoad& load = cell.active->beat.cell();
      const float lean = cell.lean.Follow(now, load.price() > 0 ? income / priced / load.price() : 1);
      const float weight = cell.part * load.capacity() * lean * Promptness(*cell.active);
      total += weight > 0 && weight < 1e12F ? weight : 1e-3F;
    }
    cell.cumulative_weight = total;
  }
}

RegionSet CellMap::Within(Duration round_trip) const {
  RegionSet near = 0;
  for (size_t region = 0; region < regions_.size(); ++region) {
    if (regions_[region].round_trip <= round_trip) near |= RegionSet{1} << region;
  }
  return near;
}

CellMap::Target CellMap::Pick(int region, Duration time_left) {
  const std::vector<Cell>& cells = regions_[region].cells;
  const auto point = static_cast<float>(picks_.Next()) * cells.back().cumulative_weight;
  const auto picked = std::ranges::find_if(
      cells, [&](const Cell& cell) { return cell.active != nullptr && cell.cumulative_weight >= point; });
  // A request that could not wait for a matcher that lags goes to the next that does not.
  if (picked->active->round_trip() + Delay(*picked->active) + rhythm_.patience > time_left) {
    for (size_t step = 0; step < cells.size(); ++step) {
      Peer* matcher = cells[(picked - cells.begin() + step) % cells.size()].active;
      if (matcher != nullptr && Promptness(*matcher) == 1)
        return {matcher, region, Roomy(*matcher, region, time_left)};
    }
  }
  return {picked->active, region, Roomy(*picked->active, region, time_left)};
}

CellMap::Target CellMap::Alternative(const Attempts& tried, Duration time_left) {
  Target best;
  std::tuple<bool, bool, bool, Duration> best_rank;
  ++turn_;
  for (int index = 0; index < std::ssize(regions_); ++index) {
    const Region& region = regions_[index];
    for (size_t step = 0; step < region.cells.size(); ++step) {
      Peer* matcher = region.cells[(turn_ + step) % region.cells.size()].active;
      if (matcher == nullptr || matcher->round_trip() + kLeastTime > time_left) continue;
      // A cell that bounced the request may yet take it as a last resort.
      const Attempts::Attempt* earlier = tried.On(matcher->link);
      if (earlier != nullptr && !earlier->bounced) continue;
      const wire::CellLoad& load = matcher->beat.cell();
      const bool roomy = earlier == nullptr && Roomy(*matcher, index, time_left);
      const Duration wait =
          FromMillis(load.wait_ms() > 0 ? std::min(load.wait_ms(), 1e6F) : 0) + Delay(*matcher);
      const Duration distance = matcher->watchdog.Distance(region.round_trip, rhythm_) + wait;
      // Room that comes and goes may be gone on arrival, and the trip may put the rest out of reach.
      const bool fickle = roomy && index != home_ && refreshed_at_ < strained_until_[index];
      const std::tuple rank(!roomy, fickle, region.round_trip + wait >= time_left, distance);
      if (best.matcher != nullptr && rank >= best_rank) continue;
      best = {matcher, index, roomy};
      best_rank = rank;
    }
  }
  return best;
}

CellMap::Target CellMap::Spare(const Attempts& tried, Duration round_trip, std::optional<int> silent) {
  Target best;
  std::tuple<bool, bool, bool, Duration> best_rank;
  ++turn_;
  for (int index = 0; index < std::ssize(regions_); ++index) {
    const std::vector<Cell>& cells = regions_[index].cells;
    for (size_t step = 0; step < cells.size(); ++step) {
      const Cell& cell = cells[(turn_ + step) % cells.size()];
      if (cell.active == nullptr || cell.active->beat.cell().crowded()) continue;
      for (Peer* matcher : cell.matchers) {
        if (!Takes(matcher, false) || matcher->round_trip() > round_trip ||
            tried.On(matcher->link) != nullptr)
          continue;
        const std::tuple rank(Doubtful(*matcher, index), index == silent, matcher != cell.active,
                              regions_[index].round_trip + Delay(*matcher));
        if (best.matcher != nullptr && rank >= best_rank) continue;
        best = {matcher, index};
        best_rank = rank;
      }
    }
  }
  return best;
}

bool CellMap::Roomy(const Peer& matcher, int region, Duration time_left) const {
  const wire::CellLoad& load = matcher.beat.cell();
  const float ample_ms = std::max(Millis(rhythm_.patience) / 2, kAmpleBaselines * load.baseline_ms());
  return !load.crowded() && !Doubtful(matcher, region) &&
         Millis(time_left - matcher.round_trip()) >= ample_ms;
}

bool CellMap::RoomAfter(const Peer& matcher, const Attempts& tried, Duration time_left) const {
  for (int region = 0; region < std::ssize(regions_); ++region) {
    for (const Cell& cell : regions_[region].cells) {
      if (cell.active != nullptr && cell.active != &matcher && tried.On(cell.active->link) == nullptr &&
          Roomy(*cell.active, region, time_left - matcher.round_trip()))
        return true;
    }
  }
  return false;
}

std::vector<Peer*> CellMap::Neighbours(const Peer& matcher) const {
  std::vector<Peer*> neighbours;
  const auto found = by_name_.find(matcher.hello.cell());
  if (found == by_name_.end()) return neighbours;
  for (int region = 0; region < std::ssize(regions_); ++region) {
    if ((region == home_) != (found->second.first == home_)) continue;
    for (const Cell& cell : regions_[region].cells) {
      std::ranges::copy_if(cell.matchers, std::back_inserter(neighbours),
                           [&](const Peer* other) { return other != &matcher && Takes(other, false); });
    }
  }
  return neighbours;
}

}  // namespace tariff
