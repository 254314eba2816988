#pragma once

#include <algorithm>
#include <string>

#include "tariff/wire/report.pb.h"
#include "tariff/wire/state.pb.h"

namespace tariff {

// What one matcher's report says of a hold, from least to most.
enum class Confirmation {
  kNone,
  // None of this matcher's work needs it. It has ended once all of the cell's matchers say so.
  kByMatcher,
  // Every host has given it up, so it has ended.
  kByHosts,
};

// Null if the report has no such pool.
inline const wire::CellReport::Pool* PoolIn(const wire::CellReport& report, const std::string& hardware) {
  const auto pool = std::ranges::find(report.pools(), hardware, &wire::CellReport::Pool::hardware);
  return pool == report.pools().end() ? nullptr : &*pool;
}

inline Confirmation ConfirmationOf(const wire::Plan::Hold& hold, const wire::CellReport& report) {
  const wire::CellReport::Pool* pool = hold.left() ? nullptr : PoolIn(report, hold.hosts().hardware());
  if (pool != nullptr && pool->acknowledged_version() >= hold.until()) return Confirmation::kByHosts;
  const uint64_t settled = std::max(report.fed_version(), pool != nullptr ? pool->settled_version() : 0);
  return settled >= hold.until() ? Confirmation::kByMatcher : Confirmation::kNone;
}

// Two matchers confirm only together if each was the other's partner. Otherwise one may have vouched for the
// other's successor, on a version older than the one that it goes on to confirm.
inline bool ArePartners(const wire::CellReport& one, const wire::CellReport& other) {
  return one.partner_life() == other.life() && other.partner_life() == one.life();
}

}  // namespace tariff
