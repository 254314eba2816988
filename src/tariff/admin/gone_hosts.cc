#include "tariff/admin/gone_hosts.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/match.h"
#include "tariff/policy/process_drains.h"

namespace tariff {
namespace {

absl::flat_hash_set<std::string> WhollyHeardRegions(const wire::State& state,
                                                    const wire::FleetStatus& status) {
  absl::flat_hash_set<std::string> regions;
  absl::flat_hash_set<std::string> heard;
  for (const wire::FleetStatus::Matcher& matcher : status.matchers()) {
    if (matcher.silent()) continue;
    regions.insert(matcher.region());
    heard.insert(matcher.name());
  }
  // A coordinator that has just started knows a silent matcher only from the census.
  for (const wire::Census& row : state.census()) {
    if (!std::ranges::all_of(row.matchers(), [&](const auto& one) { return heard.contains(one.name()); }))
      regions.erase(row.region());
  }
  return regions;
}

}  // namespace

GoneHosts::GoneHosts(const wire::State& state) : state_(state) {
  for (const std::string& name : state.policy().drained()) {
    if (absl::StrContains(name, '/')) drains_.push_back(name);
  }
}

void GoneHosts::See(const wire::FleetStatus& status) {
  absl::flat_hash_set<std::string> in_use;
  for (const wire::FleetStatus::Host& host : status.hosts()) {
    in_use.insert(host.name());
    if (host.state() == "serving") continue;
    for (std::string& name : ProcessDrains(state_, host.name())) in_use.insert(std::move(name));
  }
  const absl::flat_hash_set<std::string> heard = WhollyHeardRegions(state_, status);
  std::erase_if(drains_, [&](const std::string& name) {
    if (in_use.contains(name)) return true;
    const std::string region = name.substr(0, name.find('/'));
    if (heard.contains(region)) return false;
    unheard_.insert(region);
    return true;
  });
}

}  // namespace tariff
