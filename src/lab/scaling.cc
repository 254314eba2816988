#include "lab/scaling.h"

#include <algorithm>
#include <cmath>

namespace tariff::lab {

void ScaleTraffic(Scenario& scenario, double factor) {
  for (Region& region : scenario.regions) {
    for (Region::RatePoint& point : region.rate) point.rate *= factor;
  }
}

void ScaleBudgets(Scenario& scenario, double factor) {
  const auto scale = [factor](double& budget) { budget = std::min(1.0, budget * factor); };
  scale(scenario.host_budget);
  scale(scenario.fleet_budget);
  for (Region& region : scenario.regions) scale(region.budget);
  for (Event& event : scenario.events) {
    if (event.kind == Event::Kind::kBudget) scale(event.value);
  }
}

void ScaleHosts(Scenario& scenario, double factor, std::optional<int> hardware, std::optional<int> region) {
  for (int r = 0; r < scenario.region_count(); ++r) {
    std::vector<int>& hosts = scenario.regions[r].hosts;
    const auto most = std::ranges::max_element(hosts);
    if (region.value_or(r) != r || *most == 0) continue;
    for (int c = 0; c < scenario.class_count(); ++c) {
      if (hardware.value_or(c) == c) hosts[c] = static_cast<int>(std::lround(hosts[c] * factor));
    }
    for (int c = 0; int& expected : scenario.regions[r].expected) {
      if (hardware.value_or(c) == c) expected = static_cast<int>(std::ceil(expected * factor));
      ++c;
    }
    if (std::ranges::max(hosts) == 0) *most = 1;
  }
}

void SetDuration(Scenario& scenario, Duration duration) {
  scenario.duration = duration;
  scenario.warmup = std::min(scenario.warmup, duration / 2);
  std::erase_if(scenario.events, [duration](const Event& event) { return event.at >= duration; });
}

}  // namespace tariff::lab
