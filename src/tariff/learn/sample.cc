#include "tariff/learn/sample.h"

#include <zlib.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "tariff/economy/estimate.h"
#include "tariff/economy/random.h"
#include "tariff/learn/terms.h"

namespace tariff {
namespace {

constexpr size_t kChecksumBytes = 4;
constexpr float kSpreadQuantile = 0.8F;
// In spreads, of which one is 1.3 deviations of a normal distribution.
constexpr float kFarOut = 8;
constexpr float kAbsurd = 50;
// A size recurs if this many outcomes reach it, and one in this many.
constexpr size_t kLeastRecurring = 3;
constexpr size_t kRarest = 5000;
// It is then put at this many spreads, unless it is beyond belief, as a stand-in for "unknown" would be.
constexpr float kRecurring = kFarOut / 2;
constexpr float kBeyondBelief = 1e4F;

std::string Checksum(std::string_view bytes) {
  const uLong sum = crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
  std::string text;
  for (size_t byte = 0; byte < kChecksumBytes; ++byte) text.push_back(static_cast<char>(sum >> (8 * byte)));
  return text;
}

float Quantile(std::vector<float>& numbers, float share) {
  if (numbers.empty()) return 0;
  const auto at = numbers.begin() + static_cast<int>(share * static_cast<float>(numbers.size() - 1));
  std::ranges::nth_element(numbers, at);
  return *at;
}

uint32_t Key(std::string_view name, uint64_t hash) {
  for (const char letter : name) hash = Random::Mix(hash + static_cast<uint8_t>(letter));
  return static_cast<uint32_t>(hash) | 1;
}

}  // namespace

uint32_t JudgeKey(const wire::Policy::Learning& settings) {
  return settings.judge().empty() ? 0 : Key(settings.judge(), settings.judge_items());
}

uint32_t HoldoutKey(const wire::Policy::Learning& settings) {
  if (settings.holdout_share() <= 0) return 0;
  return Key(settings.holdout_depth(), std::bit_cast<uint64_t>(settings.holdout_share()));
}

absl::Status OutdatedSample() {
  return absl::FailedPreconditionError("the policy's depths have changed since the answer");
}

absl::Status CheckSample(const Catalog& catalog, const wire::Sample& sample) {
  if (sample.layout() != catalog.layout()) return OutdatedSample();
  if (!(std::abs(sample.quality()) <= kMaxQuality && std::abs(sample.baseline_quality()) <= kMaxQuality)) {
    return absl::InvalidArgumentError("the quality is not a number within 1e9 of 0");
  }
  const auto within = [](float least, float most) {
    return [=](float number) { return number >= least && number <= most; };
  };
  const auto by_scorer = [&](const auto& list, float least, float most) {
    return (list.empty() || list.size() == catalog.scorer_count()) &&
           std::ranges::all_of(list, within(least, most));
  };
  constexpr float kMostSupplied = 100 * kMaxQuality;
  const bool sound = std::cmp_less(sample.depth(), catalog.depth_count()) &&
                     sample.features_size() <= kMaxFeatures && sample.surface().size() <= kMaxSurfaceBytes &&
                     std::ranges::all_of(sample.features(), within(Narrow(-1e300), Narrow(1e300))) &&
                     within(0, 2 * kMaxValue)(sample.value()) && within(0, 1e9)(sample.weight()) &&
                     by_scorer(sample.supplied_steps(), -kMostSupplied, kMostSupplied) &&
                     std::abs(sample.supplied_baseline()) <= kMostSupplied &&
                     by_scorer(sample.cost_ratios(), 0, 1e30F) && sample.user_bucket() < kUserBuckets;
  return sound ? absl::OkStatus() : absl::InvalidArgumentError("the receipt is damaged");
}

std::string MakeReceipt(const wire::Sample& sample) {
  std::string bytes = sample.SerializeAsString();
  return bytes += Checksum(bytes);
}

absl::StatusOr<wire::Sample> ReadReceipt(const std::string& receipt) {
  if (receipt.empty()) return absl::InvalidArgumentError("the receipt is empty; requests must ask for one");
  const std::string_view body(receipt.data(), receipt.size() - std::min(receipt.size(), kChecksumBytes));
  wire::Sample sample;
  if (body.empty() || !receipt.ends_with(Checksum(body)) ||
      !sample.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return absl::InvalidArgumentError("the receipt is damaged");
  }
  sample.DiscardUnknownFields();
  // Only a host measures these.
  sample.clear_baseline_quality();
  sample.clear_cost_ratios();
  sample.clear_judge_key();
  return sample;
}

float LargestStatedGain(const Catalog& catalog) {
  float largest = 0;
  for (const Depth& depth : catalog.depths()) largest = std::max(largest, std::abs(depth.blind_gain));
  return largest;
}

Fence::Fence(std::vector<float> outcomes, float usual) : median_(Quantile(outcomes, 0.5F)) {
  const auto recurring = static_cast<ptrdiff_t>(std::max(kLeastRecurring, outcomes.size() / kRarest));
  for (float& outcome : outcomes) outcome = std::abs(outcome - median_);
  std::erase(outcomes, 0.F);
  spread_ = Quantile(outcomes, kSpreadQuantile);
  std::erase_if(outcomes, [&](float size) { return size <= kRecurring * spread_; });
  std::ranges::sort(outcomes);
  // Each kind of event that is believed makes a larger one credible.
  while (true) {
    const auto credible = std::ranges::upper_bound(outcomes, kBeyondBelief * std::max(spread_, usual));
    if (credible - outcomes.begin() < recurring || credible[-recurring] / kRecurring <= spread_) return;
    spread_ = credible[-recurring] / kRecurring;
  }
}

std::optional<float> Fence::Admit(float outcome) const {
  if (std::abs(outcome - median_) > kAbsurd * spread_) return std::nullopt;
  return DrawIn(outcome);
}

float Fence::Reach() const { return kFarOut * spread_; }

EstimateFence::EstimateFence(Samples samples, float outcomes_reach) {
  std::vector<float> sizes;
  for (const SamplePtr& sample : samples) {
    if (const float size = Size(*sample); size > 0) sizes.push_back(size);
  }
  most_ = std::max(outcomes_reach, kFarOut * Quantile(sizes, kSpreadQuantile));
}

float EstimateFence::Size(const wire::Sample& sample) {
  float size = 0;
  for (const float step : sample.supplied_steps()) size += std::abs(step);
  return size;
}

}  // namespace tariff
