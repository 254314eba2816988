#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "tariff/economy/units.h"

namespace tariff {

// The chance that a scorer is still warm on a host, by how long ago it ran there. Nobody states how long a
// cache keeps a key, or how many it holds.
class HitRates {
 public:
  // Ages count in quarter octaves from 64 ms, which reaches to an hour.
  enum class Age : uint8_t { kNone, kPending };
  static Age AgeOf(Duration age) {
    const float steps = 4 * std::log2(std::max(Millis(age) / 64, 1.F));
    return Age{static_cast<uint8_t>(std::min(2 + static_cast<int>(steps), kAges - 1))};
  }

  float At(Age age) const { return age == Age::kNone ? 0 : rates_[static_cast<size_t>(age)].hits; }
  void Observe(Age age, bool warm) {
    Rate& rate = rates_[static_cast<size_t>(age)];
    rate.count = std::min(rate.count + 1, kRemembered);
    rate.hits += ((warm ? 1.F : 0.F) - rate.hits) / rate.count;
  }

 private:
  static constexpr int kAges = 66;
  static constexpr float kRemembered = 64;
  // The prior is a hit, since an age that is thought cold is tried only by chance.
  struct Rate {
    float hits = 1;
    float count = 1;
  };

  std::array<Rate, kAges> rates_{};
};

// The chance that a key comes again while it is warm, by how many requests its visit has had. Otherwise a few
// busy keys would make all seem likely to return.
class ReturnRates {
 public:
  float After(int requests) const {
    const Count& count = counts_[Index(requests)];
    return std::min(count.returns / (count.requests + kPriorRequests), kMost);
  }
  // The visit has had that many, counting this one.
  void OnRequest(int requests) {
    Count& count = counts_[Index(requests)];
    count = {count.requests * kKept + 1, count.returns * kKept};
  }
  // A request follows that many, with this chance of finding the last one's host warm.
  void OnReturn(int requests, float chance) { counts_[Index(requests)].returns += chance; }

  static constexpr int kLongVisit = 8;

 private:
  static constexpr float kKept = 1 - 1.F / 2048;
  static constexpr float kPriorRequests = 16;
  // Prices say little of what a twentieth request will pay.
  static constexpr float kMost = 0.95F;
  struct Count {
    float requests = 0;
    float returns = 0;
  };
  static int Index(int requests) { return std::clamp(requests, 1, kLongVisit) - 1; }

  std::array<Count, kLongVisit> counts_{};
};

}  // namespace tariff
