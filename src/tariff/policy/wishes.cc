#include "tariff/policy/wishes.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "tariff/policy/crew_size.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/overload.h"

namespace tariff {
namespace {

using Region = wire::Plan::Region;

// Baselines a second for each lane, or 0 if that is not known.
double YieldOf(const Region& region, int hardware) {
  const double yield = hardware < region.baseline_yields_size() ? region.baseline_yields(hardware) : 0;
  return yield > 0 && std::isfinite(yield) ? yield : 0;
}

// The baselines a second that so many lanes answer with ease, if the classes keep their proportions.
double Fitting(const Region& region, double lanes) {
  double answers = 0;
  for (int hardware = 0; hardware < region.class_wishes_size(); ++hardware)
    answers += region.class_wishes(hardware) * YieldOf(region, hardware);
  return region.wish() > 0 ? kBusyLoad * answers * lanes / region.wish() : 0;
}

// By region. They shrink alike, so that the routes still suit them, unless the baselines would then not fit.
std::vector<double> KeptLanes(const wire::State& state) {
  const std::vector<std::optional<double>> caps = CapLanes(state.policy());
  LaneTotals budgets;
  double all = 0;
  for (const Region& region : state.plan().regions())
    all += budgets.regions.emplace_back(
        std::min(region.wish(), caps[budgets.regions.size()].value_or(region.wish())));
  budgets.fleet = caps.back().value_or(all);
  if (all <= budgets.fleet) return budgets.regions;

  std::vector<double> kept;
  std::vector<double> demand;
  std::vector<Duration> times_left;
  std::vector<BaselineSource> sources;
  double fitting = 0;
  for (int index = 0; index < state.plan().regions_size(); ++index) {
    const Region& region = state.plan().regions(index);
    fitting += Fitting(region, kept.emplace_back(budgets.regions[index] * budgets.fleet / all));
    demand.push_back(region.demand());
    times_left.push_back(FromMillis(region.time_left_ms()));
    for (int hardware = 0; hardware < region.class_wishes_size(); ++hardware)
      sources.push_back({index, region.class_wishes(hardware), YieldOf(region, hardware),
                         LaneWeight(state.policy(), hardware)});
  }
  if (fitting == 0 || fitting >= std::accumulate(demand.begin(), demand.end(), 0.0)) return kept;
  return DivideForBaselines(state.policy(), sources, demand, budgets, {}, times_left);
}

// Takes first from the classes that answer the fewest baselines, if those are short of room, and otherwise
// from those whose lane time is worth least. Both are for their weight.
void Shrink(const wire::Policy& policy, double lanes, Region& region) {
  const double fitting = Fitting(region, lanes);
  const bool is_short = fitting > 0 && fitting < region.demand();
  const auto merit = [&](int hardware) {
    return (is_short ? YieldOf(region, hardware) : region.class_prices(hardware)) /
           LaneWeight(policy, hardware);
  };
  std::vector<int> order(region.class_wishes_size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, merit);
  double excess = region.wish() - lanes;
  for (const int hardware : order) {
    if (merit(hardware) == merit(order.back())) break;
    const double weight = LaneWeight(policy, hardware);
    const double wish = region.class_wishes(hardware) * weight;
    const double taken = std::min(excess, is_short ? wish : (1 - kLeastAllowance) * wish);
    region.set_class_wishes(hardware, static_cast<float>((wish - taken) / weight));
    excess -= taken;
  }
  for (float& wish : *region.mutable_class_wishes())
    wish *= lanes > 0 ? static_cast<float>(lanes / (lanes + excess)) : 0;
  region.set_wish(lanes);
}

}  // namespace

void FitWishes(wire::State& state) {
  // Wishes that just fill a cap may pass it by this much.
  constexpr double kRounding = 1 + 1e-6;
  const std::vector<std::optional<double>> caps = CapLanes(state.policy());
  const auto passes = [](double lanes, std::optional<double> cap) { return cap && lanes > *cap * kRounding; };
  double all = 0;
  bool cut = false;
  for (int index = 0; const Region& region : state.plan().regions()) {
    all += region.wish();
    cut = passes(region.wish(), caps[index++]) || cut;
  }
  if (!cut && !passes(all, caps.back())) return;
  for (int index = 0; const double lanes : KeptLanes(state)) {
    Region& region = *state.mutable_plan()->mutable_regions(index++);
    if (lanes < region.wish()) Shrink(state.policy(), lanes, region);
  }
}

}  // namespace tariff
