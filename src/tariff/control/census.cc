#include "tariff/control/census.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "tariff/control/sellers.h"
#include "tariff/control/sighting.h"
#include "tariff/policy/confirmation.h"
#include "tariff/policy/former_budgets.h"
#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"

namespace tariff {
namespace {

using Numbers = std::vector<uint32_t>;

// Where an operator's cut has not reached some hosts, the others' allowances make up for it, unless those
// that may be in force are over this multiple of the budget. That would leave them too little to take over
// the traffic, so depth is withheld instead.
constexpr double kMostMadeUp = 1.05;

// A cell's matchers pass what a pool's live hosts cannot spend to its other pools. That stands unless it is
// over this share of the cell's allowance, and so worth a version to place better.
constexpr double kMostPassedOn = 0.1;
// A pool with silent hosts has its class's allowance while the others could take this much more.
constexpr double kRoomToShare = 1.25;

bool HasEnded(const wire::Plan::Hold& hold, const wire::Plan& plan, const ReportBook& reports) {
  // A silent matcher may be feeding hosts that a backup does not list.
  if (const wire::CellReport* owner = reports.Find(hold.cell(), 0);
      IsOfTheRestore(hold, plan) &&
      (owner == nullptr || std::max(owner->agreed_version(), owner->settled_version()) < hold.until()))
    return false;
  for (uint32_t seat = 0; seat < kSeats; ++seat) {
    const wire::CellReport* report = reports.Find(hold.cell(), seat);
    if (report != nullptr && Confirms(*report, hold)) return true;
  }
  return false;
}

// The pool that has any of its hosts now, or null.
const wire::Policy::Pool* PoolOf(const Snapshot& snapshot, const wire::Plan::Hold& hold) {
  const std::optional<int> cell = snapshot.FindCell(hold.cell());
  return cell ? allowances::PoolWithAnyOf(snapshot.policy().cells(*cell), hold) : nullptr;
}

// The hold, less the hosts that a matcher knows to have a later version. A loan could be among the others
// only while that matcher is bound.
wire::Plan::Hold Unreached(Time now, wire::Plan::Hold hold, const ReportBook& reports) {
  for (uint32_t seat = 0; seat < kSeats && !hold.left(); ++seat) {
    const wire::CellReport* report = reports.Find(hold.cell(), seat, now - ReportBook::kFresh);
    if (report == nullptr || report->version() < hold.until() || report->bound()) continue;
    const wire::CellReport::Pool* pool = PoolIn(*report, hold.hosts().hardware());
    if (pool == nullptr || pool->oldest_version() < hold.until() ||
        pool->live_hosts() + pool->silent_size() < hold.hosts().count())
      continue;
    std::set<uint32_t> excluded(hold.granted().excluded().begin(), hold.granted().excluded().end());
    const std::set<uint32_t> silent(pool->silent().begin(), pool->silent().end());
    for (uint32_t number = hold.hosts().first(); number < allowances::End(hold.hosts()); ++number) {
      if (!silent.contains(number)) excluded.insert(number);
    }
    hold.mutable_granted()->mutable_excluded()->Assign(excluded.begin(), excluded.end());
  }
  return hold;
}

class Enumerator {
 public:
  Enumerator(Time now, const Snapshot& snapshot, const wire::Plan& plan, const ReportBook& reports,
             bool reclaim)
      : now_(now),
        snapshot_(snapshot),
        policy_(snapshot.policy()),
        plan_(plan),
        reports_(reports),
        reclaim_(reclaim),
        even_(FirstState(policy_).plan()) {}

  Census Take() &&;

 private:
  // A pool's hosts, and its lanes: those that the plan grants, and the most that its live hosts could spend.
  struct Tally {
    Sighting sighting;
    Numbers drained;
    double lanes = 0;
    double usable_hosts = 0;
    double granted = 0;
    double reach = 0;
  };
  struct Cell {
    std::vector<Tally> pools;
    bool lends = false;
    // It has no host that serves.
    bool dark = false;
    // Its live hosts cannot spend its allowance, or only in the wrong pools.
    bool overfull = false;
    // The sums of its pools'.
    double granted = 0;
    double reach = 0;
  };

  Cell CountCell(int index) const;
  // Returns the pool's part of its lot.
  Lot CountPool(int cell, const Cell& counts, int index);
  Numbers Drained(int cell, const wire::Policy::Pool& hosts) const;
  int SellerOf(int region, int hardware);
  int Join(const Lot& part, bool shared);
  // Notes which of the pool's hosts cannot work, and excludes those that are drained.
  void CountOut(int cell, const Cell& counts, int index, bool confirmable);
  // The plan with only the holds that nobody is there to confirm.
  wire::Plan FindStuck();
  void SetBudgets(const wire::Plan& stuck);
  void SetExcess(wire::Plan stuck);
  bool IsShort(int cell, int pool) const {
    return even_.cells(cell).pools(pool).allowance() < policy_.host_budget() || fleet_short_;
  }

  Time now_;
  const Snapshot& snapshot_;
  const wire::Policy& policy_;
  const wire::Plan& plan_;
  const ReportBook& reports_;
  bool reclaim_;
  wire::Plan even_;
  bool fleet_short_ = snapshot_.budget_shares().fleet < policy_.host_budget();
  // By region: what is taken from its hosts now could not be given back.
  std::vector<bool> frozen_ = std::vector<bool>(policy_.regions_size());
  // By cell and class: the pools whose hosts a stuck hold covers, so that lowering them frees nothing.
  std::set<std::pair<std::string, std::string>> covered_;
  Census census_;
  std::map<std::pair<int, int>, int> sellers_;
  std::map<int, int> shared_lots_;  // by seller
};

Census Enumerator::Take() && {
  census_.heard.resize(policy_.regions_size());
  census_.stranded.resize(policy_.regions_size());
  census_.supply.reserves.resize(policy_.regions_size());
  census_.cells.assign(plan_.cells().begin(), plan_.cells().end());
  census_.pools.resize(policy_.cells_size());
  census_.supply.budgets = Budgets(policy_);
  census_.excess.regions.resize(policy_.regions_size());
  census_.in_reach.resize(policy_.regions_size());
  census_.spend_in_reach.resize(policy_.regions_size());
  if (const wire::Plan stuck = FindStuck(); !stuck.holds().empty()) {
    SetBudgets(stuck);
    SetExcess(stuck);
    if (std::ranges::count(frozen_, true) > 0) census_.frozen_by = stuck;
  }
  for (int cell = 0; cell < policy_.cells_size(); ++cell) {
    std::optional<int> mainstay;
    double most = 0;
    const Cell counts = CountCell(cell);
    for (int pool = 0; pool < policy_.cells(cell).pools_size(); ++pool) {
      const Lot part = CountPool(cell, counts, pool);
      if (part.live_lanes == 0 || (mainstay && part.allowance <= most)) continue;
      mainstay = census_.pools[cell].back().lot;
      most = part.allowance;
    }
    // Gateways count on every cell, so its best-funded working pool stays open.
    if (mainstay) census_.supply.lots[*mainstay].closable = false;
  }
  return std::move(census_);
}

Enumerator::Cell Enumerator::CountCell(int index) const {
  const wire::Policy::Cell& home = policy_.cells(index);
  Cell cell{.lends = reports_.Lends(home.name(), now_ - ReportBook::kFresh)};
  bool serves = false;
  double passed_on = 0;
  for (int pool = 0; pool < home.pools_size(); ++pool) {
    const wire::Policy::Pool& hosts = home.pools(pool);
    const wire::Plan::Pool& planned = plan_.cells(index).pools(pool);
    Tally& tally = cell.pools.emplace_back();
    tally.sighting = Sight(now_, home.name(), hosts, reports_, snapshot_.catalog().layout());
    tally.drained = Drained(index, hosts);
    tally.lanes = policy_.classes(snapshot_.FindClass(hosts.hardware()).value_or(0)).lanes();
    tally.usable_hosts = tally.sighting.Usable(hosts, tally.drained, IsShort(index, pool));
    cell.granted += tally.granted =
        tally.lanes * planned.allowance() * (hosts.count() - planned.excluded_size());
    cell.reach += tally.reach = tally.lanes * policy_.host_budget() * tally.usable_hosts;
    passed_on += std::max(0.0, tally.granted - tally.reach);
    serves = serves || (tally.sighting.serving && tally.sighting.live_hosts > 0);
  }
  cell.dark = cell.lends && !serves;
  cell.overfull =
      cell.granted > cell.reach * allowances::kRounding || passed_on > kMostPassedOn * cell.granted;
  return cell;
}

void Enumerator::CountOut(int cell, const Cell& counts, int index, bool confirmable) {
  const Tally& tally = counts.pools[index];
  wire::Plan::Pool& pool = *census_.cells[cell].mutable_pools(index);
  Census::Pool& counted = census_.pools[cell].back();
  counted.silent = tally.sighting.silent;
  // A fleet without traffic may still be starting.
  counted.gone = reclaim_ ? tally.sighting.Gone() : tally.sighting.vacant;
  if (!tally.sighting.heard) return;
  Numbers excluded;
  std::ranges::set_intersection(pool.excluded(), tally.drained, std::back_inserter(excluded));
  const double theirs =
      tally.lanes * pool.allowance() * static_cast<double>(tally.drained.size() - excluded.size());
  const bool borrowed = counts.lends && counts.reach > counts.granted - theirs;
  if (!borrowed) counted.idle = tally.drained;
  // What is borrowed from a whole pool moves in the smallest steps if its allowance falls instead.
  const bool whole = tally.drained.size() == policy_.cells(cell).pools(index).count();
  if (reclaim_ && confirmable && !(borrowed && whole)) excluded = tally.drained;
  if (!IsShort(cell, index)) excluded.clear();
  pool.mutable_excluded()->Assign(excluded.begin(), excluded.end());
}

Lot Enumerator::CountPool(int cell, const Cell& counts, int index) {
  const wire::Policy::Pool& hosts = policy_.cells(cell).pools(index);
  const Tally& tally = counts.pools[index];
  const int region = snapshot_.RegionOf(cell);
  if (tally.sighting.heard) census_.heard[region] = true;
  const bool works = tally.sighting.serving && !snapshot_.IsCellDrained(cell);
  const bool is_short = IsShort(cell, index);

  Lot lot;
  lot.unheard = !tally.sighting.heard;
  lot.confirmable = !frozen_[region] && !covered_.contains({policy_.cells(cell).name(), hosts.hardware()}) &&
                    (counts.lends || tally.sighting.live_hosts == hosts.count());
  const wire::Plan::Pool& pool = census_.cells[cell].pools(index);
  Census::Pool& counted = census_.pools[cell].emplace_back();
  counted.may_rest = is_short && !counts.dark;
  CountOut(cell, counts, index, lot.confirmable);

  lot.seller = SellerOf(region, snapshot_.FindClass(hosts.hardware()).value_or(0));
  lot.charged_lanes = tally.lanes * static_cast<double>(hosts.count() - pool.excluded_size());
  lot.live_lanes = works ? tally.lanes * tally.usable_hosts : 0;
  lot.dark = counts.dark && counts.granted > 0 && !snapshot_.IsCellDrained(cell);
  lot.lent = works && counts.lends && tally.reach == 0 && tally.granted > 0 && counts.reach >= counts.granted;
  lot.most = policy_.host_budget();
  if (lot.charged_lanes == 0) return lot;
  lot.allowance = std::min(tally.granted / lot.charged_lanes, lot.most);
  if (const wire::CellReport::Pool* seen = tally.sighting.fullest; seen != nullptr && seen->allowance() > 0)
    lot.shared_lanes = std::min<double>(seen->allowance(), lot.live_lanes);
  lot.least = std::min(kLeastAllowance, even_.cells(cell).pools(index).allowance() / 2);
  lot.closable = reclaim_ && lot.confirmable && works;
  if (is_short && works && counts.lends && lot.confirmable && !counts.dark &&
      lot.live_lanes < lot.charged_lanes) {
    // The live hosts spend the silent ones' allowance too, as far as they can.
    lot.most = std::max(tally.reach / lot.charged_lanes, counts.overfull && reclaim_ ? 0 : lot.allowance);
    lot.least = std::min(lot.least, lot.most);
    lot.live_lanes = lot.most > 0 ? lot.charged_lanes : 0;
  }
  // Nothing is taken from working hosts for a cell that has never worked, or that could not give it back.
  if (lot.live_lanes == 0 && (counts.granted == 0 || !lot.confirmable)) lot.least = 0;
  // Without crews, hosts that are let in get what the others have.
  if (!lot.confirmable) lot.least = std::max(lot.least, is_short ? lot.allowance : pool.allowance());
  if (lot.unheard) lot.most = lot.least;
  if (!lot.confirmable && is_short) {
    // Resting hosts hold nothing.
    census_.stranded[region] +=
        std::min(tally.granted, (lot.charged_lanes - lot.live_lanes) * pool.allowance());
  }
  // Drained hosts that are still handing their shares over already idle all that can be spared.
  if (lot.lent && !tally.drained.empty() && tally.sighting.fullest != nullptr &&
      tally.sighting.fullest->oldest_version() < snapshot_.state().change().version()) {
    lot.least = lot.allowance;
    lot.closable = lot.confirmable = false;
  }
  AddLanes(snapshot_, tally.sighting.fullest, lot.live_lanes, census_.supply.sellers[lot.seller]);
  const bool capped = lot.most < policy_.host_budget() && lot.most <= kRoomToShare * lot.allowance;
  counted.lot = Join(lot, lot.confirmable && works && !capped);
  ++census_.supply.lots[*counted.lot].feeders;
  return lot;
}

Numbers Enumerator::Drained(int cell, const wire::Policy::Pool& hosts) const {
  Numbers drained;
  const bool all = snapshot_.IsCellDrained(cell);
  for (uint32_t number = hosts.first(); !policy_.drained().empty() && number - hosts.first() < hosts.count();
       ++number) {
    if (all || snapshot_.IsDrained(HostName(policy_.cells(cell).region(), hosts.hardware(), number)))
      drained.push_back(number);
  }
  return drained;
}

int Enumerator::SellerOf(int region, int hardware) {
  std::vector<Seller>& sellers = census_.supply.sellers;
  const auto [known, added] = sellers_.try_emplace({region, hardware}, sellers.size());
  if (added) {
    const Price floor = snapshot_.Floor(policy_.regions(region).name(), policy_.classes(hardware).name());
    sellers.push_back({region, hardware, 0, floor.amount});
  }
  return known->second;
}

// A seller's working pools share a lot, and so an allowance. Any other pool is a lot of its own.
int Enumerator::Join(const Lot& part, bool shared) {
  std::vector<Lot>& lots = census_.supply.lots;
  const int next = static_cast<int>(lots.size());
  const int index = shared ? shared_lots_.try_emplace(part.seller, next).first->second : next;
  if (index == next) {
    lots.push_back(part);
    return index;
  }
  Lot& lot = lots[index];
  lot.live_lanes += part.live_lanes;
  lot.charged_lanes += part.charged_lanes;
  lot.shared_lanes += part.shared_lanes;
  lot.allowance = std::lerp(lot.allowance, part.allowance, part.charged_lanes / lot.charged_lanes);
  lot.most = std::lerp(lot.most, part.most, part.charged_lanes / lot.charged_lanes);
  return index;
}

wire::Plan Enumerator::FindStuck() {
  wire::Plan stuck;
  for (const wire::Plan::Hold& hold : plan_.holds()) {
    if (!IsStuck(now_, snapshot_, reports_, hold)) {
      census_.awaiting = true;
      continue;
    }
    *stuck.add_holds() = hold;
    if (const wire::Policy::Pool* hosts = PoolOf(snapshot_, hold))
      covered_.emplace(hold.cell(), hosts->hardware());
  }
  if (stuck.holds().empty()) return stuck;
  *stuck.mutable_cells() = plan_.cells();
  stuck.set_restored_version(plan_.restored_version());
  *stuck.mutable_restore() = plan_.restore();
  *stuck.mutable_former_budgets() = plan_.former_budgets();
  return stuck;
}

// Stuck holds are not the lots' to share.
void Enumerator::SetBudgets(const wire::Plan& stuck) {
  LaneTotals& budgets = census_.supply.budgets;
  const LaneTotals granted = Granted(policy_, stuck);
  const LaneTotals ceilings = Ceilings(policy_, stuck);
  const LaneTotals committed = Committed(policy_, stuck);
  const std::vector<double> unseen = ReservedBeyondSpent(policy_, stuck);
  for (int region = 0; region < policy_.regions_size(); ++region) {
    // Where no budget is divided, allowances never have to move, so none is lowered to make that possible.
    const double most =
        IsDivided(policy_, snapshot_.budget_shares(), region) ? kMostMadeUp : allowances::kRounding;
    frozen_[region] =
        committed.regions[region] > most * budgets.regions[region] || committed.fleet > most * budgets.fleet;
    budgets.regions[region] -= std::max(0.0, committed.regions[region] - granted.regions[region]);
    census_.stranded[region] +=
        std::max(0.0, ceilings.regions[region] - granted.regions[region]) + unseen[region];
  }
  budgets.fleet -= std::max(0.0, committed.fleet - granted.fleet);
}

void Enumerator::SetExcess(wire::Plan stuck) {
  for (const allowances::Place& place : allowances::Places(policy_)) {
    const std::string& cell = place.home->name();
    if (!reports_.Hears(*place.home, now_ - ReportBook::kFresh)) continue;
    const Sighting sighting = Sight(now_, cell, *place.hosts, reports_, snapshot_.catalog().layout());
    if (sighting.fullest != nullptr && std::isfinite(sighting.fullest->spend()))
      census_.spend_in_reach[place.region] += sighting.fullest->spend();
    if (!covered_.contains({cell, place.hosts->hardware()})) {
      census_.in_reach[place.region] += place.GrantedLanes(plan_);
      continue;
    }
    if (sighting.live_hosts == 0) continue;
    for (const uint32_t number : place.Included(place.In(plan_))) {
      if (!std::ranges::binary_search(sighting.silent, number))
        census_.in_reach[place.region] += place.lanes * place.In(plan_).allowance();
    }
  }
  for (wire::Plan::Hold& hold : *stuck.mutable_holds()) hold = Unreached(now_, hold, reports_);
  LaneTotals& excess = census_.excess;
  const LaneTotals ceilings = Ceilings(policy_, stuck);
  const LaneTotals budgets = BudgetsWithLeavers(policy_, stuck);
  // Neither is made up for by lower allowances.
  const bool missed = LastMissedCut(stuck) > 0;
  const bool restored = IsRestoreOpen(stuck);
  const LaneTotals& shares = snapshot_.budget_shares();
  for (int region = 0; region < policy_.regions_size(); ++region) {
    if (frozen_[region] || missed || (restored && MayBindRegion(policy_, shares, region)))
      excess.regions[region] = ceilings.regions[region] - budgets.regions[region];
  }
  if (std::ranges::count(frozen_, false) == 0 || missed || (restored && MayBindFleet(policy_, shares)))
    excess.fleet = ceilings.fleet - budgets.fleet;
}

}  // namespace

int ReleaseHolds(const wire::Policy& policy, const ReportBook& reports, wire::Plan& plan) {
  auto& holds = *plan.mutable_holds();
  const int before = holds.size();
  holds.erase(std::remove_if(holds.begin(), holds.end(),
                             [&](const wire::Plan::Hold& hold) {
                               return std::ranges::count(policy.retired(), hold.cell()) > 0 ||
                                      HasEnded(hold, plan, reports);
                             }),
              holds.end());
  return before - holds.size();
}

bool IsStuck(Time now, const Snapshot& snapshot, const ReportBook& reports, const wire::Plan::Hold& hold) {
  // A version that is agreed and not settled is not firm, and may never be.
  if (reports.Lends(hold.cell(), now - ReportBook::kFresh) &&
      reports.Find(hold.cell(), 0)->agreed_version() < hold.until())
    return false;
  const wire::Policy::Pool* hosts = PoolOf(snapshot, hold);
  return hold.left() || IsOfTheRestore(hold, snapshot.plan()) || hosts == nullptr ||
         Sight(now, hold.cell(), *hosts, reports, 0).live_hosts < hosts->count();
}

std::vector<wire::Plan::Cell> Census::Wanted(const std::vector<double>& allowances) const {
  std::vector<wire::Plan::Cell> wanted = cells;
  for (size_t cell = 0; cell < wanted.size(); ++cell) {
    for (int pool = 0; pool < wanted[cell].pools_size(); ++pool) {
      if (const std::optional<int> lot = pools[cell][pool].lot) {
        wanted[cell].mutable_pools(pool)->set_allowance(allowances[*lot]);
      }
    }
  }
  return wanted;
}

Census TakeCensus(Time now, const Snapshot& snapshot, const wire::Plan& plan, const ReportBook& reports,
                  bool reclaim) {
  return Enumerator(now, snapshot, plan, reports, reclaim).Take();
}

}  // namespace tariff
