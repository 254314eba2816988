#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "tariff/economy/floats.h"
#include "tariff/mesh/role.h"

namespace tariff {

// A histogram of how long one product's answers took at one hop.
class Latencies {
 public:
  void Add(Duration took) {
    // Without branches, which a search would mispredict.
    const auto us = static_cast<int32_t>(std::min<int64_t>(took.count(), INT32_MAX));
    simd::Ints passed{};
    for (const simd::Ints four : std::bit_cast<std::array<simd::Ints, 4>>(kBoundsUs)) passed -= us > four;
    ++counts_[passed[0] + passed[1] + passed[2] + passed[3]];
    sum_ += took;
  }

  // Nothing before the first answer, since a node may serve few of the fleet's products.
  void Collect(MetricSink& sink, std::string_view name, std::string_view help,
               std::string_view product) const {
    if (std::ranges::max(counts_) > 0)
      sink.Histogram(name, help, {kBoundsUs, counts_, sum_}, {{"product", product}});
  }

 private:
  // They include the usual deadlines.
  static constexpr std::array<int32_t, 16> kBoundsUs = {1'000,   2'000,   5'000,   10'000,   15'000,  20'000,
                                                        30'000,  40'000,  50'000,  75'000,   100'000, 150'000,
                                                        200'000, 300'000, 500'000, 1'000'000};

  std::array<uint64_t, kBoundsUs.size() + 1> counts_{};
  Duration sum_{};
};

}  // namespace tariff
