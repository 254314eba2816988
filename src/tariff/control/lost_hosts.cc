#include "tariff/control/lost_hosts.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/control/store_link.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

// They must leave room in a version.
constexpr size_t kMostNames = 2048;
constexpr size_t kLongestName = 192;

}  // namespace

std::vector<wire::LineageTip> LostHosts::Tips() const {
  std::vector<wire::LineageTip> tips;
  if (!mesh_.snapshot()) return tips;
  const wire::State& own = mesh_.snapshot()->state();
  const auto add = [&](const wire::LineageTip& tip) {
    if (std::ranges::none_of(tips, [&](const auto& other) { return SameHistory(tip, other); }) &&
        !Replaces(own, tip))
      tips.push_back(tip);
  };
  std::ranges::for_each(mesh_.lost_tips(), add);
  for (const Peer* colleague : mesh_.coordinators()) std::ranges::for_each(colleague->beat.lost(), add);
  for (const auto& [name, tip] : own.lost_versions()) {
    if (name != kRoutersAsHolder) add(tip);
  }
  return tips;
}

std::optional<wire::State> LostHosts::Propose(Time now) const {
  const wire::State& own = mesh_.snapshot()->state();
  std::optional<wire::State> next;
  // A host that remembers lost plans waits for a higher number, and no plan comes while none serves.
  for (const wire::CellReport* report : reports_.Matchers(now)) {
    const uint64_t remembered = report->claim_above();
    if (remembered > own.version() && remembered - own.version() < kLostVersions &&
        report->version() == own.version()) {
      next.emplace(own).set_version(remembered + 1);
      return next;
    }
  }
  for (const wire::LineageTip& tip : mesh_.lost_tips()) {
    if (!SurelyLacksChange(own, tip)) continue;
    FleetView view;
    reports_.Fill(now, view);
    for (const FleetView::Host& heard : view.hosts) {
      const wire::HostReport& host = *heard.report;
      if (host.state() != wire::HostReport::AHEAD || host.version() < tip.change() ||
          host.name().size() > kLongestName || host.name() == kRoutersAsHolder ||
          AwaitsRestore(own, host.name()))
        continue;
      const bool has_room = (next ? *next : own).lost_versions().size() < kMostNames;
      if (!has_room && AwaitsRestore(own, kRoutersAsHolder)) continue;
      if (!next) next.emplace(own).set_version(own.version() + 1);
      (*next->mutable_lost_versions())[has_room ? host.name() : kRoutersAsHolder] = tip;
    }
  }
  return next;
}

std::string LostHosts::Awaited() const {
  if (!mesh_.snapshot()) return "";
  const wire::State& own = mesh_.snapshot()->state();
  std::vector<std::string> names;
  for (const auto& [name, tip] : own.lost_versions()) {
    if (!Replaces(own, tip)) names.push_back(name);
  }
  if (names.empty()) return "";
  return absl::StrCat(
      "only hosts such as ", std::ranges::min(names),
      " had the lost changes. They take no new version, and may serve nothing, until "
      "you make those again, and then run `tariff policy restore VERSION` with the current version");
}

}  // namespace tariff
