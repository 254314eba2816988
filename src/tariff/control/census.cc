#include "tariff/control/census.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "tariff/policy/confirmation.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

using Numbers = std::vector<uint32_t>;

// Where an operator's cut has not reached some hosts, the others make up for it, unless the allowances that
// may be in force are over this multiple of the budget. That would leave them too little to take over the
// traffic.
constexpr double kMostMadeUp = 1.05;

// A cell's matchers pass what a pool's live hosts cannot spend to its other pools. That stands unless it is
// over this share of the cell's allowance, and so worth a version to place better.
constexpr double kMostPassedOn = 0.1;
// A pool with silent hosts has its class's allowance while the others could take this much more.
constexpr double kRoomToShare = 1.25;
constexpr uint32_t kSeats = 2;

bool HasEnded(const wire::Plan::Hold& hold, const ReportBook& reports) {
  for (uint32_t seat = 0; seat < kSeats; ++seat) {
    const wire::CellReport* report = reports.Find(hold.cell(), seat);
    if (report != nullptr && Confirms(*report, hold)) return true;
  }
  return false;
}

// One pool, by the matchers that have reported lately.
struct Sighting {
  bool heard = false;
  bool serving = false;
  uint32_t live_hosts = 0;
  // From the matcher that hears the most hosts, or null.
  const wire::CellReport::Pool* fullest = nullptr;
};

Sighting Sight(Time now, const std::string& cell, const wire::Policy::Pool& hosts, const ReportBook& reports,
               uint64_t layout) {
  Sighting sighting;
  for (uint32_t seat = 0; seat < kSeats; ++seat) {
    const wire::CellReport* report = reports.Find(cell, seat, now - ReportBook::kFresh);
    if (report == nullptr) continue;
    const wire::CellReport::Pool* pool = PoolIn(*report, hosts.hardware());
    if (pool == nullptr) continue;
    sighting.heard = true;
    sighting.serving = sighting.serving || report->serving();
    if (report->layout() == layout &&
        (sighting.fullest == nullptr || pool->live_hosts() > sighting.live_hosts)) {
      sighting.fullest = pool;
    }
    sighting.live_hosts = std::max(sighting.live_hosts, std::min(pool->live_hosts(), hosts.count()));
  }
  return sighting;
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
  };

  Cell CountCell(int index) const;
  // Returns the pool's part of its lot.
  Lot CountPool(int cell, const Cell& counts, int index);
  Numbers Drained(int cell, const wire::Policy::Pool& hosts) const;
  int SellerOf(int region, int hardware);
  void AddToSeller(const Sighting& sighting, const Lot& lot);
  int Join(const Lot& part, bool shared);
  void SetBudgets();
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
  SetBudgets();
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
  double granted = 0;
  double reach = 0;
  double passed_on = 0;
  for (int pool = 0; pool < home.pools_size(); ++pool) {
    const wire::Policy::Pool& hosts = home.pools(pool);
    const wire::Plan::Pool& planned = plan_.cells(index).pools(pool);
    Tally& tally = cell.pools.emplace_back();
    tally.sighting = Sight(now_, home.name(), hosts, reports_, snapshot_.catalog().layout());
    tally.drained = Drained(index, hosts);
    tally.lanes = policy_.classes(snapshot_.FindClass(hosts.hardware()).value_or(0)).lanes();
    tally.usable_hosts = std::min<double>(tally.sighting.live_hosts, hosts.count() - tally.drained.size());
    granted += tally.granted = tally.lanes * planned.allowance() * (hosts.count() - planned.excluded_size());
    reach += tally.reach = tally.lanes * policy_.host_budget() * tally.usable_hosts;
    passed_on += std::max(0.0, tally.granted - tally.reach);
    serves = serves || (tally.sighting.serving && tally.sighting.live_hosts > 0);
  }
  cell.dark = cell.lends && !serves;
  cell.overfull = granted > reach * allowances::kRounding || passed_on > kMostPassedOn * granted;
  return cell;
}

Lot Enumerator::CountPool(int cell, const Cell& counts, int index) {
  const wire::Policy::Pool& hosts = policy_.cells(cell).pools(index);
  const Tally& tally = counts.pools[index];
  const int region = snapshot_.RegionOf(cell);
  if (tally.sighting.heard) census_.heard[region] = true;
  const bool works = tally.sighting.serving && !snapshot_.IsCellDrained(cell);
  const bool is_short = IsShort(cell, index);

  Lot lot;
  lot.confirmable = !frozen_[region] && (counts.lends || tally.sighting.live_hosts == hosts.count());
  wire::Plan::Pool& pool = *census_.cells[cell].mutable_pools(index);
  Census::Pool& counted = census_.pools[cell].emplace_back();
  counted.may_rest = is_short && !counts.dark;
  counted.drained = tally.drained;
  Numbers excluded;
  if (is_short && reclaim_ && lot.confirmable) {
    excluded = tally.drained;
  } else if (is_short && tally.sighting.heard) {
    std::ranges::set_intersection(pool.excluded(), tally.drained, std::back_inserter(excluded));
  } else if (is_short) {
    excluded.assign(pool.excluded().begin(), pool.excluded().end());
  }
  pool.mutable_excluded()->Assign(excluded.begin(), excluded.end());

  lot.seller = SellerOf(region, snapshot_.FindClass(hosts.hardware()).value_or(0));
  lot.charged_lanes = tally.lanes * static_cast<double>(hosts.count() - excluded.size());
  lot.live_lanes = works ? tally.lanes * tally.usable_hosts : 0;
  lot.dark = counts.dark && !snapshot_.IsCellDrained(cell);
  lot.most = policy_.host_budget();
  if (lot.charged_lanes == 0) return lot;
  lot.allowance = std::min(tally.granted / lot.charged_lanes, lot.most);
  lot.least = std::min(kLeastAllowance, even_.cells(cell).pools(index).allowance() / 2);
  lot.closable = reclaim_ && lot.confirmable && works;
  if (is_short && works && counts.lends && lot.confirmable && !counts.dark &&
      lot.live_lanes < lot.charged_lanes) {
    // The live hosts spend the silent ones' allowance too, as far as they can.
    lot.most = std::max(tally.reach / lot.charged_lanes, counts.overfull && reclaim_ ? 0 : lot.allowance);
    lot.least = std::min(lot.least, lot.most);
    lot.live_lanes = lot.most > 0 ? lot.charged_lanes : 0;
  }
  if (!lot.confirmable) lot.least = std::max(lot.least, lot.allowance);
  if (!lot.confirmable && is_short) {
    // Resting hosts hold nothing.
    census_.stranded[region] +=
        std::min(tally.granted, (lot.charged_lanes - lot.live_lanes) * pool.allowance());
  }
  AddToSeller(tally.sighting, lot);
  const bool capped = lot.most < policy_.host_budget() && lot.most <= kRoomToShare * lot.allowance;
  counted.lot = Join(lot, lot.confirmable && works && !capped);
  return lot;
}

Numbers Enumerator::Drained(int cell, const wire::Policy::Pool& hosts) const {
  Numbers drained;
  for (uint32_t number = hosts.first(); !policy_.drained().empty() && number - hosts.first() < hosts.count();
       ++number) {
    if (snapshot_.IsDrained(HostName(policy_.cells(cell).region(), hosts.hardware(), number)))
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

void Enumerator::AddToSeller(const Sighting& sighting, const Lot& lot) {
  if (lot.live_lanes == 0) return;
  Seller& seller = census_.supply.sellers[lot.seller];
  seller.live_lanes += lot.live_lanes;
  const double part = lot.live_lanes / seller.live_lanes;
  for (int scorer = 0; scorer < snapshot_.catalog().scorer_count(); ++scorer) {
    float pace = 1 / snapshot_.Speed(seller.hardware, scorer);
    if (sighting.fullest != nullptr && scorer < sighting.fullest->pace_size()) {
      const float measured = sighting.fullest->pace(scorer);
      if (measured > 1e-9F && measured < 1e9F) pace = measured;
    }
    seller.pace[scorer] = std::lerp(seller.pace[scorer], pace, static_cast<float>(part));
    if (sighting.fullest != nullptr && scorer < sighting.fullest->call_ms_size()) {
      const Compute call{sighting.fullest->call_ms(scorer)};
      if (call >= Compute{} && call < Compute{1e4F})
        seller.call[scorer] += (call - seller.call[scorer]) * static_cast<float>(part);
    }
  }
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
  lot.allowance = std::lerp(lot.allowance, part.allowance, part.charged_lanes / lot.charged_lanes);
  lot.most = std::lerp(lot.most, part.most, part.charged_lanes / lot.charged_lanes);
  return index;
}

// Holds that nobody is there to confirm are not the lots' to share.
void Enumerator::SetBudgets() {
  LaneTotals& budgets = census_.supply.budgets = Budgets(policy_);
  if (plan_.holds().empty()) return;
  wire::Plan stuck = plan_;
  stuck.clear_holds();
  for (const wire::Plan::Hold& hold : plan_.holds()) {
    const uint32_t live_hosts = Sight(now_, hold.cell(), hold.hosts(), reports_, 0).live_hosts;
    if (reports_.Lends(hold.cell(), now_ - ReportBook::kFresh) ||
        (!hold.left() && live_hosts == hold.hosts().count())) {
      census_.awaiting = true;
    } else {
      *stuck.add_holds() = hold;
    }
  }
  if (stuck.holds().empty()) return;
  // Hosts that were removed while silent may never confirm.
  const bool removed = std::ranges::any_of(stuck.holds(), &wire::Plan::Hold::left);
  const LaneTotals granted = Granted(policy_, stuck);
  const LaneTotals ceilings = Ceilings(policy_, stuck);
  for (int region = 0; region < policy_.regions_size(); ++region) {
    const bool far_over = !removed && (ceilings.regions[region] > kMostMadeUp * budgets.regions[region] ||
                                       ceilings.fleet > kMostMadeUp * budgets.fleet);
    if (far_over) frozen_[region] = true;
    const double held = std::max(0.0, ceilings.regions[region] - granted.regions[region]);
    budgets.regions[region] -= held;
    census_.stranded[region] += held;
  }
  budgets.fleet -= std::max(0.0, ceilings.fleet - granted.fleet);
}

}  // namespace

int ReleaseHolds(const wire::Policy& policy, const ReportBook& reports, wire::Plan& plan) {
  auto& holds = *plan.mutable_holds();
  const int before = holds.size();
  holds.erase(std::remove_if(holds.begin(), holds.end(),
                             [&](const wire::Plan::Hold& hold) {
                               return std::ranges::count(policy.retired(), hold.cell()) > 0 ||
                                      HasEnded(hold, reports);
                             }),
              holds.end());
  return before - holds.size();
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

std::vector<double> Census::Capacities(const std::vector<double>& allowances) const {
  std::vector<double> capacities(heard.size());
  for (size_t lot = 0; lot < supply.lots.size(); ++lot) {
    capacities[supply.sellers[supply.lots[lot].seller].region] +=
        supply.lots[lot].live_lanes * allowances[lot];
  }
  return capacities;
}

Census TakeCensus(Time now, const Snapshot& snapshot, const wire::Plan& plan, const ReportBook& reports,
                  bool reclaim) {
  return Enumerator(now, snapshot, plan, reports, reclaim).Take();
}

}  // namespace tariff
