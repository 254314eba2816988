#include "tariff/matcher/crews.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <tuple>
#include <utility>

#include "tariff/budget/divide.h"
#include "tariff/budget/terms.h"
#include "tariff/policy/crew_size.h"

namespace tariff {
namespace {

using budget::kRounding;

// In lanes. A few requests come more unevenly than many, so baselines get up to this much beyond their
// headroom.
constexpr double kRoomForBursts = 0.5;
// Of a budget that baselines fill, and of any.
constexpr double kLeastForFootholds = 0.03;
constexpr double kMostForFootholds = 0.15;
// A pool that the plan would rest takes the baselines for which the others have no room, but no crumb of
// them.
constexpr double kLeastWish = 1e-7;
constexpr double kLeastPart = 1e-3;

// The hosts of one pool that are equally fit.
struct Bench {
  std::vector<size_t> hosts;
  double room = 0;
  // What that is worth on a host of speed 1.
  double work = 0;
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
  std::ranges::stable_sort(order, {}, [&](size_t product) { return needs[product].pools.size(); });
  std::vector<double> taken(needs.size());
  for (const size_t product : order) {
    std::vector<budget::Claim> parts;
    for (const auto& [pool, lanes] : needs[product].pools)
      parts.push_back({std::max(pools[pool].weight, kLeastWish) / lanes, 0,
                       std::max(0.0, pools[pool].most - pools[pool].least) / lanes});
    for (auto need = needs[product].pools.begin();
         const double part : budget::Divide(times[product], parts)) {
      const double lanes = part > kLeastPart ? part * need->lanes : 0;
      pools[need++->pool].least += lanes;
      taken[product] += lanes;
    }
  }
  return taken;
}

double Sum(std::span<const double> lanes) { return std::reduce(lanes.begin(), lanes.end()); }

// Gives each product the bands of value above one level, with headroom, and at least `least` times its need.
// The level is as low as the lanes allow. Each pool's own queue then refuses its least valuable.
void PutValueFirst(double lanes, std::span<const CrewNeed> needs, std::span<const double> least,
                   std::span<budget::Claim> pools) {
  const auto reserve = [&](double bands) {
    std::vector<double> times(needs.size());
    for (size_t product = 0; product < needs.size(); ++product) {
      for (double left = bands; const double share : needs[product].by_value)
        times[product] += budget::kHeadroom * needs[product].lasting * share * budget::Within(left--, 1);
      times[product] = std::max(times[product], least[product]);
    }
    return Sum(Reserve(needs, times, pools));
  };
  double bands = 0;
  for (int halving = 1; halving <= 16; ++halving) {
    const double more = bands + std::ldexp(CrewNeed::kBands, -halving);
    if (reserve(more) <= lanes) bands = more;
  }
  reserve(bands);
}

// By product: the lanes for three standard deviations of its arrivals. Products that have the same pools use
// each other's room, so their deviations add as squares. Summed, those of hundreds would take a whole budget.
std::vector<double> Deviations(std::span<const CrewNeed> needs, std::span<const double> means) {
  std::map<std::vector<int>, std::vector<size_t>> by_pools;
  std::vector<double> lanes;
  for (const CrewNeed& need : needs) {
    std::vector<int> pools(need.pools.size());
    std::ranges::transform(need.pools, pools.begin(), &PoolNeed::pool);
    by_pools[std::move(pools)].push_back(lanes.size());
    lanes.push_back(3 * std::sqrt(need.per_baseline * means[lanes.size()]));
  }
  for (const auto& [pools, products] : by_pools) {
    double sum = 0;
    double squares = 0;
    for (const size_t product : products) {
      sum += lanes[product];
      squares += lanes[product] * lanes[product];
    }
    for (const size_t product : products) lanes[product] *= sum > 0 ? std::sqrt(squares) / sum : 0;
  }
  return lanes;
}

// Every product gets its mean need before any gets headroom, and its headroom before any gets room for
// bursts.
void PutBaselinesFirst(double lanes, std::span<const CrewNeed> needs, std::span<budget::Claim> pools) {
  const std::vector<double> means = Reserve(needs, std::vector(needs.size(), 1.0), pools);
  double footholds = kRounding;
  for (const CrewNeed& need : needs) footholds += need.foothold;
  const double spare = std::min(kMostForFootholds * lanes,
                                std::max(kLeastForFootholds * lanes, lanes - budget::kHeadroom * Sum(means)));
  const auto in_times = [&](std::vector<double> parts) {
    for (size_t product = 0; product < means.size(); ++product)
      parts[product] /= std::max(means[product], kRounding);
    return parts;
  };
  const std::vector<double> deviations = Deviations(needs, means);
  double lasting = 0;
  std::vector<double> kept;
  std::vector<budget::Claim> claims;
  for (size_t product = 0; product < needs.size(); ++product) {
    const double mean = means[product];
    lasting += mean * needs[product].lasting;
    kept.push_back(mean > 0 ? needs[product].foothold * std::min(1.0, spare / footholds) : 0);
    const double bursts = std::min(kept.back() + deviations[product], kRoomForBursts);
    claims.push_back({1, std::max(budget::kHeadroom * mean, kept.back()), budget::kHeadroom * mean + bursts});
  }
  if (needs.size() <= 1 || lasting <= lanes) {
    Reserve(needs, in_times(budget::Divide(lanes, claims)), pools);
    return;
  }
  // A product that an equal part would serve is not the cause of the overload, and no flood may shut it out.
  const double equal = lanes / static_cast<double>(needs.size());
  for (size_t product = 0; product < needs.size(); ++product) {
    if (means[product] * needs[product].lasting <= equal)
      kept[product] = std::min(claims[product].least, equal);
  }
  PutValueFirst(lanes, needs, in_times(kept), pools);
}

// `slow` is by pool. Each becomes a pool, after all the others.
std::vector<CrewNeed> WithSlowHosts(std::span<const CrewNeed> needs, std::span<const Bench> slow) {
  std::vector<CrewNeed> all(needs.begin(), needs.end());
  for (size_t product = 0; product < needs.size(); ++product) {
    for (const auto& [pool, lanes] : needs[product].pools) {
      if (slow[pool].work > 0)
        all[product].pools.push_back(
            {pool + static_cast<int>(slow.size()), lanes * slow[pool].room / slow[pool].work});
    }
  }
  return all;
}

void DivideAmongPools(double lanes, std::span<const CrewPool> pools, std::span<const CrewNeed> needs,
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
  // Each pool's slow hosts are a pool of their own, which the plan would rest and which comes last.
  std::vector<CrewPool> parts(pools.begin(), pools.end());
  for (const CrewPool& pool : pools) parts.push_back({.price = -1 / (1 + pool.price), .best = pool.best});
  std::vector<Bench> benches(parts.size());
  for (size_t index = 0; index < hosts.size(); ++index) {
    const CrewHost& host = hosts[index];
    if (host.fitness == Fitness::kOut || host.most <= 0) continue;
    Bench& bench = benches[host.pool + (host.fitness == Fitness::kSlow ? pools.size() : 0)];
    bench.hosts.push_back(index);
    bench.room += host.most;
    bench.work += host.most * host.speed;
  }
  DivideAmongPools(lanes, parts, WithSlowHosts(needs, std::span(benches).subspan(pools.size())), benches);
  for (size_t part = 0; part < parts.size(); ++part) Fill(benches[part], parts[part].best, hosts, shares);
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
