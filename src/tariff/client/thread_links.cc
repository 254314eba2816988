#include "tariff/client/thread_links.h"

#include <algorithm>

#include "tariff/client/directory.h"

namespace tariff {
namespace {

using Gateway = Gateways::Gateway;

// Whatever a pulse may claim.
constexpr size_t kMostLinks = 64;

}  // namespace

Gateway* ThreadLinks::OnOpen(LinkId link) {
  const auto found = links_.find(link);
  if (found == links_.end()) return nullptr;
  Gateway& gateway = gateways_.Add(link, found->second.region);
  gateway.address = found->second.address;
  gateway.first_link = found->second.first;
  gateway.retired = found->second.retired_at != kNever;
  return &gateway;
}

// A caller that has few gateways spends its other links on their threads, and so is ready for a surge.
size_t ThreadLinks::Wanted(Time now, Gateway& first) const {
  uint64_t sent = 0;
  size_t neighbours = 0;
  for (const auto& other : gateways_.all()) {
    if (other->first_link == first.link) sent += other->sent - std::exchange(other->counted, other->sent);
    if (!other->further() && other->region == first.region) ++neighbours;
  }
  const Duration elapsed = std::max(now - std::exchange(first.counted_at, now), kBeatPeriod);
  const auto for_rate = static_cast<size_t>(static_cast<double>(sent) / Seconds(elapsed) / kRateALink) + 1;
  return std::min({std::max(for_rate, Directory::kLinks / neighbours), size_t{first.threads}, kMostLinks});
}

void ThreadLinks::Tend(Time now, Gateway& first) {
  size_t current = 0;
  size_t working = 0;
  for (const auto& [id, link] : links_) {
    if (link.first != first.link || link.threads != first.threads || link.retired_at != kNever) continue;
    ++current;
    if (const Gateway* open = gateways_.Find(id); open != nullptr && open->works()) ++working;
  }
  for (auto& [id, link] : links_) {
    if (link.first == first.link && link.threads != first.threads && 2 * working > current)
      link.retired_at = std::min(link.retired_at, now);
  }
  for (const size_t wanted = Wanted(now, first); first.serving && current < wanted; ++current)
    links_[network_.Dial(first.address)] = {first.link, first.threads, first.address, first.region, now};
}

std::vector<LinkId> ThreadLinks::Update(Time now, Duration linger) {
  for (const auto& gateway : gateways_.all()) {
    if (!gateway->further() && !gateway->retired && gateway->threads > 1) Tend(now, *gateway);
  }
  std::vector<LinkId> unwanted;
  for (auto& [id, link] : links_) {
    const Gateway* first = gateways_.Find(link.first);
    if (first == nullptr || first->retired) link.retired_at = std::min(link.retired_at, now);
    Gateway* open = gateways_.Find(id);
    if (open != nullptr && link.retired_at != kNever && !std::exchange(open->retired, true))
      gateways_.Invalidate();
    if (open != nullptr ? now - linger >= link.retired_at : now > link.dialled_at + 2 * kDeadAfter)
      unwanted.push_back(id);
  }
  return unwanted;
}

}  // namespace tariff
