#include "tariff/control/registrar.h"

#include <algorithm>
#include <utility>

namespace tariff {

void Registrar::OnReport(Time now, const wire::CellReport& report) {
  if (report.matcher().empty() || report.address().empty()) return;
  Region& region = regions_[report.region()];
  region.first_heard_at = std::min(region.first_heard_at, now);
  const membership::Member member{report.matcher(), report.address()};
  region.changed |=
      report.leaving() ? region.registry.Remove(member.name) : region.registry.Hear(now, {&member, 1});
}

void Registrar::Tick(Time now, MatcherDirectory& directory) {
  for (auto& [name, region] : regions_) {
    const bool complete = now >= region.first_heard_at + membership::kRegistration;
    region.changed |= std::exchange(region.complete, complete) != complete;
    if (std::exchange(region.changed, false)) directory.OnOwnList(name, region.registry.members(), complete);
  }
}

}  // namespace tariff
