#include "tariff/matcher/crew.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <tuple>

namespace tariff {
namespace {

constexpr double kRounding = 1e-9;

struct Pool {
  // What is to be shared among `fit` and `slow`, and by how many hosts if they can take it.
  double lanes = 0;
  int size = 0;
  // Indices of hosts, the most wanted first. The first `steady` of the fit have not just returned.
  std::vector<size_t> fit;
  std::vector<size_t> slow;
  int steady = 0;
  // The most that each of the two kinds could spend.
  double fit_room = 0;
  double slow_room = 0;
};

bool Waits(const Candidate& host) { return host.returned && host.share == 0; }

// Those that the plan chose come first, then those at work. The others are spread evenly by number, since
// neighbours often fail together.
void Rank(std::span<const Candidate> hosts, std::vector<size_t>& indices) {
  std::ranges::sort(indices, {}, [&](size_t index) {
    const Candidate& host = hosts[index];
    return std::tuple(Waits(host), host.planned == 0, host.share == 0,
                      std::fmod(static_cast<double>(index) * std::numbers::phi, 1.0));
  });
}

// Shares the pool's lanes evenly among `least` of these hosts, or as many more as they need.
void Fill(std::span<const Candidate> hosts, Pool& pool, std::span<const size_t> indices, int least,
          std::vector<double>& shares) {
  std::vector<size_t> crew;
  double room = 0;
  for (const size_t index : indices) {
    if (pool.lanes < kRounding || (std::ssize(crew) >= least && room >= pool.lanes - kRounding)) break;
    crew.push_back(index);
    room += hosts[index].most;
  }
  std::ranges::stable_sort(crew, {}, [&](size_t index) { return hosts[index].most; });
  double each = 0;
  bool capped = true;
  for (size_t left = crew.size(); const size_t index : crew) {
    if (capped) each = pool.lanes / static_cast<double>(left);
    --left;
    capped = hosts[index].most < each;
    pool.lanes -= shares[index] = std::min(hosts[index].most, each);
  }
}

// Returns what no pool can spend.
double PassOnExcess(std::span<Pool> pools, std::span<const double> prices) {
  double excess = 0;
  for (Pool& pool : pools) {
    const double kept = std::clamp(pool.lanes, 0.0, pool.fit_room + pool.slow_room);
    excess += pool.lanes - kept;
    pool.lanes = kept;
  }
  std::vector<size_t> order(pools.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t pool) { return prices[pool]; });
  for (const bool slow_too : {false, true}) {
    for (const size_t index : order) {
      Pool& pool = pools[index];
      const double taken = std::min(excess, pool.fit_room + (slow_too ? pool.slow_room : 0) - pool.lanes);
      if (taken < kRounding) continue;
      pool.lanes += taken;
      excess -= taken;
    }
  }
  return excess;
}

}  // namespace

std::vector<double> FormCrew(std::span<const Candidate> hosts, std::span<const double> prices) {
  std::vector<double> shares(hosts.size());
  std::vector<Pool> pools(prices.size());
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Candidate& host = hosts[index];
    Pool& pool = pools[host.pool];
    if (host.fitness == Fitness::kOut && host.leased) shares[index] = host.share;
    pool.lanes += host.planned - shares[index];
    pool.size += (host.planned > 0 ? 1 : 0) - (shares[index] > 0 ? 1 : 0);
    if (host.fitness == Fitness::kSlow) pool.slow.push_back(index);
    if (host.fitness == Fitness::kFit) pool.fit.push_back(index);
    pool.fit_room += host.fitness == Fitness::kFit ? host.most : 0;
    pool.slow_room += host.fitness == Fitness::kSlow ? host.most : 0;
    pool.steady += host.fitness == Fitness::kFit && !Waits(host) ? 1 : 0;
  }
  double unspent = PassOnExcess(pools, prices);
  for (Pool& pool : pools) {
    Rank(hosts, pool.fit);
    Rank(hosts, pool.slow);
    Fill(hosts, pool, pool.fit, std::min(pool.size, pool.steady), shares);
    Fill(hosts, pool, pool.slow, pool.fit.empty() ? pool.size : 0, shares);
  }
  std::vector<double> planned;
  planned.reserve(hosts.size());
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Candidate& host = hosts[index];
    if ((host.fitness == Fitness::kOut || host.most < host.planned) && unspent > kRounding) {
      const double left = std::clamp(host.planned - shares[index], 0.0, unspent);
      shares[index] += left;
      unspent -= left;
    }
    if (std::abs(shares[index] - host.planned) < kRounding) shares[index] = host.planned;
    planned.push_back(host.planned);
  }
  FitToPlan(planned, shares);
  return shares;
}

void FitToPlan(std::span<const double> planned, std::span<double> shares) {
  double borrowed = 0;
  double lent = 0;
  for (size_t index = 0; index < shares.size(); ++index)
    (shares[index] > planned[index] ? borrowed : lent) += std::abs(shares[index] - planned[index]);
  if (borrowed <= lent + kRounding) return;
  for (size_t index = 0; index < shares.size(); ++index) {
    if (shares[index] > planned[index])
      shares[index] = std::lerp(planned[index], shares[index], lent / borrowed);
  }
}

}  // namespace tariff
