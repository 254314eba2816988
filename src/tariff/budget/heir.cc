#include "tariff/budget/heir.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tariff::budget {

Heir::Heir(Time since, Lender::Identity owner) : lender_(since, std::move(owner)), needed_until_(since) {
  // Its lodgers have waited out their own subleases.
  lender_.OnRead(since, {});
  lender_.LendOnly(since, 0, 0);
}

void Heir::OnSession(Time now, const wire::Session& message, std::string_view hardware, uint64_t stay,
                     uint32_t self, Time cut) {
  const bool arrives = !Knows(stay);
  Lodger& lodger = lodgers_[stay];
  if (message.owner().empty() && std::exchange(lodger.session, message.id()) == 0) update_at_ = now;
  if (!message.owner().empty()) needed_until_ = std::max(needed_until_, now + kSilence);
  wire::Session session = message;
  session.set_id(stay);
  session.clear_escrows();
  session.clear_ended();
  if (arrives && !message.bequests().empty()) {
    const auto is_good = [&](const wire::Escrow& will) {
      return DateOf(now, message, will) > cut && std::ranges::count(will.heirs(), self) > 0;
    };
    if (!std::ranges::all_of(message.bequests(), is_good)) return;
    const wire::Escrow& first = message.bequests(0);
    const Duration leaving = kSilence + (first.usual_subleases() ? kUsualSublease : kLongestSublease);
    const Duration since = std::clamp(Duration(message.elsewhere_us()), {}, leaving);
    lodger = {State::kLodging,
              message.lanes(),
              DateOf(now, message, first),
              kLongAgo,
              now + NoShorter(leaving) - NoLonger(since),
              lodger.session};
    for (const wire::Escrow& will : message.bequests()) {
      lanes_ = std::max(lanes_, will.lanes());
      if (!heirs_) heirs_.emplace(will.heirs().begin(), will.heirs().end());
      std::erase_if(*heirs_, [&](uint32_t heir) { return std::ranges::count(will.heirs(), heir) == 0; });
      wire::Escrow& escrow = *session.add_escrows() = will;
      escrow.clear_lanes();
      escrow.clear_heirs();
    }
  }
  if (lodger.state != State::kLodging && lodger.state != State::kGuest) return;
  needed_until_ = std::max(needed_until_, now + kSilence);
  if (now >= lodger.present_until) update_at_ = now;
  lodger.present_until = std::max(lodger.present_until, SentAfter(now, message) + kSilence);
  if (lodger.state == State::kLodging) lender_.OnSession(now, session, hardware);
}

wire::Deposit Heir::Deposit(Time now, uint64_t stay) {
  wire::Deposit deposit = lender_.Deposit(now, stay);
  for (wire::Escrow& escrow : *deposit.mutable_escrows()) {
    escrow.set_lanes(lanes_);
    escrow.set_from_heir(true);
    if (heirs_) escrow.mutable_heirs()->Assign(heirs_->begin(), heirs_->end());
    escrow.clear_usual_subleases();
  }
  return deposit;
}

wire::Deposit Heir::CheckOut(Time now, uint64_t stay) {
  wire::Deposit deposit = Deposit(now, stay);
  Dismiss(now, stay, State::kLeft);
  deposit.set_session(stay);
  deposit.set_released_in_us(NoShorter(std::max({now, early_until_, dismissed_until_}) - now).count());
  return deposit;
}

void Heir::OnEnded(Time now, uint64_t stay) {
  if (!Knows(stay) || lodgers_[stay].state != State::kLodging) return;
  Dismiss(now, stay, State::kGuest);
  needed_until_ = now + kLeaseTerm;
}

Time Heir::Disinherit(Time now, Time cut) {
  for (const auto& [stay, lodger] : lodgers_) {
    if (lodger.dated <= cut) Dismiss(now, stay, State::kLeft);
  }
  return dismissed_until_;
}

void Heir::Dismiss(Time now, uint64_t stay, State state) {
  if (std::exchange(lodgers_[stay].state, state) == State::kLodging)
    dismissed_until_ = lender_.leased_until();
  lender_.Evict(now, stay);
  update_at_ = now;
}

void Heir::DismissGuests(Time now, uint64_t session) {
  for (const auto& [stay, lodger] : lodgers_) {
    if (lodger.state == State::kGuest && (session == 0 || lodger.session == session))
      Dismiss(now, stay, State::kLeft);
  }
}

// The planner frees the owner's floor host by host, so it must count each guest's even part at once.
void Heir::AddGuests(Time now, Lender::Bequest& bequest) const {
  double lanes = 0;
  std::vector<uint64_t> guests;
  for (const auto& [stay, lodger] : lodgers_) {
    if (lodger.state != State::kGuest || lodger.session == 0) continue;
    guests.push_back(lodger.session);
    lanes += lodger.lanes;
  }
  bequest.lanes += lanes;
  const auto before = bequest.shares;
  if (lanes > 0) {
    ++bequest.owners;
    lender_.Bequeath(now, guests_portion_, Within(lanes / lanes_, 1), bequest);
  }
  for (const uint64_t guest : guests) {
    for (size_t s = 0; s < Lender::kScopes; ++s)
      bequest.guests[guest][s] = Within((bequest.shares[s].now - before[s].now) / lanes, 1);
  }
}

void Heir::Surrender(Time now, const std::string& owner, wire::Holding& holding) const {
  double ended = 0;
  for (const auto& [stay, lodger] : lodgers_)
    ended += lodger.state == State::kGuest && now >= lodger.counts_from ? lodger.lanes : 0;
  if (ended == 0) return;
  wire::Surrender& surrender = *holding.add_surrendered();
  surrender.set_matcher(owner);
  surrender.set_share(lender_.Floor(now, holding.cap()) * Portion(ended, lanes_));
}

bool Heir::Update(Time now) {
  const bool due = now >= NextWake();
  if (now >= update_at_) {
    update_at_ = kNever;
    const auto is_present = [&](const Lodger& it) {
      return (it.state == State::kLodging || (it.state == State::kGuest && it.session != 0)) &&
             now < it.present_until;
    };
    double lodged = 0;
    for (const auto& [stay, lodger] : lodgers_) lodged += is_present(lodger) ? lodger.lanes : 0;
    double counted = 0;
    double guests = 0;
    for (auto& [stay, lodger] : lodgers_) {
      if (!is_present(lodger)) continue;
      // The owner has nobody left to lend to.
      if (lodged >= lanes_ && now < lodger.counts_from) {
        early_until_ = now + kSilence;
        lodger.counts_from = now;
      }
      counted += now >= lodger.counts_from ? lodger.lanes : 0;
      guests += now >= lodger.counts_from && lodger.state == State::kGuest ? lodger.lanes : 0;
      update_at_ = std::min(
          {update_at_, lodger.present_until, now < lodger.counts_from ? lodger.counts_from : kNever});
    }
    guests_aim_ = Portion(counted, lanes_) * Within(guests / counted, 1);
    portion_ = Portion(counted, lanes_) - guests_aim_;
    lender_.LendOnly(now, portion_, lanes_);
  }
  lender_.Update(now);
  // Rule 3. Lodgers may still have the part of one that has become a guest.
  guests_portion_ = lender_.overdrawn() ? std::min(guests_portion_, guests_aim_) : guests_aim_;
  if (guests_portion_ < guests_aim_) update_at_ = NextWake();
  return due;
}

}  // namespace tariff::budget
