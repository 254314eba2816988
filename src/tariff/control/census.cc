#include "tariff/control/census.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "tariff/policy/confirmation.h"

namespace tariff {
namespace {

using Numbers = std::vector<uint32_t>;

// Where an operator's cut has not reached some hosts, the others make up for it, unless the allowances that
// may be in force are over this multiple of the budget. That would leave them too little to take over the
// traffic.
constexpr double kMostMadeUp = 1.05;

bool HasEnded(const wire::Plan::Hold& hold, const ReportBook& reports) {
  uint32_t matchers = 0;
  for (uint32_t seat = 0; seat < hold.matchers(); ++seat) {
    const wire::CellReport* report = reports.Find(hold.cell(), seat);
    const Confirmation confirmation = report != nullptr ? ConfirmationOf(hold, *report) : Confirmation::kNone;
    if (confirmation == Confirmation::kByHosts) return true;
    matchers += confirmation == Confirmation::kByMatcher ? 1 : 0;
  }
  return matchers == hold.matchers() && reports.Paired(hold.cell(), matchers);
}

// One pool, by the matchers that have reported lately.
struct Sighting {
  uint32_t matchers = 0;
  bool serving = false;
  uint32_t live_hosts = 0;
  // To every one of those matchers, in rising order.
  Numbers silent;
  // To any of them, in rising order.
  Numbers slow;
  // From the matcher that hears the most hosts, or null.
  const wire::CellReport::Pool* fullest = nullptr;
};

Sighting Sight(Time now, const std::string& cell, uint32_t matchers, const wire::Policy::Pool& hosts,
               const ReportBook& reports, uint64_t layout) {
  Sighting sighting;
  for (uint32_t seat = 0; seat < matchers; ++seat) {
    const wire::CellReport* report = reports.Find(cell, seat, now - ReportBook::kFresh);
    if (report == nullptr) continue;
    const wire::CellReport::Pool* pool = PoolIn(*report, hosts.hardware());
    if (pool == nullptr) continue;
    Numbers silent;
    for (const uint32_t number : pool->silent()) {
      if (number >= hosts.first() && number - hosts.first() < hosts.count() &&
          (sighting.matchers == 0 || std::ranges::binary_search(sighting.silent, number))) {
        silent.push_back(number);
      }
    }
    std::ranges::sort(silent);
    silent.erase(std::ranges::unique(silent).begin(), silent.end());
    sighting.silent = std::move(silent);
    sighting.slow.insert(sighting.slow.end(), pool->slow().begin(), pool->slow().end());
    ++sighting.matchers;
    sighting.serving = sighting.serving || report->serving();
    if (report->layout() == layout &&
        (sighting.fullest == nullptr || pool->live_hosts() > sighting.live_hosts)) {
      sighting.fullest = pool;
    }
    sighting.live_hosts = std::max(sighting.live_hosts, std::min(pool->live_hosts(), hosts.count()));
  }
  std::ranges::sort(sighting.slow);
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
  // Returns the pool's part of its lot.
  Lot CountPool(int cell, int index);
  bool IsDark(const wire::Policy::Cell& cell) const;
  Numbers Gone(int cell, const wire::Policy::Pool& hosts, const Numbers& silent) const;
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
    for (int pool = 0; pool < policy_.cells(cell).pools_size(); ++pool) {
      const Lot part = CountPool(cell, pool);
      if (part.live_lanes == 0 || (mainstay && part.allowance <= most)) continue;
      mainstay = census_.pools[cell].back().lot;
      most = part.allowance;
    }
    // Gateways count on every cell, so its best-funded working pool stays open.
    if (mainstay) census_.supply.lots[*mainstay].closable = false;
  }
  return std::move(census_);
}

Lot Enumerator::CountPool(int cell, int index) {
  const wire::Policy::Cell& home = policy_.cells(cell);
  const wire::Policy::Pool& hosts = home.pools(index);
  const Sighting sighting =
      Sight(now_, home.name(), home.matchers_size(), hosts, reports_, snapshot_.catalog().layout());
  const bool all_matchers = std::cmp_equal(sighting.matchers, home.matchers_size()) &&
                            reports_.CanConfirm(home.name(), sighting.matchers, now_ - ReportBook::kFresh);
  const int region = snapshot_.RegionOf(cell);
  if (sighting.matchers > 0) census_.heard[region] = true;

  wire::Plan::Pool& pool = *census_.cells[cell].mutable_pools(index);
  const bool dark = all_matchers && (!sighting.serving || IsDark(home));
  const int hardware = snapshot_.FindClass(hosts.hardware()).value_or(0);
  Census::Pool& counted = census_.pools[cell].emplace_back();
  counted.may_rest = IsShort(cell, index) && !dark;
  counted.gone = Gone(cell, hosts, dark ? Numbers() : sighting.silent);
  counted.slow = sighting.slow;
  Numbers excluded;
  if (IsShort(cell, index) && reclaim_ && all_matchers && !frozen_[region]) {
    excluded = counted.gone;
  } else if (IsShort(cell, index) && sighting.matchers > 0) {
    std::ranges::set_intersection(pool.excluded(), counted.gone, std::back_inserter(excluded));
  } else if (IsShort(cell, index)) {
    excluded.assign(pool.excluded().begin(), pool.excluded().end());
  }
  Numbers resting;
  std::ranges::set_difference(pool.excluded(), excluded, std::back_inserter(resting));
  pool.mutable_excluded()->Assign(excluded.begin(), excluded.end());

  const double lanes = policy_.classes(hardware).lanes();
  const bool works = sighting.serving && !snapshot_.IsCellDrained(cell);
  Lot lot;
  lot.seller = SellerOf(region, hardware);
  lot.live_lanes =
      works ? lanes * std::min<double>(sighting.live_hosts, hosts.count() - counted.gone.size()) : 0;
  lot.charged_lanes = lanes * static_cast<double>(hosts.count() - excluded.size());
  lot.dark = dark && !snapshot_.IsCellDrained(cell);
  const double crew_lanes = lot.charged_lanes - lanes * static_cast<double>(resting.size());
  lot.allowance = resting.empty() ? pool.allowance() : pool.allowance() * crew_lanes / lot.charged_lanes;
  lot.most = policy_.host_budget();
  lot.confirmable = !frozen_[region] && (all_matchers || sighting.live_hosts == hosts.count());
  lot.least = std::min(kLeastAllowance, even_.cells(cell).pools(index).allowance() / 2);
  lot.closable = reclaim_ && lot.confirmable && works;
  if (!lot.confirmable) lot.least = std::max(lot.least, lot.allowance);
  if (!lot.confirmable && IsShort(cell, index)) {
    // Resting hosts hold nothing.
    census_.stranded[region] += std::min(crew_lanes, lot.charged_lanes - lot.live_lanes) * pool.allowance();
  }
  AddToSeller(sighting, lot);
  if (lot.charged_lanes > 0) counted.lot = Join(lot, lot.confirmable && works);
  return lot;
}

bool Enumerator::IsDark(const wire::Policy::Cell& cell) const {
  for (int seat = 0; seat < cell.matchers_size(); ++seat) {
    const wire::CellReport* report = reports_.Find(cell.name(), seat);
    if (report != nullptr && std::ranges::any_of(report->pools(), &wire::CellReport::Pool::live_hosts))
      return false;
  }
  return true;
}

// The hosts that are silent or drained.
Numbers Enumerator::Gone(int cell, const wire::Policy::Pool& hosts, const Numbers& silent) const {
  if (policy_.drained().empty()) return silent;
  Numbers gone;
  for (uint32_t number = hosts.first(); number - hosts.first() < hosts.count(); ++number) {
    if (std::ranges::binary_search(silent, number) ||
        snapshot_.IsDrained(HostName(policy_.cells(cell).region(), hosts.hardware(), number))) {
      gone.push_back(number);
    }
  }
  return gone;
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
  return index;
}

// Holds that nobody is there to confirm are not the lots' to share.
void Enumerator::SetBudgets() {
  LaneTotals& budgets = census_.supply.budgets = Budgets(policy_);
  if (plan_.holds().empty()) return;
  wire::Plan stuck = plan_;
  stuck.clear_holds();
  for (const wire::Plan::Hold& hold : plan_.holds()) {
    const uint32_t live_hosts =
        Sight(now_, hold.cell(), hold.matchers(), hold.hosts(), reports_, 0).live_hosts;
    if (reports_.CanConfirm(hold.cell(), hold.matchers(), now_ - ReportBook::kFresh) ||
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
