#include "tariff/policy/cell_rates.h"

#include <algorithm>

namespace tariff {

CellRates::CellRates(const Snapshot& snapshot, std::optional<int> cell, uint64_t last_due)
    : snapshot_(snapshot), cell_(cell.value_or(0)), last_due_(last_due) {
  if (!cell || std::ranges::none_of(snapshot.plan().holds(), &wire::Plan::Hold::reprieved)) return;
  double kept = 0;
  double before = 0;
  bool closes = false;
  const auto& pools = snapshot.policy().cells(cell_).pools();
  for (int pool = 0; pool < pools.size(); ++pool) {
    const double lanes =
        snapshot.policy().classes(snapshot.FindClass(pools[pool].hardware()).value_or(0)).lanes();
    for (uint32_t offset = 0; offset < pools[pool].count(); ++offset) {
      const double allowance = Of(pool, pools[pool].first() + offset);
      const double for_baselines = ForBaselines(pool, pools[pool].first() + offset);
      closes = closes || (allowance == 0 && for_baselines > 0);
      kept += lanes * allowance;
      before += lanes * for_baselines;
    }
  }
  if (closes && kept > 0) evenly_ = kept / before;
}

}  // namespace tariff
