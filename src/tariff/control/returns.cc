#include "tariff/control/returns.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

#include "tariff/control/sighting.h"
#include "tariff/policy/allowances.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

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

// By cell: an even part for those that work, and have had nothing since the restore.
std::vector<double> Guesses(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  const wire::Policy& policy = snapshot.policy();
  const wire::Plan even = FirstState(policy).plan();
  std::vector<double> lanes(policy.cells_size());
  std::vector<double> granted(policy.cells_size());
  for (const allowances::Place& place : allowances::Places(policy)) {
    granted[place.cell] += place.GrantedLanes(snapshot.plan());
    if (!snapshot.IsCellDrained(place.cell) &&
        Sight(now, place.home->name(), *place.hosts, reports, 0).live_hosts > 0)
      lanes[place.cell] += place.GrantedLanes(even);
  }
  for (size_t cell = 0; cell < lanes.size(); ++cell) lanes[cell] *= granted[cell] > 0 ? 0 : 1;
  return lanes;
}

struct Sums {
  std::optional<double> seen;
  double returned = 0;
  double guessed = 0;

  void Add(double lanes, double of_all) {
    returned += lanes;
    seen = std::max(seen.value_or(0), of_all);
  }
};

}  // namespace

bool CountReturns(Time now, const Snapshot& snapshot, const ReportBook& reports, bool guess,
                  wire::Plan& plan) {
  const auto& cells = snapshot.policy().cells();
  const std::vector<double> guesses =
      guess ? Guesses(now, snapshot, reports) : std::vector<double>(cells.size());
  std::map<std::string, Sums> sums;
  for (int index = 0; index < cells.size(); ++index) {
    Sums& region = sums[cells[index].region()];
    Sums& fleet = sums[""];
    if (const std::optional<Before> before = Recall(now, plan, reports, cells[index].name())) {
      region.Add(before->returned(), before->region());
      fleet.Add(before->returned(), before->fleet());
    } else {
      region.guessed += guesses[index];
      fleet.guessed += guesses[index];
    }
  }
  const std::string old = plan.restore().SerializeAsString();
  // Matchers that restart forget their figures, so the accounts keep the highest sums.
  for (wire::Plan::Restore::Account& account : *plan.mutable_restore()->mutable_accounts()) {
    const Sums& sum = sums[account.region()];
    if (sum.seen) account.set_seen(std::max(account.seen(), *sum.seen));
    account.set_returned(std::max(account.returned(), sum.returned));
    account.set_usable(std::max(account.usable(), sum.returned + sum.guessed));
  }
  return plan.restore().SerializeAsString() != old;
}

}  // namespace tariff
