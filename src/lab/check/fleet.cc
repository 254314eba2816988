#include "lab/check/fleet.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace tariff::lab::check {

Depths DepthsWithout(const std::vector<std::string>& disabled) {
  Depths depths;
  for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
    depths[depth] = std::ranges::none_of(fennel::Depths()[depth].stages, [&](const Stage& stage) {
      return std::ranges::count(disabled, fennel::kScorerNames[stage.scorer]) > 0;
    });
  }
  return depths;
}

Fleet::Fleet(const Scenario& scenario) : scenario_(scenario), first_host_{0} {
  for (const Region& region : scenario.regions) {
    for (const int hosts : region.hosts) first_host_.push_back(first_host_.back() + hosts);
  }
  for (const HardwareClass& hardware : scenario.classes) {
    auto& lines = costs_.emplace_back();
    for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
      for (const Stage& stage : fennel::Depths()[depth].stages) {
        const double cost = stage.items * fennel::kItemCostUs[stage.scorer] / hardware.speed[stage.scorer];
        (stage.scorer == fennel::kLight ? lines[depth].fixed : lines[depth].per_history) += cost;
        const double calls = hardware.batch_items > 0 ? 1.0 * stage.items / hardware.batch_items : 1;
        lines[depth].calls += calls * hardware.call_us;
      }
    }
  }
}

std::string Fleet::PoolName(int pool) const {
  return absl::StrCat(scenario_.regions[RegionOf(pool)].name, "/", scenario_.classes[ClassOf(pool)].name);
}

bool Fleet::Has(const HostId& host) const {
  return host.region >= 0 && host.region < regions() && host.hardware >= 0 &&
         host.hardware < scenario_.class_count() && host.number >= 0 &&
         host.number < scenario_.regions[host.region].hosts[host.hardware];
}

int Fleet::PoolOfHost(int index) const {
  return static_cast<int>(std::ranges::upper_bound(first_host_, index) - first_host_.begin()) - 1;
}

std::string Fleet::HostName(int index) const {
  const int pool = PoolOfHost(index);
  return absl::StrCat(PoolName(pool), "/", index - first_host_[pool]);
}

double Fleet::Elapsed(int hardware, int depth, double history) const {
  const HardwareClass& it = scenario_.classes[hardware];
  return (Cost(hardware, depth, history) - CallCost(hardware, depth)) / it.lanes +
         it.call_us * static_cast<double>(fennel::Depths()[depth].stages.size());
}

double Fleet::TrueCost(int hardware, int depth, const Request& request) const {
  double cost = 0;
  for (const Stage& stage : fennel::Depths()[depth].stages) {
    const auto scorer = static_cast<fennel::ScorerId>(stage.scorer);
    cost += stage.items * fennel::TrueItemUs(request.id, request.history, scorer, scenario_.cost_jitter) /
            scenario_.classes[hardware].speed[scorer];
  }
  return cost;
}

double Fleet::Expected(int origin, Duration from, Duration to) const {
  to = std::min(to, scenario_.duration);
  return scenario_.regions[origin].RateAt(Seconds(from + to) / 2) * Seconds(to - from);
}

double Fleet::ExpectedRequests() const {
  double requests = 0;
  for (int origin = 0; origin < regions(); ++origin) {
    for (Duration at{}; at < scenario_.duration; at += kTenth) requests += Expected(origin, at, at + kTenth);
  }
  return requests;
}

}  // namespace tariff::lab::check
