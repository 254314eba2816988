#include "tariff/economy/inventory.h"

#include <algorithm>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "tariff/economy/stable_hash.h"

namespace tariff {
namespace {

constexpr std::string_view kAny = "*";

std::string Spelled(std::string_view product, std::string_view scorer) {
  if (product == kDefaultProduct && scorer != kAny) return std::string(scorer);
  return std::string(product).append("/").append(scorer);
}

}  // namespace

absl::StatusOr<Inventory> Inventory::Parse(std::span<const std::string> scorers,
                                           std::string_view own_product) {
  if (scorers.size() > kMaxInventory) {
    return absl::InvalidArgumentError(absl::StrCat("the ranker lists ", scorers.size(),
                                                   " scorers, and the most is ", kMaxInventory,
                                                   "; PRODUCT/* stands for all of a product's"));
  }
  Inventory inventory;
  std::vector<std::string>& names = inventory.names_;
  if (scorers.empty()) names.push_back(Spelled(own_product, kAny));
  for (const std::string& name : scorers) {
    const size_t slash = name.find('/');
    const std::string_view product =
        slash == std::string::npos ? own_product : std::string_view(name).substr(0, slash);
    const std::string_view scorer = std::string_view(name).substr(slash == std::string::npos ? 0 : slash + 1);
    if (product.empty() || scorer.empty() || scorer.find('/') != std::string_view::npos) {
      return absl::InvalidArgumentError(absl::StrCat("the ranker lists the scorer \"", absl::CHexEscape(name),
                                                     "\", which is neither SCORER nor PRODUCT/SCORER"));
    }
    names.push_back(Spelled(product, scorer));
  }
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  if (names.size() == 1 && names[0] == Spelled(kDefaultProduct, kAny)) names.clear();
  return inventory;
}

ScorerSet Inventory::Of(const Catalog& catalog) const {
  const auto has = [&](std::string_view scorer) {
    return std::ranges::binary_search(names_, Spelled(catalog.product(), scorer)) ||
           std::ranges::binary_search(names_, Spelled(kAny, scorer));
  };
  const bool all = names_.empty() ? catalog.product() == kDefaultProduct : has(kAny);
  ScorerSet held = 0;
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    if (all || has(catalog.scorers()[scorer].name)) held |= ScorerSet{1} << scorer;
  }
  return held;
}

std::string Inventory::Size(int items) { return absl::StrCat("*=", items); }

bool Inventory::HasSizeOf(const Catalog& catalog, int depth) const {
  const std::string sizes = Spelled(catalog.product(), "*=");
  const auto first = std::ranges::lower_bound(names_, sizes);
  if (first == names_.end() || !first->starts_with(sizes)) return true;
  const std::vector<Stage>& stages = catalog.depths()[depth].stages;
  return stages.size() == 1 &&
         std::ranges::binary_search(names_, Spelled(catalog.product(), Size(stages[0].items)));
}

DepthSet Inventory::Depths(const Catalog& catalog) const {
  DepthSet depths = catalog.DepthsWith(Of(catalog));
  if (names_.empty()) return depths;
  if (!HasSizeOf(catalog, kBaseline)) return 0;
  for (int depth = 1; depth < catalog.depth_count(); ++depth) {
    if (!HasSizeOf(catalog, depth)) depths &= ~(DepthSet{1} << depth);
  }
  return depths;
}

PoolKey Inventory::KeyOn(std::string_view hardware) const {
  uint64_t hash = 0;
  Absorb(hash, hardware);
  for (const std::string& name : names_) Absorb(hash, name);
  return PoolKey{hash};
}

}  // namespace tariff
