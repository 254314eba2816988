#include "tariff/matcher/clearing.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

constexpr float kMemorySamples = 200;
constexpr float kHastySamples = 20;
constexpr float kLeastSamples = 8;
// Prices outside the range decide about less than this share of the optional work.
constexpr float kDeciding = 0.003F;
constexpr size_t kLeastArrivals = 96;
// What chance explains: standard deviations of the rate, and a factor on the price for the mix of requests.
constexpr float kDeviations = 2.5F;
constexpr float kChanceOfMix = 1.2F;

}  // namespace

void Clearing::OnArrival(Time now, Duration span) {
  arrivals_[arrived_++ % kArrivals] = now;
  counted_ = std::min(counted_ + 1, kArrivals);
  while (counted_ > kLeastArrivals && arrivals_[(arrived_ - counted_) % kArrivals] < now - span) --counted_;
}

void Clearing::Reset() {
  cost_by_yield_.fill(0);
  top_ = -1;
  samples_ = baseline_ = optional_ = 0;
  emphasis_ = 1;
  latest_ = {};
}

uint32_t Clearing::OnSample(Compute baseline, const Hull& steps, float weight, bool haste) {
  emphasis_ *= 1 + 1 / (haste ? kHastySamples : kMemorySamples);
  if (emphasis_ > 1e3F) {
    for (float& cost : cost_by_yield_) cost /= emphasis_;
    for (float* sum : {&samples_, &baseline_, &optional_}) *sum /= emphasis_;
    for (Sample& sample : latest_) sample.emphasis /= emphasis_;
    emphasis_ = 1;
  }
  sampled_ = std::max(sampled_ + 1, 1U);
  Count(latest_[sampled_ % latest_.size()] = {sampled_, baseline, steps, weight, emphasis_}, emphasis_);
  return sampled_;
}

void Clearing::TakeBack(uint32_t sample) {
  // The latest arrival stands for it.
  if (counted_ > 1) {
    --arrived_;
    --counted_;
  }
  Sample& known = latest_[sample % latest_.size()];
  if (sample != 0 && known.number == sample) Count(known, -std::exchange(known.emphasis, 0));
}

void Clearing::Count(const Sample& sample, float emphasis) {
  // Rounding must not leave a sum below 0.
  const auto add = [](float& sum, float amount) { sum = std::max(sum + amount, 0.F); };
  add(samples_, emphasis);
  add(baseline_, emphasis * sample.weight * sample.baseline.amount);
  for (const Step& step : sample.steps) {
    const float place = std::log2(step.yield().amount / sample.weight) * kBinsPerOctave + kBins / 2.F;
    const auto bin = static_cast<int>(std::clamp(place, 0.F, kBins - 1.F));
    add(cost_by_yield_[bin], emphasis * sample.weight * step.cost.amount);
    add(optional_, emphasis * sample.weight * step.cost.amount);
    top_ = std::max(top_, bin);
  }
}

Price Clearing::PriceFor(float optional_cost) const {
  float left = std::clamp(optional_cost, kDeciding * optional_, (1 - kDeciding) * optional_);
  int bin = top_;
  for (; bin > 0 && cost_by_yield_[bin] < left; --bin) left -= cost_by_yield_[bin];
  const float within = cost_by_yield_[bin] > left ? 1 - left / cost_by_yield_[bin] : 0;
  return {std::exp2((static_cast<float>(bin) + within - kBins / 2.F) / kBinsPerOctave)};
}

bool Clearing::Knows() const { return samples_ >= kLeastSamples * emphasis_ && optional_ > 0; }

std::optional<Clearing::Band> Clearing::Range() const {
  if (!Knows()) return std::nullopt;
  return Band{PriceFor(optional_), PriceFor(0)};
}

float Clearing::MsARequest(Time now, float capacity) const {
  return capacity * Millis(now - arrivals_[(arrived_ - counted_) % kArrivals]) / static_cast<float>(counted_);
}

std::optional<Clearing::Band> Clearing::At(Time now, float capacity) const {
  if (!Knows()) return std::nullopt;
  // Where baselines take most of the lanes, a small error in the rate is a large one in the price.
  const float room = MsARequest(now, capacity) * samples_;
  const float error = room * kDeviations / std::sqrt(static_cast<float>(counted_));
  return Band{PriceFor(room + error - baseline_) / kChanceOfMix,
              PriceFor(room - error - baseline_) * kChanceOfMix};
}

float Clearing::BaselineShare(Time now, float capacity) const {
  return baseline_ > 0 ? baseline_ / std::max(baseline_, MsARequest(now, capacity) * samples_) : 0;
}

}  // namespace tariff
