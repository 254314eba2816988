#pragma once

#include <algorithm>
#include <cmath>
#include <string>
#include <string_view>
#include <utility>

#include "absl/container/node_hash_map.h"
#include "tariff/mesh/value_ranks.h"
#include "tariff/wire/policy.pb.h"

namespace tariff {

// The order in which a gateway sheds requests: by value. A tenant's values are compared only with its own,
// and what it sends beyond its share of the requests goes first.
class Standings {
 public:
  explicit Standings(uint64_t seed) : rest_{ValueRanks(seed)}, all_(seed + 1) {}

  void Adopt(const wire::Policy& policy) {
    const auto& shares = policy.shares();
    absl::erase_if(tenants_, [&](const auto& entry) { return !shares.contains(entry.first); });
    for (const auto& [name, share] : shares) tenants_[name].share = static_cast<float>(share);
  }

  // The name of the share that such a request counts against, or nothing. It holds until the next Adopt.
  std::string_view TenantOf(std::string_view caller, std::string_view product, std::string_view surface) {
    if (tenants_.empty()) return {};
    for (const auto& [kind, name] :
         {std::pair("caller/", caller), {"product/", product}, {"surface/", surface}}) {
      if (const auto found = tenants_.find(name_.assign(kind).append(name)); found != tenants_.end())
        return found->first;
    }
    return {};
  }

  // Notes a request. Returns its rank from 0 to 1, if that is `wanted`, and else 1.
  float Add(std::string_view tenant, float value, bool wanted) {
    Tenant& own = tenant.empty() ? rest_ : tenants_.at(name_.assign(tenant));
    own.ranks.Add(value);
    const auto passed = static_cast<float>(++requests_ - own.sent_at);
    own.sent_at = requests_;
    if (!tenant.empty()) own.sent = own.sent * std::pow(1 - kMemory, passed) + kMemory;
    if (!wanted) return 1;
    if (tenants_.empty()) return own.ranks.Of(value);
    // A share sets only the order. Ranks stay even, so that as many are shed as without it.
    const float standing = 1 - (1 - own.ranks.Of(value)) * std::max(own.sent / own.share, 1.F);
    all_.Add(standing);
    return all_.Of(standing);
  }

 private:
  struct Tenant {
    ValueRanks ranks{1};
    // Of the requests: what it may send, and what it had lately sent as of its last one.
    float share = 1;
    float sent = 0;
    uint64_t sent_at = 0;
  };
  static constexpr float kMemory = 0.002F;

  absl::node_hash_map<std::string, Tenant> tenants_;
  Tenant rest_;
  ValueRanks all_;
  uint64_t requests_ = 0;
  // For lookups, so that they allocate nothing.
  std::string name_;
};

}  // namespace tariff
