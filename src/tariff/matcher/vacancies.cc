#include "tariff/matcher/vacancies.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "tariff/matcher/leases.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/handovers.h"

namespace tariff {
namespace {

// Hosts that start together are each suggested another number.
constexpr Duration kSuggestionLasts = std::chrono::seconds(2);

// Of the host that had this number when it was drained, or 0.
uint64_t PlannedOrigin(const Snapshot& snapshot, const std::string& name) {
  const auto& hosts = snapshot.plan().drained_hosts();
  const auto found = std::ranges::lower_bound(hosts, name, {}, &wire::DrainedHost::name);
  return found != hosts.end() && found->name() == name ? found->origin() : 0;
}

}  // namespace

void Vacancies::Start(Time now) { opens_at_ = now + WithDrift(kNumberKept); }

void Vacancies::Losses::OnJoin(uint32_t number, bool returns) {
  if (numbers.empty()) return;
  if (returns && std::ranges::count(std::span(numbers).first(missed), number) > 0) --missed;
  if (std::erase(numbers, number) == 0) numbers.pop_back();
  missed = std::min(missed, numbers.size());
  if (missed == 0) numbers.clear();
}

void Vacancies::OnJoin(const wire::Hello& host) {
  const bool returns = host.origin() != 0 && numbers_[host.name()].origin == host.origin();
  for (auto& [name, number] : numbers_) {
    if (number.origin == host.origin() && number.vacant_at != kNever) number.origin = 0;
  }
  Number& taken = numbers_[host.name()];
  Losses& losses = losses_[host.hardware()];
  if (taken.vacant_at != kNever) losses.OnJoin(host.number(), returns);
  taken.vacant_at = kNever;
  taken.origin = host.origin();
  if (host.claims()) {
    claiming_.insert(host.hardware());
  } else {
    claiming_.erase(host.hardware());
  }
}

void Vacancies::Describe(Time now, const Snapshot& snapshot, int cell, wire::CellReport& report) const {
  const std::string& region = snapshot.policy().cells(cell).region();
  for (const std::string& name : snapshot.policy().drained()) {
    const auto known = numbers_.find(name);
    if (known == numbers_.end() || known->second.origin == 0 || PlannedOrigin(snapshot, name) != 0) continue;
    wire::DrainedHost& host = *report.add_drained_hosts();
    host.set_name(name);
    host.set_origin(known->second.origin);
  }
  for (wire::CellReport::Pool& pool : *report.mutable_pools()) {
    if (!claiming_.contains(pool.hardware())) continue;
    const Losses& losses = losses_.at(pool.hardware());
    const auto lost = std::span(losses.numbers).first(losses.missed);
    for (const uint32_t number : pool.silent()) {
      const std::string name = HostName(region, pool.hardware(), number);
      if (const auto known = numbers_.find(name); known != numbers_.end() && now < known->second.vacant_at)
        continue;
      pool.add_vacant(number);
      if (std::ranges::count(lost, number) > 0 && !snapshot.IsDrained(name)) pool.add_lost(number);
    }
  }
}

void Vacancies::OnLeave(Time now, const wire::Hello& host, bool with_notice) {
  if (std::exchange(numbers_[host.name()].vacant_at, now + WithDrift(kNumberKept)) != kNever) return;
  Losses& losses = losses_[host.hardware()];
  if (!with_notice) {
    losses.numbers.insert(losses.numbers.begin(), host.number());
    ++losses.missed;
  } else if (losses.missed > 0) {
    losses.numbers.push_back(host.number());
  }
}

std::optional<uint32_t> Vacancies::DrainedAs(const Snapshot& snapshot, const wire::Policy::Pool& pool,
                                             const wire::Hello& host) {
  for (uint32_t number = pool.first(); number - pool.first() < pool.count(); ++number) {
    const std::string name = HostName(host.region(), host.hardware(), number);
    if (!snapshot.IsDrained(name)) continue;
    const Number& known = numbers_[name];
    const uint64_t origin = known.origin != 0 ? known.origin : PlannedOrigin(snapshot, name);
    const bool was_its = host.has_former_number() ? host.former_number() == number
                                                  : host.origin() != 0 && origin == host.origin();
    if (was_its && known.vacant_at != kNever) return number;
  }
  return std::nullopt;
}

std::optional<uint32_t> Vacancies::Answer(Time now, const Snapshot& snapshot, int cell,
                                          const wire::Hello& host, const wire::Claim& claim) {
  const wire::Policy::Cell& home = snapshot.policy().cells(cell);
  const auto pool = std::ranges::find(home.pools(), host.hardware(), &wire::Policy::Pool::hardware);
  if (now < opens_at_ || pool == home.pools().end() || home.region() != host.region()) return std::nullopt;
  const Snapshot::Seat seat{cell, static_cast<int>(pool - home.pools().begin())};
  const std::optional<uint32_t> drained = DrainedAs(snapshot, *pool, host);
  // Those that the plan gives an allowance come first, since they keep it while a matcher is down.
  std::optional<std::tuple<Time, bool, uint32_t>> best;
  for (uint32_t number = pool->first(); number - pool->first() < pool->count(); ++number) {
    if (claim.has_number() && claim.number() != number) continue;
    const std::string name = HostName(home.region(), host.hardware(), number);
    const Number& known = numbers_[name];
    if (now < known.vacant_at || (drained ? number != *drained : snapshot.IsDrained(name)) ||
        HandoverOf(snapshot.plan(), home.region(), host.hardware(), number) != nullptr)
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
