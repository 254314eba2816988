#include "tariff/budget/spender.h"

#include <algorithm>
#include <utility>

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/budget/estate.h"

namespace tariff::budget {
namespace {

// A host may try a few matchers before one passes its news on.
constexpr int kEndedKept = 4;
// A number that is further than this behind is another process's, and not one that was overtaken.
constexpr uint64_t kMostDeposits = uint64_t{1} << 32;

bool Runs(Time now, const wire::Deposit& deposit) { return now < FromStamp(deposit.until_us()); }

void ShowEscrows(Time now, const wire::Deposit& deposit,
                 google::protobuf::RepeatedPtrField<wire::Escrow>& escrows) {
  if (!Runs(now, deposit)) return;
  for (const wire::Escrow& kept : deposit.escrows()) {
    wire::Escrow& shown = *escrows.Add() = kept;
    shown.set_floor_left_us(NoLonger(FromStamp(kept.floor_until_us()) - now).count());
    shown.set_age_us(NoShorter(std::min(now - FromStamp(deposit.answers_us()), kFloorTerm)).count());
  }
}

}  // namespace

Spender::Spender(uint32_t lanes, uint64_t seed) {
  state_.set_lanes(lanes);
  state_.set_last_id((HostOf(Random::Mix(seed)) | 1) << kMoveBits);
}

void Spender::Resume(Time now, std::shared_ptr<SessionMemory> memory) {
  memory_ = std::move(memory);
  wire::SavedSession saved;
  int64_t until_us = 0;
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(memory_ ? memory_->Load() : "", absl::MaxSplits(' ', 1));
  if (!absl::SimpleAtoi(parts.first, &until_us) || !saved.ParseFromString(parts.second) ||
      saved.lanes() != state_.lanes())
    return;
  state_ = std::move(saved);
  resumed_version_ = Version{state_.first_version()};
  had_escrow_ = true;
  wanted_ = stay().matcher();
  wants_lodging_ = state_.has_lodging();
  shown_at_ = left_at_ = now;
  // Its predecessor may have run ahead of its last sublease.
  accrues_from_ = std::clamp(FromStamp(until_us), now + kShortLease, now + kLongestLead);
  free_at_ = now + (state_.checked_out() ? NoShorter(kLeaving) : kLongestLead);
}

// A host that has never been under a cap has no admission to keep or to give back.
void Spender::Save() const {
  if (!memory_) return;
  const Time paid_by = std::max(until_, accrues_from_);
  memory_->Store(!last_ && had_escrow_ ? absl::StrCat(Stamp(paid_by), " ", state_.SerializeAsString()) : "");
}

void Spender::MoveTo(const Place& place) {
  if (last_) return;
  wanted_ = place.matcher;
  wants_lodging_ = place.lodges && wanted_ != home();
  orphaned_ = place.orphaned;
}

void Spender::Finish() {
  last_ = true;
  Save();
}

bool Spender::CanLodge(Time now, const std::string& matcher) const {
  return (matcher == heir() && !state_.checked_out()) || NamesHeir(now, matcher);
}

bool Spender::NamesHeir(Time now, const std::string& matcher) const {
  const wire::Deposit& deposit = state_.session().deposit();
  return !last_ && Runs(now, deposit) && !deposit.escrows().empty() &&
         std::ranges::all_of(deposit.escrows(), [&](const wire::Escrow& escrow) {
           return std::ranges::count(escrow.heirs(), HeirId(matcher)) > 0;
         });
}

Shelter Spender::ShelterAt(Time now, const std::string& matcher, bool takes_hosts, bool takes_lodgers) const {
  using enum Shelter;
  if (!wants_lodging_ || matcher != home()) return takes_lodgers && CanLodge(now, matcher) ? kHeir : kNone;
  // An heir that has just begun to lend would not let it go for a second.
  const bool served = state_.has_lodging() && rise_;
  return !served || ((takes_hosts || takes_lodgers) && now >= leaves_heir_at()) ? kHome : kHomeLater;
}

bool Spender::Moving() const {
  return wanted_ != stay().matcher() || wants_lodging_ != state_.has_lodging() || state_.checked_out();
}

std::optional<wire::Session> Spender::CheckOut(Time now) {
  if (!state_.has_lodging() || !Moving() || !KeepsSession() || state_.checked_out()) return std::nullopt;
  wire::Session message = Describe(now);
  message.set_checks_out(true);
  state_.set_checked_out(true);
  free_at_ = now + NoShorter(kLeaving);
  Save();
  return message;
}

void Spender::Move(Time now) {
  const auto begin = [&](wire::SavedSession::Stay& stay) {
    const uint64_t last = state_.last_id();
    state_.set_last_id(HostOf(last) << kMoveBits | (last + 1) % (uint64_t{1} << kMoveBits));
    stay.Clear();
    stay.set_matcher(wanted_);
    stay.set_id(state_.last_id());
  };
  brought_ = KeepsSession() ? state_.lodging().deposit() : wire::Deposit();
  if (!KeepsSession()) {
    const bool bequeaths = orphaned_ && !state_.has_lodging() && NamesHeir(now, wanted_);
    if (bequeaths) brought_ = state_.session().deposit();
    if (state_.has_session()) {
      if (state_.ended_size() == kEndedKept) state_.mutable_ended()->DeleteSubrange(0, 1);
      wire::EndedSession& ended = *state_.add_ended();
      ended.set_matcher(home());
      ended.set_session(state_.session().id());
      ended.set_lodging(state_.lodging().id());
    }
    begin(*state_.mutable_session());
    if (bequeaths) state_.mutable_ended()->rbegin()->set_lodging(state_.last_id());
    epoch_ = 0;
  }
  if (wanted_ != heir() || state_.checked_out()) left_at_ = shown_at_;
  state_.clear_lodging();
  state_.clear_checked_out();
  if (wants_lodging_) begin(*state_.mutable_lodging());
  free_at_ = kLongAgo;
  rise_.reset();
  Save();
}

// Rule 4. Its budget may be given away as soon as the move is heard of. The planner waits for an heir that
// may still count the host as present, so only a host that keeps its session must do so itself.
Time Spender::moves_at() const {
  return std::max(until_, state_.checked_out() && !KeepsSession() ? kLongAgo : free_at_);
}

std::optional<wire::Session> Spender::Show(Time now) {
  if (Moving()) {
    if (now < moves_at() || (state_.has_lodging() && KeepsSession() && !state_.checked_out()))
      return std::nullopt;
    Move(now);
  }
  if (!state_.has_session()) return std::nullopt;
  return Describe(now);
}

wire::Session Spender::Describe(Time now) {
  shown_at_ = now;
  wire::Session message;
  message.set_id(stay().id());
  message.set_lanes(state_.lanes());
  message.set_sent_us(Stamp(now));
  message.set_deposit(stay().deposit().number());
  message.set_epoch(epoch_);
  *message.mutable_ended() = state_.ended();
  if (left_at_ != kLongAgo) message.set_elsewhere_us((now - left_at_).count());
  if (state_.has_lodging()) message.set_owner(home());
  message.set_last(last_);
  if (last_) return message;
  ShowEscrows(now, state_.session().deposit(),
              state_.has_lodging() ? *message.mutable_bequests() : *message.mutable_escrows());
  if (!state_.has_lodging()) ShowEscrows(now, brought_, *message.mutable_bequests());
  return message;
}

void Spender::OnDeposit(Time now, const wire::Deposit& deposit) {
  if (!state_.has_session() || deposit.session() != stay().id()) return;
  if (deposit.has_released_in_us() && state_.checked_out())
    free_at_ = std::min(free_at_, now + std::clamp(Duration(deposit.released_in_us()), {}, kFloorTerm));
  epoch_ = std::max(epoch_, deposit.epoch());
  // A successor deposits nothing until it has taken the escrows up.
  if (stay().deposit().number() - deposit.number() - 1 < kMostDeposits || deposit.escrows().empty()) return;
  *(state_.has_lodging() ? state_.mutable_lodging() : state_.mutable_session())->mutable_deposit() = deposit;
  brought_.Clear();
  had_escrow_ = true;
  Save();
}

std::optional<Spender::Step> Spender::OnSublease(Time now, const wire::Sublease& lease) {
  const Time until = std::min(FromStamp(lease.until_us()), now + kLongestSublease);
  if (!state_.has_session() || lease.session() != stay().id() || Moving() || until <= now || until < until_)
    return std::nullopt;
  Step step{until_, lanes_, Within(lease.lanes(), state_.lanes())};
  // Rule 9. A part that has not risen since the last sublease has been at least what it is now.
  if (now > until_ && rise_ != lease.rise()) step.gap = rise_ ? Within(lease.least(), lanes_) : 0;
  step.gap = std::min(step.gap, step.lanes);
  lanes_ = step.lanes;
  if (std::exchange(until_, until) < until && until > now + kShortLease) Save();
  if (!rise_) served_at_ = now;
  rise_ = lease.rise();
  return step;
}

}  // namespace tariff::budget
