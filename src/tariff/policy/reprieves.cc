#include "tariff/policy/reprieves.h"

#include <algorithm>
#include <utility>

namespace tariff {

void Reprieves::Note(const wire::Plan& plan, Time made_at) {
  const std::map<uint64_t, Time> known = std::exchange(due_at_, {});
  for (const wire::Plan::Hold& hold : plan.holds()) {
    if (!hold.reprieved()) continue;
    const auto old = known.find(hold.cut());
    due_at_[hold.cut()] = old != known.end() ? old->second : made_at + kReprieve;
  }
}

uint64_t Reprieves::LastDue(Time now) const {
  uint64_t last = 0;
  for (const auto& [cut, due_at] : due_at_) last = due_at <= now ? cut : last;
  return last;
}

Time Reprieves::NextDue(Time now) const {
  Time next = kNever;
  for (const auto& [cut, due_at] : due_at_) {
    if (due_at > now) next = std::min(next, due_at);
  }
  return next;
}

}  // namespace tariff
