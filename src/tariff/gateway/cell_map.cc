#include "tariff/gateway/cell_map.h"

#include <algorithm>
#include <utility>

#include "tariff/gateway/region_moves.h"

namespace tariff {
namespace {

// The standby takes over when it reaches this many more lanes than the owner. Their capacities would differ
// by as much by chance, since each measures speeds at other moments.
constexpr float kTakeOver = 1.2F;
// A cell is within easy reach if the way there and back leaves time for this many baselines.
constexpr float kAmpleBaselines = 3;
// With time for fewer, the hop to the host and any jitter take what a baseline could spare.
constexpr float kScantBaselines = 2;
// With time for fewer, most would be late.
constexpr float kFewestBaselines = 1.5F;
// A matcher that its cell leaves idle gets a first attempt only if no other has the pool.
constexpr float kIdleShare = 1e-9F;
// So chance adds at most a patience to a small matcher's score.
constexpr float kMostSmallness = 6;
constexpr Duration kStrainedFor = FromMillis(3000);

}  // namespace

std::vector<std::string> CellMap::Adopt(const SnapshotPtr& snapshot, int home,
                                        std::span<const CellLinks::Link> links) {
  const RegionMoves moves(std::exchange(snapshot_, snapshot), *snapshot);
  home_ = home;
  rhythm_ = Rhythm::For(snapshot->deadline());
  const wire::Policy& policy = snapshot->policy();
  const std::vector<Region> before = std::exchange(regions_, std::vector<Region>(policy.regions_size()));
  moves.Carry(reopenings_, std::vector<Reopening>(regions_.size()));
  moves.Carry(strained_until_, std::vector(regions_.size(), kLongAgo));
  any_strained_until_ = std::ranges::max(strained_until_);
  farthest_ = Duration::max();
  turnouts_.assign(regions_.size(), {});
  const auto names_before = std::exchange(by_name_, {});
  OnLinks();
  holders_.Adopt(snapshot);
  std::vector<std::string> addresses;
  for (const auto& [name, region, matchers, part, fed, expected] : links) {
    by_name_[name] = {region, regions_[region].cells.size()};
    regions_[region].cells.push_back({part, fed, expected});
    if (const auto known = names_before.find(name); known != names_before.end()) {
      const Cell& old = before[known->second.first].cells[known->second.second];
      regions_[region].cells.back().lean = old.lean;
      regions_[region].cells.back().crowding = old.crowding;
      regions_[region].cells.back().stalls = old.stalls;
    }
    addresses.insert(addresses.end(), matchers.begin(), matchers.end());
  }
  return addresses;
}

bool CellMap::Works(const std::string& cell) const {
  const auto found = by_name_.find(cell);
  if (found == by_name_.end()) return false;
  const auto [region, place] = found->second;
  return std::ranges::any_of(regions_[region].cells[place].matchers,
                             [this](const Peer* matcher) { return Takes(matcher, /*desperate=*/true); });
}

bool CellMap::HasOwnHosts(const std::string& cell, bool short_of_cores) const {
  const auto found = by_name_.find(cell);
  if (found == by_name_.end()) return false;
  const Cell& named = regions_[found->second.first].cells[found->second.second];
  const Peer* owner = named.matchers[0];
  const bool behind = owner != nullptr && owner->beat.serving() && owner->silent() &&
                      (short_of_cores || owner->heard_at > owner->silent_since);
  // With several products all gateways hear an heir, and would swamp it if all fed it.
  return named.fed && (behind || Takes(owner, /*desperate=*/true));
}

bool CellMap::Declines(const std::string& cell) const {
  const auto found = by_name_.find(cell);
  if (found == by_name_.end()) return false;
  bool linked = false;
  for (const Peer* matcher : regions_[found->second.first].cells[found->second.second].matchers) {
    if (matcher == nullptr) continue;
    if (matcher->beat.serving() || matcher->beat.cell().gathering()) return false;
    linked = true;
  }
  return linked;
}

Crowding CellMap::CrowdingOf(const std::string& cell) const {
  const auto found = by_name_.find(cell);
  return found == by_name_.end() ? Crowding{}
                                 : regions_[found->second.first].cells[found->second.second].crowding;
}

void CellMap::OnBeat(Time now, Peer& matcher) {
  const auto seated = standbys_.find(matcher.link);
  const std::string& cell = matcher.beat.cell().stands_by_for();
  if (seated == standbys_.end() ? !cell.empty() : seated->second != cell) seated_ = false;
  if (holders_.OnBeat(now, matcher) || !holders_.needed() || !seated_) Invalidate();
}

void CellMap::Seat() {
  standbys_.clear();
  holders_.Regroup();
  for (Region& region : regions_) {
    for (Cell& cell : region.cells) cell.matchers = {};
  }
  for (Peer* peer : peers_) {
    if (!peer->Is(wire::Hello::MATCHER)) continue;
    const auto found = by_name_.find(peer->hello.name());
    if (found == by_name_.end()) continue;
    const auto [region, place] = found->second;
    peer->region = region;
    // A silence abroad may be a cut on this side.
    peer->zone = region == home_ ? 0 : 1;
    const wire::CellLoad& load = peer->beat.cell();
    if (load.stands_by_for().empty()) {
      // A later link in its name does not displace the first.
      if (Peer*& own = regions_[region].cells[place].matchers[0]; own == nullptr) own = peer;
      continue;
    }
    const auto owner = by_name_.find(standbys_[peer->link] = load.stands_by_for());
    if (owner == by_name_.end() || owner->second.first != region) continue;
    Peer*& standby = regions_[region].cells[owner->second.second].matchers[1];
    if (standby == nullptr || load.capacity() > standby->beat.cell().capacity()) standby = peer;
  }
}

bool CellMap::Takes(const Peer* matcher, bool desperate) const {
  return matcher != nullptr && (matcher->beat.serving() || (desperate && matcher->beat.cell().gathering())) &&
         !matcher->Ejected(now_) && matcher->clock.round_trip().known() &&
         matcher->beat.cell().capacity() > 0 && now_ < matcher->heard_at + DeadAfter(matcher->beat_period);
}

Peer* CellMap::Active(const std::array<Peer*, 2>& matchers, bool desperate) const {
  const auto [owner, standby] = matchers;
  if (!Takes(standby, desperate)) return Takes(owner, desperate) ? owner : nullptr;
  if (!Takes(owner, desperate)) return standby;
  // Both are in one region, so one that seems further has a slow link.
  if (std::chrono::abs(owner->trip() - standby->trip()) > StandingDelay::kLeast)
    return owner->trip() < standby->trip() ? owner : standby;
  // Two matchers that feed one host cost quality, so the work does not go by chance.
  if (owner->Excess(now_, *standby, rhythm_) > rhythm_.pulse) return standby;
  if (standby->Excess(now_, *owner, rhythm_) > rhythm_.pulse / 5) return owner;
  return standby->beat.cell().lanes() > kTakeOver * owner->beat.cell().lanes() ? standby : owner;
}

void CellMap::NoteCrowding(Cell& cell) const {
  const bool crowded = cell.active->beat.cell().crowded();
  if (cell.crowding.met_at == kNever) cell.crowding = {.met_at = now_, .had_room = !crowded};
  // Queues that come of a lack of processor time would only grow with more links.
  if (crowded && cell.active->lag() < rhythm_.patience / 2) cell.crowding.at = now_;
}

void CellMap::Refresh(Time now) {
  stale_ = false;
  now_ = now;
  if (serving_ != 0) none_since_ = now;
  if (!std::exchange(seated_, true)) Seat();
  serving_ = Weigh(false);
  desperate_ = serving_ == 0;
  if (desperate_) serving_ = Weigh(true);
  if (holders_.needed()) PlaceHolders();
  if (!own_address_.empty()) FindOwn();
  cut_off_ = false;
  nearest_ = calm_ = Duration::max();
  farthest_ = {};
  shunned_ = 0;
  for (int index = 0; index < std::ssize(regions_); ++index) {
    const Region& region = regions_[index];
    turnouts_[index] = TurnoutOf(region);
    nearest_ = std::min(nearest_, region.round_trip);
    if (region.best != nullptr) farthest_ = std::max(farthest_, region.round_trip);
    if (now >= strained_until_[index]) calm_ = std::min(calm_, region.round_trip);
    if (region.mostly_stalls && !regions_[home_].mostly_stalls && now >= strained_until_[home_])
      shunned_ |= RegionSet{1} << index;
    const bool heard = region.best != nullptr && (index == home_ || !region.best->Doubtful(now, rhythm_));
    // A region's list of matchers may have yet to come.
    const bool has_hosts = !region.cells.empty() || snapshot_->ExpectsHosts(index);
    cut_off_ = cut_off_ || (!heard && has_hosts && !snapshot_->plan().regions(index).lost());
  }
  any_unsteady_ = std::ranges::any_of(regions_, &Region::few_unsteady);
  time_to_room_ = Strained(now) ? FindRoom() : Duration{};
}

void CellMap::FindOwn() {
  own_ = nullptr;
  if (regions_.empty()) return;
  const std::vector<Cell>& cells = regions_[home_].cells;
  OwnMatcher::Load load;
  double rate = 0;
  double size = 0;
  double own_size = 0;
  int matchers = 0;
  for (float before = 0; const Cell& cell : cells) {
    const float weight = cell.cumulative_weight - std::exchange(before, cell.cumulative_weight);
    if (cell.active == nullptr) continue;
    const double leaned = cell.capacity() * cell.lean.latest();
    rate += cell.active->beat.cell().turnout();
    size += leaned;
    ++matchers;
    if (cell.active != cell.matchers[0] || cell.active->address != own_address_ || !cell.steady) continue;
    own_ = cell.active;
    own_size = leaned;
    load = {.rate = own_->beat.cell().turnout(), .drawn = weight / cells.back().cumulative_weight};
  }
  if (own_ == nullptr) return;
  load.fair = rate * own_size / size;
  load.matchers = matchers;
  keeping_.Follow(now_, load);
}

void CellMap::PlaceHolders() {
  holders_.Unplace(now_);
  for (int region = 0; region < std::ssize(regions_); ++region) {
    for (int place = 0; place < std::ssize(regions_[region].cells); ++place) {
      const Cell& cell = regions_[region].cells[place];
      for (const Peer* matcher : cell.matchers) {
        if (matcher == nullptr) continue;
        Holders::Standing standing{region, place, cell.part, cell.fed};
        if (matcher == cell.active) {
          standing.share = 1;
        } else if (cell.active != nullptr && Takes(matcher, desperate_)) {
          standing.share = kIdleShare;
        }
        standing.steady = cell.steady;
        holders_.Place(*matcher, standing);
      }
    }
  }
}

bool CellMap::AnyCell(const Timing& time, absl::FunctionRef<bool(const Cell&)> test) {
  if (time.product == nullptr)
    return std::ranges::any_of(regions_,
                               [&](const Region& region) { return std::ranges::any_of(region.cells, test); });
  ++searches_;
  // Most searches end at home.
  for (int step = 0; step < std::ssize(regions_); ++step) {
    const int index = (home_ + step) % static_cast<int>(regions_.size());
    Region& region = regions_[index];
    if (region.best != nullptr && region.round_trip >= time.left) continue;
    const auto passes = [&](int place) {
      Cell& cell = region.cells[place];
      return std::exchange(cell.searched, searches_) != searches_ && test(cell);
    };
    if (holders_.AnyCell(*time.product, index, passes)) return true;
  }
  return false;
}

Duration CellMap::NearestAmong(RegionSet regions) const {
  Duration nearest = Duration::max();
  for (size_t region = 0; region < regions_.size(); ++region) {
    if (((regions >> region) & 1) != 0) nearest = std::min(nearest, regions_[region].round_trip);
  }
  return nearest;
}

Duration CellMap::FindRoom() const {
  Duration least = Duration::max();
  for (const Region& region : regions_) {
    for (const Cell& cell : region.cells) {
      const Peer* matcher = cell.active;
      if (matcher == nullptr || matcher->beat.cell().crowded()) continue;
      if (region.round_trip == nearest_) return {};
      least = std::min(least, matcher->round_trip() + Ample(*matcher, rhythm_));
    }
  }
  return least < snapshot_->deadline() ? least : Duration{};
}

Turnout CellMap::TurnoutOf(const Region& region) const {
  Turnout sum;
  for (const Cell& cell : region.cells) {
    if (cell.active == nullptr) continue;
    sum.capacity += cell.capacity();
    // The region's own gateways may have chosen the other matcher.
    for (const Peer* matcher : cell.matchers) {
      if (matcher == cell.active || (Takes(matcher, false) && !matcher->Doubtful(now_, rhythm_)))
        sum.rate += matcher->beat.cell().turnout();
    }
  }
  return sum;
}

float CellMap::Present(const Region& region) const {
  float present = 0;
  float all = 0;
  for (const Cell& cell : region.cells) {
    all += cell.expected ? cell.part : 0;
    if (Takes(cell.matchers[0], false) || Takes(cell.matchers[1], false)) present += cell.part;
  }
  return present > 0 ? present / std::max(all, present) : 0;
}

RegionSet CellMap::Weigh(bool desperate) {
  RegionSet serving = 0;
  for (size_t index = 0; index < regions_.size(); ++index) {
    Region& region = regions_[index];
    const bool open = desperate || reopenings_[index].Open(now_, Present(region));
    for (Cell& cell : region.cells) {
      cell.active = open && cell.part > 0 ? Active(cell.matchers, desperate) : nullptr;
      cell.returning = cell.active == nullptr && cell.part > 0 ? Active(cell.matchers, true) : nullptr;
      if (cell.active != nullptr) NoteCrowding(cell);
    }
    Weigh(region);
    if (region.best != nullptr) serving |= RegionSet{1} << index;
  }
  return serving;
}

void CellMap::Weigh(Region& region) {
  region.round_trip = Duration::max();
  region.best = nullptr;
  region.largest = 0;
  float priced = 0;
  float income = 0;
  for (const Cell& cell : region.cells) {
    if (cell.active == nullptr) continue;
    region.round_trip = std::min(region.round_trip, cell.active->round_trip());
    if (region.best == nullptr || Score(*cell.active) < Score(*region.best)) region.best = cell.active;
    const wire::CellLoad& load = cell.active->beat.cell();
    region.largest = std::max(region.largest, std::min(load.capacity(), 1e12F));
    if (load.crowded()) any_strained_until_ = strained_until_[cell.active->region] = now_ + kStrainedFor;
    if (load.price() > 0) priced += cell.part * load.capacity();
    if (load.price() > 0) income += cell.part * load.capacity() * load.price();
  }
  float total = 0;
  float steady = 0;
  float stalling = 0;
  for (Cell& cell : region.cells) {
    if (cell.active != nullptr) {
      const wire::CellLoad& load = cell.active->beat.cell();
      const float lean = cell.lean.Follow(now_, load.price() > 0 ? income / priced / load.price() : 1);
      const float weight = cell.part * cell.capacity() * lean;
      const float bounded = weight > 0 && weight < 1e12F ? weight : 1e-3F;
      total += bounded;
      // The hosts often share their owner's machine.
      const Peer* owner = cell.matchers[0] != nullptr ? cell.matchers[0] : cell.active;
      cell.steady = !owner->Unsteady(now_) && !cell.active->Unsteady(now_);
      if (cell.steady) steady += bounded;
      cell.stalls.Note(std::max(owner->timed_out_at, cell.active->timed_out_at), snapshot_->deadline());
      if (cell.stalls.KeepsStalling(now_)) stalling += bounded;
    }
    cell.cumulative_weight = total;
    cell.steady_weight = steady;
  }
  region.few_unsteady = steady < total && steady > total * kMostlySteady;
  region.mostly_stalls = stalling > total * (1 - kMostlySteady);
}

RegionSet CellMap::FindWithin(Duration round_trip) const {
  RegionSet near = 0;
  for (size_t region = 0; region < regions_.size(); ++region) {
    if (regions_[region].round_trip <= round_trip) near |= RegionSet{1} << region;
  }
  return near & serving_;
}

Peer* CellMap::PickByCapacity(int region, bool wants_steady) {
  if (own_ != nullptr && region == home_ && keeping_.Keeps()) return own_;
  const std::vector<Cell>& cells = regions_[region].cells;
  const auto weight =
      regions_[region].few_unsteady && wants_steady ? &Cell::steady_weight : &Cell::cumulative_weight;
  const auto point = static_cast<float>(picks_.Next()) * cells.back().*weight;
  const Cell& cell = *std::ranges::find_if(
      cells, [&](const Cell& one) { return one.active != nullptr && one.*weight >= point; });
  return cell.active;
}

Peer* CellMap::Pick(int region, const Timing& time, float rank, const WarmProducts::Key& key) {
  const bool wants_steady = rank > kNeedsSteadyPeer;
  Peer* picked =
      key.hash != 0 && time.product != nullptr ? holders_.PickFor(key, *time.product, region) : nullptr;
  if (picked == nullptr || (wants_steady && regions_[region].few_unsteady && picked->Unsteady(now_))) {
    picked = time.product != nullptr ? holders_.Pick(*time.product, region, wants_steady && AnyUnsteady())
                                     : PickByCapacity(region, wants_steady);
  }
  if (picked == nullptr ||
      !picked->IsOutlier(now_, *regions_[region].best, time.left, random_.Uniform(), time.rhythm))
    return picked;
  Peer* better = Best(time, [&](const Peer& matcher) { return matcher.region == region; });
  return better != nullptr ? better : picked;
}

Peer* CellMap::Best(const Timing& time, Filter allowed) {
  const auto eligible = [&](const Peer& matcher) { return LoadAt(matcher, time).held && allowed(matcher); };
  Peer* best = nullptr;
  std::tuple<bool, bool, bool, Duration> best_rank;
  const auto consider = [&](Peer& matcher, Duration extra) {
    if (matcher.round_trip() >= time.left) return;
    const Duration wait = LoadAt(matcher, time).wait;
    // Lag comes and goes, but a trip that leaves a baseline too little time fails every request.
    const float spare_ms = Millis(time.left - matcher.round_trip() - wait);
    const std::tuple rank(!Roomy(matcher, time), spare_ms <= 0,
                          spare_ms < kScantBaselines * matcher.beat.cell().baseline_ms(),
                          matcher.Score(now_, time.rhythm) + wait + extra);
    if (best != nullptr && rank >= best_rank) return;
    best = &matcher;
    best_rank = rank;
  };
  AnyCell(time, [&](const Cell& cell) {
    if (cell.active == nullptr) return false;
    // Chance spreads the work of a peer that has failed over those that are as good. One that has only a few
    // strays from another's shard lags least, and would be swamped.
    const float smallness = std::min(regions_[cell.active->region].largest / cell.capacity(), kMostSmallness);
    Duration extra = FromMillis(Millis(time.rhythm.pulse) * random_.Uniform() * smallness / 2);
    Peer* matcher = cell.active;
    Peer* partner = cell.matchers[matcher == cell.matchers[0] ? 1 : 0];
    if (!eligible(*matcher)) {
      if ((LoadAt(*matcher, time).held && LoadAt(*matcher, time).crowded) || !Takes(partner, false) ||
          !eligible(*partner))
        return false;
      std::swap(matcher, partner);
    }
    // Where both have the same hosts, the second helps only if the first was itself at fault.
    if (partner != nullptr && !partner->Ejected(now_) && !eligible(*partner))
      extra += 2 * time.rhythm.patience;
    consider(*matcher, extra);
    return false;
  });
  return best;
}

Peer* CellMap::Returning(const Timing& time, Filter eligible) {
  Peer* picked = nullptr;
  float capacity = 0;
  AnyCell(time, [&](const Cell& cell) {
    Peer* matcher = cell.returning;
    if (matcher == nullptr || !eligible(*matcher)) return false;
    // A request that has waited for a silent region has little time left, and needs no trip here.
    if (!Roomy(*matcher, time) && !(matcher->region == home_ && JustInReach(*matcher, time))) return false;
    capacity += matcher->beat.cell().capacity();
    if (random_.Uniform() * capacity <= matcher->beat.cell().capacity()) picked = matcher;
    return false;
  });
  return picked;
}

Duration CellMap::Ample(const Peer& matcher, const Rhythm& rhythm) {
  const float baselines_ms = kAmpleBaselines * matcher.beat.cell().baseline_ms();
  return FromMillis(std::min(std::max(Millis(rhythm.patience) / 2, baselines_ms), 1e6F));
}

bool CellMap::JustInReach(const Peer& matcher, const Timing& time) const {
  const wire::CellLoad& load = matcher.beat.cell();
  const Duration left = time.left - matcher.round_trip() - matcher.lag();
  return !LoadAt(matcher, time).crowded && kFewestBaselines * load.baseline_ms() <= Millis(left);
}

bool CellMap::Roomy(const Peer& matcher, const Timing& time) const {
  const Duration longest_trip = time.left - matcher.lag() - Ample(matcher, time.rhythm);
  if (matcher.round_trip() > longest_trip || holders_.CrowdedAt(matcher, time.product)) return false;
  if (matcher.region == home_) return true;
  // Room that comes and goes may be gone on arrival, so the trip must not put lasting room out of reach.
  const bool gamble = now_ < strained_until_[matcher.region] && calm_ <= longest_trip &&
                      calm_ > longest_trip - matcher.round_trip();
  // Abroad, there is seldom time to find out that a matcher is as silent as its neighbour.
  return !gamble && !matcher.Doubtful(now_, time.rhythm);
}

}  // namespace tariff
