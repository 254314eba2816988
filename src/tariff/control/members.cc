#include "tariff/control/members.h"

#include <algorithm>

namespace tariff {
namespace {

Members::Names NamedIn(const wire::State& state) {
  return {state.coordinators().begin(), state.coordinators().end()};
}

}  // namespace

void Members::OnMet(const Peer& peer) {
  if (!peer.address.empty()) by_address_[peer.address] = {peer.hello.name(), peer.hello.region()};
}

Members::Names Members::Answered() const {
  Names names = {{mesh_.self().name(), mesh_.self().region()}};
  for (const auto& [address, met] : by_address_) names.emplace(met.name, met.region);
  return names;
}

std::optional<Members::Names> Members::Listed() const {
  const auto has_answered = [&](const std::string& address) { return by_address_.contains(address); };
  return std::ranges::all_of(mesh_.self().peers(), has_answered) ? std::optional(Answered()) : std::nullopt;
}

size_t Members::CountListed() const {
  const auto is_silent = [&](const std::string& address) { return !by_address_.contains(address); };
  return Answered().size() + std::ranges::count_if(mesh_.self().peers(), is_silent);
}

Members::Names Members::Current() const {
  return AreNamed() ? NamedIn(mesh_.snapshot()->state()) : Answered();
}

size_t Members::size() const {
  if (AreNamed()) return named().size();
  const std::optional<Names> listed = Listed();
  return listed ? listed->size() : static_cast<size_t>(mesh_.self().peers_size()) + 1;
}

bool Members::HoldsOfOthers(const Names& names, Test passes) const {
  return std::ranges::all_of(names, [&](const auto& member) {
    return member.first == mesh_.self().name() || std::ranges::count(revoked_, member.first) > 0 ||
           passes(member.first);
  });
}

bool Members::HoldsOfAll(Test passes) const {
  return (AreNamed() || Listed()) && HoldsOfOthers(Current(), passes);
}

bool Members::HoldsOfAllListed(Test passes) const {
  const std::optional<Names> listed = Listed();
  return listed && HoldsOfOthers(*listed, passes) && HoldsOfAll(passes);
}

void Members::FillBeat(wire::Beat& beat) const {
  // A forgotten list must not ask for all others to leave.
  if (!AreNamed() || mesh_.self().peers().empty()) return;
  for (const auto& [address, met] : by_address_) {
    if (!named().contains(met.name)) beat.add_joining_members(met.name);
  }
  // An address that is silent may be any member's.
  const std::optional<Names> listed = Listed();
  for (const auto& [name, region] : named()) {
    if (listed && !listed->contains(name)) beat.add_leaving_members(name);
  }
  std::sort(beat.mutable_leaving_members()->begin(), beat.mutable_leaving_members()->end());
}

std::optional<Members::Names> Members::Next(const Beats& colleagues, const Snapshot& committed) const {
  if (!AreNamed()) return Listed();
  Names names = Current();
  if (names != NamedIn(committed.state())) return std::nullopt;
  wire::Beat own;
  FillBeat(own);
  Beats beats = colleagues;
  beats[mesh_.self().name()] = &own;
  const auto asking = [&](const auto& wishes, const std::string& subject) {
    return static_cast<size_t>(std::ranges::count_if(beats, [&](const auto& beat) {
      return names.contains(beat.first) && std::ranges::count(wishes(*beat.second), subject) > 0;
    }));
  };
  const auto joining = [](const wire::Beat& beat) -> const auto& { return beat.joining_members(); };
  const auto leaving = [](const wire::Beat& beat) -> const auto& { return beat.leaving_members(); };
  // One that cannot vote yet would only raise the majority.
  const auto may_join = [&](const std::string& name, bool votes) {
    return votes && !names.contains(name) && asking(joining, name) >= Majority();
  };
  for (const Peer* peer : mesh_.coordinators()) {
    const std::string& name = peer->hello.name();
    if (!may_join(name, colleagues.contains(name) && colleagues.at(name)->has_saved_version())) continue;
    names[name] = peer->hello.region();
    return names;
  }
  if (may_join(mesh_.self().name(), true)) {
    names[mesh_.self().name()] = mesh_.self().region();
    return names;
  }
  // Those that ask are a majority of those that stay, so the fleet keeps one.
  const auto leaver = std::ranges::find_if(
      names, [&](const auto& member) { return asking(leaving, member.first) > (names.size() - 1) / 2; });
  if (leaver == names.end()) return std::nullopt;
  names.erase(leaver);
  return names;
}

void NameMembers(const Members::Names& names, wire::State& state) {
  *state.mutable_coordinators() = {names.begin(), names.end()};
}

}  // namespace tariff
