#include "tariff/budget/estate.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>

#include "tariff/economy/random.h"

namespace tariff::budget {
namespace {

void Raise(wire::Terms& terms, const wire::Terms& to) {
  terms.set_floor(std::max(terms.floor(), Within(to.floor(), 1)));
  terms.set_per_lane(std::max(terms.per_lane(), Within(to.per_lane(), 1)));
  terms.set_spread(std::max(terms.spread(), Within(to.spread(), 1)));
}

}  // namespace

uint32_t HeirId(std::string_view matcher) {
  uint64_t hash = 0;
  for (const char letter : matcher) hash = Random::Mix(hash + static_cast<uint8_t>(letter));
  return static_cast<uint32_t>(hash);
}

void Estate::Add(Time heard_at, uint64_t session, uint32_t lanes, uint64_t deposits) {
  if (members_.try_emplace(session, Member{.lanes = lanes, .joined = deposits, .heard_at = heard_at}).second)
    lanes_ += lanes;
}

void Estate::OnEscrow(uint64_t session, uint32_t lanes, const wire::Escrow& escrow) {
  Add(started_, session, lanes, 0);
  Member& member = members_.at(session);
  member.has_escrow = member.witnessed = true;
  if (returned_.insert(session).second) returned_lanes_ += lanes;
  former_lanes_ = std::max<double>(former_lanes_, escrow.lanes());
  former_floor_ = std::max(former_floor_, Within(escrow.terms().floor(), 1));
  member.known |= !escrow.heirs().empty();
  if (escrow.heirs().empty() || revoked_ >= started_) return;
  if (!bound_) heirs_.assign(escrow.heirs().begin(), escrow.heirs().end());
  for (const uint32_t heir : escrow.heirs()) named_.try_emplace(heir, 0);
  if (!member.will)
    member.will = Will{.until = started_ + NoShorter(kEscrowTerm),
                       .dated = started_,
                       .ends = started_ + NoShorter(kFloorTerm)};
  Raise(member.will->most, escrow.terms());
  member.will->lane_part.Add(started_, 1.0 / escrow.lanes(), kNever, member.sent);
}

bool Estate::OnHeard(Time now, Time sent_after, uint64_t session, uint64_t deposit) {
  const auto found = members_.find(session);
  if (found == members_.end()) return false;
  Member& member = found->second;
  const bool awaited = awaited_ && member.kept <= *awaited_ && deposit > member.kept;
  member.heard_at = now;
  member.kept = std::max(member.kept, deposit);
  if (member.will && deposit > 0) member.will->lane_part.DropThrough(deposit - 1);
  if (member.will && member.will->recent_from != 0 &&
      (deposit >= member.will->recent_from || sent_after >= member.will->earlier_until)) {
    member.will->most = std::exchange(member.will->recent, {});
    member.will->recent_from = 0;
  }
  return awaited;
}

void Estate::OnLast(uint64_t session) {
  const auto member = members_.find(session);
  if (member == members_.end()) return;
  member->second.has_escrow = false;
  member->second.will.reset();
}

void Estate::ForgetUnlessItHasAnEscrow(uint64_t session) {
  if (const auto member = members_.find(session); member != members_.end() && !member->second.has_escrow)
    members_.erase(member);
}

void Estate::OnGrant(const wire::Grant& grant) {
  heirs_.assign(grant.heirs().begin(), grant.heirs().end());
  if (grant.has_revoked_us()) revoked_ = std::max(revoked_, FromStamp(grant.revoked_us()));
  bound_ = Within(grant.bequeathed(), bound_.value_or(1));
  unsettled_ &= *bound_ > 0;
}

void Estate::Note(uint64_t session, Attendance attendance) {
  if (const auto member = members_.find(session); member != members_.end())
    member->second.attendance = attendance;
}

template <class Test>
double Estate::FewestLanes(Test test) const {
  double part = Missing() > 0 ? 1 / former_lanes_ : 0;
  for (const auto& [id, member] : members_) {
    if (member.will && test(member)) part = std::max(part, member.will->lane_part.At(started_));
  }
  return part > 0 ? std::round(1 / part) : 0;
}

void Estate::Update(Time now) {
  unsettled_ &= now < started_ + NoShorter(kFloorTerm);
  constexpr uint64_t kAll = std::numeric_limits<uint64_t>::max();
  // Of the deposits that hosts may keep: the latest that one is known to, and the earliest.
  uint64_t latest = 0;
  uint64_t earliest = InDoubt() ? 0 : kAll;
  uint64_t earliest_will = kAll;
  deserted_ = true;
  lanes_ = Missing();
  for (auto& [id, member] : members_) {
    if (member.will && (member.will->dated <= revoked_ || now >= member.will->ends)) member.will.reset();
    if (member.will) earliest_will = std::min(earliest_will, member.kept);
    lanes_ += member.lanes;
    if (!member.has_escrow) continue;
    latest = std::max(latest, member.kept);
    earliest = std::min(earliest, std::max(member.kept, returned_.contains(id) ? 0 : member.joined + 1));
    deserted_ &= member.attendance != Attendance::kPresent;
  }
  std::erase_if(named_, [&](const auto& heir) { return heir.second < earliest_will; });

  const auto is_absent = [&](const Member& it) { return deserted_ || it.attendance == Attendance::kAbsent; };
  double present = 0;
  double gone = Missing();
  awaited_.reset();
  revokes_ = unsettled_ ? std::optional(started_) : std::nullopt;
  for (auto& [id, member] : members_) {
    if (named_.empty()) member.will.reset();
    member.known |= member.joined < earliest;
    member.witnessed |= member.known || member.joined < latest || (named_.empty() && !InDoubt());
    if (!member.known) awaited_ = std::max(awaited_.value_or(0), member.joined);
    const bool absent = is_absent(member);
    if (member.has_escrow && !absent) present += member.lanes;
    if (!member.will) continue;
    if (absent) gone += member.lanes;
    // By then the other hosts have later wills, which stay good.
    if (absent || (member.attendance == Attendance::kUnanswering && now >= member.heard_at + kHoldingPeriod))
      revokes_ = std::max(revokes_.value_or(kLongAgo), member.will->dated);
  }
  // Their wills still count hosts that have since left for good.
  const double all = std::max(gone + present, FewestLanes(is_absent));
  bequeathed_ = 2 * gone > all ? AgreedFloor() * Portion(gone, all) : 0;
  // The missing hosts could agree on a floor that none of the others had been told of.
  if (unsettled_ && (former_lanes_ == 0 || Missing() > returned_lanes_))
    bequeathed_ = std::max(bequeathed_, bound_.value_or(0));
}

double Estate::AgreedFloor() const {
  std::vector<std::pair<double, double>> floors = {{former_floor_, Missing()}};
  double lanes = Missing();
  for (const auto& [id, member] : members_) {
    if (member.will) floors.emplace_back(member.will->most.floor(), member.lanes);
    if (member.has_escrow) lanes += member.lanes;
  }
  lanes = std::max(lanes, FewestLanes([](const Member&) { return true; }));
  std::ranges::sort(floors, std::greater());
  double agreeing = 0;
  for (const auto& [floor, its_lanes] : floors) {
    agreeing += its_lanes;
    if (2 * agreeing > lanes) return floor;
  }
  return 0;
}

bool Estate::MayLend(uint64_t session) const {
  const auto member = members_.find(session);
  return member != members_.end() && (member->second.witnessed || deserted_);
}

bool Estate::OwesDeposit(uint64_t session) const {
  const auto found = members_.find(session);
  if (found == members_.end() || found->second.attendance != Attendance::kPresent) return false;
  const Member& member = found->second;
  return !named_.empty() && member.has_escrow && awaited_ && member.sent <= *awaited_;
}

Time Estate::WillEnds(uint64_t session) const {
  const auto member = members_.find(session);
  return member != members_.end() && member->second.will ? member->second.will->ends : kLongAgo;
}

bool Estate::MayDeposit(uint64_t session) const {
  const Member& member = members_.at(session);
  return member.has_escrow || member.known || (named_.empty() && !InDoubt());
}

void Estate::Deposit(Time now, uint64_t session, uint64_t number, Time until, wire::Escrow& escrow) {
  Member& member = members_.at(session);
  member.has_escrow = member.witnessed = true;
  deserted_ &= member.attendance != Attendance::kPresent;
  member.sent = number;
  escrow.set_lanes(static_cast<uint32_t>(Within(lanes_, std::numeric_limits<uint32_t>::max())));
  if (!member.known || heirs_.empty() || member.attendance == Attendance::kAbsent) return;
  escrow.mutable_heirs()->Assign(heirs_.begin(), heirs_.end());
  for (const uint32_t heir : heirs_) named_[heir] = number;
  Will& will = member.will ? *member.will : member.will.emplace(Will{});
  Raise(will.most, escrow.terms());
  will.lane_part.Add(now, 1.0 / escrow.lanes(), kNever, number);
  // Once the host keeps a lower one, the higher ones before it need not be waited for.
  if (will.recent_from == 0 || escrow.terms().floor() < will.recent.floor() * (1 - kWorthSending)) {
    will.recent.Clear();
    will.recent_from = number;
    will.earlier_until = will.until;
  }
  will.until = std::max(will.until, until);
  Raise(will.recent, escrow.terms());
  will.dated = std::max(will.dated, member.heard_at);
  will.ends = now + NoShorter(kFloorTerm);
}

void Estate::Show(wire::Holding& holding) const {
  wire::Terms most;
  for (const auto& [id, member] : members_) {
    if (member.will) Raise(most, member.will->most);
  }
  most.set_floor(std::max(AgreedFloor(), unsettled_ ? bound_.value_or(0) : 0));
  Raise(*holding.mutable_held(), most);
  std::set<uint32_t> heirs(heirs_.begin(), heirs_.end());
  for (const auto& [heir, deposit] : named_) heirs.insert(heir);
  holding.mutable_heirs()->Assign(heirs.begin(), heirs.end());
  holding.set_unsettled(unsettled_);
  holding.set_young(holding.young() || unsettled_);
  holding.set_bequeathed(bequeathed_);
  if (revokes_) holding.set_revokes_us(Stamp(*revokes_));
}

}  // namespace tariff::budget
