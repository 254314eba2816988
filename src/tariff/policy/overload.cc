#include "tariff/policy/overload.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "tariff/policy/callers_deadline.h"
#include "tariff/policy/reach.h"
#include "tariff/policy/snapshot.h"

namespace tariff {
namespace {

// The weight of evenness, which is also the most of the answers that it can cost.
constexpr double kEvenness = 0.03;
// In shares of a yield: how much lanes count for more if they serve their own region, and if they need not
// move. The yields of a few hosts differ by a tenth by chance, and lane time is idle while it moves.
constexpr double kHomeBonus = 0.02;
constexpr double kStayBonus = 0.2;
constexpr int kSlices = 1000;

// A region, as the budget is handed out.
struct Taker {
  std::vector<BaselineSource> sources;  // the best last
  std::vector<size_t> origins;          // those in reach, itself first
  double most = 0;
  double even = 0;
  double staying = 0;
  double lanes = 0;
};

std::vector<Taker> Takers(const wire::Policy& policy, std::span<const BaselineSource> sources,
                          const LaneTotals& budgets, std::span<const double> granted,
                          std::span<const Duration> times_left) {
  std::vector<Taker> takers(policy.regions_size());
  for (const BaselineSource& source : sources) {
    if (source.lanes <= 0) continue;
    takers[source.region].sources.push_back(source.Weighted());
    takers[source.region].most += source.Weighted().lanes;
  }
  const Duration deadline = FromMillis(policy.deadline_ms());
  double all = 0;
  for (int region = 0; region < policy.regions_size(); ++region) {
    Taker& taker = takers[region];
    std::ranges::sort(taker.sources, {}, &BaselineSource::yield);
    all += taker.most = std::clamp(budgets.regions[region], 0.0, taker.most);
    taker.staying = granted.empty() ? 0 : granted[region];
    taker.origins.push_back(region);
    for (int other = 0; other < policy.regions_size(); ++other) {
      const Duration left =
          times_left.empty() || times_left[other] <= Duration::zero() ? deadline : times_left[other];
      if (other != region &&
          StatedRoundTrip(policy, region, other) <= PlannedReach(CallersDeadline(policy, other, left), left))
        taker.origins.push_back(other);
    }
  }
  for (Taker& taker : takers) taker.even = all > 0 ? taker.most / all * budgets.fleet : 0;
  return takers;
}

// Whose requests the region would serve next.
std::optional<size_t> NextOrigin(const Taker& taker, std::span<const double> unserved) {
  const auto origin = std::ranges::find_if(taker.origins, [&](size_t from) { return unserved[from] > 0; });
  return origin == taker.origins.end() ? std::nullopt : std::optional(*origin);
}

// The answers that one more lane would give there.
double Gain(const Taker& taker, std::span<const double> unserved) {
  const std::optional<size_t> origin = NextOrigin(taker, unserved);
  const double yield = taker.sources.back().yield;
  const double staying = taker.lanes < taker.staying ? kStayBonus : 0;
  return yield * (staying + (origin ? 1 : 0) + (origin == taker.origins.front() ? kHomeBonus : 0));
}

}  // namespace

// Hands the budget out in slices, so as to raise the answers plus each region's logarithm of its lanes.
std::vector<double> DivideForBaselines(const wire::Policy& policy, std::span<const BaselineSource> sources,
                                       std::vector<double> demand, const LaneTotals& budgets,
                                       std::span<const double> granted,
                                       std::span<const Duration> times_left) {
  std::vector<Taker> takers = Takers(policy, sources, budgets, granted, times_left);
  double best_yield = 0;
  for (const BaselineSource& source : sources) best_yield = std::max(best_yield, source.Weighted().yield);
  const double slice = budgets.fleet / kSlices;
  const auto merit = [&](const Taker& taker) {
    if (taker.sources.empty() || taker.lanes >= taker.most) return -1.0;
    return Gain(taker, demand) + kEvenness * best_yield * taker.even / (taker.lanes + slice / 2);
  };
  for (double left = budgets.fleet; left > 0 && slice > 0;) {
    Taker& taker = *std::ranges::max_element(takers, {}, merit);
    if (!(merit(taker) >= 0)) break;
    BaselineSource& source = taker.sources.back();
    const double bound = taker.lanes < taker.staying ? std::min(taker.staying, taker.most) : taker.most;
    const double lanes = std::min(bound, taker.lanes + std::min({slice, left, source.lanes}));
    const double taken = lanes < bound ? std::min({slice, left, source.lanes}) : bound - taker.lanes;
    if (const std::optional<size_t> origin = NextOrigin(taker, demand))
      demand[*origin] -= taken * source.yield;
    taker.lanes = lanes;
    left -= taken;
    source.lanes -= taken;
    if (source.lanes <= 0) taker.sources.pop_back();
  }
  std::vector<double> lanes(takers.size());
  std::ranges::transform(takers, lanes.begin(), &Taker::lanes);
  return lanes;
}

}  // namespace tariff
