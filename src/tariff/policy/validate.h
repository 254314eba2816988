#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "tariff/wire/policy.pb.h"

namespace tariff {

// Limits beside those of catalog.h and routing.h.
inline constexpr int kMaxNameLength = 63;
inline constexpr char kNameRule[] =
    "a name is 1 to 63 letters, digits, '_', '-' or '.', and starts with a letter or digit";
inline constexpr int kMaxClasses = 32;
inline constexpr int kMaxDepthsInAll = 32768;
inline constexpr int kMaxCells = 16384;
inline constexpr uint32_t kMaxCellHosts = 4096;
inline constexpr uint32_t kMaxHostNumber = 999'999'999;
inline constexpr uint32_t kMaxLanes = 1024;
inline constexpr uint32_t kMaxStageItems = 1'000'000;
inline constexpr size_t kMaxPolicyBytes = size_t{4} << 20;
// Leaves room for the plan in one write to the store.
inline constexpr size_t kMaxDeflatedPolicyBytes = size_t{512} << 10;

// The first thing wrong with a policy.
struct PolicyFault {
  // The keys that lead to it in a policy file.
  std::vector<std::string> path;
  std::string cause;

  // "regions.east.budget: must be ..."
  std::string Text() const;
};

// A policy that is applied is a part: it may leave out products that the fleet has, and still give them
// weights.
enum class Extent { kWhole, kPart };

struct ListedProduct {
  const wire::Policy::Product* table = nullptr;
  // It has already passed FindProductFault.
  bool checked = false;
};

std::optional<PolicyFault> FindFault(const wire::Policy& policy, Extent extent = Extent::kWhole);
// All that can be told without the fleet's settings. The fault's path begins with `path`.
std::optional<PolicyFault> FindProductFault(const wire::Policy::Product& product,
                                            std::vector<std::string> path = {});

// Of a valid policy: a budget that is a share of no hosts, and so would stop all that start. Stored policies
// may have one.
// With `before`, it finds only one that the change from that policy brings.
std::optional<PolicyFault> FindEmptyBudget(const wire::Policy& policy, const wire::Policy* before = nullptr);

// Ok only if every name resolves and every number is in range.
absl::Status ValidatePolicy(const wire::Policy& policy, Extent extent = Extent::kWhole);
// With `listed` in place of the policy's `products`.
absl::Status ValidatePolicy(const wire::Policy& policy, std::span<const ListedProduct> listed);

// Letters, digits, '_', '-' and '.', so that it is safe in a label, a path and REGION/CLASS/NUMBER.
bool IsName(const std::string& text);

// Those of `names` that are a region, a cell or a host of the policy.
std::vector<std::string> KnownPlaces(const wire::Policy& policy, std::vector<std::string> names);
// Those that can be drained: also the labels and numbers that its cells do not list.
std::vector<std::string> PossiblePlaces(const wire::Policy& policy, std::vector<std::string> names);

}  // namespace tariff
