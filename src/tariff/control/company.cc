#include "tariff/control/company.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "tariff/membership/groups.h"

namespace tariff {
namespace {

// The most hosts that a company may put in its first shard, which is about what one matcher feeds.
constexpr double kMostInAShard = 128;

}  // namespace

void SetCompany(const Snapshot& snapshot, const Supply& supply, int region, wire::Plan::Region& plan) {
  const uint32_t shards = membership::ShardCount(membership::WholeRegion(snapshot, region));
  const auto hosts = [&](int pool) { return plan.pools(pool).hosts(); };
  const auto in_a_shard = [&](int pool) {
    return 1.0 * hosts(pool) / membership::ShardsOfPool(hosts(pool), shards);
  };
  // The largest pool that can hand off.
  std::optional<int> feeder;
  std::vector<int> finishers;
  for (int place = 0; const Seller& seller : supply.sellers) {
    if (seller.region != region) continue;
    for (const Seller::Pool& pool : seller.pools) {
      if (pool.resumes && pool.products[0] && (!feeder || hosts(place) > hosts(*feeder))) feeder = place;
      if (pool.finishes[0]) finishers.push_back(place);
      ++place;
    }
  }
  // A pool that has no company spreads over all shards, and its count may be half the truth.
  if (!feeder || membership::ShardsOfPool(2 * hosts(*feeder), shards) == shards) return;
  std::vector<int> members{*feeder};
  double together = in_a_shard(*feeder);
  for (const int finisher : finishers) {
    if (together + in_a_shard(finisher) > kMostInAShard) continue;
    together += in_a_shard(finisher);
    members.push_back(finisher);
  }
  if (members.size() == 1) return;
  // The largest stays where it is.
  const uint64_t company = plan.pools(std::ranges::max(members, {}, hosts)).pool();
  for (const int member : members) {
    plan.mutable_pools(member)->set_company(company);
    // A host without the baseline would idle where no feeder is.
    plan.mutable_pools(member)->set_company_hosts(std::min(hosts(member), hosts(*feeder)));
  }
}

}  // namespace tariff
