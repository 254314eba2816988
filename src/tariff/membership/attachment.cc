#include "tariff/membership/attachment.h"

#include <algorithm>

namespace tariff::membership {

bool Attachment::Update(Time now, std::span<const Candidate> candidates) {
  const auto feeds = [](const Candidate& candidate) { return candidate.answers && candidate.takes_hosts; };
  auto best = std::ranges::find_if(candidates, feeds);
  // With nothing to lose, it waits where it belongs.
  if (matcher_.empty()) best = std::ranges::find_if(candidates, &Candidate::answers);
  if (best == candidates.end() || best->name == matcher_) {
    move_at_ = kNever;
    return false;
  }
  const auto present = std::ranges::find(candidates, matcher_, &Candidate::name);
  if (present != candidates.end() && present->answers) {
    move_at_ = std::min(move_at_, now + wait_);
    if (now < move_at_) return false;
  }
  matcher_ = best->name;
  move_at_ = kNever;
  return true;
}

}  // namespace tariff::membership
