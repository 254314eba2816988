// Rules 14 to 16: the heirs that a giver names, and the revocations that it passes on to them.
#include <algorithm>
#include <utility>

#include "tariff/budget/estate.h"
#include "tariff/budget/giver.h"
#include "tariff/budget/stand_in.h"

namespace tariff::budget {
namespace {

// Every beat lists them. In a region with more, the other floors have room for a lost matcher's baselines.
constexpr int kMostHeirs = 15;

}  // namespace

void Giver::OnEstate(Time now, Account& account) {
  const wire::Holding& holding = account.last;
  for (const uint32_t heir : holding.heirs()) account.heirs[heir] = serial_ + 1;
  std::optional<Revocation>& revocation = account.revocation;
  if (!holding.has_revokes_us()) {
    revocation.reset();
  } else if (!revocation || revocation->process != holding.process() ||
             revocation->until_us != holding.revokes_us()) {
    const Duration age = std::clamp(account.echo.stamp - FromStamp(holding.revokes_us()), {}, kFloorTerm);
    revocation = {holding.process(), holding.revokes_us(), now - NoLonger(age), serial_ + 1};
  }
  // It has come with the news that frees the lost matcher's floor, so it counts even from a stale holding.
  if (account.brought.At(now) == 0) account.guests.clear();
  account.brought.Add(now, Within(holding.brought().floor(), 1), now + NoShorter(kFloorTerm), serial_ + 1);
  for (const uint64_t session : holding.sessions()) {
    if (holding.has_brought() && !account.ended.contains(session)) account.guests.insert(session);
  }
  if (holding.epoch() != Number(office_.epoch)) return;
  // An earlier planner may have moved some of it from the owner's stored floor to this heir's.
  for (const wire::Surrender& surrender : holding.surrendered()) {
    const auto owner = accounts_.find(surrender.matcher());
    if (owner != accounts_.end())
      LowerUnheard(now, owner->second,
                   owner->second.first_entry - Within(surrender.share() - account.first_entry, 1));
  }
}

// An operator who removes a matcher's name vouches that it has ended.
void Giver::PassRevocations(Time now) {
  for (auto& [matcher, account] : accounts_) {
    account.disinherited.clear();
    std::erase_if(account.gone_to, [&](const auto& gone) {
      const auto heir = accounts_.find(gone.first);
      return heir == accounts_.end() || heir->second.brought.At(now) == 0;
    });
  }
  for (auto& [owner, account] : accounts_) {
    const bool revoking = account.revocation && !account.revocation->done;
    account.revoking_since = revoking ? std::min(account.revoking_since, now) : kNever;
    if (!revoking) continue;
    Revocation& revocation = *account.revocation;
    revocation.done = true;
    for (auto& [matcher, heir] : accounts_) {
      if (!account.heirs.contains(heir.id) || !heir.entry || heir.Took(revocation)) continue;
      revocation.done = false;
      heir.disinherited.emplace_back(owner.substr(0, owner.size() - (account.legacy ? kRetired.size() : 0)),
                                     revocation.until);
      if (heir.Live(now) && heir.last_serial < revocation.serial) heir.answered = false;
    }
    if (!revocation.done) continue;
    // Rule 3. An heir that returns may hold that floor in its own name, and must first lower its subleases.
    revocation.taken_at = std::min(revocation.taken_at, now);
    revocation.done = now >= revocation.taken_at + kSilence || Count(now).live <= 1 + kRounding;
    if (revocation.done && account.Live(now)) account.answered = false;
  }
}

void Giver::CountLegacy(Time now, const wire::Floors::Entry& entry, Account& account) {
  account.legacy = true;
  account.complete = false;
  account.floor.Add(now, entry.floor(), now + NoShorter(kFloorTerm));
  for (const std::string& heir : entry.heirs()) account.heirs[HeirId(heir)] = 0;
  account.revocation = {.until = now, .serial = serial_ + 1};
}

void Giver::FreeLegacies() {
  for (auto& [name, account] : accounts_) {
    if (!account.legacy) continue;
    for (const std::string& successor : account.successors) {
      const auto heir = accounts_.find(successor);
      if (heir == accounts_.end() || heir->second.Took(*account.revocation))
        account.heirs.erase(HeirId(successor));
    }
    const auto is_awaited = [&](const std::string& heir) { return account.heirs.contains(HeirId(heir)); };
    if (std::ranges::any_of(account.successors, is_awaited)) continue;
    account.floor.Clear();
    account.complete = true;
  }
}

void Giver::Bequeath(Time now, Account& account, wire::Grant& grant) const {
  for (const auto& [owner, until] : account.disinherited) {
    wire::Disinheritance& disinheritance = *grant.add_disinherited();
    disinheritance.set_matcher(owner);
    disinheritance.set_age_us(NoLonger(now - until).count());
  }
  const bool revoked = account.revocation && account.revocation->done;
  if (revoked) grant.set_revoked_us(account.revocation->until_us);
  if (account.last.unsettled() && !revoked) grant.set_bequeathed(Bequeathed(now, account));
  // The next planner must know whom to ask.
  for (const auto& [matcher, heir] : accounts_) {
    if (&heir == &account || !heir.stored || !heir.listed_before || !heir.Live(now) || heir.last.closed() ||
        heir.listed_region != account.listed_region)
      continue;
    if (grant.heirs_size() == kMostHeirs) return grant.clear_heirs();
    grant.add_heirs(heir.id);
  }
  for (const uint32_t heir : grant.heirs()) account.heirs[heir] = serial_;
}

double Giver::Bequeathed(Time now, const Account& account) const {
  if (!account.complete) return std::min(account.floor.At(now), ShareElsewhere(account.region));
  double away = account.lanes + account.Leaving(now);
  for (const auto& [heir, lanes] : account.gone_to) away += lanes;
  for (const uint64_t session : account.last.sessions()) {
    if (const auto known = account.sessions.find(session); known != account.sessions.end())
      away -= known->second.lanes;
    if (const auto known = account.rolled.find(HostOf(session)); known != account.rolled.end())
      away -= known->second;
  }
  return Within(account.former_spread * away, account.floor.At(now));
}

}  // namespace tariff::budget
