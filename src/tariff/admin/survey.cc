#include "tariff/admin/survey.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <numeric>
#include <optional>
#include <set>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/admin/change.h"
#include "tariff/admin/product_status.h"
#include "tariff/policy/floors.h"
#include "tariff/policy/handovers.h"

namespace tariff {
namespace {

using CellHeard = FleetView::Heard<wire::CellReport>;
using Seats = std::array<const CellHeard*, 2>;
using Numbers = std::vector<uint32_t>;

template <class Heard>
bool IsFresh(const Heard* heard) {
  return heard != nullptr && heard->age < kReportLife;
}

const wire::CellReport::Pool* FindPool(const CellHeard* heard, const std::string& hardware) {
  if (heard == nullptr) return nullptr;
  const auto& pools = heard->report->pools();
  const auto found = std::ranges::find(pools, hardware, &wire::CellReport::Pool::hardware);
  return found == pools.end() ? nullptr : &*found;
}

template <class List>
Numbers Sorted(const List& list) {
  Numbers numbers(list.begin(), list.end());
  std::ranges::sort(numbers);
  return numbers;
}

// What the two matchers of a cell say of one pool, taken together.
struct PoolState {
  // The fresh report that hears the most hosts.
  const wire::CellReport::Pool* fullest = nullptr;
  // Hosts that no matcher is known to hear, and those that either finds behind.
  Numbers silent;
  Numbers behind;
  // Vacant numbers whose host is missed, by the matcher that knows of more: the other may have restarted.
  Numbers lost;
  // Those that hold a version which the store has lost.
  std::map<uint32_t, uint64_t> ahead;
  uint64_t oldest_live = UINT64_MAX;
  uint64_t acknowledged = 0;
};

// A matcher that has just started has yet to find its hosts live or silent, and one whose report is overdue
// may have missed a death.
bool IsWitness(const CellHeard* seat, const wire::Policy::Pool& hosts) {
  const wire::CellReport::Pool* pool = FindPool(seat, hosts.hardware());
  return pool != nullptr && seat->age < kReportLife / 2 &&
         pool->live_hosts() + pool->silent_size() >= hosts.count();
}

PoolState Combine(const Seats& seats, const wire::Policy::Pool& hosts) {
  PoolState state;
  const bool witnessed = IsWitness(seats[0], hosts) || IsWitness(seats[1], hosts);
  std::optional<Numbers> unheard;
  for (const CellHeard* seat : seats) {
    const wire::CellReport::Pool* pool = FindPool(seat, hosts.hardware());
    if (pool == nullptr) continue;
    state.acknowledged = std::max(state.acknowledged, pool->acknowledged_version());
    if (!IsFresh(seat)) continue;
    if (!witnessed || IsWitness(seat, hosts)) {
      const Numbers silent = Sorted(pool->silent());
      if (!unheard) unheard = silent;
      std::erase_if(*unheard, [&](uint32_t host) { return !std::ranges::binary_search(silent, host); });
    }
    if (pool->lost_size() > std::ssize(state.lost)) state.lost = Sorted(pool->lost());
    Numbers behind;
    std::ranges::set_union(state.behind, Sorted(pool->behind()), std::back_inserter(behind));
    state.behind = std::move(behind);
    for (const uint32_t number : pool->ahead()) state.ahead[number] = pool->ahead_version();
    if (pool->live_hosts() > 0) state.oldest_live = std::min(state.oldest_live, pool->oldest_version());
    if (state.fullest == nullptr || pool->live_hosts() > state.fullest->live_hosts()) state.fullest = pool;
  }
  state.silent = std::move(unheard).value_or(Numbers());
  return state;
}

std::vector<Seats> SeatsByCell(const Snapshot& snapshot, const FleetView& view) {
  std::vector<Seats> cells(snapshot.policy().cells_size());
  for (const CellHeard& heard : view.cells) {
    const std::optional<int> cell = snapshot.FindCell(heard.report->cell());
    if (cell && heard.report->seat() < 2) cells[*cell][heard.report->seat()] = &heard;
  }
  return cells;
}

class Surveyor {
 public:
  Surveyor(const Snapshot& snapshot, const FleetView& view)
      : snapshot_(snapshot), policy_(snapshot.policy()), view_(view), regions_(policy_.regions_size()) {
    for (RegionSurvey& region : regions_) {
      region.classes.resize(policy_.classes_size());
      region.routed.resize(regions_.size());
      region.in_force = region.with_model = Number(snapshot.version());
    }
    for (const auto& gateway : view.gateways)
      oldest_gateway_ = std::min(oldest_gateway_, gateway.report->version());
    for (const FleetView::Router& router : view.ahead) ahead_.emplace(router.name, &router);
  }

  std::vector<RegionSurvey> Run() {
    const std::vector<Seats> cells = SeatsByCell(snapshot_, view_);
    for (const FleetView::Coordinator& peer : view_.coordinators) {
      NameIfLagging(snapshot_.FindRegion(peer.region).value_or(0), peer.name, IsFresh(&peer),
                    Number(peer.version));
    }
    for (int region = 0; region < policy_.regions_size(); ++region) AddMissingGateways(region);
    AddRemovedCells();
    for (int cell = 0; cell < policy_.cells_size(); ++cell) AddMatchers(cell, cells[cell]);
    for (const CellHeard& matcher : view_.matchers) AddMatcher(matcher);
    AddUnheardMatchers();
    for (const auto& gateway : view_.gateways) AddGateway(gateway);
    AwaitFrozenModel();
    while (!ahead_.empty()) {
      const FleetView::Router& router = *ahead_.begin()->second;
      NameIfLagging(snapshot_.FindRegion(router.region).value_or(0), router.name, false, 0);
    }
    for (int cell = 0; cell < policy_.cells_size(); ++cell) {
      for (int pool = 0; pool < policy_.cells(cell).pools_size(); ++pool) AddPool({cell, pool}, cells[cell]);
    }
    AddHosts();
    return std::move(regions_);
  }

 private:
  // Builds a name only if it is kept, since a dead region has thousands.
  template <class MakeName>
  wire::FleetStatus::Laggard* AddLaggard(int index, const MakeName& name, bool silent, uint64_t version) {
    RegionSurvey& region = regions_[index];
    if (++region.laggard_count > kNamedLaggards) return nullptr;
    wire::FleetStatus::Laggard& laggard = region.laggards.emplace_back();
    laggard.set_name(name());
    laggard.set_region(policy_.regions(index).name());
    laggard.set_silent(silent);
    laggard.set_version(version);
    return &laggard;
  }

  // A node is not behind while its report may be older than the change.
  void NameIfLagging(int region, const std::string& name, bool fresh, uint64_t version) {
    if (const auto ahead = ahead_.extract(name)) {
      if (auto* named = AddLaggard(
              region, [&] { return name; }, false, Number(ahead.mapped()->version)))
        named->set_ahead(true);
    } else if (!fresh ||
               (version < snapshot_.state().change().version() && view_.change_age >= kReportLife)) {
      AddLaggard(
          region, [&] { return name; }, !fresh, version);
    }
  }

  // Whoever removes a cell must not stop it before it has confirmed that, or its allowance and its hosts'
  // names stay held. Later changes wait for it only while a gateway may still send it work.
  void AddRemovedCells() {
    std::multimap<std::string, const wire::CellReport*> reports;
    for (const CellHeard& heard : view_.cells) {
      if (!snapshot_.FindCell(heard.report->cell())) reports.emplace(heard.report->cell(), heard.report);
    }
    std::set<std::string> named;
    const auto await = [&](const std::string& name, const std::string& region, uint64_t until) {
      if (snapshot_.FindCell(name) || std::ranges::count(policy_.retired(), name) > 0) return;
      const auto [first, last] = reports.equal_range(name);
      if (std::any_of(first, last, [&](const auto& seat) { return seat.second->settled_version() >= until; }))
        return;
      const int index = snapshot_.FindRegion(region).value_or(0);
      if (until >= snapshot_.state().change().version() || oldest_gateway_ < until)
        regions_[index].in_force = std::min(regions_[index].in_force, until - 1);
      if (!named.insert(name).second) return;
      if (auto* cell = AddLaggard(
              index, [&] { return name; }, false, 0))
        cell->set_removed(true);
    };
    for (const wire::Plan::Hold& hold : snapshot_.plan().holds())
      await(hold.cell(), hold.region(), hold.until());
    for (const wire::Plan::Handover& handover : snapshot_.plan().handovers()) {
      if (!IsGivenUp(handover)) await(handover.from(), handover.region(), handover.until());
    }
  }

  // Those that this coordinator has never heard, or has forgotten, may have any version.
  void AddMissingGateways(int index) {
    const wire::Policy::Region& region = policy_.regions(index);
    std::set<std::string> known;
    for (const auto& gateway : view_.gateways) {
      if (gateway.report->region() == region.name()) known.insert(gateway.report->name());
    }
    const uint32_t expected = std::min(region.gateways(), CountedGateways(snapshot_.state(), region.name()));
    for (uint32_t number = 0; known.size() < expected; ++number) {
      const auto [name, missing] = known.insert(absl::StrCat(region.name(), "/gateway/", number));
      if (!missing) continue;
      NameIfLagging(index, *name, false, 0);
      regions_[index].with_model = 0;
      ++regions_[index].silent_gateways;
      oldest_gateway_ = 0;
    }
  }

  // A silent matcher may only be cut off. But it gets its work from gateways, each of which first hands it
  // its own version, as it does to its hosts.
  void AddSilentMatcher(int index, const std::string& name, uint64_t version) {
    RegionSurvey& region = regions_[index];
    region.in_force =
        ahead_.contains(name) ? 0 : std::min(region.in_force, std::max(version, oldest_gateway_));
    ++region.silent_matchers;
    silent_matchers_.insert(name);
    NameIfLagging(index, name, false, version);
  }

  void AddMatcher(const CellHeard& heard) {
    const wire::CellReport& report = *heard.report;
    const std::optional<int> index = snapshot_.FindRegion(report.region());
    if (!index) return;
    if (!IsFresh(&heard) || ahead_.contains(report.matcher()))
      return AddSilentMatcher(*index, report.matcher(), report.version());
    NameIfLagging(*index, report.matcher(), true, report.version());
    RegionSurvey& region = regions_[*index];
    region.heard = true;
    region.in_force = std::min(region.in_force, report.version());
    ++region.live_matchers;
    for (const wire::CellReport::Pool& pool : report.pools()) {
      const std::optional<int> hardware = snapshot_.FindClass(pool.hardware());
      if (!hardware || pool.live_hosts() == 0) continue;
      region.in_force = std::min(region.in_force, pool.oldest_version());
      RegionSurvey::Class& sum = region.classes[*hardware];
      const uint32_t resting = std::min(pool.resting_hosts(), pool.live_hosts());
      sum.live_hosts += pool.live_hosts();
      sum.resting_hosts += resting;
      sum.allowance += pool.allowance();
      sum.spend += pool.spend();
      sum.price_sum += static_cast<double>(pool.live_hosts() - resting) * pool.price();
      sum.backlog_ms_sum += static_cast<double>(pool.live_hosts() - resting) * pool.backlog_ms();
    }
  }

  // This coordinator may have started since they fell silent. Only those that hold a floor are known by name.
  void AddUnheardMatchers() {
    if (!snapshot_.leased()) return;
    std::set<std::string_view> heard;
    for (const CellHeard& matcher : view_.matchers) heard.insert(matcher.report->matcher());
    for (const HeldFloor& floor : HeldFloors(snapshot_.state())) {
      const std::optional<int> index = snapshot_.FindRegion(floor.region);
      if (index && floor.lanes > 0 && !heard.contains(floor.matcher))
        AddSilentMatcher(*index, floor.matcher, 0);
    }
    for (RegionSurvey& region : regions_) {
      if (!region.heard || view_.listened < kReportLife / 2)
        region.in_force = std::min(region.in_force, oldest_gateway_);
    }
  }

  void AddHost(const FleetView::Host& host) {
    const std::vector<std::string> parts = absl::StrSplit(host.report->name(), '/');
    const std::optional<int> index = snapshot_.FindRegion(parts[0]);
    const std::optional<int> hardware = parts.size() == 3 ? snapshot_.FindClass(parts[1]) : std::nullopt;
    if (!index || !hardware) return;
    RegionSurvey& region = regions_[*index];
    RegionSurvey::Class& sum = region.classes[*hardware];
    const wire::HostReport::State state = host.report->state();
    const auto name = [&] { return host.report->name(); };
    if (state == wire::HostReport::SILENT) {
      // One that has been replaced is not missed.
      const uint32_t expected = ExpectedHosts(policy_, *index, *hardware);
      ++sum.hosts;
      if (expected == 0 || sum.live_hosts < expected) AddLaggard(*index, name, true, host.report->version());
    } else if (silent_matchers_.contains(host.matcher->matcher())) {
      ++sum.unknown_hosts;
    } else if (state == wire::HostReport::DRAINED) {
      region.drained_lanes += policy_.classes(*hardware).lanes();
    } else if (state == wire::HostReport::BEHIND || state == wire::HostReport::AHEAD) {
      if (state == wire::HostReport::AHEAD) region.in_force = 0;
      if (auto* named = AddLaggard(*index, name, false, host.report->version()))
        named->set_ahead(state == wire::HostReport::AHEAD);
    }
  }

  void AddHosts() {
    if (!snapshot_.leased()) return;
    for (const FleetView::Host& host : view_.hosts) {
      if (host.report->state() > wire::HostReport::RESTING ||
          silent_matchers_.contains(host.matcher->matcher()))
        AddHost(host);
    }
    for (int index = 0; index < policy_.regions_size(); ++index) {
      for (int hardware = 0; hardware < policy_.classes_size(); ++hardware) {
        RegionSurvey::Class& sum = regions_[index].classes[hardware];
        const uint32_t expected = ExpectedHosts(policy_, index, hardware);
        const uint32_t running = sum.live_hosts + sum.unknown_hosts;
        // The rest may work for a matcher that this coordinator has never heard.
        if (sum.hosts + running < expected)
          regions_[index].in_force = std::min(regions_[index].in_force, oldest_gateway_);
        sum.hosts = expected == 0 ? sum.hosts + running : std::max(expected, running);
        if (!regions_[index].heard) sum.unknown_hosts = sum.hosts;
      }
    }
  }

  void AddMatchers(int cell, const Seats& seats) {
    RegionSurvey& region = regions_[snapshot_.RegionOf(cell)];
    for (size_t seat = 0; seat < seats.size(); ++seat) {
      const uint64_t version = seats[seat] == nullptr ? 0 : seats[seat]->report->version();
      const std::string name = MatcherName(policy_.cells(cell).name(), seat);
      // It takes no version up to its own.
      if (ahead_.contains(name)) region.in_force = 0;
      NameIfLagging(snapshot_.RegionOf(cell), name, IsFresh(seats[seat]), version);
      // Drains and pins act in the matcher, and a silent one may only be cut off. But it gets its work from
      // gateways, each of which first hands it its own version.
      const bool fresh = IsFresh(seats[seat]);
      region.in_force = std::min(region.in_force, fresh ? version : std::max(version, oldest_gateway_));
      region.silent_matchers += fresh ? 0 : 1;
      region.heard = region.heard || fresh;
    }
  }

  bool IsFrozen() const { return HasFrozenModel(snapshot_); }

  // The model travels apart from the versions. A gateway that has a freeze and its model keeps that.
  // After a thaw, only a gateway that has heard of it is excused.
  bool LacksModel(const wire::GatewayReport& report) const {
    if (!IsFrozen()) return report.version() < snapshot_.state().change().version();
    return LacksFrozenModel(snapshot_, view_, report);
  }

  // Later changes wait neither for a gateway that may be dead, nor for a model that the store may have lost.
  void AwaitFrozenModel() {
    const wire::Change& change = snapshot_.state().change();
    if (!IsFrozen() || !absl::StrContains(change.summary(), kFrozenModelPath)) return;
    for (RegionSurvey& region : regions_) {
      if (region.with_model < change.version())
        region.in_force = std::min(region.in_force, change.version() - 1);
    }
  }

  void AddGateway(const FleetView::Heard<wire::GatewayReport>& heard) {
    const wire::GatewayReport& report = *heard.report;
    const std::optional<int> index = snapshot_.FindRegion(report.region());
    if (!index) return;
    const uint32_t named = regions_[*index].laggard_count;
    NameIfLagging(*index, report.name(), IsFresh(&heard), report.version());
    RegionSurvey& region = regions_[*index];
    region.with_model = std::min(region.with_model, LacksModel(report) ? 0 : report.version());
    if (LacksModel(report) && named == region.laggard_count && view_.change_age >= kReportLife)
      AddLaggard(
          *index, [&] { return report.name(); }, false, report.version());
    ++(IsFresh(&heard) ? region.live_gateways : region.silent_gateways);
    if (!IsFresh(&heard)) return;
    region.gateways_without_hosts += report.lost_regions_size() >= policy_.regions_size() ? 1 : 0;
    const double rate = PerSecond(report);
    region.traffic.Add(report, report.refusals());
    for (const auto& [name, count] : report.routed()) {
      if (const std::optional<int> to = snapshot_.FindRegion(name)) region.routed[*to] += count * rate;
    }
    for (const auto& [name, pressure] : report.pressure()) {
      if (const std::optional<int> of = snapshot_.FindRegion(name))
        regions_[*of].pressure = std::max<double>(regions_[*of].pressure, pressure);
    }
  }

  // A silent host spends nothing unless a silent matcher feeds it.
  static uint64_t InForce(const PoolState& state, const Seats& seats) {
    if (!state.ahead.empty()) return 0;
    const bool all_in_sight =
        state.fullest != nullptr && (state.silent.empty() || std::ranges::all_of(seats, IsFresh<CellHeard>));
    return all_in_sight ? std::max(state.oldest_live, state.acknowledged) : state.acknowledged;
  }

  void AddPool(Snapshot::Seat seat, const Seats& seats) {
    const int index = snapshot_.RegionOf(seat.cell);
    const wire::Policy::Pool& pool = policy_.cells(seat.cell).pools(seat.pool);
    const int hardware = *snapshot_.FindClass(pool.hardware());
    const double lanes = policy_.classes(hardware).lanes();
    const PoolState state = Combine(seats, pool);
    RegionSurvey& region = regions_[index];
    RegionSurvey::Class& sum = region.classes[hardware];
    region.in_force = std::min(region.in_force, InForce(state, seats));
    sum.hosts += pool.count();

    const Numbers vacant = state.fullest == nullptr ? Numbers() : Sorted(state.fullest->vacant());
    uint32_t live = 0;
    uint32_t resting = 0;
    double allowed = 0;
    for (uint32_t number = pool.first(); number - pool.first() < pool.count(); ++number) {
      const bool silent = state.fullest == nullptr || std::ranges::binary_search(state.silent, number);
      if (silent && std::ranges::binary_search(vacant, number) &&
          !std::ranges::binary_search(state.lost, number)) {
        --sum.hosts;
        continue;
      }
      if (!silent) {
        const double allowance = snapshot_.Allowance(seat, number);
        allowed += lanes * allowance;
        ++live;
        resting += allowance == 0 ? 1 : 0;
      }
      const auto name = [&] { return HostName(policy_.regions(index).name(), pool.hardware(), number); };
      if (const auto ahead = state.ahead.find(number); ahead != state.ahead.end()) {
        if (auto* named = AddLaggard(index, name, false, ahead->second)) named->set_ahead(true);
        continue;
      }
      // The hosts of a cell that nobody hears are unknown; its matchers are named instead.
      if (state.fullest == nullptr || (!silent && !std::ranges::binary_search(state.behind, number)))
        continue;
      AddLaggard(index, name, silent,
                 silent || state.oldest_live == UINT64_MAX ? state.acknowledged : state.oldest_live);
    }
    if (state.fullest == nullptr) {
      sum.unknown_hosts += pool.count();
      return;
    }
    const wire::CellReport::Pool* busiest = FindPool(Busiest(seats), pool.hardware());
    if (busiest == nullptr) busiest = state.fullest;
    if (state.fullest->has_allowance()) {
      allowed = state.fullest->allowance();
      resting = std::min(live, state.fullest->resting_hosts());
    }
    sum.allowance += allowed;
    sum.live_hosts += live;
    sum.resting_hosts += resting;
    sum.spend += state.fullest->spend();
    sum.price_sum += static_cast<double>(live - resting) * busiest->price();
    sum.backlog_ms_sum += static_cast<double>(live - resting) * busiest->backlog_ms();
  }

  // An idle standby's prices are not those that requests pay.
  static const CellHeard* Busiest(const Seats& seats) {
    const auto answers = [](const CellHeard* seat) {
      if (!IsFresh(seat)) return int64_t{-1};
      return std::accumulate(seat->report->answers().begin(), seat->report->answers().end(), int64_t{0});
    };
    return answers(seats[1]) > answers(seats[0]) ? seats[1] : seats[0];
  }

  const Snapshot& snapshot_;
  const wire::Policy& policy_;
  const FleetView& view_;
  std::vector<RegionSurvey> regions_;
  // Those that are not yet named.
  std::map<std::string, const FleetView::Router*> ahead_;
  std::set<std::string> silent_matchers_;
  uint64_t oldest_gateway_ = UINT64_MAX;
};

}  // namespace

std::vector<RegionSurvey> Survey(const Snapshot& snapshot, const FleetView& view) {
  return Surveyor(snapshot, view).Run();
}

std::map<std::string, double> Arriving(const FleetView& view) {
  std::map<std::string, double> rates;
  for (const auto& heard : view.gateways) {
    const wire::GatewayReport& report = *heard.report;
    if (IsFresh(&heard))
      rates[report.region()] += (1.0 * report.answers() + report.refusals()) * PerSecond(report);
  }
  // Matchers report sooner, so they are the first to tell that traffic has begun.
  const auto serves = [](const CellHeard& heard) {
    return IsFresh(&heard) && std::ranges::any_of(heard.report->answers(), std::identity());
  };
  if (std::ranges::any_of(view.cells, serves) || std::ranges::any_of(view.matchers, serves))
    std::erase_if(rates, [](const auto& rate) { return rate.second == 0; });
  return rates;
}

std::vector<std::string> AbsentHosts(const Snapshot& snapshot, const FleetView& view) {
  const std::vector<Seats> seats = SeatsByCell(snapshot, view);
  std::vector<std::string> names;
  for (int index = 0; index < snapshot.policy().cells_size(); ++index) {
    const wire::Policy::Cell& cell = snapshot.policy().cells(index);
    if (view.listened >= kReportLife && std::ranges::none_of(seats[index], IsFresh<CellHeard>))
      names.push_back(cell.name());
    for (const wire::Policy::Pool& pool : cell.pools()) {
      for (const uint32_t number : Combine(seats[index], pool).silent)
        names.push_back(HostName(cell.region(), pool.hardware(), number));
    }
  }
  return names;
}

}  // namespace tariff
