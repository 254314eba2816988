#include "tariff/membership/attachment.h"

#include <algorithm>

namespace tariff::membership {

bool Attachment::Update(Time now, std::span<const Candidate> candidates, bool settled) {
  using enum Shelter;
  const auto first = [&](auto suits) {
    return std::ranges::find_if(candidates, [&](const Candidate& it) { return it.answers && suits(it); });
  };
  const bool fed = first([&](const Candidate& it) { return it.name == matcher(); }) != candidates.end();
  auto best = first(
      [](const Candidate& it) { return it.takes_hosts && (it.shelter == kNone || it.shelter == kHome); });
  if (best == candidates.end()) best = first([](const Candidate& it) { return it.shelter == kHome; });
  if (best == candidates.end() && !fed) best = first([](const Candidate& it) { return it.shelter == kHeir; });
  // With nothing to lose, it waits where it belongs.
  if (matcher().empty()) best = std::ranges::find_if(candidates, &Candidate::answers);
  if (best == candidates.end() || (best->name == matcher() && !place_.lodges)) {
    move_at_ = kNever;
    return false;
  }
  // Lodgers go together, since an heir can lend nothing to a few.
  if (fed && settled && !place_.lodges) {
    move_at_ = std::min(move_at_, now + wait_);
    if (now < move_at_) return false;
  }
  place_ = {best->name, best->shelter == kHeir, !fed};
  move_at_ = kNever;
  return true;
}

}  // namespace tariff::membership
