#include "tariff/budget/giver.h"

#include <cmath>
#include <tuple>
#include <utility>

#include "tariff/budget/divide.h"
#include "tariff/budget/estate.h"
#include "tariff/budget/stand_in.h"

namespace tariff::budget {
namespace {

// A stored floor is this much more than is needed, so that the noise of demand costs no writes.
constexpr double kStoredMargin = 1.15;
// A matcher can lose a host or two of twenty, and need no planner to go on lending all that it has.
constexpr double kSpreadMargin = 1.1;
// Stretched shares leave the rest of a loose cap free, so that a new matcher waits for no other.
constexpr double kMostStretched = 0.8;

}  // namespace

double Giver::Account::Bound(Time now, double share) const {
  return complete ? std::min(share, per_lane.At(now) * lanes) : share;
}

double Giver::Account::Shrunk(Time now, double share) const {
  return std::min(Bound(now, share), complete ? spread.At(now) * (lanes + Leaving(now)) : HUGE_VAL);
}

double Giver::Account::FloorCount(Time now) const {
  return std::max(Shrunk(now, floor.At(now)), guests.empty() ? 0 : brought.At(now));
}

double Giver::Account::Count(Time now) const { return std::max(Shrunk(now, lease.At(now)), FloorCount(now)); }

void Giver::Account::Leave(Time now, double host_lanes, const wire::Holding& finder) {
  const Duration longest = NoShorter(kLeaving);
  const Duration stated = NoShorter(std::clamp(Duration(finder.leaving_us()), {}, longest));
  lanes -= host_lanes;
  if (finder.has_brought()) gone_to[finder.matcher()] += host_lanes;
  leaving = Leaving(now) + host_lanes;
  left_at = std::max(left_at, now + (finder.has_leaving_us() ? std::min(stated, longest) : longest));
}

void Giver::Account::CountWaiting() {
  waiting = 0;
  for (int i = 0; i < last.sessions_size(); ++i) {
    if (!sessions.contains(last.sessions(i)) && !ended.contains(last.sessions(i))) waiting += last.lanes(i);
  }
}

void Giver::Account::Admit(Time now, uint64_t serial, bool only_admitted) {
  double gone = 0;
  for (int i = 0; i < last.sessions_size(); ++i) {
    gone += ended.contains(last.sessions(i)) ? last.lanes(i) : 0;
    if ((only_admitted && !last.admitted(i)) || ended.contains(last.sessions(i))) continue;
    const auto [known, added] = sessions.try_emplace(last.sessions(i), Admission{last.lanes(i), serial});
    known->second.serial = std::max(known->second.serial, serial);
    if (added) lanes += last.lanes(i);
  }
  if (gone == 0) return;
  leaving = std::max(Leaving(now), gone);
  left_at = now + NoShorter(kLeaving);
}

Giver::Giver(Time now, Office office, wire::CapId cap, double lanes, const wire::Floors& floors)
    : office_(office), cap_(std::move(cap)), opened_at_(now) {
  // Rule 6. Leases are not stored, so any matcher that is listed may hold the whole cap.
  for (const wire::Floors::Entry& entry : floors.entries()) {
    if (!entry.heirs().empty()) continue;
    Account& account = Open(entry.matcher());
    account.inherited = true;
    account.complete = false;
    account.lease.Add(now, 1, office_.since + NoShorter(kLeaseTerm));
    account.floor.Add(now, entry.floor(), now + NoShorter(kFloorTerm));
    account.first_entry = entry.floor();
    account.seat = entry.seat();
    // Only a planner names heirs, so the one under which the cap began knows them all.
    if (Number(office_.epoch) < cap_.since()) continue;
    for (const wire::Floors::Entry& other : floors.entries()) {
      if (&other != &entry && other.region() == entry.region() && other.heirs().empty() &&
          NamesAMatcher(other.matcher()) && NamesAMatcher(entry.matcher()))
        account.heirs[HeirId(other.matcher())] = 0;
    }
  }
  filled_.Add(now, 1, now + kElection);
  OnVersion(now, lanes, floors);
}

void Giver::Stretch(Time now) {
  double hosts = 0;
  for (const auto& [matcher, account] : accounts_)
    hosts += account.Live(now) ? account.Weighted(account.lanes + account.waiting) : 0;
  const double room = kMostStretched * (lanes_ - Withheld(now));
  filled_.Add(now, hosts > 0 && hosts < room ? hosts / room : 1, now + kElection);
  stretch_ = 1 / filled_.At(now);
}

Giver::Account& Giver::Open(const std::string& matcher) {
  const auto [account, added] = accounts_.try_emplace(matcher);
  if (added) {
    account->second.acknowledged = serial_ + 1;
    account->second.id = HeirId(matcher);
    account->second.stand_in = matcher.ends_with(kStandIn);
  }
  return account->second;
}

void Giver::LowerUnheard(Time now, Account& account, double floor) const {
  if (!account.inherited || !account.last.matcher().empty() ||
      floor + account.borrowed >= account.floor.At(now))
    return;
  account.floor = {};
  account.floor.Add(now, floor + account.borrowed, opened_at_ + NoShorter(kFloorTerm));
}

void Giver::PassOn(Time now, const Account& account, double floor) {
  for (auto& [matcher, other] : accounts_) {
    if (floor <= 0 || &other == &account || !other.inherited || !account.heirs.contains(other.id)) continue;
    other.borrowed += floor;
    return other.floor.Add(now, Within(other.floor.At(now) + floor, 1), opened_at_ + NoShorter(kFloorTerm));
  }
}

double Giver::Lent(Time now, const Account& account) const {
  const wire::Holding& holding = account.last;
  const double usable = holding.has_usable_floor() ? holding.usable_floor() : holding.held().floor();
  if (Number(office_.epoch) < cap_.since() || usable >= account.first_entry / 2) return 0;
  // It already leaves unspent all that the roll's missing hosts could have, at any matcher.
  if (holding.unsettled() && !account.rolled.empty() && holding.bequeathed() >= Bequeathed(now, account))
    return 0;
  return Within(account.first_entry - holding.bequeathed(), 1);
}

void Giver::FindUnstored(Time now) {
  borrows_ = false;
  for (auto& [matcher, account] : accounts_) {
    const bool unstored =
        account.stored && std::max(account.Live(now) ? account.aimed_floor : 0,
                                   account.Shrunk(now, account.floor.At(now))) > *account.stored + kRounding;
    account.unstored_since = unstored ? std::min(account.unstored_since, now) : kNever;
    borrows_ |= unstored;
    const double used = account.Shrunk(now, account.floor.At(now));
    const bool unreleased =
        std::max(account.Live(now) ? account.aimed_floor : 0, used) > account.released + kRounding;
    account.unreleased_since = unreleased ? std::min(account.unreleased_since, now) : kNever;
    account.borrows_released &= used > account.released + kRounding;
  }
}

// Rule 6. The next planner takes a matcher that can use under half of its stored floor to have lent it.
double Giver::Covered(Time now, const Account& account) const {
  if (!borrows_) return *account.stored;
  double spare = 0;
  for (const auto& [matcher, other] : accounts_) {
    if (&other == &account || !other.stored || other.listed_region != account.listed_region) continue;
    const double stored = std::min(*other.stored, other.released);
    const double used = other.Shrunk(now, other.floor.At(now));
    spare += used < stored / 2 ? stored - used : std::min(0.0, *other.stored - used);
  }
  if (spare < -kRounding)
    return Within(*account.stored + spare, std::max(0.0, *account.stored / 2 - kRounding));
  return *account.stored + (account.unstored_since <= now - kUnstored ? spare : 0);
}

double Giver::Released(Time now, const Account& account) const {
  if (account.released >= 1) return 1;
  double spare = 0;
  bool lent = false;
  for (const auto& [matcher, other] : accounts_) {
    if (&other == &account || !other.listed_before || other.listed_region != account.listed_region) continue;
    const double left = other.released - other.Shrunk(now, other.floor.At(now));
    spare += left > other.released / 2 ? left : std::min(0.0, left);
    lent |= other.borrows_released;
  }
  if (lent && spare < -kRounding)
    return Within(account.released + spare, std::max(0.0, account.released / 2 - kRounding));
  const bool borrows = account.listed_before && account.unreleased_since <= now - kUnstored;
  return account.released + (borrows ? std::max(0.0, spare) : 0);
}

void Giver::OnVersion(Time now, double lanes, const wire::Floors& floors) {
  lanes_ = lanes;
  absl::flat_hash_set<std::string> listed;
  for (const wire::Floors::Entry& entry : floors.entries()) {
    Account& account = Open(entry.matcher());
    if (entry.matcher().ends_with(kRetired) && entry.floor() != account.entry)
      CountLegacy(now, entry, account);
    if (entry.floor() < account.entry) LowerUnheard(now, account, entry.floor());
    account.entry = account.stored = entry.floor();
    account.listed_region = entry.region();
    account.listed_seat = entry.seat();
    if (account.region.empty()) account.region = entry.region();
    listed.insert(entry.matcher());
    if (account.legacy && !entry.heirs().empty())
      account.successors.assign(entry.heirs().begin(), entry.heirs().end());
  }
  for (auto& [matcher, account] : accounts_) {
    if (!listed.contains(matcher)) account.stored.reset();
  }
  std::erase_if(accounts_, [&](const auto& named) {
    const auto& [matcher, account] = named;
    const bool awaited = matcher.ends_with(kFormer) && account.Count(now) > 0;
    return !listed.contains(matcher) &&
           (account.entry || (!awaited && now > account.echo.heard_at + kLeaseTerm));
  });
  FreeLegacies();
  Stretch(now);
}

void Giver::KeepTo(std::span<const wire::Floors* const> earlier) {
  for (auto& [matcher, account] : accounts_)
    std::tie(account.released, account.listed_before) = std::pair(1, true);
  for (const wire::Floors* floors : earlier) {
    absl::flat_hash_map<std::string, double> listed;
    for (const wire::Floors::Entry& entry : floors->entries()) listed[entry.matcher()] = entry.floor();
    for (auto& [matcher, account] : accounts_) {
      account.listed_before &= listed.contains(matcher);
      account.released = std::min(account.released, listed[matcher]);
    }
  }
}

void Giver::OnHolding(Time now, const wire::Holding& holding) {
  if (holding.cap().fleet() != cap_.fleet() || holding.cap().since() != cap_.since() ||
      holding.lanes_size() != holding.sessions_size() || holding.admitted_size() != holding.sessions_size())
    return;
  // Rule 4. That a session has ended stays true, so it does not matter how old the news is.
  for (const wire::EndedSession& ended : holding.ended()) {
    const auto former = accounts_.find(ended.matcher());
    if (former == accounts_.end()) continue;
    former->second.ended.insert(ended.session());
    if (const auto session = former->second.sessions.extract(ended.session()))
      former->second.Leave(now, session.mapped().lanes, holding);
    former->second.guests.erase(ended.session());
    former->second.CountWaiting();
  }
  Account& account = Open(holding.matcher());
  if (account.seat != 0 && holding.seat() != 0 && holding.seat() != account.seat)
    KeepForFormer(now, holding.matcher(), account);
  LeaveFormer(now, holding);
  account.seat = holding.seat();
  account.region = holding.region();
  if (holding.process() != account.last.process()) {
    account.first_sent = FromStamp(holding.sent_us());
    account.former_spread = account.spread.At(now);
  }
  account.last = holding;
  account.echo = {FromStamp(holding.sent_us()), now};
  account.answered = false;
  if (holding.process() == account.assurer || now >= account.assured_until) account.assured.Clear();
  if (holding.unaware() > 0) {
    account.assured.Add(now, Within(holding.unaware(), lanes_), now + kFloorTerm);
    account.assurer = holding.process();
    account.assured_until = now + NoShorter(kAssuranceTerm);
  }
  if (holding.epoch() == Number(office_.epoch) && holding.serial() >= account.acknowledged &&
      holding.serial() <= serial_) {
    if (account.inherited) PassOn(now, account, account.borrowed + Lent(now, account));
    Acknowledge(now, account);
  }
  account.CountWaiting();
  FindHosts(now, account);
  OnEstate(now, account);
}

// Rule 3. The process that took a grant was running after that was sent, so any other of its name and address
// has ended.
void Giver::Acknowledge(Time now, Account& account) const {
  const wire::Holding& holding = account.last;
  const uint64_t serial = holding.serial();
  if (serial > account.acknowledged || account.acknowledged_at == kLongAgo) account.acknowledged_at = now;
  account.acknowledged = serial;
  account.inherited = false;
  account.lease.DropThrough(serial);
  account.brought.DropThrough(serial);
  // Once its predecessor's escrows have ended, only heirs can have the floor, and it shows their part as
  // held.
  if (account.echo.stamp >= account.first_sent + NoShorter(kEscrowTerm)) account.floor.DropThrough(serial);
  // Only a session that is counted can have an escrow.
  if (!holding.young() || (account.complete && account.sessions.empty() && account.rolled.empty())) {
    account.floor.DropThrough(serial);
    account.per_lane.DropThrough(serial);
    account.spread.DropThrough(serial);
    absl::erase_if(account.sessions, [&](const auto& session) {
      const bool dropped = session.second.serial <= serial;
      if (dropped) account.lanes -= session.second.lanes;
      return dropped;
    });
    for (const auto& [host, lanes] : std::exchange(account.rolled, {})) account.lanes -= lanes;
    account.complete = true;
    absl::erase_if(account.heirs, [&](const auto& heir) { return heir.second <= serial; });
  }
  account.lease.Add(now, Within(holding.held().lease(), 1), now + NoShorter(kLeaseTerm), serial);
  account.floor.Add(now, Within(holding.held().floor(), 1), now + NoShorter(kFloorTerm), serial);
  account.per_lane.Add(now, Within(holding.held().per_lane(), 1), now + NoShorter(kFloorTerm), serial);
  account.spread.Add(now, Within(holding.held().spread(), 1), now + NoShorter(kFloorTerm), serial);
  account.Admit(now, serial, /*only_admitted=*/true);
  absl::erase_if(account.ended, [&](uint64_t id) { return std::ranges::count(holding.sessions(), id) == 0; });
}

bool Giver::Recovering(Time now) const {
  return now < office_.since + NoShorter(kLeaseTerm) &&
         std::ranges::any_of(accounts_, [](const auto& named) { return named.second.inherited; });
}

std::vector<Giver::Bidder> Giver::Bidders(Time now) const {
  std::vector<Bidder> bidders;
  // A matcher that returns lists hosts that left long ago. No other's share may yield to their part.
  const bool counts_twice = Count(now).live > 1 + kRounding;
  for (const auto& [matcher, account] : accounts_) {
    if (!account.Live(now)) continue;
    const double most = Within(account.last.most(), account.Weighted(account.lanes + account.waiting));
    const double reach = stretch_ > 1 ? account.Weighted(account.lanes) : HUGE_VAL;
    const auto in_lanes = [&](double share) { return std::min(share * lanes_ / stretch_, reach); };
    // The part of hosts that have left has gone with them, though escrows still name the whole.
    double floor = account.Shrunk(now, account.floor.At(now));
    if (counts_twice && account.complete) floor = std::min(floor, account.spread.At(now) * account.lanes);
    bidders.push_back({matcher, account.region,
                       Within(account.last.need(), account.Weighted(account.lanes + account.waiting)), most,
                       in_lanes(floor), in_lanes(account.Count(now))});
  }
  return bidders;
}

void Giver::ForEachCount(Time now, absl::FunctionRef<void(const Account&, double)> visit) const {
  std::map<std::string, double> rolled = inherited_shares_;
  std::map<std::string, double> unknown = unknown_shares_;
  for (const auto& [matcher, account] : accounts_) {
    double count = account.Count(now);
    const auto take_from = [&count, &region = account.listed_region](std::map<std::string, double>& left) {
      if (const auto share = left.find(region); share != left.end())
        share->second -= count = std::min(count, share->second);
    };
    if (account.inherited && account.successors.empty()) take_from(rolled);
    if (account.Unknown(now)) take_from(unknown);
    visit(account, count);
  }
}

Giver::Counts Giver::Count(Time now) const {
  Counts counts;
  ForEachCount(now, [&](const Account& account, double count) {
    counts.regions[account.region] += count;
    (account.Live(now) ? counts.live : counts.silent) += count;
  });
  return counts;
}

double Giver::SilentShare(Time now, const std::string& region) const {
  double share = 0;
  // Leases that an earlier planner may have granted. They fitted beside what the live matchers hold.
  double supposed = 0;
  double room = 1;
  ForEachCount(now, [&](const Account& account, double count) {
    if (account.Live(now)) room -= count;
    if (account.region != region) return;
    if (account.Live(now)) {
      share += account.WithSilentHeirs(now);
    } else if (account.inherited) {
      const double floor = std::min(count, account.floor.At(now));
      share += floor;
      room -= floor;
      supposed += count - floor;
    } else if (now >= account.echo.heard_at + kSilence) {
      share += count;
    }
  });
  return std::min(share + Within(room, supposed), 1.0);
}

double Giver::Withheld(Time now) const {
  const Counts counts = Count(now);
  return Within(counts.silent, counts.Plausible() ? 1 : std::max(0.0, 1 - counts.live)) * lanes_;
}

Giver::Silent Giver::SumSilent(Time now, const std::string& region) const {
  Silent sum;
  std::map<std::string, Silent> regions;
  for (const auto& [matcher, account] : accounts_) {
    if (!region.empty() && account.region != region) continue;
    if (const double assured = account.assured.At(now); assured > 0)
      regions[account.region].beyond += assured;
    if (account.Live(now) && account.WithSilentHeirs(now) > 0)
      regions[account.region].bequeathed += account.WithSilentHeirs(now) * lanes_;
    if (now < std::max(opened_at_, account.echo.heard_at) + kSilence || account.Live(now)) continue;
    regions[account.region].held += (account.inherited ? account.floor.At(now) : account.Count(now)) * lanes_;
  }
  for (const auto& [name, lanes] : silent_spend_) {
    if (!region.empty() && name != region) continue;
    Silent& silent = regions[name];
    silent.beyond =
        std::max(silent.beyond, lanes.amount - silent.held - silent.bequeathed - kRounding * lanes_);
  }
  for (const auto& [name, silent] : regions) {
    sum.held += silent.held;
    sum.bequeathed += silent.bequeathed;
    sum.beyond += silent.beyond;
  }
  return sum;
}

double Giver::Stranded(Time now, const std::string& region) const {
  const Silent sum = SumSilent(now, region);
  return std::min(sum.held, Withheld(now)) + sum.bequeathed + sum.beyond;
}

bool Giver::AwaitsEntry(Time now) const {
  return std::ranges::any_of(accounts_, [&](const auto& named) {
    const Account& account = named.second;
    return now < account.echo.heard_at + kSilence &&
           (!account.entry ||
            (account.Live(now) && account.waiting > 0 && account.floor.At(now) > *account.entry));
  });
}

bool Giver::StoresTooLittle(Time now) const {
  return std::ranges::any_of(accounts_, [&](const auto& named) {
    const Account& account = named.second;
    return account.Live(now) && account.entry &&
           std::min(account.aimed_floor, kHeadroom * account.last.need() / lanes_) >
               *account.entry * (1 + kWorthSending);
  });
}

void Giver::Aim(const std::string& matcher, double lease, double floor) {
  const auto account = accounts_.find(matcher);
  if (account == accounts_.end()) return;
  account->second.aimed_lease = Within(stretch_ * lease / lanes_, 1);
  account->second.aimed_floor = Within(stretch_ * floor / lanes_, account->second.aimed_lease);
  account->second.aimed_spread =
      Within(kSpreadMargin * account->second.aimed_lease / account->second.last.fit_lanes(), PerLane());
}

std::optional<wire::Terms> Giver::Fit(Time now, const Account& account, double room) const {
  if (!account.Live(now) || !account.stored || account.last.closed()) return std::nullopt;
  // The next planner would look for it in another region's roll.
  if (!rolls_.empty() && account.listed_region != account.region) return std::nullopt;
  wire::Terms terms;
  terms.set_lease(Within(account.aimed_lease, std::max(room, 0.0)));
  const double covered = Covered(now, account);
  terms.set_floor(std::min({account.aimed_floor, terms.lease(), covered}));
  terms.set_per_lane(PerLane());
  terms.set_spread(account.aimed_spread);
  const double bound = account.complete ? std::max(account.per_lane.At(now), terms.per_lane()) *
                                              (account.lanes + account.waiting)
                                        : 1;
  // What it already holds must fit too, since new sessions can spend that.
  const double floor = std::min(account.floor.At(now), bound);
  const double lease = std::min(account.lease.At(now), bound);
  if (std::max(floor, lease) > room + kRounding || floor > covered + kRounding) return std::nullopt;
  return terms;
}

wire::Terms Giver::Renewal(Time now, const Account& account, bool keep) const {
  // The next planner would not know of one that is not stored.
  if (!account.stored || account.last.closed()) return {};
  const double least = keep || !account.Live(now) ? 1 : 0;
  const wire::Terms& held = account.last.held();
  wire::Terms terms;
  terms.set_lease(Within(held.lease(), std::max(account.aimed_lease, least)));
  // It may have been granted a part of the others'.
  double stored = *account.stored;
  for (auto other = accounts_.begin(); other != accounts_.end() && stored < held.floor(); ++other) {
    if (&other->second != &account && other->second.listed_region == account.listed_region)
      stored += other->second.entry.value_or(0);
  }
  terms.set_floor(Within(held.floor(), std::min(stored, std::max(account.aimed_floor, least))));
  terms.set_per_lane(Within(held.per_lane(), 1));
  terms.set_spread(Within(held.spread(), 1));
  return terms;
}

// That takes nothing from any matcher's baselines. Each keeps its share, which it may need when no planner
// runs.
void Giver::MakeUp(Time now, bool stuck) {
  for (auto& [matcher, account] : accounts_) account.aimed_withheld = {};
  WeightedLanes spent;
  for (const auto& [region, lanes] : silent_spend_) spent += lanes;
  // Where the counts cannot all be true, less is called stranded than silent hosts may spend.
  const double stranded = Stranded(now);
  // Only under a first cap does the census know that without those same counts.
  const bool too_little =
      spent.amount > stranded + kRounding * lanes_ &&
      std::ranges::any_of(elsewhere_, [](const auto& one) { return one.second.first_cut; });
  if (SumSilent(now, {}).beyond <= 0 && !too_little) return;
  std::vector<Account*> live;
  std::vector<Claim> claims;
  double baselines = 0;
  for (auto& [matcher, account] : accounts_) {
    const double held =
        ((stuck ? account.Count(now) : account.aimed_lease) - account.WithSilentHeirs(now)) * lanes_;
    if (!account.Live(now) || held <= 0) continue;
    const double need = Within(account.last.need(), account.Weighted(account.lanes + account.waiting));
    live.push_back(&account);
    baselines += claims.emplace_back(Claim{held, std::min(held, kHeadroom * need), held}).least;
  }
  const double left = std::max(0.0, lanes_ - std::max(stranded, spent.amount));
  const std::vector<double> allowed = Divide(std::max(left, baselines), claims);
  const std::vector<double> with_depth = Divide(left, claims);
  for (size_t m = 0; m < live.size(); ++m) {
    const double share = claims[m].most + live[m]->WithSilentHeirs(now) * lanes_;
    live[m]->aimed_withheld = {Within(1 - allowed[m] / share, 1), Within(1 - with_depth[m] / allowed[m], 1)};
  }
}

std::vector<wire::Grant> Giver::Grants(Time now) {
  std::vector<wire::Grant> grants;
  // Rule 5.
  if (now >= read_at_ + kTenure || now < office_.since + NoShorter(kTenure)) return grants;
  FreeLegacies();
  Counts counts = Count(now);
  const bool recovering = !counts.Plausible() && Recovering(now);
  double free = 1 - counts.live - counts.silent;
  // What is taken then cannot be given back.
  const bool stuck = recovering || counts.silent >= 1;
  MakeUp(now, stuck);
  // With rolls, it would find hosts that move.
  const bool blind = recovering && std::ranges::any_of(accounts_, [](const auto& named) {
                       return named.second.inherited && !named.second.complete;
                     });
  PassRevocations(now);
  FindUnstored(now);
  const auto differ = [](double a, double b) { return std::abs(a - b) > kWorthSending * std::max(a, b); };
  for (auto& named : accounts_) {
    Account& account = named.second;
    const auto moves = [&](double lease, double spread) {
      return blind != account.blind || differ(lease, account.granted.lease()) ||
             differ(spread, account.granted.spread()) ||
             differ(1 - account.aimed_withheld.wholly, 1 - account.withheld.wholly) ||
             differ(1 - account.aimed_withheld.from_depth, 1 - account.withheld.from_depth);
    };
    if (account.answered &&
        (!account.Live(now) || (account.admitted && !moves(account.aimed_lease, account.aimed_spread))))
      continue;
    const double before = account.Count(now);
    double& of_region = counts.regions[account.region];
    const std::optional<Roll> roll = recovering ? std::nullopt : Rolled(account);
    std::optional<wire::Terms> fit =
        roll ? Fit(now, account, before + std::min(free, roll->share - of_region)) : std::nullopt;
    if (fit) fit->set_spread(std::min(fit->spread(), roll->spread));
    const wire::Terms terms = fit ? *fit : Renewal(now, account, stuck);
    if (account.answered && !moves(terms.lease(), terms.spread()) && (account.admitted || !fit)) continue;
    account.withheld = account.aimed_withheld;
    account.blind = blind;
    grants.push_back(Give(now, account, terms, fit.has_value()));
    free -= account.Count(now) - before;
    of_region += account.Count(now) - before;
  }
  Stretch(now);
  return grants;
}

wire::Grant Giver::Give(Time now, Account& account, wire::Terms terms, bool admits) {
  const uint64_t serial = account.last_serial = ++serial_;
  wire::Grant grant;
  Bequeath(now, account, grant);
  // Timed from the read, so that a successor knows when they end.
  const Time lease_until = read_at_ + kLeaseTerm;
  // A first floor need not wait, if it ends with the lease.
  const double released = Released(now, account);
  const bool provisional = released == 0 && terms.floor() > 0;
  const Time floor_until = provisional ? lease_until : read_at_ + kFloorTerm;
  if (!provisional) terms.set_floor(std::min(terms.floor(), released));
  account.borrows_released |= !provisional && terms.floor() > account.released + kRounding;
  account.lease.Add(now, terms.lease(), lease_until, serial);
  account.floor.Add(now, terms.floor(), floor_until, serial);
  account.per_lane.Add(now, terms.per_lane(), floor_until, serial);
  account.spread.Add(now, terms.spread(), floor_until, serial);
  if (admits) {
    account.Admit(now, serial, /*only_admitted=*/false);
    account.waiting = 0;
  }
  account.answered = true;
  account.granted = terms;
  account.admitted = admits;

  *grant.mutable_cap() = cap_;
  grant.set_matcher(account.last.matcher());
  grant.set_process(account.last.process());
  grant.set_epoch(Number(office_.epoch));
  grant.set_serial(serial);
  *grant.mutable_terms() = terms;
  grant.set_lease_until_us(account.echo.Translate(lease_until));
  grant.set_floor_until_us(account.echo.Translate(floor_until));
  grant.set_withheld(account.withheld.wholly);
  grant.set_baselines_only(account.withheld.from_depth);
  // It makes up only with live matchers, and only for what it knows.
  grant.set_keeps_withholding(!account.Live(now) || Recovering(now));
  grant.set_admits_nobody(account.blind);
  grant.set_answers(account.last.number());
  if (admits) grant.set_admits(account.last.number());
  return grant;
}

std::optional<wire::Floors> Giver::Propose(Time now) {
  wire::Floors floors;
  bool changed = false;
  // Rule 8. A matcher that has missed the cap takes its stored floor unasked. So one that may have been lent
  // stays stored for its first holder, until all counts fit.
  double counted = 0;
  absl::flat_hash_set<std::string> in_doubt;
  for (const auto& [matcher, account] : accounts_) {
    counted += account.Count(now);
    if (account.inherited && account.FloorCount(now) > account.entry) in_doubt.insert(account.listed_region);
  }
  const auto need = [&](const Account& account) {
    const double own = std::max(account.FloorCount(now),
                                account.Live(now) ? std::max(account.floor.At(now), account.aimed_floor) : 0);
    if (counted <= 1 + kRounding || !in_doubt.contains(account.listed_region)) return own;
    return std::max(account.inherited ? 0 : own, account.entry.value_or(0));
  };
  // After a restart of all, nobody is admitted for an escrow's term unless the stored floors fit the cap.
  double all_needed = 0;
  for (const auto& [matcher, account] : accounts_) all_needed += need(account);
  const double margin = std::clamp(std::sqrt(1 / std::max(all_needed, kRounding)), 1.0, kStoredMargin);
  // The next planner must know whom to disinherit.
  absl::flat_hash_set<uint32_t> heirs;
  for (const auto& [matcher, account] : accounts_) {
    if (account.FloorCount(now) <= 0) continue;
    for (const auto& [heir, serial] : account.heirs) heirs.insert(heir);
  }
  for (auto& [matcher, account] : accounts_) {
    const bool live = account.Live(now);
    if (now > account.echo.heard_at + kLeaseTerm &&
        account.Count(now) + account.assured.At(now) + need(account) <= 0 &&
        !(account.stored && heirs.contains(account.id))) {
      changed |= account.entry.has_value();
      account.stored.reset();
      continue;
    }
    const double needed = need(account);
    const double before = account.entry.value_or(0);
    const bool serves = needed <= before && before <= needed * margin * margin + kRounding;
    wire::Floors::Entry& entry = *floors.add_entries();
    entry.set_matcher(matcher);
    entry.mutable_heirs()->Assign(account.successors.begin(), account.successors.end());
    entry.set_region(account.region);
    entry.set_seat(account.seat);
    entry.set_floor(serves ? before : std::min(1.0, needed * (live ? margin : 1)));
    changed |= !account.entry || !serves || account.listed_region != account.region ||
               (account.listed_seat != 0 && account.listed_seat != account.seat);
    if (account.stored) account.stored = std::min(*account.stored, entry.floor());
  }
  return changed ? std::optional(std::move(floors)) : std::nullopt;
}

}  // namespace tariff::budget
