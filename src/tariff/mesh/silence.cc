#include "tariff/mesh/silence.h"

#include <utility>

namespace tariff {
namespace {

constexpr Duration kFlakyFor = std::chrono::seconds(1);

}  // namespace

uint64_t Watchdog::Sent(Time now, uint64_t id) {
  debts_.push_back({id, now, false});
  return first_ticket_ + debts_.size() - 1;
}

void Watchdog::Settle(uint64_t ticket) {
  if (ticket < first_ticket_) return;
  debts_[ticket - first_ticket_].settled = true;
  while (!debts_.empty() && debts_.front().settled) {
    debts_.pop_front();
    ++first_ticket_;
  }
}

void Watchdog::Heard(Time now, uint64_t received) {
  heard_at_ = now;
  received_ = received;
  challenged_at_ = kNever;
  if (received + 1 >= first_ticket_) suspect_ = false;
}

Time Watchdog::SilentAt(Duration round_trip, const Rhythm& rhythm) const {
  Time silent_at = challenged() ? challenged_at_ + round_trip + rhythm.patience : kNever;
  if (debts_.empty()) return silent_at;
  const uint64_t read = received_ >= first_ticket_ ? received_ - first_ticket_ + 1 : 0;
  if (read > 0) silent_at = std::min(silent_at, heard_at_ + rhythm.patience);
  if (read < debts_.size())
    silent_at = std::min(silent_at, debts_[read].sent_at + round_trip + rhythm.patience);
  return silent_at;
}

std::vector<uint64_t> Watchdog::GiveUp(Time now) {
  if (!suspect_ && now - std::exchange(gave_up_at_, now) < 2 * kFlakyFor) flaky_until_ = now + kFlakyFor;
  std::vector<uint64_t> ids;
  for (const Debt& debt : debts_) {
    if (!debt.settled) ids.push_back(debt.id);
  }
  first_ticket_ += debts_.size();
  debts_.clear();
  challenged_at_ = kNever;
  suspect_ = true;
  return ids;
}

void Vigil::BeginCheck(Time now, const Rhythm& rhythm) {
  const bool stalled = std::exchange(check_at_, kNever) < now - rhythm.pulse / 2;
  // A node that is always late must still judge.
  if (stalled && now > lenient_until_ + rhythm.patience) lenient_until_ = now + rhythm.pulse;
}

}  // namespace tariff
