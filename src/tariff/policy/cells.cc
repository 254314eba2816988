#include "tariff/policy/cells.h"

#include "tariff/policy/named.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

void ExpectListedHosts(const wire::Policy& policy, wire::Policy& part) {
  for (const wire::Policy::Cell& cell : policy.cells()) {
    auto& hosts = *Named(*part.mutable_regions(), cell.region())->mutable_hosts();
    for (const wire::Policy::Pool& pool : cell.pools()) hosts[pool.hardware()] += pool.count();
  }
}

std::vector<std::string> HostsOf(const wire::Policy::Cell& cell) {
  std::vector<std::string> hosts;
  for (const wire::Policy::Pool& pool : cell.pools()) {
    for (uint32_t place = 0; place < pool.count(); ++place)
      hosts.push_back(HostName(cell.region(), pool.hardware(), pool.first() + place));
  }
  return hosts;
}

absl::flat_hash_set<std::string> DrainedNames(const wire::Policy& policy) {
  absl::flat_hash_set<std::string> names(policy.drained().begin(), policy.drained().end());
  names.insert(policy.unlisted_drains().begin(), policy.unlisted_drains().end());
  for (const wire::Policy::Cell& cell : policy.cells()) {
    if (!names.contains(cell.name())) continue;
    for (std::string& host : HostsOf(cell)) names.insert(std::move(host));
  }
  return names;
}

}  // namespace tariff
