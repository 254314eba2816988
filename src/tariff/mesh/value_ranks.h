#pragma once

#include <algorithm>
#include <array>

#include "tariff/economy/random.h"

namespace tariff {

// Tells where a request's value stands among the latest, so that an overload sheds the least worth first.
class ValueRanks {
 public:
  explicit ValueRanks(uint64_t seed) : ties_(seed) {}

  void Add(float value) { latest_[count_++ % latest_.size()] = value; }
  // Even over 0 to 1, also if many values are equal.
  float Of(float value) {
    const size_t known = std::min(count_, latest_.size());
    int below = 0;
    int equal = 0;
    for (size_t index = 0; index < known; ++index) {
      below += latest_[index] < value ? 1 : 0;
      equal += latest_[index] == value ? 1 : 0;
    }
    return static_cast<float>((below + ties_.Next() * equal) /
                              static_cast<double>(std::max<size_t>(known, 1)));
  }

 private:
  std::array<float, 128> latest_{};
  size_t count_ = 0;
  EvenSequence ties_;
};

}  // namespace tariff
