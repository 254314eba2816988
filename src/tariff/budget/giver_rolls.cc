// Rule 10: the rolls that a giver keeps to, and those that it has from its predecessor.
#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/budget/giver.h"

namespace tariff::budget {

bool Giver::ProposeRolls(Time now) {
  Rolls rolls;
  std::map<std::string, double> raises;
  for (const auto& [matcher, account] : accounts_) {
    if (account.region.empty()) continue;
    Roll& roll = rolls[account.region];
    if (account.Live(now)) raises[account.region] += account.aimed_lease - account.Count(now);
    roll.per_lane = std::max({roll.per_lane, account.per_lane.At(now), PerLane()});
    roll.spread =
        std::max({roll.spread, account.spread.At(now), account.Live(now) ? account.aimed_spread : 0});
    if (!account.complete) roll.hosts.reset();
    if (!roll.hosts) continue;
    roll.hosts->insert(account.rolled.begin(), account.rolled.end());
    for (const auto& [id, session] : account.sessions) roll.hosts->emplace(HostOf(id), session.lanes);
    for (int i = 0; i < account.last.sessions_size() && now < account.echo.heard_at + kSilence; ++i)
      roll.hosts->emplace(HostOf(account.last.sessions(i)), account.last.lanes(i));
    if (roll.hosts->size() > Roll::kMostHosts) roll.hosts.reset();
  }
  Counts counts = Count(now);
  for (auto& [region, roll] : rolls) {
    // A count dips while hosts are between two matchers.
    Outstanding& lately = lately_[region];
    lately.Add(now, counts.regions[region] + std::max(0.0, raises[region]), now + kHoldingPeriod);
    const double needed = std::min(1.0, lately.At(now));
    const double before = !rolls_.empty() && rolls_.back().contains(region) ? rolls_.back()[region].share : 0;
    // With any margin, a successor would find no room under a cap that floors fill.
    roll.share = std::abs(needed - before) < kRounding / 100 ? before : needed;
  }
  if (!rolls_.empty() && rolls == rolls_.back()) return false;
  rolls_.push_back(std::move(rolls));
  return true;
}

void Giver::OnRollsKept() {
  if (!rolls_.empty()) rolls_.erase(rolls_.begin(), rolls_.end() - 1);
}

std::optional<Roll> Giver::Rolled(const Account& account) const {
  Roll least{.share = 1, .spread = 1};
  for (const Rolls& rolls : rolls_) {
    const auto found = rolls.find(account.region);
    if (found == rolls.end()) continue;
    const Roll& roll = found->second;
    const auto is_missing = [&](uint64_t id) { return !roll.hosts->contains(HostOf(id)); };
    if (roll.per_lane < PerLane() || (roll.hosts && std::ranges::any_of(account.last.sessions(), is_missing)))
      return std::nullopt;
    least.share = std::min(least.share, roll.share);
    if (roll.hosts) least.spread = std::min(least.spread, roll.spread);
  }
  return least;
}

void Giver::Inherit(Time now, const Rolls& rolls) {
  for (auto& [matcher, account] : accounts_) {
    const auto found = rolls.find(account.listed_region);
    if (found == rolls.end() || account.listed_region != account.region || !account.successors.empty())
      continue;
    const Roll& roll = found->second;
    inherited_shares_[account.region] = roll.share;
    if (account.complete || !roll.hosts) continue;
    account.complete = true;
    account.per_lane.Add(now, roll.per_lane, now + NoShorter(kFloorTerm));
    account.spread.Add(now, roll.spread, now + NoShorter(kFloorTerm));
    account.former_spread = account.spread.At(now);
    account.rolled = *roll.hosts;
    for (const auto& [host, lanes] : account.rolled) account.lanes += lanes;
  }
  for (const auto& [matcher, account] : accounts_) FindHosts(now, account);
}

// No earlier planner can have admitted a later session of such a host, and its earlier ones have ended.
void Giver::FindHosts(Time now, const Account& finder) {
  const wire::Holding& holding = finder.last;
  if (inherited_shares_.empty() || holding.epoch() != Number(office_.epoch) ||
      holding.current_size() != holding.sessions_size())
    return;
  for (auto& [matcher, account] : accounts_) {
    if (&account == &finder || account.rolled.empty()) continue;
    for (int i = 0; i < holding.sessions_size(); ++i) {
      if (!holding.current(i)) continue;
      if (const auto host = account.rolled.extract(HostOf(holding.sessions(i))))
        account.Leave(now, host.mapped(), holding);
    }
  }
}

}  // namespace tariff::budget
