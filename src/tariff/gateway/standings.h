#pragma once

#include <string>
#include <string_view>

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
    return tenants_.empty() ? std::string_view() : FindTenant(caller, product, surface);
  }

  // Notes a request. Returns its rank from 0 to 1, if that is `wanted`, and else 1.
  float Add(std::string_view tenant, float value, bool wanted) {
    if (wanted || !tenants_.empty()) return AddAndRank(tenant, value, wanted);
    rest_.ranks.Add(value);
    return 1;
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

  std::string_view FindTenant(std::string_view caller, std::string_view product, std::string_view surface);
  float AddAndRank(std::string_view tenant, float value, bool wanted);

  absl::node_hash_map<std::string, Tenant> tenants_;
  Tenant rest_;
  ValueRanks all_;
  uint64_t requests_ = 0;
  // For lookups, so that they allocate nothing.
  std::string name_;
};

}  // namespace tariff
