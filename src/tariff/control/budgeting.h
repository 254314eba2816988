#pragma once

#include <memory>
#include <vector>

#include "tariff/control/headcount.h"

namespace tariff {

// The planner's dealings with the budgets: what there is to divide, and how a plan states a division.
class Budgeting {
 public:
  virtual ~Budgeting() = default;

  // Enters what reports have confirmed in `plan`, which is the snapshot's. Returns whether that is news.
  virtual bool Review(Time /*now*/, const Snapshot& /*snapshot*/, const ReportBook& /*reports*/,
                      wire::Plan& /*plan*/) {
    return false;
  }
  // The result lasts until the next call. `busy` says that requests come.
  virtual Headcount& Count(Time now, const Snapshot& snapshot, const ReportBook& reports,
                           const LaneTotals& stranded, bool busy, wire::Plan& plan) = 0;
  // Enters the allowances of that count's lots in `next`. Returns whether they are worth a version.
  virtual bool Allot(Time now, const std::vector<double>& allowances, double reluctance,
                     wire::State& next) = 0;
};

std::unique_ptr<Budgeting> MakeLeasedBudgeting();
std::unique_ptr<Budgeting> MakeCellBudgeting();

}  // namespace tariff
