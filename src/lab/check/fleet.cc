#include "lab/check/fleet.h"

#include <algorithm>
#include <limits>

#include "absl/strings/str_cat.h"

namespace tariff::lab::check {
namespace {

void AddStage(const HardwareClass& hardware, const Stage& stage, Work& work) {
  const double speed = hardware.speed[stage.scorer];
  ++work.stages;
  work.possible &= speed > 0;
  if (speed > 0) work.items_us[stage.scorer] = stage.items * fennel::kItemCostUs[stage.scorer] / speed;
  work.calls_us +=
      hardware.call_us * (hardware.batch_items > 0 ? 1.0 * stage.items / hardware.batch_items : 1);
}

}  // namespace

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
    auto& by_depth = work_.emplace_back();
    for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
      for (int index = 0; const Stage& stage : fennel::Depths()[depth].stages) {
        AddStage(hardware, stage, by_depth[depth][kWhole]);
        for (int first = 1; first <= kMostFirstStages; ++first)
          AddStage(hardware, stage, by_depth[depth][index < first ? FirstOf(first) : LastOf(first)]);
        ++index;
      }
    }
  }
  for (const Product& product : scenario.products) {
    Depths& depths = depths_.emplace_back();
    for (int depth = 0; depth < fennel::kDepthCount; ++depth)
      depths[depth] = product.models.Has(fennel::Depths()[depth]);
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

fennel::ByScorer Fleet::Factors(int product, double history, double cached) const {
  fennel::ByScorer factors = scenario_.products[product].models.cost;
  for (int scorer = fennel::kMedium; scorer < fennel::kScorerCount; ++scorer)
    factors[scorer] *= history * cached;
  return factors;
}

fennel::ByScorer Fleet::TrueFactors(int product, uint64_t request_id, double history) const {
  fennel::ByScorer factors = scenario_.products[product].models.cost;
  for (int scorer = 0; scorer < fennel::kScorerCount; ++scorer) {
    factors[scorer] *= fennel::TrueItemUs(request_id, history, static_cast<fennel::ScorerId>(scorer),
                                          scenario_.cost_jitter) /
                       fennel::kItemCostUs[scorer];
  }
  return factors;
}

double Fleet::BaselineElapsed(int hardware, int product) const {
  if (!scenario_.classes[hardware].RunsBaselineOf(product)) return std::numeric_limits<double>::infinity();
  return Elapsed(hardware, WorkOf(hardware, 0), Factors(product, 1));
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
