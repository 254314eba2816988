#include "tariff/mesh/matcher_directory.h"

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

using membership::Member;

// Lists only go down, or two nodes would keep a dead matcher listed for each other.
bool PassesLists(wire::Hello::Kind from, wire::Hello::Kind to) {
  if (to == wire::Hello::COORDINATOR || from == to) return false;
  return from == wire::Hello::COORDINATOR || from == wire::Hello::RELAY ||
         (from == wire::Hello::MATCHER && to == wire::Hello::HOST);
}

bool IsRouter(const wire::Hello& node) {
  return node.kind() == wire::Hello::MATCHER || node.kind() == wire::Hello::GATEWAY;
}

}  // namespace

void MatcherDirectory::OnPeerUp(const Peer& peer) {
  if (PassesLists(mesh_.self().kind(), peer.hello.kind())) return Tell(peer, /*only_changed=*/false);
  if (told_ || !IsRouter(mesh_.self()) || !IsRouter(peer.hello)) return;
  wire::Message message;
  message.mutable_matcher_lists()->set_asks(true);
  mesh_.Send(peer, std::move(message));
}

void MatcherDirectory::OnPeerDown(const Peer& peer) {
  if (!peer.IsControl() && !peer.Is(wire::Hello::MATCHER)) return;
  for (auto& [name, region] : regions_) {
    if (region.sources.erase(peer.link) > 0 || region.members.contains(peer.hello.name())) Prune(region);
  }
  PassOn();
}

void MatcherDirectory::OnLists(const Peer& peer, const wire::MatcherLists& lists) {
  const bool from_above = PassesLists(peer.hello.kind(), mesh_.self().kind());
  if (!from_above && !(IsRouter(mesh_.self()) && IsRouter(peer.hello))) return;
  if (lists.asks()) return Tell(peer, /*only_changed=*/false);
  for (const wire::MatcherLists::Region& list : lists.regions()) {
    Region& region = regions_[list.name()];
    // A neighbour answers only once, so its word keeps nobody listed.
    Source neighbour;
    Source& source = from_above ? region.sources[peer.link] : neighbour;
    if (!list.amends()) source.names.clear();
    source.complete = list.complete();
    for (const auto& matcher : list.matchers()) Add(region, source, {matcher.name(), matcher.address()});
    for (const std::string& name : list.gone()) source.names.erase(name);
    Prune(region);
    told_ = true;
  }
  PassOn();
}

void MatcherDirectory::OnOwnList(const std::string& region, const std::vector<Member>& members,
                                 bool complete) {
  Region& known = regions_[region];
  Source& source = known.sources[LinkId{}] = {{}, complete};
  for (const Member& member : members) Add(known, source, member);
  Prune(known);
  PassOn();
}

void MatcherDirectory::Add(Region& region, Source& source, const Member& member) {
  source.names.insert(member.name);
  if (std::exchange(region.members[member.name], member) != member) region.amended.insert(member.name);
}

void MatcherDirectory::Prune(Region& region) {
  const bool complete =
      std::ranges::any_of(region.sources, [](const auto& source) { return source.second.complete; });
  region.changed |= std::exchange(region.complete, complete) != complete;
  const auto is_gone = [&](const auto& member) {
    const auto lists = [&](const auto& source) { return source.second.names.contains(member.first); };
    // One that is drained runs on, and would keep its place for good.
    const auto is_it = [&](const Peer* peer) {
      return peer->Is(wire::Hello::MATCHER) && peer->hello.name() == member.first &&
             !(mesh_.snapshot() && mesh_.snapshot()->IsDrained(peer->hello.cell()));
    };
    const bool gone =
        std::ranges::none_of(region.sources, lists) && std::ranges::none_of(mesh_.peers(), is_it);
    if (gone) region.amended.insert(member.first);
    return gone;
  };
  if (complete) std::erase_if(region.members, is_gone);
  region.changed |= !region.amended.empty();
}

void MatcherDirectory::PassOn() {
  if (std::ranges::none_of(regions_, [](const auto& region) { return region.second.changed; })) return;
  ++revision_;
  for (const Peer* peer : mesh_.peers()) {
    if (PassesLists(mesh_.self().kind(), peer->hello.kind())) Tell(*peer, /*only_changed=*/true);
  }
  for (auto& [name, region] : regions_) {
    region.changed = false;
    region.amended.clear();
  }
}

void MatcherDirectory::Tell(const Peer& peer, bool only_changed) {
  wire::Message message;
  for (const auto& [name, region] : regions_) {
    if ((only_changed && !region.changed) || (peer.Is(wire::Hello::HOST) && peer.hello.region() != name))
      continue;
    wire::MatcherLists::Region& list = *message.mutable_matcher_lists()->add_regions();
    list.set_name(name);
    list.set_complete(region.complete);
    list.set_amends(only_changed);
    const auto add = [&list](const Member& member) {
      wire::MatcherLists::Matcher& matcher = *list.add_matchers();
      matcher.set_name(member.name);
      matcher.set_address(member.address);
    };
    if (!only_changed) {
      for (const auto& [key, member] : region.members) add(member);
      continue;
    }
    for (const std::string& key : region.amended) {
      const auto member = region.members.find(key);
      member != region.members.end() ? add(member->second) : list.add_gone(key);
    }
  }
  if (message.has_matcher_lists()) mesh_.Send(peer, std::move(message));
}

std::vector<Member> MatcherDirectory::Of(const std::string& region) const {
  std::vector<Member> members;
  if (const auto found = regions_.find(region); found != regions_.end()) {
    for (const auto& [name, member] : found->second.members) members.push_back(member);
  }
  return members;
}

std::string MatcherDirectory::RegionOf(const std::string& matcher) const {
  for (const auto& [name, region] : regions_) {
    if (region.members.contains(matcher)) return name;
  }
  return "";
}

}  // namespace tariff
