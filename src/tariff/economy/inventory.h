#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/catalog.h"

namespace tariff {

inline constexpr size_t kMaxInventory = 4096;

// Names the hosts of one class that have the same inventory. No edit of the policy changes it.
enum class PoolKey : uint64_t {};

// The scorers that a host's ranker has. Each is PRODUCT/SCORER, where either part may be `*`. A ranker that
// serves only depths of one stage and of certain sizes also lists PRODUCT/*=ITEMS for each size.
class Inventory {
 public:
  // All the scorers of `default`.
  Inventory() = default;
  // Bare names, and an empty list, are of `own_product`.
  static absl::StatusOr<Inventory> Parse(std::span<const std::string> scorers,
                                         std::string_view own_product = kDefaultProduct);

  // The SCORER part for such a size.
  static std::string Size(int items);

  ScorerSet Of(const Catalog& catalog) const;
  bool HasSizeOf(const Catalog& catalog, int depth) const;
  // The enabled depths that it serves whole.
  DepthSet Depths(const Catalog& catalog) const;
  // Sorted, and as Parse reads them: those of `default` are bare, and all of `default` alone is an empty
  // list.
  const std::vector<std::string>& names() const { return names_; }
  PoolKey KeyOn(std::string_view hardware) const;

  bool operator==(const Inventory&) const = default;

 private:
  std::vector<std::string> names_;
};

}  // namespace tariff
