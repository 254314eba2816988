#include "tariff/control/reserves.h"

#include <algorithm>
#include <numeric>

#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// Anything from the least headroom to this stands, so that noise in demand moves no allowance.
constexpr double kMostHeadroom = 1.55;
constexpr int kNoRegion = -1;

double Sum(std::span<const double> numbers) { return std::accumulate(numbers.begin(), numbers.end(), 0.0); }

// By region: its part of the origin's requests, if those within reach but the `lost` one share them evenly.
std::vector<double> Parts(const Snapshot& snapshot, std::span<const double> even, int origin, Duration reach,
                          int lost) {
  std::vector<double> parts(even.size());
  for (int region = 0; region < std::ssize(even); ++region) {
    if (region != lost && (region == origin || snapshot.RoundTrip(origin, region) <= reach))
      parts[region] = even[region];
  }
  const double all = Sum(parts);
  for (double& part : parts) part = all > 0 ? part / all : 0;
  return parts;
}

// By region: the lanes that baselines take there.
std::vector<double> Taken(const Snapshot& snapshot, std::span<const std::vector<double>> needs,
                          std::span<const double> even, Duration reach, int lost) {
  std::vector<double> taken(even.size());
  for (int origin = 0; origin < std::ssize(even); ++origin) {
    const std::vector<double> parts = Parts(snapshot, even, origin, reach, lost);
    for (size_t region = 0; region < even.size(); ++region)
      taken[region] += parts[region] * needs[region][origin];
  }
  return taken;
}

// The same, whichever other region is lost.
std::vector<double> WorstNeeds(const Snapshot& snapshot, std::span<const std::vector<double>> needs,
                               std::span<const double> even) {
  const Duration reach = StrainedReach(snapshot.deadline(), snapshot.deadline());
  std::vector<double> worst(even.size());
  for (int lost = 0; lost < std::ssize(even); ++lost) {
    const std::vector<double> taken = Taken(snapshot, needs, even, reach, lost);
    for (size_t region = 0; region < even.size(); ++region)
      worst[region] = std::max({worst[region], taken[region], needs[region][region]});
  }
  return worst;
}

// By region: its share of the work that can be served at all.
std::vector<double> FairShares(const Snapshot& snapshot, std::span<const std::vector<double>> needs,
                               std::span<const double> even, Duration reach) {
  // The same work weighs alike on any hardware.
  std::vector<double> work(even.size());
  for (const std::vector<double>& there : needs)
    std::ranges::transform(work, there, work.begin(), std::plus());
  std::vector<double> shares = Taken(snapshot, std::vector(even.size(), work), even, reach, kNoRegion);
  const double all = Sum(shares);
  for (double& share : shares) share = all > 0 ? share / all : 0;
  return shares;
}

}  // namespace

std::vector<double> UsualReserves(const Snapshot& snapshot, std::span<const std::vector<double>> needs,
                                  std::span<const double> even, std::span<const double> granted) {
  const double total = Sum(even);
  const Duration reach = PlannedReach(snapshot.deadline(), snapshot.deadline());
  const std::vector<double> fair = FairShares(snapshot, needs, even, reach);
  const std::vector<double> usual = Taken(snapshot, needs, even, reach, kNoRegion);
  const std::vector<double> worst = WorstNeeds(snapshot, needs, even);
  std::vector<double> reserves(even.size());
  std::vector<double> more(even.size());
  for (size_t region = 0; region < even.size(); ++region) {
    const auto with_headroom = [&](double need) {
      return std::clamp(granted[region], kLeastHeadroom * need, kMostHeadroom * need);
    };
    reserves[region] = std::min(with_headroom(usual[region]), fair[region] * total);
    more[region] = std::max(0.0, std::min(with_headroom(worst[region]), even[region]) - reserves[region]);
  }
  const double part = Sum(more) > 0 ? std::clamp((total - Sum(reserves)) / Sum(more), 0.0, 1.0) : 0;
  for (size_t region = 0; region < even.size(); ++region) reserves[region] += part * more[region];
  return reserves;
}

}  // namespace tariff
