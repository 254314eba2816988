#include "tariff/stage/user_sampler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

// Where more users come than this in a period, they push each other out, and are then counted as new.
constexpr size_t kSlots = 4093;
constexpr Duration kPeriod = std::chrono::seconds(10);
// Past this many requests the chance falls by the square, so a user who turns busy counts twice this at most.
constexpr double kLongestPageView = 16;

}  // namespace

double UserSampler::Add(uint64_t user) {
  slots_.resize(kSlots);
  Slot& slot = slots_[Random::Mix(user) % kSlots];
  if (slot.user != user) slot = {user};
  ++slot.now;
  const double usual = std::max(slot.before, 1U);
  return 1 / (usual * std::max(1.0, std::pow(slot.now / (usual * kLongestPageView), 2)));
}

void UserSampler::Tick(Time now) {
  if (now < began_ + kPeriod) return;
  began_ = now;
  for (Slot& slot : slots_) slot.before = std::exchange(slot.now, 0);
}

}  // namespace tariff
