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
    std::vector<Member> members;
    for (const auto& matcher : list.matchers()) members.push_back({matcher.name(), matcher.address()});
    Region& region = regions_[list.name()];
    Source source = Add(region, members, list.complete());
    // A neighbour answers only once, so its word keeps nobody listed.
    if (from_above) region.sources[peer.link] = std::move(source);
    Prune(region);
    told_ = true;
  }
  PassOn();
}

void MatcherDirectory::OnOwnList(const std::string& region, const std::vector<Member>& members,
                                 bool complete) {
  Region& known = regions_[region];
  known.sources[LinkId{}] = Add(known, members, complete);
  Prune(known);
  PassOn();
}

MatcherDirectory::Source MatcherDirectory::Add(Region& region, const std::vector<Member>& members,
                                               bool complete) {
  Source source{{}, complete};
  for (const Member& member : members) {
    source.names.insert(member.name);
    region.changed |= std::exchange(region.members[member.name], member) != member;
  }
  return source;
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
    return std::ranges::none_of(region.sources, lists) && std::ranges::none_of(mesh_.peers(), is_it);
  };
  region.changed |= complete && std::erase_if(region.members, is_gone) > 0;
}

void MatcherDirectory::PassOn() {
  if (std::ranges::none_of(regions_, [](const auto& region) { return region.second.changed; })) return;
  ++revision_;
  for (const Peer* peer : mesh_.peers()) {
    if (PassesLists(mesh_.self().kind(), peer->hello.kind())) Tell(*peer, /*only_changed=*/true);
  }
  for (auto& [name, region] : regions_) region.changed = false;
}

void MatcherDirectory::Tell(const Peer& peer, bool only_changed) {
  wire::Message message;
  for (const auto& [name, region] : regions_) {
    if ((only_changed && !region.changed) || (peer.Is(wire::Hello::HOST) && peer.hello.region() != name))
      continue;
    wire::MatcherLists::Region& list = *message.mutable_matcher_lists()->add_regions();
    list.set_name(name);
    list.set_complete(region.complete);
    for (const auto& [key, member] : region.members) {
      wire::MatcherLists::Matcher& matcher = *list.add_matchers();
      matcher.set_name(member.name);
      matcher.set_address(member.address);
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
