#include "tariff/matcher/vacancies.h"

#include <algorithm>
#include <tuple>

#include "tariff/matcher/leases.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {
namespace {

// Hosts that start together are each suggested another number.
constexpr Duration kSuggestionLasts = std::chrono::seconds(2);

// The cell that had the number before may not know that it has lost it.
bool IsHeldElsewhere(const Snapshot& snapshot, const wire::Policy::Cell& home, const std::string& hardware,
                     uint32_t number) {
  return std::ranges::any_of(snapshot.plan().holds(), [&](const wire::Plan::Hold& hold) {
    return hold.left() && number - hold.hosts().first() < hold.hosts().count() &&
           hold.hosts().hardware() == hardware && hold.region() == home.region() &&
           hold.cell() != home.name();
  });
}

}  // namespace

void Vacancies::Start(Time now) { opens_at_ = now + WithDrift(kNumberKept); }

void Vacancies::OnJoin(const wire::Hello& host) {
  numbers_[host.name()].vacant_at = kNever;
  if (host.claims()) {
    claiming_.insert(host.hardware());
  } else {
    claiming_.erase(host.hardware());
  }
}

void Vacancies::Describe(Time now, const std::string& region, wire::CellReport& report) const {
  for (wire::CellReport::Pool& pool : *report.mutable_pools()) {
    if (!claiming_.contains(pool.hardware())) continue;
    for (const uint32_t number : pool.silent()) {
      const auto known = numbers_.find(HostName(region, pool.hardware(), number));
      if (known == numbers_.end() || now >= known->second.vacant_at) pool.add_vacant(number);
    }
  }
}

void Vacancies::OnLeave(Time now, const wire::Hello& host) {
  numbers_[host.name()].vacant_at = now + WithDrift(kNumberKept);
}

std::optional<uint32_t> Vacancies::Answer(Time now, const Snapshot& snapshot, int cell,
                                          const wire::Hello& host, const wire::Claim& claim) {
  const wire::Policy::Cell& home = snapshot.policy().cells(cell);
  const auto pool = std::ranges::find(home.pools(), host.hardware(), &wire::Policy::Pool::hardware);
  if (now < opens_at_ || pool == home.pools().end() || home.region() != host.region()) return std::nullopt;
  const Snapshot::Seat seat{cell, static_cast<int>(pool - home.pools().begin())};
  // Those that the plan gives an allowance come first, since they keep it while a matcher is down.
  std::optional<std::tuple<Time, bool, uint32_t>> best;
  for (uint32_t number = pool->first(); number - pool->first() < pool->count(); ++number) {
    if (claim.has_number() && claim.number() != number) continue;
    const std::string name = HostName(home.region(), host.hardware(), number);
    const Number& known = numbers_[name];
    if (now < known.vacant_at || snapshot.IsDrained(name) ||
        IsHeldElsewhere(snapshot, home, host.hardware(), number))
      continue;
    const std::tuple rank(std::max(known.suggested_at, now - kSuggestionLasts),
                          snapshot.Allowance(seat, number) == 0, number);
    best = std::min(best.value_or(rank), rank);
  }
  if (!best) return std::nullopt;
  const uint32_t number = std::get<uint32_t>(*best);
  Number& chosen = numbers_[HostName(home.region(), host.hardware(), number)];
  chosen.suggested_at = now;
  if (claim.has_number()) chosen.vacant_at = now + WithDrift(kNumberKept);
  return number;
}

}  // namespace tariff
