#include "tariff/gateway/standings.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {

std::string_view Standings::FindTenant(std::string_view caller, std::string_view product,
                                       std::string_view surface) {
  for (const auto& [kind, name] :
       {std::pair("caller/", caller), {"product/", product}, {"surface/", surface}}) {
    if (const auto found = tenants_.find(name_.assign(kind).append(name)); found != tenants_.end())
      return found->first;
  }
  return {};
}

float Standings::AddAndRank(std::string_view tenant, float value, bool wanted) {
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

}  // namespace tariff
