#pragma once

#include <array>
#include <optional>

#include "tariff/economy/hull.h"

namespace tariff {

// Predicts the price at which a cell's demand would just fill its capacity, from what recent requests would
// have bought at each price. It follows a jump in traffic or capacity within tens of requests, where a
// backlog would first have to drain or overflow.
class Clearing {
 public:
  // Every request. The rate is that of the last `span`, or of a longer one if that holds too few.
  void OnArrival(Time now, Duration span);
  // Some of them: the baseline's cost and the steps beyond it, with every cost multiplied by `weight`.
  // In `haste`, earlier samples fade several times faster. Returns its number, which is not 0.
  uint32_t OnSample(Compute baseline, const Hull& steps, float weight, bool haste);
  // Forgets one arrival, and its sample if that is among the latest.
  void TakeBack(uint32_t sample);
  // Forgets the requests, whose choices a new policy has changed.
  void Reset();

  struct Band {
    Price low;
    Price high;
  };
  // The prices that could be the right one, given the chance in what it has seen. `capacity` is in lanes,
  // weighted like the costs. Nothing until it knows enough.
  std::optional<Band> At(Time now, float capacity) const;
  // The share of that capacity which baselines take.
  float BaselineShare(Time now, float capacity) const;
  // The prices that decide something: all of the demand is bought below them, and only baselines above.
  std::optional<Band> Range() const;

 private:
  // Quarter octaves, over all the prices that a float can hold with room to spare.
  static constexpr int kBinsPerOctave = 4;
  static constexpr int kBins = 160 * kBinsPerOctave;
  static constexpr size_t kArrivals = 1024;

  struct Sample {
    uint32_t number = 0;
    Compute baseline;
    Hull steps;
    float weight = 0;
    float emphasis = 0;
  };

  // A negative `emphasis` takes it out of the sums.
  void Count(const Sample& sample, float emphasis);
  bool Knows() const;
  // Lane time for each request, at the latest rate of arrivals.
  float MsARequest(Time now, float capacity) const;
  Price PriceFor(float optional_cost) const;

  // Sums in which later samples weigh more.
  std::array<float, kBins> cost_by_yield_{};
  int top_ = -1;
  float samples_ = 0;
  float baseline_ = 0;
  float optional_ = 0;
  float emphasis_ = 1;
  std::array<Sample, 32> latest_;
  uint32_t sampled_ = 0;

  std::array<Time, kArrivals> arrivals_{};
  size_t arrived_ = 0;
  // How many of the latest give the rate.
  size_t counted_ = 0;
};

}  // namespace tariff
