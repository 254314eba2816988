#include <algorithm>
#include <map>

#include "tariff/control/allotment.h"
#include "tariff/control/budgeting.h"
#include "tariff/control/returns.h"
#include "tariff/control/sighting.h"
#include "tariff/control/upgrade.h"
#include "tariff/control/withholding.h"
#include "tariff/policy/former_budgets.h"
#include "tariff/policy/handovers.h"
#include "tariff/policy/restore.h"

namespace tariff {
namespace {

int EndHandovers(Time now, const wire::Policy& policy, const ReportBook& reports, wire::Plan& plan) {
  const auto parted = [&](const std::string& cell) { return reports.Parted(cell); };
  const auto runs = [&](const std::string& cell) {
    const Time since = now - ReportBook::kFresh;
    return reports.Find(cell, 0, since) != nullptr || reports.Find(cell, 1, since) != nullptr;
  };
  return tariff::EndHandovers(policy, parted, runs, plan);
}

// Returns whether `plan` changed.
bool AccountForRestore(Time now, const Snapshot& snapshot, const ReportBook& reports, wire::Plan& plan) {
  if (!IsRestoreOpen(plan)) return false;
  // Nothing is guessed while the last cells may yet confirm.
  const bool guess = std::ranges::all_of(plan.holds(), [&](const wire::Plan::Hold& hold) {
    return !IsOfTheRestore(hold, plan) || IsStuck(now, snapshot, reports, hold);
  });
  return CountReturns(now, snapshot, reports, guess, plan);
}

// So that a drain follows its host even if both matchers forget who that was. Returns whether `plan` changed.
bool NoteDrainedHosts(Time now, const Snapshot& snapshot, const ReportBook& reports, wire::Plan& plan) {
  if (snapshot.policy().drained().empty()) return false;
  std::map<std::string, wire::DrainedHost> hosts;
  for (const wire::DrainedHost& host : plan.drained_hosts()) hosts.emplace(host.name(), host);
  for (const wire::Policy::Cell& cell : snapshot.policy().cells()) {
    for (uint32_t seat = 0; seat < kSeats; ++seat) {
      const wire::CellReport* report = reports.Find(cell.name(), seat, now - ReportBook::kFresh);
      if (report == nullptr) continue;
      for (const wire::DrainedHost& host : report->drained_hosts()) {
        if (snapshot.IsDrained(host.name())) hosts.emplace(host.name(), host);
      }
    }
  }
  if (std::ssize(hosts) == plan.drained_hosts_size()) return false;
  plan.clear_drained_hosts();
  for (const auto& [name, host] : hosts) *plan.add_drained_hosts() = host;
  return true;
}

// A plan grants allowances to the cells' pools, and keeps holds on those that it has taken back.
class CellBudgeting final : public Budgeting {
 public:
  bool Review(Time now, const Snapshot& snapshot, const ReportBook& reports, wire::Plan& plan) override {
    handed_over_ = EndHandovers(now, snapshot.policy(), reports, plan);
    released_ = ReleaseHolds(snapshot.policy(), reports, plan) + handed_over_;
    return released_ > (snapshot.version() == allotted_version_ ? allotted_released_ : 0);
  }

  Headcount& Count(Time now, const Snapshot& snapshot, const ReportBook& reports,
                   const LaneTotals& /*stranded*/, bool busy, wire::Plan& plan) override {
    const bool returned = AccountForRestore(now, snapshot, reports, plan);
    bool noted = NoteDrainedHosts(now, snapshot, reports, plan) || returned;
    census_ = TakeCensus(now, snapshot, plan, reports, busy);
    if (MarkMissedCuts(census_.frozen_by, plan)) {
      census_ = TakeCensus(now, snapshot, plan, reports, busy);
      noted = true;
    }
    census_.upgrading = UpgradingRegions(now, snapshot, reports);
    census_.inputs = {std::max(0.0, census_.excess.fleet)};
    census_.pressing = noted;
    return census_;
  }

  bool Allot(Time now, const std::vector<double>& allowances, double reluctance, wire::State& next) override {
    allotted_version_ = Version{next.version() - 1};
    allotted_released_ = released_;
    const bool allotted = tariff::Allot(census_, allowances, reluctance, next);
    return withholding_.Update(now, census_, next) || allotted || census_.pressing || handed_over_ > 0 ||
           (released_ > 0 && !census_.awaiting);
  }

 private:
  Census census_;
  Withholding withholding_;
  int handed_over_ = 0;
  int released_ = 0;
  // As of the last solution.
  Version allotted_version_{};
  int allotted_released_ = 0;
};

}  // namespace

std::unique_ptr<Budgeting> MakeCellBudgeting() { return std::make_unique<CellBudgeting>(); }

}  // namespace tariff
