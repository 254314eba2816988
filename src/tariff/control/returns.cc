#include "tariff/control/returns.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

#include "tariff/control/sighting.h"
#include "tariff/policy/allowances.h"
#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"

namespace tariff {
namespace {

using Account = wire::Plan::Restore::Account;
using Before = wire::CellReport::BeforeRestore;

// One matcher may have missed a version that lowered the cell, and only the owner knows that all is returned.
std::optional<Before> Recall(Time now, const wire::Plan& plan, const ReportBook& reports,
                             const std::string& cell) {
  std::optional<Before> both;
  for (uint32_t seat = 0; seat < kSeats; ++seat) {
    const wire::CellReport* report = reports.Find(cell, seat, now - ReportBook::kFresh);
    if (report == nullptr) continue;
    const Before& told = report->before_restore();
    if (told.restored_version() != plan.restored_version() ||
        !std::isfinite(told.granted() + told.returned() + told.region() + told.fleet()))
      continue;
    if (!both) both = told;
    both->set_granted(std::min(both->granted(), told.granted()));
    both->set_returned(std::max(both->returned(), told.returned()));
    both->set_region(std::max(both->region(), told.region()));
    both->set_fleet(std::max(both->fleet(), told.fleet()));
  }
  if (!both) return both;
  const wire::CellReport* owner = reports.Find(cell, 0);
  const bool settled = owner != nullptr && owner->settled_version() >= plan.restored_version();
  both->set_returned(settled ? both->granted() : std::min(both->returned(), both->granted()));
  return both;
}

struct Part {
  // In lanes: what the cell has been granted since the restore.
  double granted = 0;
  bool works = false;
};

std::vector<Part> Parts(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  const wire::Policy& policy = snapshot.policy();
  std::vector<Part> parts(policy.cells_size());
  for (const allowances::Place& place : allowances::Places(policy)) {
    Part& part = parts[place.cell];
    part.granted += place.GrantedLanes(snapshot.plan());
    part.works = part.works || (!snapshot.IsCellDrained(place.cell) &&
                                Sight(now, place.home->name(), *place.hosts, reports, 0).live_hosts > 0);
  }
  return parts;
}

double Gain(double from, double to) { return to > from * allowances::kRounding ? to - from : 0; }

// A cell that once said what it had gets no guess on top, unless that would leave it with nothing.
bool NeedsGuess(const Account& own, const Part& part) {
  return part.works && own.usable() == 0 && (!own.has_seen() || part.granted == 0);
}

}  // namespace

bool CountReturns(Time now, const Snapshot& snapshot, const ReportBook& reports, bool guess,
                  wire::Plan& plan) {
  const auto& cells = snapshot.policy().cells();
  const std::vector<Part> parts = guess ? Parts(now, snapshot, reports) : std::vector<Part>(cells.size());
  const std::string old = plan.restore().SerializeAsString();
  // Cells come and go, and matchers that restart forget their figures. So each has an account of its own, and
  // what that gains is added to its region's and the fleet's.
  std::map<std::string, Account*> accounts;
  for (Account& account : *plan.mutable_restore()->mutable_accounts()) accounts[account.region()] = &account;
  for (int index = 0; index < cells.size(); ++index) {
    const std::optional<Before> before = Recall(now, plan, reports, cells[index].name());
    Account* const region = accounts[cells[index].region()];
    Account* const fleet = accounts[""];
    Account* own = accounts[cells[index].name()];
    // A cell that the backup lacks may be new, so it gets no guess.
    if ((region == nullptr && fleet == nullptr) || (own == nullptr && !before)) continue;
    if (own == nullptr) (own = plan.mutable_restore()->add_accounts())->set_region(cells[index].name());
    const double returned =
        before ? Gain(own->returned(), std::min(before->returned(), MostReturned(*own))) : 0;
    double usable = Gain(own->usable(), own->returned() + returned);
    if (!before && NeedsGuess(*own, parts[index])) usable = own->recalled();
    const auto enter = [&](Account* account, double (Before::*seen)() const) {
      if (account == nullptr) return;
      if (before) account->set_seen(std::max(account->seen(), (*before.*seen)()));
      account->set_returned(account->returned() + returned);
      account->set_usable(account->usable() + usable);
    };
    enter(own, &Before::granted);
    enter(region, &Before::region);
    enter(fleet, &Before::fleet);
  }
  return plan.restore().SerializeAsString() != old;
}

}  // namespace tariff
