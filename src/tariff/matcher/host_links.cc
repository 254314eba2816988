#include "tariff/matcher/host_links.h"

#include <algorithm>
#include <string_view>
#include <utility>

namespace tariff {
namespace {

// A shard's hosts move within this of each other. Neither the first to come nor the last to go must get the
// work that is meant for all.
constexpr Duration kLinger = FromMillis(100);

}  // namespace

bool HostLinks::OthersWork() const {
  const auto feeds = [&](uint64_t shard) {
    return std::ranges::any_of(hosts_, [&](const auto& linked) {
      return linked.second.matcher == name_ && linked.second.peer->beat.shard() == shard;
    });
  };
  return std::ranges::any_of(hosts_, [&](const auto& linked) {
    const wire::Beat& beat = linked.second.peer->beat;
    return linked.second.matcher != name_ && beat.serving() && beat.host().spent_us() > 0 &&
           (beat.sublease().lanes() > 0 || (beat.matcher() != name_ && feeds(beat.shard())));
  });
}

void HostLinks::OnBeat(Time now, Peer& host, bool current) {
  Host& known = hosts_[host.link];
  const std::string_view matcher = current ? std::string_view(host.beat.matcher()) : "";
  if (std::exchange(known.peer, &host) != nullptr && known.matcher == matcher) return;
  known.matcher = matcher;
  roster_.OnSeen(host.hello.name());
  Update(now);
}

void HostLinks::OnGone(Time now, const Peer& host) {
  if (hosts_.erase(host.link) == 0) return;
  if (host.beat.leaving()) roster_.OnStopped(now, host);
  if (host.beat.matcher() == name_ && !host.beat.leaving()) roster_.OnLost(now, host.hello.name());
  Update(now);
}

bool HostLinks::OnWork(Time now) {
  return std::exchange(worked_at_, now) < now - kBeatPeriod && !stands_by_for_.empty();
}

void HostLinks::Update(Time now) {
  std::map<std::string_view, int> counts;
  for (const auto& [link, host] : hosts_) ++counts[host.matcher];
  attached_ = std::exchange(counts[name_], 0);
  counts[""] = 0;
  const std::string_view other =
      std::ranges::max_element(counts, {}, [](const auto& count) { return count.second; })->first;
  // The few that have left a slow matcher could not take the work that gateways have moved here.
  const bool in_use = now < worked_at_ + kLinger && other == stands_by_for_ && counts[other] > attached_;
  const bool stands_by = (attached_ == 0 || in_use) && !other.empty();
  int guests = 0;
  wake_at_ = stands_by && attached_ > 0 ? worked_at_ + kLinger : kNever;
  for (auto& [link, host] : hosts_) {
    const bool own = host.matcher == name_;
    const bool belongs = own || (stands_by && host.matcher == other);
    host.until = belongs ? kNever : std::min(host.until, now + kLinger);
    if (now >= host.until) {
      roster_.Leave(now, *host.peer);
      continue;
    }
    roster_.Enrol(now, *host.peer, own);
    guests += host.matcher == other ? 1 : 0;
    wake_at_ = std::min(wake_at_, host.until);
  }
  stands_by_for_ = guests > attached_ ? other : "";
}

}  // namespace tariff
