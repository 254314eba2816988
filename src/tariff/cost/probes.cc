#include "tariff/cost/probes.h"

#include <algorithm>
#include <functional>
#include <string>

namespace tariff {
namespace {

constexpr size_t kMostEntries = 64;
// A caller could otherwise bring a new figure with each request.
constexpr int kMostDebtsOfACaller = 2;
// Probes may run this far ahead of their share, so a small waste holds up nothing.
constexpr Duration kAhead = kWindow / 2;
constexpr Duration kLongestDebt = std::chrono::minutes(1);

}  // namespace

uint64_t Probes::SourceOf(const frame::Bid& bid, std::string_view surface) {
  if (bid.study->cost_source() != 0) return bid.study->cost_source();
  return static_cast<uint32_t>(std::hash<std::string_view>()(surface));
}

bool Probes::MayRun(Time now, Figure figure) const {
  int of_caller = 0;
  for (const Entry& debt : debts_) {
    if (debt.until <= now) continue;
    if (debt.figure == figure) return false;
    of_caller += debt.figure.source >> 32 == figure.source >> 32 ? 1 : 0;
  }
  return of_caller < kMostDebtsOfACaller;
}

void Probes::Charge(Time now, Figure figure, Duration waste, double lanes) {
  const double seconds = std::min(Seconds(waste) / std::max(kShare * lanes, 1e-9), Seconds(kLongestDebt));
  repaid_at_ = std::min(std::max(repaid_at_, now) + FromSeconds(seconds), now + kLongestDebt);
  Note(debts_, {figure, repaid_at_ - kAhead});
}

void Probes::Confirm(Figure figure, Time until) { Note(confirmed_, {figure, until}); }

bool Probes::Confirmed(Time now, Figure figure) const {
  const auto found = std::ranges::find(confirmed_, figure, &Entry::figure);
  return found != confirmed_.end() && now < found->until;
}

void Probes::Note(std::vector<Entry>& entries, Entry entry) {
  auto place = std::ranges::find(entries, entry.figure, &Entry::figure);
  if (place == entries.end() && entries.size() < kMostEntries) return entries.push_back(entry);
  if (place == entries.end()) place = std::ranges::min_element(entries, {}, &Entry::until);
  *place = entry;
}

}  // namespace tariff
