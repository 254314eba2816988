#include "tariff/policy/restore.h"

#include <limits>
#include <map>
#include <numeric>
#include <set>

#include "tariff/policy/former_budgets.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

using Account = wire::Plan::Restore::Account;

const Account* AccountOf(const wire::Plan& plan, const std::string& region) {
  const auto found = std::ranges::find(plan.restore().accounts(), region, &Account::region);
  return found == plan.restore().accounts().end() ? nullptr : &*found;
}

double Spent(const Account& account) {
  return std::max(0.0, (account.has_seen() ? account.seen() : account.most()) - account.returned());
}

double Possible(const Account& account) {
  return std::max(Spent(account), account.most() - account.returned());
}

double Reserved(double possible, const Account& account, double budget) {
  return std::max(0.0, std::min(possible, budget - account.usable()));
}

double Sum(const std::vector<double>& lanes) { return std::accumulate(lanes.begin(), lanes.end(), 0.0); }

}  // namespace

bool IsRestoreOpen(const wire::Plan& plan) {
  return std::ranges::any_of(plan.holds(), [&](const auto& hold) { return IsOfTheRestore(hold, plan); });
}

std::set<std::string> AwaitedByTheRestore(const wire::State& state) {
  std::set<std::string> cells(state.unaware_cells().begin(), state.unaware_cells().end());
  for (const wire::Plan::Hold& hold : state.plan().holds()) {
    if (IsOfTheRestore(hold, state.plan())) cells.insert(hold.cell());
  }
  return cells;
}

bool IsGuessed(const wire::Plan& plan) {
  return IsRestoreOpen(plan) && std::ranges::any_of(plan.restore().accounts(), [](const Account& account) {
           return account.usable() > account.returned() * allowances::kRounding;
         });
}

bool MayBindRegion(const wire::Policy& policy, const LaneTotals& shares, int region) {
  return shares.regions[region] * allowances::kRounding < policy.host_budget() ||
         policy.regions(region).has_budget_lanes();
}

bool MayBindFleet(const wire::Policy& policy, const LaneTotals& shares) {
  return shares.fleet * allowances::kRounding < policy.host_budget() || policy.has_fleet_budget_lanes();
}

void LimitReturns(const wire::State& known, wire::State& state) {
  const wire::Plan& plan = known.plan();
  const uint64_t last_cut = plan.former_budgets().empty() ? 0 : plan.former_budgets().rbegin()->until();
  // 0 stands for no limit.
  constexpr double kNothing = std::numeric_limits<double>::min();
  std::map<std::string_view, double> limits;
  for (const wire::Plan::Hold& hold : plan.holds()) {
    const Account* earlier = IsOfTheRestore(hold, plan) ? AccountOf(plan, hold.cell()) : nullptr;
    double& limit = limits[hold.cell()];
    if (hold.until() <= last_cut) {
      limit = kNothing;
    } else if (earlier != nullptr && earlier->most() > 0) {
      limit = std::max(kNothing, earlier->most() - earlier->usable());
    }
  }
  for (const allowances::Place& place : allowances::Places(known.policy())) {
    if (const auto limit = limits.find(place.home->name()); limit != limits.end() && limit->second > 0)
      limit->second += place.GrantedLanes(plan);
  }
  std::set<std::string_view> cells;
  for (const wire::Policy::Cell& cell : state.policy().cells()) cells.insert(cell.name());
  for (Account& account : *state.mutable_plan()->mutable_restore()->mutable_accounts()) {
    if (cells.contains(account.region())) account.set_most(limits[account.region()]);
  }
}

double MostReturned(const Account& of_cell) {
  return of_cell.most() > 0 ? of_cell.most() : std::numeric_limits<double>::infinity();
}

Unreturned UnreturnedLanes(const wire::Policy& policy, const wire::Plan& plan) {
  return UnreturnedLanes(policy, plan, Budgets(policy));
}

Unreturned UnreturnedLanes(const wire::Policy& policy, const wire::Plan& plan, const LaneTotals& budgets) {
  const LaneTotals none{std::vector<double>(policy.regions_size())};
  Unreturned lanes{none, none, none};
  // By region: all the lanes of the hosts that have not confirmed. Any that the backup lacks bring their part
  // of a share.
  std::map<std::string_view, double> open;
  double all_open = 0;
  for (const wire::Plan::Hold& hold : plan.holds()) {
    if (!IsOfTheRestore(hold, plan)) continue;
    const double listed = static_cast<double>(hold.hosts().count()) * hold.lanes();
    open[hold.region()] += listed;
    all_open += listed;
  }
  if (open.empty()) return lanes;
  const LaneTotals shares = BudgetShares(policy);
  const Account* fleet = AccountOf(plan, "");
  for (int region = 0; region < policy.regions_size(); ++region) {
    const Account* account = AccountOf(plan, policy.regions(region).name());
    if (account == nullptr || !open.contains(account->region())) continue;
    const Account& bound = fleet != nullptr ? *fleet : *account;
    lanes.spent.regions[region] = std::min(Spent(*account), Spent(bound));
    double& possible = lanes.possible.regions[region] = std::min(Possible(*account), Possible(bound));
    if (!MayBindRegion(policy, shares, region)) possible = std::min(possible, open[account->region()]);
    lanes.reserved.regions[region] = Reserved(possible, *account, budgets.regions[region]);
  }
  if (fleet != nullptr) {
    lanes.spent.fleet = Spent(*fleet);
    lanes.possible.fleet = Possible(*fleet);
    lanes.reserved.fleet = Reserved(Possible(*fleet), *fleet, budgets.fleet);
  } else {
    // Neither a cut of a region's budget nor its removal has reached these cells.
    double& possible = lanes.possible.fleet;
    for (const auto& [region, listed] : open) {
      const Account* account = AccountOf(plan, std::string(region));
      if (account == nullptr) continue;
      lanes.spent.fleet += Spent(*account);
      possible += std::max(0.0, account->most() - account->returned());
    }
    // Nor has a cut of the fleet's. Depth makes up for that, where the budget binds.
    const LaneTotals looser = MayBindFleet(policy, shares) ? LoosestSinceTheRestore(policy, plan)
                                                           : BudgetsWithLeavers(policy, plan);
    lanes.reserved.fleet = std::clamp(possible - (looser.fleet - budgets.fleet), 0.0, possible);
  }
  if (!MayBindFleet(policy, shares)) lanes.reserved.fleet = std::min(lanes.reserved.fleet, all_open);
  return lanes;
}

std::vector<double> ReservedBeyondSpent(const wire::Policy& policy, const wire::Plan& plan) {
  const Unreturned lanes = UnreturnedLanes(policy, plan);
  std::vector<double> beyond(policy.regions_size());
  for (int region = 0; region < policy.regions_size(); ++region)
    beyond[region] = std::max(0.0, lanes.reserved.regions[region] - lanes.spent.regions[region]);
  const double sum = Sum(beyond);
  const double fleet = std::max(0.0, lanes.reserved.fleet - lanes.spent.fleet);
  const LaneTotals shares = BudgetShares(policy);
  for (int region = 0; region < policy.regions_size(); ++region) {
    if (sum > fleet && !MayBindRegion(policy, shares, region)) beyond[region] *= fleet / sum;
  }
  return beyond;
}

}  // namespace tariff
