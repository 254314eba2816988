#include "tariff/host/planned_allowance.h"

#include <algorithm>
#include <limits>

namespace tariff {
namespace {

// For a lease to be granted, and for the next few batches.
constexpr Duration kLeaseSlack = FromMillis(50);
constexpr size_t kVersionsKept = 8;
constexpr double kAll = std::numeric_limits<double>::infinity();

}  // namespace

void PlannedAllowance::Adopt(Time now, const Snapshot& snapshot, std::optional<double> planned,
                             int stated_lanes) {
  divided_ = snapshot.DividesBudgets();
  // Baselines may then overdraw it outside overload, while allowance is stranded elsewhere.
  lanes().KeepDebts(divided_);
  longest_lease_ = LongestLease(snapshot.deadline());
  lanes_ = lanes().count();
  planned_ = planned.value_or(0) * stated_lanes;
  NotePlanned(snapshot);
  // Lanes beyond the policy's bring no budget with them.
  highest_allowance_ = planned ? snapshot.policy().host_budget() * std::min(stated_lanes / lanes_, 1.0) : 0;
  if (!Warm(now)) {
    // A predecessor may have run ahead of its pace. With no budget divided, only as far as a window allows.
    const Duration window_lead = FromSeconds(
        Seconds(kWindow) * std::max(0.0, 1 - kWindowLimit * std::min(planned_ / lanes_, highest_allowance_)));
    const Duration lead = divided_ ? kLongestLead : std::min(kLongestLead, window_lead);
    lanes().Open(std::min(started_ + lead, std::max({now, seats_[0].paid_at, seats_[1].paid_at})));
  }
  // A host's slice has only its own cell.
  if (planned) lanes().Withhold(now, snapshot.plan().regions(snapshot.RegionOf(0)).withheld());
  const size_t seat = seats_[lessor_].link != nullptr ? lessor_ : 1 - lessor_;
  if (!Follow(now, seat, kLongAgo)) Set(now, lanes().allowance());
}

void PlannedAllowance::NotePlanned(const Snapshot& snapshot) {
  const Version before = std::exchange(version_, snapshot.version());
  const double total = Granted(snapshot.policy(), snapshot.plan()).fleet;
  const bool falls = total < std::exchange(cell_total_, total);
  // After a change, versions before the last may give more than its budget leaves. 0.2.0's slices name none.
  if (const uint64_t change = snapshot.state().change().version(); change == 0 || change > Number(before))
    std::erase_if(lately_planned_, [&](const auto& known) { return falls || known.first < before; });
  lately_planned_[version_] = planned_;
  if (lately_planned_.size() > kVersionsKept) lately_planned_.erase(lately_planned_.begin());
}

bool PlannedAllowance::OnBeat(Time now, const Peer& matcher) {
  const size_t index = SeatOf(matcher);
  Seat& seat = seats_[index];
  const wire::Beat& beat = matcher.beat;
  if (beat.has_paid_in_us()) seat.paid_at = now + std::clamp(Duration(beat.paid_in_us()), {}, kLongestLead);
  const std::optional<double> share =
      beat.has_share() ? std::optional(beat.share() > 0 ? beat.share() : 0) : std::nullopt;
  if (share.value_or(kAll) > seat.share.value_or(kAll)) {
    seat.least = std::min(seat.share.value_or(kAll), seat.rose_at > lanes().lapse() ? seat.least : kAll);
    seat.rose_at = now;
  }
  seat.share = share;
  seat.link = &matcher;
  if (version_ == Version{}) return false;
  const bool free = !Warm(now) || lanes().Lapsed(now);
  const bool takes_over = seats_[lessor_].link == nullptr || (free && From(index) > lanes().allowance());
  return (index == lessor_ || takes_over) && Follow(now, index, kLongAgo);
}

// What it says until it is heard again may be anything.
void PlannedAllowance::OnGone(const Peer& matcher) {
  Seat& seat = seats_[SeatOf(matcher)];
  if (seat.link != &matcher) return;
  seat.link = nullptr;
  seat.share = 0;
}

void PlannedAllowance::OnWork(Time now, const Peer& matcher, Time sent_at) {
  Follow(now, SeatOf(matcher), sent_at + (matcher.beat.has_share() ? kShortLease : kLease));
}

wire::Lease PlannedAllowance::Ask(Time now) {
  wire::Lease lease;
  lease.set_asked_us(Stamp(now));
  lease.set_length_us(
      std::clamp(lanes().TakeWish() - now + kLeaseSlack, kShortLease, longest_lease_).count());
  return lease;
}

void PlannedAllowance::OnGrant(Time now, const Peer& matcher, const wire::Lease& lease) {
  const size_t seat = SeatOf(matcher);
  // Both matchers answer, and the other may not know of a raise yet.
  if (seat != lessor_ && !lanes().Lapsed(now) && From(seat) < lanes().allowance()) return;
  const Time asked_at(Duration(std::clamp(lease.asked_us(), Stamp(started_), Stamp(now))));
  if (!Follow(now, seat, asked_at + std::clamp(Duration(lease.length_us()), {}, longest_lease_)))
    scheduler_.Advance(now);
}

bool PlannedAllowance::OnWake(Time now) {
  if (now >= record_at_) Record(now);
  return now >= raise_at_ && Follow(now, lessor_, kLongAgo);
}

double PlannedAllowance::From(size_t seat) const {
  const Peer* giver = seats_[seat].link;
  double share = seats_[seat].share.value_or(planned_);
  // A cut binds as it arrives, from whichever side. Holds count a loan until its giver has the version too.
  if (giver == nullptr || giver->offered < version_) {
    const auto then = giver == nullptr ? lately_planned_.end() : lately_planned_.find(giver->offered);
    const double loan = then == lately_planned_.end() ? 0 : std::max(0.0, share - then->second);
    share = std::min(share, planned_ + loan);
  }
  // A matcher of another history divides another budget.
  if (giver != nullptr && giver->beat.has_tip() && giver->beat.tip().version() == 0)
    share = std::min(share, planned_);
  return std::min(highest_allowance_, share / lanes_);
}

bool PlannedAllowance::Follow(Time now, size_t seat, Time until) {
  const double before = lanes().allowance();
  lessor_ = seat;
  raise_at_ = kNever;
  // Others may have spent the rest since the last lease ended.
  // A dip that ended a window ago bears on nothing that the host runs now.
  const bool dipped =
      std::exchange(seats_[seat].rose_at, kLongAgo) > std::max(lanes().lapse(), now - kWindow);
  if (dipped && divided_ && Warm(now) && seats_[seat].least / lanes_ < before)
    Set(now, seats_[seat].least / lanes_);
  double allowance = From(seat);
  // What is left of an earlier lease was for less.
  if (allowance > lanes().allowance() && Warm(now) && seats_[seat].share &&
      std::max(now, until) < lanes().lapse()) {
    allowance = lanes().allowance();
    raise_at_ = lanes().lapse();
  }
  if (allowance != lanes().allowance()) Set(now, allowance);
  lanes().Lease(until);
  if (allowance == before) return false;
  if (allowance < before) scheduler_.HandBackLateBaselines(now);
  scheduler_.Advance(now);
  return true;
}

void PlannedAllowance::Set(Time now, double allowance) {
  const Version before = std::exchange(recorded_, version_);
  // The meter dates a fall from the end of the last lease.
  if (ledger_ != nullptr && Warm(now) && lanes().Lapsed(now) && allowance < lanes().allowance())
    ledger_->OnVersion(std::max(lanes().lapse(), recorded_at_), before, allowance);
  if (before != version_ || allowance != lanes().allowance()) recorded_at_ = now;
  lanes().SetAllowance(now, allowance);
  if (ledger_ != nullptr) Record(now);
}

// The rest of a call that cannot be stopped may be more than a whole window now holds. The allowance then
// falls in two steps: at once to that rest, and the whole way when the call is over.
void PlannedAllowance::Record(Time now) {
  const Duration rest = lanes().Unstoppable(now);
  recorded_allowance_ =
      std::max(lanes().allowance(), std::min(recorded_allowance_, Seconds(rest) / Seconds(kWindow)));
  record_at_ = recorded_allowance_ > lanes().allowance() ? now + rest : kNever;
  ledger_->OnVersion(now, recorded_, recorded_allowance_);
}

}  // namespace tariff
