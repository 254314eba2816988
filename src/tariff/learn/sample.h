#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

inline constexpr uint32_t kUserBuckets = 64;

// Oldest first.
using SamplePtr = std::shared_ptr<const wire::Sample>;
using Samples = std::span<const SamplePtr>;

// Whether a sample from a caller or a socket follows this catalog, and is finite.
absl::Status CheckSample(const Catalog& catalog, const wire::Sample& sample);

// A receipt holds all that is to be learned from but the outcome. So no node keeps anything for it, and it
// may come back at any time, to any gateway.
std::string MakeReceipt(const wire::Sample& sample);
absl::StatusOr<wire::Sample> ReadReceipt(const Catalog& catalog, const std::string& receipt);

// The share of samples to keep. Those whose depth was not the market's are `rare`, and so are kept more
// often.
inline float KeptShare(float wanted, bool rare) { return std::min(1.F, rare ? 20 * wanted : wanted); }

// A quarter of all samples are never fitted on, by any learner.
inline bool IsHeldOut(const wire::Sample& sample) { return sample.id() % 4 == 0; }

// Keeps absurd outcomes out of a mean. It goes by the spread of those that differ from the median, so rare
// events among zeros are not absurd.
class Fence {
 public:
  explicit Fence(std::vector<float> outcomes);

  // Nothing for an absurd outcome. One that is merely far out is drawn in.
  std::optional<float> Admit(float outcome) const;

 private:
  float median_ = 0;
  float spread_ = 0;
};

}  // namespace tariff
