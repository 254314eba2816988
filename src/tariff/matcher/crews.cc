#include "tariff/matcher/crews.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <tuple>

#include "tariff/budget/divide.h"
#include "tariff/budget/terms.h"
#include "tariff/policy/crew_size.h"

namespace tariff {
namespace {

using budget::kRounding;

// In lanes. A few requests come more unevenly than many, so baselines get this much beyond their headroom.
constexpr double kRoomForBursts = 0.5;
// A pool that the plan would rest takes the baselines for which the others have no room, but no crumb of
// them.
constexpr double kLeastWish = 1e-7;
constexpr double kLeastPart = 1e-3;

// The hosts of one pool that are equally fit.
struct Bench {
  std::vector<size_t> hosts;
  double room = 0;
  double lanes = 0;
};

bool Waits(const CrewHost& host) { return host.returned && !host.member; }

// What is left of each share when a cut leaves only `lanes`.
double Kept(double lanes, std::span<const CrewHost> hosts) {
  double sum = 0;
  for (const CrewHost& host : hosts) sum += host.share;
  return sum > lanes ? lanes / sum : 1;
}

// Spreads each product's baselines, `times` over, across its pools as their wishes would, and makes that the
// pools' least. Products with the least choice go first. Returns the lanes of each.
std::vector<double> Reserve(std::span<const CrewNeed> needs, std::span<const double> times,
                            std::span<budget::Claim> pools) {
  for (budget::Claim& pool : pools) pool.least = 0;
  std::vector<size_t> order(needs.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t product) { return needs[product].size(); });
  std::vector<double> taken(needs.size());
  for (const size_t product : order) {
    std::vector<budget::Claim> parts;
    for (const auto& [pool, lanes] : needs[product])
      parts.push_back({std::max(pools[pool].weight, kLeastWish) / lanes, 0,
                       std::max(0.0, pools[pool].most - pools[pool].least) / lanes});
    for (auto need = needs[product].begin(); const double part : budget::Divide(times[product], parts)) {
      const double lanes = part > kLeastPart ? part * need->lanes : 0;
      pools[need++->pool].least += lanes;
      taken[product] += lanes;
    }
  }
  return taken;
}

// Every product gets its mean need before any gets headroom, and its headroom before any gets room for
// bursts.
void PutBaselinesFirst(double lanes, std::span<const CrewNeed> needs, std::span<budget::Claim> pools) {
  const std::vector<double> means = Reserve(needs, std::vector(needs.size(), 1.0), pools);
  std::vector<budget::Claim> claims;
  claims.reserve(means.size());
  for (const double mean : means)
    claims.push_back({1, budget::kHeadroom * mean, mean > 0 ? budget::kHeadroom * mean + kRoomForBursts : 0});
  std::vector<double> times = budget::Divide(lanes, claims);
  for (size_t product = 0; product < means.size(); ++product)
    times[product] /= std::max(means[product], kRounding);
  Reserve(needs, times, pools);
}

// Returns what no pool can spend.
double DivideAmongPools(double lanes, std::span<const CrewPool> pools, std::span<const CrewNeed> needs,
                        std::span<Bench> benches) {
  std::vector<budget::Claim> claims;
  for (size_t pool = 0; pool < pools.size(); ++pool)
    claims.push_back({pools[pool].wish, 0, benches[pool].room});
  PutBaselinesFirst(lanes, needs, claims);
  for (size_t pool = 0; const double part : budget::Divide(lanes, claims))
    lanes -= benches[pool++].lanes = part;
  std::vector<size_t> order(pools.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t pool) { return pools[pool].price; });
  for (const size_t pool : order) {
    const double taken = std::min(lanes, benches[pool].room - benches[pool].lanes);
    if (taken < kRounding) continue;
    benches[pool].lanes += taken;
    lanes -= taken;
  }
  return lanes;
}

double CrewSize(const Bench& bench, double members, double best) {
  const double most = bench.room / static_cast<double>(bench.hosts.size());
  best = std::clamp(best, kRounding, most);
  const auto at_most = [&](double each) { return std::ceil(bench.lanes / each - kRounding); };
  if (members == 0 || bench.lanes < TooThin(best / most) * most * members) return at_most(best);
  return std::max(members, at_most(std::min(most, kCrewTolerance * best)));
}

// The present crew comes first. The others are spread evenly over the pool. One that has just returned waits,
// unless the rest cannot spend the lanes.
void Fill(Bench& bench, double best, std::span<const CrewHost> hosts, std::span<double> shares) {
  if (bench.lanes < kRounding) return;
  std::ranges::sort(bench.hosts, {}, [&](size_t index) {
    return std::tuple(Waits(hosts[index]), !hosts[index].member,
                      std::fmod(static_cast<double>(hosts[index].number) * std::numbers::phi, 1.0));
  });
  const auto members = std::ranges::count_if(bench.hosts, [&](size_t index) { return hosts[index].member; });
  const double size = CrewSize(bench, static_cast<double>(members), best);
  const bool all_wait = Waits(hosts[bench.hosts.front()]);
  std::vector<budget::Claim> crew;
  double room = 0;
  for (const size_t index : bench.hosts) {
    const bool spare = static_cast<double>(crew.size()) >= size || (Waits(hosts[index]) && !all_wait);
    if (spare && room >= bench.lanes - kRounding) break;
    crew.push_back({1, 0, hosts[index].most});
    room += hosts[index].most;
  }
  for (size_t place = 0; const double share : budget::Divide(bench.lanes, crew))
    shares[bench.hosts[place++]] = share;
}

}  // namespace

std::vector<double> FormCrews(double lanes, std::span<const CrewHost> hosts, std::span<const CrewPool> pools,
                              std::span<const CrewNeed> needs) {
  std::vector<double> shares(hosts.size());
  const double kept = Kept(lanes, hosts);
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (hosts[index].fitness == Fitness::kOut && hosts[index].leased)
      lanes -= shares[index] = hosts[index].share * kept;
  }
  for (const Fitness fitness : {Fitness::kFit, Fitness::kSlow}) {
    std::vector<Bench> benches(pools.size());
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (hosts[index].fitness != fitness || hosts[index].most <= 0) continue;
      benches[hosts[index].pool].hosts.push_back(index);
      benches[hosts[index].pool].room += hosts[index].most;
    }
    lanes = DivideAmongPools(lanes, pools, needs, benches);
    for (size_t pool = 0; pool < pools.size(); ++pool) Fill(benches[pool], pools[pool].best, hosts, shares);
  }
  return shares;
}

double LimitStep(double lanes, double most_idle, std::span<const CrewHost> hosts, std::span<double> wanted) {
  const double kept = Kept(lanes, hosts);
  const auto held = [&](size_t index) {
    const double share = hosts[index].share * kept;
    return hosts[index].leased ? share : std::min(share, wanted[index]);
  };
  double falls = 0;
  double rises = 0;
  for (size_t index = 0; index < hosts.size(); ++index)
    (held(index) > wanted[index] ? falls : rises) += std::abs(held(index) - wanted[index]);
  // A fall that nobody waits for idles nothing.
  const double stays = std::min(falls, rises) - most_idle;
  if (stays <= kRounding) return std::min(falls, rises);
  for (size_t index = 0; index < hosts.size(); ++index)
    wanted[index] =
        std::lerp(wanted[index], held(index), stays / (held(index) > wanted[index] ? falls : rises));
  return most_idle;
}

}  // namespace tariff
