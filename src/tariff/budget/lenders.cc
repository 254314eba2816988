#include "tariff/budget/lenders.h"

#include <algorithm>
#include <utility>

#include "tariff/economy/random.h"

namespace tariff::budget {
namespace {

// By then the planner has given this matcher a floor for them, even without the store.
constexpr Duration kGuestsStay = kUnstored + kSilence;

// Null if it is no lodger's.
auto* HeirOf(auto& heirs, uint64_t session) {
  const auto found = std::ranges::find_if(heirs, [&](const auto& it) { return it.second.Lodges(session); });
  return found == heirs.end() ? nullptr : &found->second;
}

}  // namespace

const Lender& Lenders::Of(uint64_t session) const {
  const Heir* heir = HeirOf(heirs_, session);
  return heir != nullptr ? heir->lender() : own_;
}

std::optional<double> Lenders::Portion(uint64_t session) const {
  const Heir* heir = HeirOf(heirs_, session);
  return heir != nullptr ? std::optional(heir->portion()) : std::nullopt;
}

void Lenders::OnVersion(Time now, const Caps& caps, Duration longest) {
  own_.OnVersion(now, caps, longest);
  caps_ = caps;
  longest_ = longest;
  for (std::optional<Cap>* cap : {&caps_.region, &caps_.fleet}) {
    if (*cap) (*cap)->opening.reset();
  }
  if (!capped()) {
    heirs_.clear();
    own_.Inherit(now, {});
  }
  for (auto& [owner, heir] : heirs_) heir.lender().OnVersion(now, caps_, longest);
}

void Lenders::SetNeed(double need) {
  own_.SetNeed(need);
  for (auto& [owner, heir] : heirs_) heir.lender().SetNeed(need);
}

std::vector<wire::Holding> Lenders::Holdings(Time now) {
  UpdateHeirs(now);
  std::vector<wire::Holding> holdings = own_.Holdings(now);
  for (wire::Holding& holding : holdings) {
    for (const auto& [owner, heir] : heirs_) heir.Surrender(now, owner, holding);
  }
  return holdings;
}

// Rule 15. The next holding tells the planner that this is done, so it waits for the subleases.
void Lenders::Disinherit(Time now, const std::string& owner, Time cut) {
  Time& known = cuts_.try_emplace(owner, started_).first->second;
  known = std::max(known, cut);
  const auto heir = heirs_.find(owner);
  if (heir != heirs_.end()) own_.HoldBack(heir->second.Disinherit(now, cut));
}

void Lenders::OnGrant(Time now, const wire::Grant& grant) {
  if (grant.process() != identity_.process) return;
  for (const wire::Disinheritance& it : grant.disinherited()) {
    Disinherit(now, it.matcher(), now - NoLonger(std::clamp(Duration(it.age_us()), {}, kFloorTerm)));
    own_.Probe(now);
    own_.HoldBack(own_.inherited_until());
  }
  if (!own_.Planned(now)) planned_since_ = kNever;
  own_.OnGrant(now, grant);
  if (own_.Planned(now)) planned_since_ = std::min(planned_since_, now);
  for (auto& [owner, heir] : heirs_) {
    if (planned_since_ <= now - kGuestsStay) heir.DismissGuests(now, 0);
  }
  UpdateHeirs(now);
}

void Lenders::OnEnded(Time now, const wire::Session& message) {
  own_.OnEnded(now, message);
  for (auto& [owner, heir] : heirs_) {
    for (const wire::EndedSession& ended : message.ended()) {
      if (ended.matcher() == owner) heir.OnEnded(now, ended.lodging());
      if (ended.matcher() == identity_.name) heir.DismissGuests(now, ended.session());
    }
  }
}

Heir& Lenders::HeirFor(Time now, const std::string& owner, uint64_t stay, const wire::Session& message) {
  // An heir keeps to the least terms that it has been shown, and those of a deserted one may be from long
  // ago.
  if (const auto heir = heirs_.find(owner);
      heir != heirs_.end() && (heir->second.Knows(stay) || !heir->second.Deserted(now)))
    return heir->second;
  const Lender::Identity identity{owner, identity_.region, Random::Mix(identity_.process + ++heirs_made_)};
  Heir& heir = heirs_.insert_or_assign(owner, Heir(SentAfter(now, message), identity)).first->second;
  heir.lender().OnVersion(now, caps_, longest_);
  return heir;
}

std::optional<wire::Deposit> Lenders::OnSession(Time now, const wire::Session& message,
                                                std::string_view hardware) {
  const auto take_in = [&](const std::string& owner, uint64_t stay) -> Heir& {
    Heir& heir = HeirFor(now, owner, stay, message);
    const auto cut = cuts_.find(owner);
    heir.OnSession(now, message, hardware, stay, HeirId(identity_.name),
                   cut != cuts_.end() ? cut->second : started_);
    return heir;
  };
  if (!message.owner().empty()) {
    if (!capped()) return std::nullopt;
    Heir& heir = take_in(message.owner(), message.id());
    return message.checks_out() ? std::optional(heir.CheckOut(now, message.id())) : std::nullopt;
  }
  if (capped() && !message.ended().empty() && message.ended().rbegin()->lodging() != 0) {
    const wire::EndedSession& ended = *message.ended().rbegin();
    const auto heir = heirs_.find(ended.matcher());
    const bool known = heir != heirs_.end() && heir->second.Knows(ended.lodging());
    // The planner must learn of a guest together with the end of its last session.
    const bool arrives = !own_.Knows(message.id()) && (known || !message.bequests().empty());
    if (arrives) planned_since_ = kNever;
    if (arrives || known) take_in(ended.matcher(), ended.lodging());
  }
  OnEnded(now, message);
  own_.OnSession(now, message, hardware);
  return std::nullopt;
}

wire::Deposit Lenders::Deposit(Time now, uint64_t session) {
  Heir* heir = HeirOf(heirs_, session);
  return heir != nullptr ? heir->Deposit(now, session) : own_.Deposit(now, session);
}

void Lenders::Aim(Time now, uint64_t session, double weight, double most) {
  Heir* heir = HeirOf(heirs_, session);
  (heir != nullptr ? heir->lender() : own_).Aim(now, session, weight, most);
}

wire::Sublease Lenders::Lease(Time now, uint64_t session, Duration length) {
  Heir* heir = HeirOf(heirs_, session);
  UpdateHeirs(now);
  if (heir == nullptr) return own_.Lease(now, session, length);
  return heir->portion() > 0 ? heir->lender().Lease(now, session, length) : wire::Sublease();
}

double Lenders::Pool(Time now) const {
  double pool = own_.Pool(now);
  for (const auto& [owner, heir] : heirs_) pool += heir.lender().Pool(now);
  return pool;
}

// A floor can go only to its owner's hosts. So beside another pool, it is not left to a few of them.
double Lenders::Reach(Time now, uint64_t session) const {
  const Lender& lender = Of(session);
  const double reach = lender.Reach(now, session);
  if (heirs_.empty()) return reach;
  const double pool = lender.Pool(now);
  return pool < Pool(now) ? std::min(reach, lender.EvenPart(session, pool)) : reach;
}

Time Lenders::NextWake() const {
  Time wake = own_.NextWake();
  for (const auto& [owner, heir] : heirs_) wake = std::min(wake, heir.NextWake());
  return wake;
}

void Lenders::UpdateHeirs(Time now) {
  bool changed = std::erase_if(heirs_, [&](const auto& heir) { return heir.second.Ended(now); }) > 0;
  for (auto& [owner, heir] : heirs_) changed |= heir.Update(now);
  if (!changed) return;
  Lender::Bequest bequest;
  for (const auto& [owner, heir] : heirs_) heir.AddGuests(now, bequest);
  own_.Inherit(now, std::move(bequest));
}

void Lenders::Update(Time now) {
  UpdateHeirs(now);
  own_.Update(now);
}

}  // namespace tariff::budget
