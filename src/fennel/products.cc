#include "fennel/products.h"

#include <algorithm>

namespace fennel {

bool Product::Has(const Depth& depth) const {
  return std::ranges::all_of(depth.stages,
                             [&](const tariff::Stage& stage) { return cost[stage.scorer] > 0; });
}

absl::StatusOr<Product> ProductOf(const Products& held, const tariff::v1::RankRequest& request) {
  if (held.empty()) return Product{};
  const std::string name(request.product().empty() ? tariff::kDefaultProduct : request.product());
  const auto found = held.find(name);
  if (found != held.end()) return found->second;
  return absl::UnimplementedError("this host does not hold the product " + name);
}

}  // namespace fennel
