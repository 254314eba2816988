#pragma once

#include "tariff/wire/link.pb.h"

// Matchers that feed the same hosts have no link to each other, but share each tenant's share of those hosts.
// So each tells a host that host's part of its load, and the host passes it on to the others.
namespace tariff {

inline void AddTenantLoad(const wire::TenantLoad& load, float part, wire::TenantLoad& sum) {
  const auto of = [part](float figure) { return figure > 0 && figure < 1e12F ? part * figure : 0; };
  sum.set_all(sum.all() + of(load.all()));
  for (const auto& [tenant, rate] : load.tenants()) (*sum.mutable_tenants())[tenant] += of(rate);
  for (const auto& [tenant, lanes] : load.others_lanes()) (*sum.mutable_others_lanes())[tenant] += of(lanes);
}

}  // namespace tariff
