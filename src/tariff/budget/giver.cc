#include "tariff/budget/giver.h"

#include <cmath>
#include <utility>

namespace tariff::budget {
namespace {

// A stored floor is this much more than is needed, so that the noise of demand costs no writes.
constexpr double kStoredMargin = 1.15;

}  // namespace

double Giver::Account::Bound(Time now, double share) const {
  return complete ? std::min(share, per_lane.At(now) * lanes) : share;
}

void Giver::Account::CountWaiting() {
  waiting = 0;
  for (int i = 0; i < last.sessions_size(); ++i) {
    if (!sessions.contains(last.sessions(i)) && !ended.contains(last.sessions(i))) waiting += last.lanes(i);
  }
}

void Giver::Account::Admit(uint64_t serial, bool only_admitted) {
  for (int i = 0; i < last.sessions_size(); ++i) {
    if ((only_admitted && !last.admitted(i)) || ended.contains(last.sessions(i))) continue;
    const auto [known, added] = sessions.try_emplace(last.sessions(i), Admission{last.lanes(i), serial});
    known->second.serial = std::max(known->second.serial, serial);
    if (added) lanes += last.lanes(i);
  }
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
  }
  OnVersion(now, lanes, floors);
}

Giver::Account& Giver::Open(const std::string& matcher) {
  const auto [account, added] = accounts_.try_emplace(matcher);
  if (added) account->second.acknowledged = serial_ + 1;
  return account->second;
}

void Giver::OnVersion(Time now, double lanes, const wire::Floors& floors) {
  lanes_ = lanes;
  absl::flat_hash_set<std::string> listed;
  for (const wire::Floors::Entry& entry : floors.entries()) {
    Account& account = Open(entry.matcher());
    // Of one that it has never heard, it knows only what is stored.
    if (account.inherited && account.last.matcher().empty() && entry.floor() < account.entry) {
      account.floor = {};
      account.floor.Add(now, entry.floor(), opened_at_ + NoShorter(kFloorTerm));
    }
    account.entry = account.stored = entry.floor();
    if (account.region.empty()) account.region = entry.region();
    listed.insert(entry.matcher());
    if (entry.heirs().empty()) continue;
    account.heirs.assign(entry.heirs().begin(), entry.heirs().end());
    account.complete = false;
    account.floor.Clear();
    account.floor.Add(now, entry.floor(), kNever);
  }
  std::erase_if(accounts_, [&](const auto& named) {
    const auto& [matcher, account] = named;
    return !listed.contains(matcher) && (account.entry || now > account.echo.heard_at + kLeaseTerm);
  });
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
      former->second.lanes -= session.mapped().lanes;
    former->second.CountWaiting();
  }
  Account& account = Open(holding.matcher());
  account.region = holding.region();
  account.last = holding;
  account.echo = {FromStamp(holding.sent_us()), now};
  account.answered = false;
  if (holding.epoch() == Number(office_.epoch) && holding.serial() >= account.acknowledged &&
      holding.serial() <= serial_)
    Acknowledge(now, account);
  account.CountWaiting();
}

// Rule 3. The process that took a grant was running after that was sent, so any other of its name has ended.
void Giver::Acknowledge(Time now, Account& account) const {
  const wire::Holding& holding = account.last;
  const uint64_t serial = holding.serial();
  if (serial > account.acknowledged || account.acknowledged_at == kLongAgo) account.acknowledged_at = now;
  account.acknowledged = serial;
  account.inherited = false;
  account.lease.DropThrough(serial);
  // Only a session that is counted can have an escrow.
  if (!holding.young() || (account.complete && account.sessions.empty())) {
    account.floor.DropThrough(serial);
    account.per_lane.DropThrough(serial);
    absl::erase_if(account.sessions, [&](const auto& session) {
      const bool dropped = session.second.serial <= serial;
      if (dropped) account.lanes -= session.second.lanes;
      return dropped;
    });
    account.complete = true;
  }
  account.lease.Add(now, Within(holding.held().lease(), 1), now + NoShorter(kLeaseTerm), serial);
  account.floor.Add(now, Within(holding.held().floor(), 1), now + NoShorter(kFloorTerm), serial);
  account.per_lane.Add(now, Within(holding.held().per_lane(), 1), now + NoShorter(kFloorTerm), serial);
  account.Admit(serial, /*only_admitted=*/true);
  absl::erase_if(account.ended, [&](uint64_t id) { return std::ranges::count(holding.sessions(), id) == 0; });
}

bool Giver::Recovering(Time now) const {
  return now < office_.since + NoShorter(kLeaseTerm) &&
         std::ranges::any_of(accounts_, [](const auto& named) { return named.second.inherited; });
}

std::vector<Giver::Bidder> Giver::Bidders(Time now) const {
  std::vector<Bidder> bidders;
  for (const auto& [matcher, account] : accounts_) {
    if (!account.Live(now)) continue;
    const double most = Within(account.last.most(), account.lanes + account.waiting);
    bidders.push_back({matcher, account.region, Within(account.last.need(), account.lanes + account.waiting),
                       most, account.floor.At(now) * lanes_, account.Count(now) * lanes_});
  }
  return bidders;
}

double Giver::Withheld(Time now) const {
  double silent = 0;
  double live = 0;
  for (const auto& [matcher, account] : accounts_) (account.Live(now) ? live : silent) += account.Count(now);
  return Within(silent, std::max(0.0, 1 - live)) * lanes_;
}

Giver::Silent Giver::SumSilent(Time now, const std::string& region) const {
  Silent sum;
  for (const auto& [matcher, account] : accounts_) {
    if (now < std::max(opened_at_, account.echo.heard_at) + kSilence && account.unaware_lanes == 0) continue;
    if (account.Live(now) || (!region.empty() && account.region != region)) continue;
    const double share = account.inherited ? account.floor.At(now) : account.Count(now);
    sum.held += share * lanes_;
    sum.beyond += std::max(
        0.0, (account.inherited ? account.unaware_lanes : share * account.last.cap_lanes()) - share * lanes_);
  }
  return sum;
}

double Giver::Stranded(Time now, const std::string& region) const {
  const Silent sum = SumSilent(now, region);
  return std::min(sum.held, Withheld(now)) + sum.beyond;
}

void Giver::NoteUnaware(const std::string& matcher, double lanes) {
  if (const auto account = accounts_.find(matcher); account != accounts_.end())
    account->second.unaware_lanes = lanes;
}

bool Giver::AwaitsEntry(Time now) const {
  return std::ranges::any_of(accounts_, [&](const auto& named) {
    const Account& account = named.second;
    return now < account.echo.heard_at + kSilence &&
           (!account.entry ||
            (account.Live(now) && account.waiting > 0 && account.floor.At(now) > *account.entry));
  });
}

void Giver::Aim(const std::string& matcher, double lease, double floor) {
  const auto account = accounts_.find(matcher);
  if (account == accounts_.end()) return;
  account->second.aimed_lease = Within(lease / lanes_, 1);
  account->second.aimed_floor = Within(floor / lanes_, account->second.aimed_lease);
}

std::optional<wire::Terms> Giver::Fit(Time now, const Account& account, double room) const {
  if (!account.Live(now) || !account.stored) return std::nullopt;
  wire::Terms terms;
  terms.set_lease(Within(account.aimed_lease, std::max(room, 0.0)));
  terms.set_floor(std::min({account.aimed_floor, terms.lease(), *account.stored}));
  terms.set_per_lane(Within(1 / lanes_, 1));
  const double bound = account.complete ? std::max(account.per_lane.At(now), terms.per_lane()) *
                                              (account.lanes + account.waiting)
                                        : 1;
  // What it already holds must fit too, since new sessions can spend that.
  const double floor = std::min(account.floor.At(now), bound);
  const double lease = std::min(account.lease.At(now), bound);
  if (std::max(floor, lease) > room + kRounding || floor > *account.stored + kRounding) return std::nullopt;
  return terms;
}

wire::Terms Giver::Renewal(Time now, const Account& account, double least) const {
  // The next planner would not know of it.
  if (!account.stored) return {};
  if (!account.Live(now)) least = 1;
  const wire::Terms& held = account.last.held();
  wire::Terms terms;
  terms.set_lease(Within(held.lease(), std::max(account.aimed_lease, least)));
  terms.set_floor(Within(held.floor(), std::min(*account.stored, std::max(account.aimed_floor, least))));
  terms.set_per_lane(Within(held.per_lane(), 1));
  return terms;
}

std::vector<wire::Grant> Giver::Grants(Time now) {
  std::vector<wire::Grant> grants;
  // Rule 5.
  if (now >= read_at_ + kTenure || now < office_.since + NoShorter(kTenure)) return grants;
  const bool recovering = Recovering(now);
  double free = 1;
  double silent = 0;
  for (const auto& [matcher, account] : accounts_) {
    free -= account.Count(now);
    silent += account.Live(now) ? 0 : account.Count(now);
  }
  // What is taken then cannot be given back. So only depth is, and only to make up for a missed cut.
  const bool stuck = recovering || silent >= 1;
  const bool overdrawn = stuck && SumSilent(now, {}).beyond > 0;
  for (auto& [matcher, account] : accounts_) {
    const auto moves = [&granted = account.granted](double lease) {
      return std::abs(lease - granted) > kWorthSending * std::max(lease, granted);
    };
    if (account.answered && (!account.Live(now) || (account.admitted && !moves(account.aimed_lease))))
      continue;
    const double room = free + account.Count(now);
    const std::optional<wire::Terms> fit = recovering ? std::nullopt : Fit(now, account, room);
    const double least = overdrawn ? kHeadroom * account.last.need() / lanes_ : stuck ? 1 : 0;
    const wire::Terms terms = fit ? *fit : Renewal(now, account, least);
    if (account.answered && !moves(terms.lease()) && (account.admitted || !fit)) continue;
    grants.push_back(Give(now, account, terms, fit.has_value()));
    free = room - account.Count(now);
  }
  return grants;
}

wire::Grant Giver::Give(Time now, Account& account, const wire::Terms& terms, bool admits) {
  const uint64_t serial = ++serial_;
  // Timed from the read, so that a successor knows when they end.
  const Time lease_until = read_at_ + kLeaseTerm;
  const Time floor_until = read_at_ + kFloorTerm;
  account.lease.Add(now, terms.lease(), lease_until, serial);
  account.floor.Add(now, terms.floor(), floor_until, serial);
  account.per_lane.Add(now, terms.per_lane(), floor_until, serial);
  if (admits) {
    account.Admit(serial, /*only_admitted=*/false);
    account.waiting = 0;
  }
  account.answered = true;
  account.granted = terms.lease();
  account.admitted = admits;

  wire::Grant grant;
  *grant.mutable_cap() = cap_;
  grant.set_matcher(account.last.matcher());
  grant.set_process(account.last.process());
  grant.set_epoch(Number(office_.epoch));
  grant.set_serial(serial);
  *grant.mutable_terms() = terms;
  grant.set_lease_until_us(account.echo.Translate(lease_until));
  grant.set_floor_until_us(account.echo.Translate(floor_until));
  if (admits) grant.set_admits(account.last.number());
  return grant;
}

std::optional<wire::Floors> Giver::Propose(Time now) {
  wire::Floors floors;
  bool changed = false;
  for (auto& [matcher, account] : accounts_) {
    const bool live = account.Live(now);
    const auto is_known = [&](const std::string& heir) { return accounts_.contains(heir); };
    const bool replaced = !account.heirs.empty() && std::ranges::all_of(account.heirs, is_known);
    if (replaced || (now > account.echo.heard_at + kLeaseTerm && account.Count(now) <= 0)) {
      changed |= account.entry.has_value();
      account.stored.reset();
      continue;
    }
    const double held = account.floor.At(now);
    const double needed = live ? std::max(held, account.aimed_floor) : account.Bound(now, held);
    const double before = account.entry.value_or(0);
    const bool serves = needed <= before && before <= needed * kStoredMargin * kStoredMargin;
    wire::Floors::Entry& entry = *floors.add_entries();
    entry.set_matcher(matcher);
    entry.mutable_heirs()->Assign(account.heirs.begin(), account.heirs.end());
    entry.set_region(account.region);
    entry.set_floor(serves ? before : std::min(1.0, needed * (live ? kStoredMargin : 1)));
    changed |= !account.entry || !serves;
    if (account.stored) account.stored = std::min(*account.stored, entry.floor());
  }
  return changed ? std::optional(std::move(floors)) : std::nullopt;
}

}  // namespace tariff::budget
