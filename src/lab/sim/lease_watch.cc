#include "lab/sim/lease_watch.h"

#include <algorithm>
#include <limits>

namespace tariff::lab::sim {

void LeaseWatch::Watch(const Node& host, double weight, Machine& machine) {
  Host& watched = hosts_[machine.id()];
  watched.region = host.region;
  watched.weight = weight;
  machine.Tap([&watched, &machine](const wire::Message& message) { Hear(watched, machine, message); });
}

void LeaseWatch::Hear(Host& host, const Machine& machine, const wire::Message& message) {
  const uint64_t shown = (message.has_session() ? message.session() : message.beat().session()).id();
  if (shown != 0 && std::exchange(host.session, shown) != shown) host.news.push_back({.from = machine.now()});
  for (const wire::Sublease* given :
       {&message.sublease(), &message.work().sublease(), &message.beat().sublease()}) {
    if (given->session() == 0 || given->session() != host.session) continue;
    const Instant until = machine.ToTrue(Time(Duration(given->until_us())));
    // One that was overtaken, or has run out on its way, counts for nothing.
    if (until <= machine.now() || until < (host.news.empty() ? host.settled : host.news.back()).until)
      continue;
    host.news.push_back({machine.now(), until, given->lanes(), given->region_cap(), given->fleet_cap()});
  }
}

void LeaseWatch::Settle() {
  std::vector<std::pair<MachineId, Lease>> news;
  for (auto& [id, host] : hosts_) {
    for (const Lease& lease : host.news) news.emplace_back(id, lease);
    host.news.clear();
  }
  std::ranges::stable_sort(news, {}, [](const auto& each) { return each.second.from; });
  for (const auto& [id, lease] : news) {
    for (; !running_.empty() && running_.begin()->first <= lease.from; running_.erase(running_.begin()))
      Count(hosts_[running_.begin()->second], -1);
    Host& host = hosts_[id];
    if (running_.erase({host.settled.until, id}) > 0) Count(host, -1);
    host.settled = lease;
    if (lease.lanes <= 0) continue;
    running_.emplace(lease.until, id);
    Count(host, 1);
  }
}

double LeaseWatch::Lanes(Instant now) const {
  double lanes = 0;
  for (const auto& [id, host] : hosts_) lanes += host.settled.until > now ? host.settled.lanes : 0;
  return lanes;
}

void LeaseWatch::Count(const Host& host, int sign) {
  const Lease& lease = host.settled;
  for (const std::optional<int> region : {std::optional(host.region), std::optional<int>()}) {
    const double stated = (region ? lease.region_cap : lease.fleet_cap) * host.weight;
    const double figure = stated > 0 ? stated : std::numeric_limits<double>::infinity();
    Sum& sum = sums_[region];
    sum.lanes += sign * lease.lanes * host.weight;
    sum.figures[figure] += sign;
    if (sum.figures[figure] == 0) sum.figures.erase(figure);
    if (sign < 0) continue;
    const double share = sum.lanes / sum.figures.rbegin()->first;
    if (share > peak_.share) peak_ = {share, lease.from, region};
  }
}

}  // namespace tariff::lab::sim
