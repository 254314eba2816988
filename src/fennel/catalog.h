#pragma once

#include <optional>

#include "fennel/products.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/policy.pb.h"

namespace fennel {

// Sets the policy's scorers and depths to the product's, in the order of world.h, with their mean qualities.
void FillCatalog(tariff::wire::Policy& policy, const Product& product = {});

// The place in Depths() of the depth with the same stages, whatever its name and the catalog's numbering.
std::optional<int> MatchDepth(const tariff::Catalog& catalog, const tariff::Depth& depth);

}  // namespace fennel
