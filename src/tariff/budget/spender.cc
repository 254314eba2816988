#include "tariff/budget/spender.h"

namespace tariff::budget {
namespace {

// A host may try a few matchers before one passes its news on.
constexpr size_t kEndedKept = 4;
// A number that is further than this behind is another process's, and not one that was overtaken.
constexpr uint64_t kMostDeposits = uint64_t{1} << 32;

}  // namespace

std::optional<wire::Session> Spender::Show(Time now) {
  if (wanted_ != matcher_) {
    // Rule 4. Its budget may be given away as soon as this is heard.
    if (now < until_) return std::nullopt;
    if (session_ != 0) {
      if (ended_.size() == kEndedKept) ended_.erase(ended_.begin());
      ended_.emplace_back().set_matcher(matcher_);
      ended_.back().set_session(session_);
    }
    matcher_ = wanted_;
    session_ = host_ << kMoveBits | (session_ + 1) % (uint64_t{1} << kMoveBits);
    epoch_ = 0;
    deposit_.Clear();
    rise_.reset();
  }
  if (session_ == 0) return std::nullopt;
  wire::Session message;
  message.set_id(session_);
  message.set_lanes(host_lanes_);
  message.set_sent_us(Stamp(now));
  message.set_deposit(deposit_.number());
  message.set_epoch(epoch_);
  message.mutable_ended()->Add(ended_.begin(), ended_.end());
  message.set_last(last_);
  if (last_ || now >= FromStamp(deposit_.until_us())) return message;
  for (const wire::Escrow& kept : deposit_.escrows()) {
    wire::Escrow& shown = *message.add_escrows() = kept;
    shown.set_floor_left_us(NoLonger(FromStamp(kept.floor_until_us()) - now).count());
  }
  return message;
}

void Spender::OnDeposit(const wire::Deposit& deposit) {
  if (deposit.session() == session_) epoch_ = std::max(epoch_, deposit.epoch());
  if (deposit_.number() - deposit.number() - 1 < kMostDeposits) return;
  // A successor deposits nothing until it has taken the escrows up.
  if (deposit.session() == session_ && deposit.escrows_size() > 0) deposit_ = deposit;
}

std::optional<Spender::Step> Spender::OnSublease(Time now, const wire::Sublease& lease) {
  const Time until = std::min(FromStamp(lease.until_us()), now + kLongestSublease);
  if (session_ == 0 || lease.session() != session_ || wanted_ != matcher_ || until <= now || until < until_)
    return std::nullopt;
  Step step{until_, lanes_, Within(lease.lanes(), host_lanes_)};
  // Rule 9. A part that has not risen since the last sublease has been at least what it is now.
  if (now > until_ && rise_ != lease.rise()) step.gap = rise_ ? Within(lease.least(), lanes_) : 0;
  step.gap = std::min(step.gap, step.lanes);
  lanes_ = step.lanes;
  until_ = until;
  rise_ = lease.rise();
  return step;
}

}  // namespace tariff::budget
