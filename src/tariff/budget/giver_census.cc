// Rule 18: the census bounds the matchers of which no roll or holding says whom they have admitted.
#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/budget/apportion.h"
#include "tariff/budget/giver.h"
#include "tariff/budget/stand_in.h"

namespace tariff::budget {

bool Giver::HasUnknownHosts(const std::string& region) const {
  return std::ranges::any_of(accounts_, [&](const auto& named) {
    const Account& account = named.second;
    return !account.complete && !account.legacy && !account.stand_in && account.listed_region == region;
  });
}

// A host that has named this epoch has ended every session that an earlier planner admitted. It begins
// another only at a matcher that a planner answers.
size_t Giver::FoundHosts(Time now, const std::string& region) const {
  absl::flat_hash_set<uint64_t> found;
  for (const auto& [matcher, account] : accounts_) {
    const wire::Holding& holding = account.last;
    if (account.region != region || !account.Live(now) || holding.epoch() != Number(office_.epoch) ||
        holding.current_size() != holding.sessions_size())
      continue;
    for (int i = 0; i < holding.sessions_size(); ++i) {
      const uint64_t session = holding.sessions(i);
      const bool guest = account.guests.contains(session) && account.brought.At(now) > 0;
      if (holding.current(i) && !guest && !account.ended.contains(session)) found.insert(HostOf(session));
    }
  }
  return found.size();
}

double Giver::ShareElsewhere(const std::string& region) const {
  const auto bound = elsewhere_.find(region);
  return bound == elsewhere_.end() ? 1 : Within(bound->second.lanes / WeightedLanes{lanes_}, 1);
}

// The census can lack hosts that had just joined, while stored floors lack nothing. So unless the cap rests
// on the census anyway, it frees only what the others' baselines need.
void Giver::SetElsewhere(Time now, std::map<std::string, Elsewhere> regions) {
  elsewhere_ = std::move(regions);
  unknown_shares_.clear();
  if (elsewhere_.empty() || now < opened_at_ + kSilence) return;
  // Rule 19. Where no roll names a former process's hosts, they have left it once the whole census is found.
  for (auto& [matcher, account] : accounts_) {
    if (!matcher.ends_with(kFormer) || Recovering(now)) continue;
    account.complete |= ShareElsewhere(account.listed_region) <= 0;
  }
  std::map<std::string, double> unknown;
  double lacking = -1;
  ForEachCount(now, [&](const Account& account, double count) {
    if (account.Unknown(now)) unknown[account.listed_region] += count;
    const double need = Within(account.last.need(), account.Weighted(account.lanes + account.waiting));
    lacking += account.Live(now) ? kFloorMargin * need / lanes_ : count;
  });
  for (const auto& [region, bound] : elsewhere_) {
    const double excess = unknown[region] - ShareElsewhere(region);
    const double freed = Within(excess, bound.first_cut   ? HUGE_VAL
                                        : Recovering(now) ? 0
                                                          : std::max(lacking, 0.0));
    if (freed <= 0) continue;
    unknown_shares_[region] = unknown[region] - freed;
    lacking -= freed;
  }
}

}  // namespace tariff::budget
