#include "tariff/membership/groups.h"

#include <algorithm>

namespace tariff::membership {

std::vector<Group> GroupsOf(const Snapshot& snapshot, int region) {
  const wire::Policy::Region& stated = snapshot.policy().regions(region);
  Group group{stated.name()};
  for (const auto& [hardware, hosts] : stated.hosts()) {
    if (hosts > 0) group.scarcest = group.hosts == 0 ? hosts : std::min(group.scarcest, hosts);
    group.hosts += hosts;
  }
  return {group};
}

Placement PlacementOf(std::span<const Member> matchers, std::span<const Group> groups) {
  std::vector<std::string> names;
  for (const Member& matcher : matchers) names.push_back(matcher.name);
  return {names, groups};
}

}  // namespace tariff::membership
