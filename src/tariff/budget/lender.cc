#include "tariff/budget/lender.h"

#include <limits>
#include <numeric>
#include <tuple>
#include <utility>

#include "tariff/budget/divide.h"
#include "tariff/economy/random.h"

namespace tariff::budget {
namespace {

// Hosts answer a round of deposits within this of each other.
constexpr Duration kAnswersGather = FromMillis(20);

}  // namespace

Time SentAfter(Time now, const wire::Session& message) {
  return message.has_echo_us() ? std::clamp(FromStamp(message.echo_us()), now - kFloorTerm, now) : now;
}

Time DateOf(Time now, const wire::Session& message, const wire::Escrow& escrow) {
  return SentAfter(now, message) - std::clamp(Duration(escrow.age_us()), {}, kFloorTerm);
}

Lender::Lender(Time now, Identity identity)
    : identity_(std::move(identity)), started_(now), rises_(identity_.process) {}

void Lender::OnRead(Time now, Duration longest_lately) {
  predecessors_longest_ = std::min(predecessors_longest_, longest_lately);
  update_at_ = std::min(update_at_, now);
}

void Lender::OnVersion(Time now, const Caps& caps, Duration longest) {
  Update(now);
  has_version_ = true;
  if ((longest > kUsualSublease) != (longest_ > kUsualSublease)) unusual_changed_at_ = now;
  longest_ = std::min(longest, kLongestSublease);
  if (weights_ != caps.weights) {
    // Running subleases count at the new weights, so none rises until they all fit.
    weights_ = caps.weights;
    for (auto& [id, session] : sessions_) {
      const double before = std::exchange(session.lane_weight, WeightOf(weights_, session.hardware));
      session.weight *= session.lane_weight / before;
    }
    holdings_at_ = now;
  }
  for (size_t s = 0; s < kScopes; ++s) {
    const std::optional<Cap>& cap = s == 0 ? caps.region : caps.fleet;
    Scope& scope = scopes_[s];
    if (!cap) {
      scope = {};
      continue;
    }
    scope.lanes = cap->lanes;
    if (scope.holder && scope.holder->since() == cap->since) continue;
    scope.holder.emplace(cap->since, cap->lanes, cap->opening);
    scope.estate.emplace(started_, /*unsettled=*/!cap->opening);
    scope.closing = {};
    bequest_.shares[s] = {};
    if (closes_by_ != kNever) scope.holder->Close(now, leased_until_);
    for (auto& [id, session] : sessions_) {
      session.admitted[s] = false;
      if (scope.holder->AdmitsAll()) Admit(s, id, session);
      for (const wire::Escrow& escrow : session.early) {
        if (Find(escrow.cap()) == s) scope.estate->OnEscrow(id, session.lanes, escrow);
      }
      session.escrowed[s].Clear();
      session.deposited[s] = 0;
    }
    holdings_at_ = now;
  }
  update_at_ = now;
  Update(now);
}

std::optional<size_t> Lender::Find(const wire::CapId& cap) const {
  const size_t s = cap.fleet() ? 1 : 0;
  return scopes_[s].holder && Number(scopes_[s].holder->since()) == cap.since() ? std::optional(s)
                                                                                : std::nullopt;
}

wire::CapId Lender::IdOf(size_t scope) const {
  wire::CapId cap;
  cap.set_fleet(scope == 1);
  cap.set_since(Number(scopes_[scope].holder->since()));
  return cap;
}

bool Lender::TakesHosts(Time now) const {
  return has_version_ && std::ranges::all_of(scopes_, [&](const Scope& scope) {
           return !scope.holder || (scope.holder->Connected(now) && scope.holder->per_lane() > 0);
         });
}

bool Lender::Admits() const {
  return std::ranges::all_of(scopes_, [](const Scope& scope) { return !scope.holder || scope.admits; });
}

bool Lender::Planned(Time now) const {
  return std::ranges::all_of(scopes_, [&](const Scope& scope) {
    return !scope.holder || (scope.holder->Connected(now) && !scope.admits_nobody);
  });
}

double Lender::Granted(Time now, size_t scope) const {
  const Scope& it = scopes_[scope];
  const Time at = now + longest_;
  const double bequeathed = it.estate->bequeathed();
  return std::max(Within(it.holder->Share(at) - bequeathed, it.holder->ShareFor(at, it.present)),
                  it.holder->LeaseFor(at, it.lately) - bequeathed);
}

// The planner counts the base and the bequest, so what this matcher's own heirs lend must fit in those too.
double Lender::Inherited(Time now, size_t scope) const {
  const Scope& it = scopes_[scope];
  const double share = bequest_.shares[scope].now;
  const double own = std::min(it.base - it.estate->bequeathed(), Granted(now, scope));
  return share > 0 ? std::max(0.0, own + share) : 0;
}

void Lender::Bequeath(Time now, double portion, double most, Bequest& bequest) const {
  for (size_t s = 0; s < kScopes; ++s) {
    const std::optional<Holder>& holder = scopes_[s].holder;
    if (!holder) continue;
    const double floor = holder->ShareFor(now + longest_, portion_->second);
    Bequest::Share& share = bequest.shares[s];
    share.now += portion * std::min(floor, std::max(holder->ceiling(), kHeadroom * need_ / scopes_[s].lanes));
    share.most += most * floor;
    share.per_lane = std::max(share.per_lane, holder->per_lane());
  }
}

void Lender::Inherit(Time now, Bequest bequest) {
  for (size_t s = 0; s < kScopes; ++s) {
    Scope& scope = scopes_[s];
    if (!scope.holder) continue;
    if (bequest_.shares[s].most > 0)
      scope.brought.Add(now, scope.base + bequest_.shares[s].most, inherited_until_);
    if (bequest_.guests.empty()) scope.base = scope.holder->Floor(now);
    if (!bequest.guests.empty()) scope.brought_per_lane = bequest.shares[s].per_lane;
  }
  bequest_ = std::move(bequest);
  update_at_ = std::min(update_at_, now);
}

// Rule 2. It looks as far ahead as a sublease can last.
double Lender::Pool(Time now) const {
  if (!capped() || now < opens_at()) return 0;
  double pool = std::numeric_limits<double>::infinity();
  for (size_t s = 0; s < kScopes; ++s) {
    const Scope& scope = scopes_[s];
    if (!scope.holder) continue;
    const Holder& holder = *scope.holder;
    // Without a planner, nobody else would make room for baselines that have grown.
    const double ceiling =
        std::max(holder.ceiling() * scope.lanes, holder.CeilingIsPlanned(now) ? 0 : kHeadroom * need_);
    const double share = portion_ ? holder.ShareFor(now + longest_, portion_->second)
                                  : holder.Share(now + longest_) - scope.estate->bequeathed();
    pool = std::min(pool, std::max(Within(share * scope.lanes, ceiling), Inherited(now, s) * scope.lanes));
  }
  return portion_ ? portion_->first * pool : pool;
}

double Lender::Floor(Time now, const wire::CapId& cap) const {
  const std::optional<size_t> s = Find(cap);
  return s ? scopes_[*s].holder->Floor(now) : 0;
}

double Lender::EvenPart(uint64_t session, double pool) const {
  const auto known = sessions_.find(session);
  if (known == sessions_.end()) return 0;
  const double present = std::max(scopes_[0].present_weight, scopes_[1].present_weight);
  return pool * Within(known->second.lanes / present, 1 / known->second.lane_weight);
}

double Lender::Reach(Time now, uint64_t id, const Session& session) const {
  double limit = now < session.escrow_until ? session.lanes : 0;
  for (size_t s = 0; s < kScopes; ++s) {
    const Scope& scope = scopes_[s];
    if (!scope.holder) continue;
    if (Inherited(now, s) > Granted(now, s)) {
      const bool guest = bequest_.guests.contains(id);
      // The planner frees its own floor as its own hosts leave, and a bequest as the guests do.
      const bool alone = std::min(scope.base, Granted(now, s)) == 0;
      const double per_lane = !guest ? Within(Granted(now, s) / scope.present, 1)
                              : alone
                                  ? scope.brought_per_lane
                                  : Within(bequest_.shares[s].now / bequest_.lanes, scope.brought_per_lane);
      limit = std::min(limit, per_lane * scope.lanes * session.lanes / session.lane_weight);
      // So one owner's floor must not go to another's hosts, which may stay when its own have left.
      if (guest && bequest_.owners > 1)
        limit =
            std::min(limit, bequest_.guests.at(id)[s] * scope.lanes * session.lanes / session.lane_weight);
      if (guest) continue;
    }
    if (!session.admitted[s] || !scope.estate->MayLend(id)) return 0;
    limit = std::min(limit, scope.holder->per_lane() * scope.lanes * session.lanes / session.lane_weight);
  }
  return limit;
}

double Lender::Part(uint64_t session) const {
  const auto known = sessions_.find(session);
  return known == sessions_.end() ? 0 : known->second.part;
}

double Lender::Reach(Time now, uint64_t session) const {
  const auto known = sessions_.find(session);
  return known == sessions_.end() ? 0 : Reach(now, session, known->second);
}

Time Lender::LeasedUntil(uint64_t session) const {
  const auto known = sessions_.find(session);
  return known == sessions_.end() ? kLongAgo : known->second.until;
}

// Without a planner, a session that was forgotten could not be admitted again.
Time Lender::EndOf(Time now, uint64_t id, const Session& session) const {
  if (session.last && session.most == 0) return session.until;
  // The planner counts a bequest only beside the guests that it has been shown.
  if (bequest_.guests.contains(id)) return kNever;
  Time end = std::max(session.escrow_until, session.until);
  for (size_t s = 0; s < kScopes; ++s) {
    const std::optional<Holder>& holder = scopes_[s].holder;
    if (holder && session.admitted[s] && !holder->Connected(now) && !holder->AdmitsAll()) return kNever;
    if (holder) end = std::max(end, scopes_[s].estate->WillEnds(id));
  }
  return std::max(end, short_handed_ ? session.heard_at + kEscrowTerm : kLongAgo);
}

void Lender::Admit(size_t scope, uint64_t id, Session& session) {
  session.admitted[scope] = true;
  scopes_[scope].estate->Add(session.heard_at, id, session.lanes, deposits_);
}

void Lender::Forget(uint64_t id) {
  for (Scope& scope : scopes_) {
    if (scope.estate) scope.estate->Forget(id);
  }
  sessions_.erase(id);
}

void Lender::UpdateEstates(Time now) {
  using enum Estate::Attendance;
  for (Scope& scope : scopes_) {
    if (!scope.estate) continue;
    for (const auto& [id, session] : sessions_) {
      if (!session.admitted[&scope - scopes_.data()] && !scope.holder->Connected(now))
        scope.estate->ForgetUnlessItHasAnEscrow(id);
      scope.estate->Note(id, now >= session.present_until ? kAbsent
                             : session.Silent()           ? kUnanswering
                                                          : kPresent);
    }
    const std::optional<Time> before = scope.estate->revokes();
    scope.estate->Update(now);
    if (scope.estate->revokes() > before) holdings_at_ = std::min(holdings_at_, now);
  }
}

void Lender::Raise(Time now, Session& session, double part) {
  if (part <= session.part + kRounding) return;
  session.shortfall.Add(now, session.lanes - session.part, now + NoShorter(kWindow));
  session.part = part;
  session.rise = ++rises_;
}

void Lender::Update(Time now) {
  if (now < update_at_) return;
  UpdateEstates(now);
  double most = 0;
  for (Scope& scope : scopes_) scope.present = scope.lately = scope.present_weight = 0;
  for (const auto& [id, session] : sessions_) {
    most += session.most * session.lane_weight;
    for (size_t s = 0; s < kScopes; ++s) {
      if (session.admitted[s] && now < session.present_until) {
        scopes_[s].present += session.lanes;
        scopes_[s].present_weight += session.lanes * session.lane_weight;
      }
      if (session.admitted[s] && now < CountsUntil(session)) scopes_[s].lately += session.lanes;
    }
  }
  inherits_ = false;
  double pool = Pool(now);
  short_handed_ = most < pool;
  for (size_t s = 0; s < kScopes; ++s) {
    if (!scopes_[s].holder) continue;
    pool = std::min(pool, std::max(Granted(now, s), Inherited(now, s)) * scopes_[s].lanes);
    inherits_ |= Inherited(now, s) > Granted(now, s);
  }
  // Until the planner hears of that, they would strand budget if this matcher died.
  std::vector<uint64_t> over;
  for (const auto& [id, session] : sessions_) {
    if (now >= EndOf(now, id, session)) over.push_back(id);
  }
  for (const uint64_t id : over) Forget(id);
  if (!over.empty()) {
    holdings_at_ = std::min(holdings_at_, now);
    return Update(now);
  }
  std::vector<Claim> claims;
  claims.reserve(sessions_.size());
  for (const auto& [id, session] : sessions_)
    claims.push_back(
        {session.weight, 0, Within(session.most, Reach(now, id, session)) * session.lane_weight});
  std::vector<double> aims = Divide(std::min(pool, ceiling_), claims);
  const double lent = std::reduce(aims.begin(), aims.end());
  baselines_only_ = 0;
  for (const Scope& scope : scopes_) {
    if (scope.holder && scope.holder->depth_ceiling() < 1)
      baselines_only_ =
          std::max(baselines_only_, Within(1 - scope.holder->depth_ceiling() * scope.lanes / lent, 1));
  }

  update_at_ = now < opens_at() ? opens_at() : kNever;
  for (const Scope& scope : scopes_) {
    const Time fall = scope.holder ? scope.holder->NextFall(now + longest_) : kNever;
    if (fall != kNever) update_at_ = std::min(update_at_, fall - longest_);
  }
  // Falls bind at once. Raises share what no part and no running sublease takes.
  double room = pool;
  double wanted = 0;
  auto aim = aims.begin();
  for (auto& [id, session] : sessions_) {
    *aim /= session.lane_weight;
    session.part = std::min(session.part, *aim);
    const double count = std::max(session.part, session.leased.At(now));
    room -= count * session.lane_weight;
    wanted += std::max(0.0, *aim++ - count) * session.lane_weight;
    const Time ends = now < session.escrow_until ? session.escrow_until : EndOf(now, id, session);
    if (now < session.present_until) update_at_ = std::min(update_at_, session.present_until);
    if (now < CountsUntil(session)) update_at_ = std::min(update_at_, CountsUntil(session));
    update_at_ = std::min({update_at_, ends, session.leased.NextFall(now, session.part + kRounding)});
  }
  overdrawn_ = room < -kRounding;
  if (overdrawn_) return;
  const double met = wanted > 0 ? std::clamp(room / wanted, 0.0, 1.0) : 0;
  aim = aims.begin();
  for (auto& [id, session] : sessions_) {
    const double count = std::max(session.part, session.leased.At(now));
    Raise(now, session, std::min(*aim, count + met * std::max(0.0, *aim - count)));
    ++aim;
  }
}

void Lender::Aim(Time now, uint64_t session, double weight, double most) {
  const auto known = sessions_.find(session);
  if (known == sessions_.end() || (known->second.weight == weight && known->second.most == most)) return;
  // The planner should hear of a host that comes or goes, since this matcher may now have too much or too
  // little.
  if ((most > 0) != (known->second.most > 0)) holdings_at_ = std::min(holdings_at_, now);
  if (known->second.most > 0) known->second.out_at = now;
  known->second.weight = weight;
  known->second.most = most;
  update_at_ = std::min(update_at_, now);
}

void Lender::SetDrained(uint64_t session, bool drained) {
  if (const auto known = sessions_.find(session); known != sessions_.end()) known->second.drained = drained;
}

wire::Sublease Lender::Lease(Time now, uint64_t session, Duration length) {
  Update(now);
  wire::Sublease lease;
  const auto known = sessions_.find(session);
  if (known == sessions_.end() || now >= known->second.escrow_until) return lease;
  Session& host = known->second;
  if (now < unusual_changed_at_ + NoShorter(kEscrowTerm)) length = std::min(length, kUsualSublease);
  host.until = std::max(host.until, now + std::min(length, longest_));
  host.until_us = std::max(host.until_us, host.echo.Translate(host.until));
  host.leased.Add(now, host.part, host.until);
  leased_until_ = std::max(leased_until_, host.until);
  if (inherits_) inherited_until_ = leased_until_;
  lease.set_session(session);
  lease.set_lanes(host.part);
  lease.set_until_us(host.until_us);
  lease.set_region_cap(static_cast<float>(scopes_[0].lanes / host.lane_weight));
  lease.set_fleet_cap(static_cast<float>(scopes_[1].lanes / host.lane_weight));
  lease.set_rise(host.rise);
  lease.set_baselines_only(static_cast<float>(baselines_only_));
  lease.set_least(std::min(host.part, host.lanes - host.shortfall.At(now)));
  return lease;
}

void Lender::OnEnded(Time now, const wire::Session& message) {
  for (const wire::EndedSession& ended : message.ended()) {
    // A lodger's heir may still count it as present, or have surrendered its part.
    if (ended.matcher() != identity_.name || ended.lodging() != 0 || !sessions_.contains(ended.session()))
      continue;
    Forget(ended.session());
    update_at_ = std::min(update_at_, now);
  }
}

void Lender::Evict(Time now, uint64_t session) {
  const auto known = sessions_.find(session);
  if (known == sessions_.end()) return;
  known->second.admitted = {};
  known->second.escrow_until = now;
  update_at_ = std::min(update_at_, now);
}

void Lender::OnEscrow(Time now, uint64_t id, Session& session, const wire::Escrow& escrow) {
  const std::optional<size_t> s = Find(escrow.cap());
  if (!s) return session.early.push_back(escrow);
  scopes_[*s].estate->OnEscrow(id, session.lanes, escrow);
  update_at_ = now;
  if (session.admitted[*s] || !scopes_[*s].holder->OnEscrow(now, escrow, started_, leased_until_)) return;
  Admit(*s, id, session);
  if (escrow.usual_subleases()) predecessors_longest_ = std::min(predecessors_longest_, kUsualSublease);
}

void Lender::OnSession(Time now, const wire::Session& message, std::string_view hardware) {
  OnEnded(now, message);
  Update(now);
  if (message.last() && !sessions_.contains(message.id())) return;
  const auto [known, added] = sessions_.try_emplace(message.id());
  Session& session = known->second;
  if (message.last() && !std::exchange(session.last, true)) {
    for (Outstanding& escrowed : session.escrowed) escrowed.Clear();
    session.deposited = {};
    for (Scope& scope : scopes_) {
      if (scope.estate) scope.estate->OnLast(message.id());
    }
    update_at_ = now;
  }
  if (added) {
    session.lanes = message.lanes();
    session.hardware = hardware;
    session.lane_weight = WeightOf(weights_, hardware);
    session.listed_in = holdings_ + 1;
    session.leaving_until =
        now + NoShorter(kLeaving) - NoLonger(std::clamp(Duration(message.elsewhere_us()), {}, kLeaving));
    session.ended.assign(message.ended().begin(), message.ended().end());
    for (size_t s = 0; s < kScopes; ++s) {
      if (scopes_[s].holder && scopes_[s].holder->AdmitsAll()) Admit(s, message.id(), session);
      // The other hosts learn of it while the planner does.
      if (scopes_[s].holder && scopes_[s].holder->Connected(now))
        scopes_[s].estate->Add(now, message.id(), session.lanes, deposits_);
    }
    holdings_at_ = std::min(holdings_at_, now);
  }
  if (now >= session.present_until || session.Silent()) update_at_ = now;
  session.present_until = std::max(session.present_until, SentAfter(now, message) + kSilence);
  session.sent_us = message.sent_us();
  session.heard_at = now;
  if (message.epoch() > session.epoch) {
    session.epoch = message.epoch();
    if (now < sought_until_) holdings_at_ = std::min(holdings_at_, now + kAnswersGather);
  }
  const Echo echo{FromStamp(message.sent_us()), now};
  if (now >= session.echo.heard_at + kSilence || echo.Translate(now) >= session.echo.Translate(now))
    session.echo = echo;
  const uint64_t kept = message.deposit() - Random::Mix(identity_.process);
  session.deposit_until = now + (capped() && TakesHosts(now) ? kShortEscrowTerm : kEscrowTerm);
  if (kept - 1 < deposits_ && kept > session.longest_deposit) session.longest_until = kLongAgo;
  session.escrow_until = std::max(session.deposit_until, session.longest_until);
  for (size_t s = 0; s < kScopes && kept - 1 < deposits_; ++s) {
    const double before = session.escrowed[s].At(now);
    session.escrowed[s].DropThrough(kept - 1);
    const double left =
        std::max(session.escrowed[s].At(now), scopes_[s].holder ? scopes_[s].holder->Share(now) : 1);
    if (before > left * (1 + kWorthSending)) holdings_at_ = std::min(holdings_at_, now + kAnswersGather);
  }
  const bool keeps_own = kept - 1 < deposits_;
  session.early.clear();
  for (const wire::Escrow& escrow : message.escrows()) {
    if (!keeps_own) OnEscrow(now, message.id(), session, escrow);
  }
  // Rule 16. If the heir had not been disinherited by this start, no predecessor has given the floor up.
  for (const wire::Escrow& escrow : message.bequests()) {
    if (!keeps_own && escrow.from_heir() && DateOf(now, message, escrow) > started_)
      OnEscrow(now, message.id(), session, escrow);
  }
  for (Scope& scope : scopes_) {
    if (scope.estate &&
        scope.estate->OnHeard(now, SentAfter(now, message), message.id(), keeps_own ? kept : 0))
      update_at_ = now;
  }
}

wire::Deposit Lender::Deposit(Time now, uint64_t session) {
  Update(now);
  wire::Deposit deposit;
  const auto known = sessions_.find(session);
  if (known == sessions_.end()) return deposit;
  Session& host = known->second;
  deposit.set_session(session);
  deposit.set_epoch(host.told_epoch = epoch_);
  deposit.set_number(Random::Mix(identity_.process) + ++deposits_);
  deposit.set_answers_us(host.sent_us);
  deposit.set_until_us(host.echo.Translate(host.deposit_until));
  for (size_t s = 0; s < kScopes; ++s) {
    if (!scopes_[s].holder || !host.admitted[s] || host.last || !scopes_[s].estate->MayDeposit(session))
      continue;
    wire::Escrow& escrow = *deposit.add_escrows();
    *escrow.mutable_cap() = IdOf(s);
    scopes_[s].holder->Deposit(host.echo, escrow);
    scopes_[s].estate->Deposit(now, session, deposits_, host.deposit_until, escrow);
    host.deposited[s] = escrow.terms().floor();
    host.escrowed[s].Add(now, host.deposited[s], host.deposit_until, deposits_);
    if (host.deposit_until > host.heard_at + kShortEscrowTerm)
      std::tie(host.longest_deposit, host.longest_until) = std::pair(deposits_, host.deposit_until);
    escrow.set_usual_subleases(longest_ <= kUsualSublease &&
                               now >= std::max(opens_at(), unusual_changed_at_ + kLongestSublease));
  }
  return deposit;
}

bool Lender::OwesDeposit(Time now, uint64_t session) const {
  const auto known = sessions_.find(session);
  if (known == sessions_.end()) return false;
  if (now < sought_until_ && known->second.told_epoch != epoch_) return true;
  for (size_t s = 0; s < kScopes; ++s) {
    const std::optional<Holder>& holder = scopes_[s].holder;
    if (holder && holder->Connected(now) &&
        known->second.deposited[s] > holder->Share(now) * (1 + kWorthSending))
      return true;
    if (holder && known->second.admitted[s] && scopes_[s].estate->OwesDeposit(session)) return true;
  }
  return false;
}

void Lender::OnGrant(Time now, const wire::Grant& grant) {
  // A lease that has lapsed must show in the parts before another hides that.
  Update(now);
  const std::optional<size_t> s = Find(grant.cap());
  if (!s || grant.process() != identity_.process) return;
  Holder& holder = *scopes_[*s].holder;
  const bool was_connected = holder.Connected(now);
  const uint64_t epoch = holder.epoch();
  const double before = holder.Share(now);
  if (!holder.OnGrant(now, grant, leased_until_)) return;
  scopes_[*s].admits = grant.has_admits();
  scopes_[*s].admits_nobody = grant.admits_nobody();
  scopes_[*s].estate->OnGrant(grant);
  if (closes_by_ != kNever && grant.answers() >= closed_in_ &&
      !std::exchange(scopes_[*s].closing.known, true))
    holdings_at_ = now;
  scopes_[*s].closing.done =
      scopes_[*s].closing.emptied_in && grant.answers() >= *scopes_[*s].closing.emptied_in;
  for (auto& [id, session] : sessions_) {
    if (grant.has_admits() && session.listed_in <= grant.admits()) Admit(*s, id, session);
  }
  if (grant.epoch() > epoch_) std::tie(epoch_, sought_until_) = std::pair(grant.epoch(), now + kLeaseTerm);
  // The planner is waiting to learn what it holds, or for what it has given up.
  if (!was_connected || holder.epoch() != epoch) holdings_at_ = std::min(holdings_at_, now);
  if (holder.Share(now) < before * (1 - kWorthSending))
    holdings_at_ = std::min(holdings_at_, std::max(now, leased_until_));
  update_at_ = now;
  Update(now);
}

// Without a planner, nobody else could be given the floor, so it stays in escrow for a successor.
void Lender::Close(Time now) {
  if (closes_by_ != kNever) return;
  closes_by_ = now;
  closed_in_ = holdings_ + 1;
  for (Scope& scope : scopes_) {
    scope.closing.done = !scope.holder || !(scope.holder->Connected(now) || scope.holder->AdmitsAll());
    if (scope.closing.done) continue;
    scope.holder->Close(now, leased_until_);
    // Escrows at hosts that have crashed must run out first, and so must a predecessor's.
    closes_by_ = std::max(now + kShortEscrowTerm, started_ + NoShorter(kEscrowTerm)) + kSilence;
  }
  update_at_ = holdings_at_ = now;
}

bool Lender::Closed(Time now) const {
  return now >= closes_by_ ||
         std::ranges::all_of(scopes_, [](const Scope& scope) { return !scope.holder || scope.closing.done; });
}

wire::Holding Lender::Show(Time now, size_t scope) const {
  wire::Holding holding;
  *holding.mutable_cap() = IdOf(scope);
  holding.set_matcher(identity_.name);
  holding.set_region(identity_.region);
  holding.set_process(identity_.process);
  holding.set_seat(HeirId(identity_.address));
  holding.set_number(holdings_);
  holding.set_sent_us(Stamp(now));
  scopes_[scope].holder->Show(now, holding);
  holding.set_young(!scopes_[scope].holder->opened() && now < started_ + NoShorter(kEscrowTerm));
  scopes_[scope].estate->Show(holding);
  holding.set_cap_lanes(scopes_[scope].lanes);
  holding.set_need(need_);
  holding.set_closed(closes_by_ != kNever);
  const Scope& own = scopes_[scope];
  holding.set_usable_floor(std::min(own.holder->Floor(now), own.holder->ShareFor(now, own.present)));
  const double most = bequest_.shares[scope].most;
  if (const double brought = std::max(most > 0 ? own.base + most : 0, own.brought.At(now)); brought > 0) {
    holding.mutable_brought()->set_floor(brought);
  }
  Time leaving_until = now;
  double silent_floor = 0;
  double silent_lanes = 0;
  double admitted_lanes = 0;
  double leased = 0;
  double all_lanes = 0;
  double all_weight = 0;
  for (const auto& [id, session] : sessions_) {
    all_lanes += session.lanes;
    all_weight += session.lanes * session.lane_weight;
    holding.mutable_held()->set_floor(std::max(holding.held().floor(), session.escrowed[scope].At(now)));
    if (session.Silent() && !session.drained) {
      silent_floor = std::max(silent_floor, session.escrowed[scope].At(now));
      silent_lanes += session.lanes * session.lane_weight;
    }
    // One that is still starting counts too. A spread for the first few would stay held for an escrow's term,
    // and strand too much for each host that is lost meanwhile.
    if ((session.most > 0 || session.out_at == kLongAgo) && now < session.present_until)
      holding.set_fit_lanes(holding.fit_lanes() + session.lanes);
    if (session.admitted[scope]) {
      admitted_lanes += session.lanes;
      leased += session.leased.At(now) * session.lane_weight;
    }
    leaving_until = std::max(leaving_until, session.leaving_until);
    holding.add_sessions(id);
    holding.add_lanes(session.lanes);
    holding.add_admitted(session.admitted[scope]);
    holding.add_current(session.epoch == holding.epoch());
    holding.set_most(holding.most() + Within(session.most, session.lanes) * session.lane_weight);
    if (!session.admitted[scope]) holding.mutable_ended()->Add(session.ended.begin(), session.ended.end());
  }
  if (all_weight < all_lanes) holding.set_lane_weight(all_weight / all_lanes);
  // Rule 12. Subleases may still rest on the presence of hosts that it no longer lists.
  if (now >= inherited_until_)
    holding.mutable_held()->set_spread(
        std::max(holding.held().spread(), Within(leased / own.lanes / admitted_lanes - kRounding, 1)));
  // Nobody else can have that floor yet, and those hosts may return when no planner runs.
  holding.set_most(
      std::max(holding.most(), std::min(silent_floor * scopes_[scope].lanes, holding.most() + silent_lanes)));
  if (holding.closed()) holding.clear_most();
  holding.set_leaving_us((leaving_until - now).count());
  return holding;
}

std::vector<wire::Holding> Lender::Holdings(Time now) {
  std::vector<wire::Holding> holdings;
  if (now < NextHoldings()) return holdings;
  Update(now);
  ++holdings_;
  holdings_at_ = now + kHoldingPeriod;
  for (size_t s = 0; s < kScopes; ++s) {
    if (!scopes_[s].holder) continue;
    const wire::Holding& shown = holdings.emplace_back(Show(now, s));
    const bool empty = shown.closed() && shown.held().lease() + shown.held().floor() == 0 &&
                       (!shown.young() || leased_until_ == kLongAgo);
    // The planner still counts any grant that it sent before it knew.
    if (empty && scopes_[s].closing.known && !scopes_[s].closing.emptied_in)
      scopes_[s].closing.emptied_in = holdings_;
    holdings_at_ = std::min(holdings_at_, scopes_[s].holder->NextRelease(now));
  }
  return holdings;
}

}  // namespace tariff::budget
