#include "tariff/control/colleagues.h"

#include <algorithm>
#include <utility>

namespace tariff {

void Colleagues::OnMessage(Time now, const Peer& peer, const wire::Message& message) {
  if (!peer.address.empty()) {
    const std::string former = std::exchange(met_[peer.address], peer.hello.name());
    if (former != peer.hello.name()) by_name_.erase(former);
  }
  if (peer.hello.name() == mesh_.self().name()) return;
  Colleague& colleague = by_name_[peer.hello.name()];
  colleague.region = peer.hello.region();
  colleague.version = peer.version;
  colleague.heard_at = now;
  colleague.able = peer.beat.serving() && peer.beat.reaches_control();
  if (!message.has_control()) return;
  colleague.heard_planner = message.control().heard_planner();
  colleague.changing = message.control().changing();
}

void Colleagues::OnLost(const std::string& name) {
  const auto colleague = by_name_.find(name);
  if (colleague == by_name_.end()) return;
  colleague->second.able = false;
  colleague->second.heard_planner.clear();
}

bool Colleagues::HearsPlanner(Time now) const {
  if (!mesh_.snapshot()) return false;
  const auto found = by_name_.find(planner());
  return found != by_name_.end() && found->second.able && now - found->second.heard_at < kHeardWithin;
}

// A planner that has lost the store is not able, but still leases.
const Peer* Colleagues::WayToPlanner(Time now) const {
  const Peer* way = nullptr;
  const auto merit = [&](const Peer& peer) {
    return std::pair(peer.hello.name() == planner(), peer.heard_at);
  };
  for (const Peer* peer : mesh_.coordinators()) {
    const auto colleague = by_name_.find(peer->hello.name());
    if (colleague == by_name_.end() || now - peer->heard_at >= kHeardWithin) continue;
    if ((colleague->first == planner() || colleague->second.heard_planner == planner()) &&
        (way == nullptr || merit(*way) < merit(*peer)))
      way = peer;
  }
  return way;
}

Election::Hearing Colleagues::Listen(Time now, const Members& members) const {
  Election::Hearing hearing;
  hearing.planner = HearsPlanner(now);
  hearing.all_peers = static_cast<int>(members.size());
  const bool hears_routers = std::ranges::any_of(mesh_.peers(), [](const Peer* peer) {
    return peer->Is(wire::Hello::MATCHER) || peer->Is(wire::Hello::RELAY);
  });
  hearing.peers = hears_routers ? 1 : 0;
  // One at a third site has no routers, and every lease would travel there and back. So its turn comes last.
  const auto rank = [&](const std::string& name, const std::string& region) {
    return std::pair<bool, std::string_view>(!mesh_.snapshot()->FindRegion(region), name);
  };
  for (const auto& [name, colleague] : by_name_) {
    if (now - colleague.heard_at >= kHeardWithin) continue;
    ++hearing.peers;
    if (!colleague.heard_planner.empty() && colleague.heard_planner == planner()) hearing.planner = true;
    if (colleague.able && rank(name, colleague.region) < rank(mesh_.self().name(), mesh_.self().region()))
      ++hearing.ahead;
  }
  return hearing;
}

bool Colleagues::AreChanging(Time now) const {
  return std::ranges::any_of(by_name_, [&](const auto& named) {
    return named.second.changing && now - named.second.heard_at < kHeardWithin;
  });
}

void Colleagues::Fill(Time now, const Members& members, FleetView& view) const {
  for (const auto& [name, colleague] : by_name_) {
    if (members.Has(name) || now - colleague.heard_at < kHeardWithin)
      view.coordinators.push_back({name, colleague.region, colleague.version, now - colleague.heard_at});
  }
  const Members::Names known = members.Current();
  for (const auto& [name, region] : known) {
    if (name != mesh_.self().name() && !by_name_.contains(name))
      view.coordinators.push_back({name, region, Version{}, Duration::max()});
  }
  for (const std::string& address : mesh_.self().peers()) {
    if (known.size() < members.size() && !met_.contains(address))
      view.coordinators.push_back({address, mesh_.self().region(), Version{}, Duration::max()});
  }
}

}  // namespace tariff
