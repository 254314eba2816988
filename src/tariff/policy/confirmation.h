#pragma once

#include <algorithm>
#include <string>

#include "tariff/wire/report.pb.h"
#include "tariff/wire/state.pb.h"

namespace tariff {

// Null if the report has no such pool.
inline const wire::CellReport::Pool* PoolIn(const wire::CellReport& report, const std::string& hardware) {
  const auto pool = std::ranges::find(report.pools(), hardware, &wire::CellReport::Pool::hardware);
  return pool == report.pools().end() ? nullptr : &*pool;
}

// Whether the report shows that a hold on its cell has ended: by both matchers' word, or by that of every
// host.
inline bool Confirms(const wire::CellReport& report, const wire::Plan::Hold& hold) {
  // The cell may have had more hosts than a backup's hold names.
  const wire::CellReport::BeforeRestore& before = report.before_restore();
  if (hold.until() == before.restored_version() && before.returned() < before.granted()) return false;
  const bool may_lend_it = report.bound() && report.agreed_version() < hold.until();
  const wire::CellReport::Pool* pool =
      hold.left() || may_lend_it ? nullptr : PoolIn(report, hold.hosts().hardware());
  return std::max(report.settled_version(), pool != nullptr ? pool->acknowledged_version() : 0) >=
         hold.until();
}

// Whether what depth is withheld for remains: holds, or a restore that nobody recalls. A planner that does
// not know of that share passes it on.
inline bool IsWithholding(const wire::Plan& plan) {
  return plan.restore().unrecalled() || std::ranges::any_of(plan.holds(), [&](const auto& hold) {
           return hold.until() <= plan.withheld_version();
         });
}

}  // namespace tariff
