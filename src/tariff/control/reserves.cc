#include "tariff/control/reserves.h"

#include <algorithm>
#include <numeric>

#include "tariff/policy/callers_deadline.h"
#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// Anything from the least headroom to this stands, so that noise in demand moves no allowance.
constexpr double kMostHeadroom = 1.55;
constexpr int kNoRegion = -1;

double Sum(std::span<const double> numbers) { return std::accumulate(numbers.begin(), numbers.end(), 0.0); }

using Reach = Duration (*)(Duration deadline, Duration time_left);

// By region: its part of the origin's requests, if those within reach but the `lost` one share them evenly.
std::vector<double> Parts(const Snapshot& snapshot, std::span<const double> even, const Origin& origin,
                          Reach reach, int lost) {
  const Duration longest =
      reach(CallersDeadline(snapshot.policy(), origin.region, origin.time_left), origin.time_left);
  std::vector<double> parts(even.size());
  for (int region = 0; region < std::ssize(even); ++region) {
    if (region != lost && (region == origin.region || snapshot.RoundTrip(origin.region, region) <= longest))
      parts[region] = even[region];
  }
  const double all = Sum(parts);
  for (double& part : parts) part = all > 0 ? part / all : 0;
  const double abroad = 1 - parts[origin.region];
  if (const double most = snapshot.policy().max_abroad_share();
      snapshot.policy().has_max_abroad_share() && abroad > most && abroad < 1) {
    for (double& part : parts) part *= most / abroad;
    parts[origin.region] = 1 - most;
  }
  return parts;
}

// By region: the lanes that baselines take there.
std::vector<double> Taken(const Snapshot& snapshot, std::span<const Origin> origins,
                          std::span<const double> even, Reach reach, int lost) {
  std::vector<double> taken(even.size());
  for (const Origin& origin : origins) {
    const std::vector<double> parts = Parts(snapshot, even, origin, reach, lost);
    for (size_t region = 0; region < even.size(); ++region)
      taken[region] += parts[region] * origin.needs[region];
  }
  return taken;
}

// The same, whichever other region is lost, and at least for its own.
std::vector<double> WorstNeeds(const Snapshot& snapshot, std::span<const Origin> origins,
                               std::span<const double> even) {
  std::vector<double> worst(even.size());
  for (const Origin& origin : origins) worst[origin.region] += origin.needs[origin.region];
  for (int lost = 0; lost < std::ssize(even); ++lost)
    std::ranges::transform(worst, Taken(snapshot, origins, even, StrainedReach, lost), worst.begin(),
                           std::ranges::max);
  return worst;
}

// By region: its share of the work that can be served at all.
std::vector<double> FairShares(const Snapshot& snapshot, std::vector<Origin> origins,
                               std::span<const double> even) {
  // The same work weighs alike on any hardware.
  for (Origin& origin : origins) origin.needs.assign(even.size(), Sum(origin.needs));
  std::vector<double> shares = Taken(snapshot, origins, even, PlannedReach, kNoRegion);
  const double all = Sum(shares);
  for (double& share : shares) share = all > 0 ? share / all : 0;
  return shares;
}

}  // namespace

std::vector<double> UsualReserves(const Snapshot& snapshot, const std::vector<Origin>& origins,
                                  std::span<const double> even, std::span<const double> granted) {
  const double total = Sum(even);
  const std::vector<double> fair = FairShares(snapshot, origins, even);
  const std::vector<double> usual = Taken(snapshot, origins, even, PlannedReach, kNoRegion);
  const std::vector<double> worst = WorstNeeds(snapshot, origins, even);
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
