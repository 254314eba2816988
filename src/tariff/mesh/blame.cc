#include "tariff/mesh/blame.h"

#include <algorithm>

namespace tariff {

void Blame::OnLoss(Time now, const Upstream& peer, Duration memory) {
  std::erase_if(losses_, [&](const Loss& loss) { return loss.link == peer.link || loss.at < now - memory; });
  losses_.push_back({peer.link, std::min(now, peer.silent_since)});
}

uint32_t Blame::Unexcused(const OpenRequest& request, std::span<Upstream* const> peers, bool silence_counts,
                          uint32_t explained) const {
  const auto excuses = [&](LinkId link, Time at) {
    return at >= request.started && request.On(link) == nullptr;
  };
  int64_t with = std::ranges::count_if(request.attempts, &Attempt::lost);
  int64_t without =
      std::ranges::count_if(losses_, [&](const Loss& loss) { return excuses(loss.link, loss.at); });
  for (const Upstream* peer : peers) {
    if (!peer->silent()) continue;
    const Attempt* attempt = request.On(peer->link);
    with += silence_counts && attempt != nullptr && attempt->open() ? 1 : 0;
    without += excuses(peer->link, peer->silent_since) ? 1 : 0;
  }
  return static_cast<uint32_t>(with - std::clamp<int64_t>(without - explained, 0, with));
}

}  // namespace tariff
