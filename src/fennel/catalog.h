#pragma once

#include <optional>

#include "fennel/products.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/policy.pb.h"

namespace fennel {

// The product's scorers and depths, in the order of world.h, with their mean qualities.
tariff::wire::Policy::Product MakeTable(std::string_view name, const Product& product);
// Makes those the policy's top-level ones.
void FillCatalog(tariff::wire::Policy& policy, const Product& product = {});

// The place in Depths() of the depth with the same stages, whatever its name and the catalog's numbering.
std::optional<int> MatchDepth(const tariff::Catalog& catalog, const tariff::Depth& depth);

}  // namespace fennel
