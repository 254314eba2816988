#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tariff/wire/policy.pb.h"

// Reads and edits a policy's products without regard to where `default` is kept. It stays in the top-level
// fields while they can hold it, so a policy with one product has the same bytes in every release. An empty
// name is `default`.
namespace tariff {

std::string ProductName(std::string_view name);
bool HasTopLevelProduct(const wire::Policy& policy);

// In the order of their names.
std::vector<wire::Policy::Product> Tables(const wire::Policy& policy);
std::optional<wire::Policy::Product> TableOf(const wire::Policy& policy, std::string_view name);
// Of its settings, and any rollout that is under way. Empty if there is no such product.
std::string TableDigest(const wire::Policy& policy, std::string_view name);
// Those that were added, edited or removed.
std::vector<std::string> ChangedProducts(const wire::Policy& before, const wire::Policy& after);

// Adds the product, or replaces the one of its name.
void SetTable(wire::Policy::Product table, wire::Policy& policy);
// With its weight and its share.
void RemoveTable(std::string_view name, wire::Policy& policy);

}  // namespace tariff
