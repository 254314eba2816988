#include "tariff/mesh/blame.h"

#include <algorithm>

namespace tariff {

void Blame::OnLoss(Time now, const Upstream& peer, bool only_erred) {
  std::erase_if(losses_, [&](const Loss& loss) {
    return (loss.link == peer.link && loss.only_erred == only_erred) || loss.at < now - deadline_;
  });
  losses_.push_back({peer.link, std::min(now, peer.silent_since), only_erred});
}

// It would have answered a probe at once. And its timeout ran from its last word, a pulse or so before its
// end.
Time Blame::GoneBy(const Upstream& peer) const {
  const auto known = timed_out_by_.find(peer.link);
  const Rhythm rhythm = known != timed_out_by_.end() ? known->second : Rhythm::For(deadline_);
  const Time by_timeout = peer.silent_since - rhythm.patience / 2;
  return peer.probed_at != kNever ? std::min(by_timeout, peer.probed_at + rhythm.pulse / 2) : by_timeout;
}

bool Blame::MayHaveFelled(Time now, const Attempt& attempt, const Upstream& peer) const {
  if (!peer.silent()) return now - attempt.at > peer.round_trip() / 2;
  return silence_counts_ && (peer.read >= attempt.number || GoneBy(peer) >= attempt.at);
}

uint32_t Blame::Unexcused(const OpenRequest& request, std::span<Upstream* const> peers, uint32_t earlier,
                          Time shared_since) const {
  int64_t with = std::ranges::count_if(request.attempts, &Attempt::lost);
  const int64_t errors = std::ranges::count_if(request.attempts, &Attempt::only_erred);
  int64_t without = 0;
  int64_t errors_without = 0;
  bool may_be_shared = false;
  const auto count_without = [&](Time noticed, Time gone_by) {
    if (noticed < request.started) return;
    ++without;
    may_be_shared = may_be_shared || gone_by - Rhythm::For(deadline_).pulse / 2 > shared_since;
  };
  for (const Loss& loss : losses_) {
    const Attempt* attempt = request.On(loss.link);
    if (attempt != nullptr && attempt->lost) continue;
    if (!loss.only_erred) count_without(loss.at, loss.at);
    if (loss.only_erred && loss.at >= request.started) ++errors_without;
  }
  with -= std::clamp<int64_t>(errors_without - earlier, 0, errors);
  for (const Upstream* peer : peers) {
    if (!peer->silent()) continue;
    const Attempt* attempt = request.On(peer->link);
    if (attempt != nullptr && attempt->open() && MayHaveFelled(peer->silent_since, *attempt, *peer)) {
      ++with;
    } else if (attempt == nullptr || (silence_counts_ && !attempt->lost)) {
      count_without(peer->silent_since, GoneBy(*peer));
    }
  }
  return static_cast<uint32_t>(with -
                               std::clamp<int64_t>(without - earlier - (may_be_shared ? 1 : 0), 0, with));
}

}  // namespace tariff
