#include "tariff/matcher/ceilings.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "tariff/budget/terms.h"

namespace tariff {
namespace {

// Each new ceiling goes to every host, so a need counts in steps of this.
constexpr double kStep = 0.02;

// By pool: the share of their lanes that its hosts need, if each product's hosts are equally busy with it.
std::map<int, double> NeededShares(std::span<const CeilingHost> hosts, std::span<const CrewNeed> needs) {
  std::map<int, double> lanes;
  for (const CeilingHost& host : hosts) lanes[host.pool] += host.lanes.amount;
  std::map<int, double> means;
  std::map<int, double> shares;
  for (const CrewNeed& need : needs) {
    double times_over = 0;
    for (const PoolNeed& pool : need.pools) times_over += lanes[pool.pool] / pool.lanes;
    if (!(times_over > 0)) continue;
    for (const PoolNeed& pool : need.pools) {
      means[pool.pool] += 1 / times_over;
      shares[pool.pool] =
          std::max({shares[pool.pool], need.per_baseline, budget::kHeadroom * means[pool.pool]});
    }
  }
  return shares;
}

}  // namespace

std::vector<float> SpreadCeiling(float ceiling, double most, std::span<const CeilingHost> hosts,
                                 std::span<const CrewNeed> needs) {
  std::map<int, double> shares = NeededShares(hosts, needs);
  std::vector<double> gaps;
  budget::WeightedLanes lacking;
  budget::WeightedLanes spare;
  for (const CeilingHost& host : hosts) {
    const double needed = std::min(kStep * std::max(std::ceil(shares[host.pool] / kStep), 1.0), most);
    const double gap = gaps.emplace_back(needed > ceiling || host.can_give ? needed - ceiling : 0);
    (gap > 0 ? lacking : spare) += host.lanes * host.weight * std::abs(gap);
  }
  const budget::WeightedLanes moved = std::min(lacking, spare);
  std::vector<float> ceilings(hosts.size(), ceiling);
  for (size_t host = 0; moved.amount > 0 && host < hosts.size(); ++host)
    ceilings[host] += static_cast<float>(moved * gaps[host] / (gaps[host] > 0 ? lacking : spare));
  return ceilings;
}

}  // namespace tariff
