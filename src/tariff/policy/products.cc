#include "tariff/policy/products.h"

#include <algorithm>
#include <map>

#include "tariff/economy/arms.h"
#include "tariff/economy/catalog.h"
#include "tariff/policy/digest.h"
#include "tariff/policy/named.h"
#include "tariff/policy/packing.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

void SetTopLevel(Policy::Product table, Policy& policy) {
  policy.mutable_scorers()->Swap(table.mutable_scorers());
  policy.mutable_depths()->Swap(table.mutable_depths());
  policy.set_pinned_depth(table.pinned_depth());
  policy.set_shadow(table.shadow());
  policy.clear_learning();
  if (table.has_learning()) *policy.mutable_learning() = table.learning();
  policy.clear_rollout();
  if (table.has_rollout()) policy.mutable_rollout()->Swap(table.mutable_rollout());
}

void Unlist(const std::string& name, Policy& policy) {
  if (name == kDefaultProduct) SetTopLevel({}, policy);
  const auto listed = std::ranges::find(policy.products(), name, &Policy::Product::name);
  if (listed != policy.products().end()) policy.mutable_products()->erase(listed);
}

// An empty `learning` means what an absent one does.
std::string Bytes(Policy::Product table) {
  if (table.learning().ByteSizeLong() == 0) table.clear_learning();
  if (table.rollout().has_candidate()) table.mutable_rollout()->mutable_candidate()->clear_learning();
  return SerializeInOrder(table);
}

}  // namespace

std::string ProductName(std::string_view name) { return std::string(name.empty() ? kDefaultProduct : name); }

bool HasTopLevelProduct(const Policy& policy) {
  return !policy.scorers().empty() || !policy.depths().empty() || !policy.pinned_depth().empty() ||
         policy.shadow() || policy.has_learning();
}

std::vector<Policy::Product> Tables(const Policy& policy) {
  std::vector<Policy::Product> tables(policy.products().begin(), policy.products().end());
  if (HasTopLevelProduct(policy)) tables.push_back(TopLevelProduct(policy));
  std::ranges::sort(tables, {}, &Policy::Product::name);
  return tables;
}

std::optional<Policy::Product> TableOf(const Policy& policy, std::string_view name) {
  if (name.empty()) name = kDefaultProduct;
  if (const Policy::Product* listed = Named(policy.products(), name)) return *listed;
  if (name == kDefaultProduct && HasTopLevelProduct(policy)) return TopLevelProduct(policy);
  return std::nullopt;
}

std::string TableDigest(const Policy& policy, std::string_view name) {
  std::optional<Policy::Product> table = TableOf(policy, name);
  if (table && !IsUnderWay(table->rollout())) table->clear_rollout();
  return table ? Digest({Bytes(*table)}) : "";
}

std::vector<std::string> ChangedProducts(const Policy& before, const Policy& after) {
  std::map<std::string, std::pair<std::string, std::string>> sides;
  for (const Policy::Product& table : Tables(before)) sides[table.name()].first = Bytes(table);
  for (const Policy::Product& table : Tables(after)) sides[table.name()].second = Bytes(table);
  std::vector<std::string> changed;
  for (const auto& [name, bytes] : sides) {
    if (bytes.first != bytes.second) changed.push_back(name);
  }
  return changed;
}

void SetTable(Policy::Product table, Policy& policy) {
  Unlist(table.name(), policy);
  if (table.name() == kDefaultProduct && !table.has_deadline_ms())
    return SetTopLevel(std::move(table), policy);
  auto& products = *policy.mutable_products();
  products.Add(std::move(table));
  for (int at = products.size() - 1; at > 0 && products[at].name() < products[at - 1].name(); --at)
    products.SwapElements(at, at - 1);
}

void RemoveTable(std::string_view name, Policy& policy) {
  const std::string product = ProductName(name);
  Unlist(product, policy);
  policy.mutable_product_weights()->erase(product);
  policy.mutable_shares()->erase("product/" + product);
}

}  // namespace tariff
