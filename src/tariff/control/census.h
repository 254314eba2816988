#pragma once

#include <optional>
#include <vector>

#include "tariff/control/headcount.h"

namespace tariff {

// Removes from `plan` the holds that reports confirm to have ended. Returns how many.
int ReleaseHolds(const wire::Policy& policy, const ReportBook& reports, wire::Plan& plan);

// Whether nobody is there to confirm it.
bool IsStuck(Time now, const Snapshot& snapshot, const ReportBook& reports, const wire::Plan::Hold& hold);

// The headcount of a fleet with cells.
struct Census : Headcount {
  // The plan's pools, with the hosts that should now be excluded.
  std::vector<wire::Plan::Cell> cells;
  struct Pool {
    // A pool whose hosts are all excluded is in no lot.
    std::optional<int> lot;
    // Its budget is divided, and its cell has hosts that serve.
    bool may_rest = false;
    // Each in rising order. Drained hosts whose shares nobody can borrow, so that excluding them idles
    // nothing; hosts that are not heard just now; and those that have been of no use for long.
    std::vector<uint32_t> idle;
    std::vector<uint32_t> silent;
    std::vector<uint32_t> gone;
  };
  // By cell and pool.
  std::vector<std::vector<Pool>> pools;
  // By region.
  std::vector<bool> upgrading;
  // Some hold is likely to be confirmed soon.
  bool awaiting = false;
  // What the fleet may be spending beyond its budgets, where lower allowances are no remedy, and by region
  // the lanes granted to the cells that could spend less instead.
  LaneTotals excess;
  std::vector<double> in_reach;
  // By region: what those cells have spent of late.
  std::vector<double> spend_in_reach;
  // The plan with only the holds that nobody can confirm, if they keep allowances from moving.
  wire::Plan frozen_by;

  // The pools with these allowances, which are by lot.
  std::vector<wire::Plan::Cell> Wanted(const std::vector<double>& allowances) const;
};

// `plan` is the snapshot's, less the holds that have ended. An allowance may fall only where that can be
// confirmed. What drained hosts hold, or what live ones cannot spend, is taken only if `reclaim`.
Census TakeCensus(Time now, const Snapshot& snapshot, const wire::Plan& plan, const ReportBook& reports,
                  bool reclaim);

}  // namespace tariff
