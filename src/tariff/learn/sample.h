#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/economy/catalog.h"
#include "tariff/stage/users.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// Oldest first.
using SamplePtr = std::shared_ptr<const wire::Sample>;
using Samples = std::span<const SamplePtr>;

// About the bytes that it takes in memory.
inline size_t Footprint(const wire::Sample& sample) {
  return sizeof(sample) + sizeof(float) * sample.features_size();
}

// What `Guidance.clock` reads so much later. 0 stands for no clock.
inline uint64_t ClockAfter(uint64_t clock, Duration elapsed) {
  return clock == 0 ? 0 : clock + std::chrono::duration_cast<std::chrono::microseconds>(elapsed).count();
}

// The error for a sample whose layout is no longer in force.
absl::Status OutdatedSample();
// Whether a sample from a caller or a socket follows this catalog, and is finite.
absl::Status CheckSample(const Catalog& catalog, const wire::Sample& sample);

// A receipt holds all that is to be learned from but the outcome. So no node keeps anything for it, and it
// may come back at any time, to any gateway.
std::string MakeReceipt(const wire::Sample& sample);
// Its layout says which product's catalog to check it against.
absl::StatusOr<wire::Sample> ReadReceipt(const std::string& receipt);

// Names a policy's judge, whose unit is its own. 0 if it has none.
uint32_t JudgeKey(const wire::Policy::Learning& settings);
// Names a policy's holdout, so that samples of one are never counted for another. 0 if it has none.
uint32_t HoldoutKey(const wire::Policy::Learning& settings);

// The share of samples to keep. Those whose depth was not the market's are `rare`, and so are kept more
// often.
inline float KeptShare(float wanted, bool rare) { return std::min(1.F, rare ? 20 * wanted : wanted); }

// A quarter of all samples are never fitted on, by any learner.
inline bool IsHeldOut(const wire::Sample& sample) { return sample.id() % 4 == 0; }

// The most that the policy says any depth gains or loses.
float LargestStatedGain(const Catalog& catalog);

// Keeps absurd outcomes out of a mean. It goes by the spread of those that differ from the median, so rare
// events among zeros are not absurd. Nor is a size that recurs, such as a click's among small credits, unless
// it is thousands of times both that spread and `usual`.
class Fence {
 public:
  explicit Fence(std::vector<float> outcomes, float usual = 0);

  // Nothing for an absurd outcome. One that is merely far out is drawn in.
  std::optional<float> Admit(float outcome) const;
  float DrawIn(float outcome) const { return std::clamp(outcome, median_ - Reach(), median_ + Reach()); }
  // The furthest from the median that Admit leaves an outcome.
  float Reach() const;

 private:
  float median_ = 0;
  float spread_ = 0;
};

// Keeps out of a fit the supplied gains that are far beyond both the others and anything that an outcome
// could bear out. By their size alone, a few of them would decide it.
class EstimateFence {
 public:
  EstimateFence(Samples samples, float outcomes_reach);

  bool Admits(const wire::Sample& sample) const { return Size(sample) <= most_; }

 private:
  static float Size(const wire::Sample& sample);

  float most_ = 0;
};

}  // namespace tariff
