// Rule 19: a process that a matcher's name had at another address may only be cut off.
#include <algorithm>
#include <string>

#include "tariff/budget/giver.h"
#include "tariff/budget/stand_in.h"

namespace tariff::budget {

void Giver::KeepForFormer(Time now, const std::string& matcher, const Account& account) {
  if (account.Count(now) <= 0) return;
  Account& former = Open(matcher + std::string(kFormer));
  const bool adds = former.Count(now) > 0;
  const auto add = [&](Outstanding Account::*amount, Duration term) {
    const double sum = (adds ? (former.*amount).At(now) : 0) + (account.*amount).At(now);
    (former.*amount).Add(now, Within(sum, 1), now + NoShorter(term));
  };
  add(&Account::lease, kLeaseTerm);
  add(&Account::floor, kFloorTerm);
  former.per_lane.Add(now, account.per_lane.At(now), now + NoShorter(kFloorTerm));
  former.spread.Add(now, account.spread.At(now), now + NoShorter(kFloorTerm));
  former.complete = account.complete && (former.complete || !adds);
  former.region = account.region;
  former.listed_region = account.region;
  former.leaving = former.Leaving(now) + account.Leaving(now);
  former.left_at = std::max(former.left_at, account.left_at);
  // A host keeps its session if it finds the name at another address, so these go by process.
  const auto keep = [&](uint64_t host, uint32_t lanes) {
    if (former.rolled.emplace(host, lanes).second) former.lanes += lanes;
  };
  for (const auto& [host, lanes] : account.rolled) keep(host, lanes);
  for (const auto& [session, admission] : account.sessions) keep(HostOf(session), admission.lanes);
}

void Giver::LeaveFormer(Time now, const wire::Holding& holding) {
  const auto leave = [&](const std::string& matcher, uint64_t session) {
    const auto former = accounts_.find(matcher + std::string(kFormer));
    if (former == accounts_.end()) return;
    if (const auto host = former->second.rolled.extract(HostOf(session)))
      former->second.Leave(now, host.mapped(), holding);
  };
  for (const wire::EndedSession& ended : holding.ended()) leave(ended.matcher(), ended.session());
  if (!accounts_.contains(holding.matcher() + std::string(kFormer))) return;
  for (const uint64_t session : holding.sessions()) leave(holding.matcher(), session);
}

}  // namespace tariff::budget
