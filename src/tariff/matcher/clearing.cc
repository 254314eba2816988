#include "tariff/matcher/clearing.h"

#include <algorithm>
#include <cmath>

namespace tariff {
namespace {

constexpr float kMemorySamples = 200;
constexpr float kHastySamples = 30;
constexpr float kLeastSamples = 8;
// Prices outside the range decide about less than this share of the optional work.
constexpr float kDeciding = 0.003F;

}  // namespace

void Clearing::OnArrival(Time now) { arrivals_[arrived_++ % kArrivals] = now; }

void Clearing::Reset() {
  cost_by_yield_.fill(0);
  top_ = -1;
  samples_ = baseline_ = optional_ = 0;
  emphasis_ = 1;
}

void Clearing::OnSample(Compute baseline, const Hull& steps, float weight, bool haste) {
  emphasis_ *= 1 + 1 / (haste ? kHastySamples : kMemorySamples);
  if (emphasis_ > 1e3F) {
    for (float& cost : cost_by_yield_) cost /= emphasis_;
    for (float* sum : {&samples_, &baseline_, &optional_}) *sum /= emphasis_;
    emphasis_ = 1;
  }
  samples_ += emphasis_;
  baseline_ += emphasis_ * weight * baseline.amount;
  for (const Step& step : steps) {
    const float place = std::log2(step.yield().amount / weight) * kBinsPerOctave + kBins / 2.F;
    const auto bin = static_cast<int>(std::clamp(place, 0.F, kBins - 1.F));
    cost_by_yield_[bin] += emphasis_ * weight * step.cost.amount;
    optional_ += emphasis_ * weight * step.cost.amount;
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

std::optional<std::pair<Price, Price>> Clearing::Range() const {
  if (samples_ < kLeastSamples * emphasis_ || optional_ <= 0) return std::nullopt;
  return std::pair(PriceFor(optional_), PriceFor(0));
}

float Clearing::MsARequest(Time now, float capacity) const {
  const size_t count = std::min(arrived_, kArrivals);
  return capacity * Millis(now - arrivals_[(arrived_ - count) % kArrivals]) / static_cast<float>(count);
}

std::optional<Price> Clearing::At(Time now, float capacity) const {
  if (samples_ < kLeastSamples * emphasis_ || optional_ <= 0) return std::nullopt;
  return PriceFor(MsARequest(now, capacity) * samples_ - baseline_);
}

float Clearing::BaselineShare(Time now, float capacity) const {
  return baseline_ > 0 ? baseline_ / std::max(baseline_, MsARequest(now, capacity) * samples_) : 0;
}

}  // namespace tariff
