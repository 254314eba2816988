#include "tariff/matcher/speeds.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

namespace tariff {
namespace {

// Logarithms of 1.6 and 1.2. Where costs are noisy, healthy hosts' speeds differ by a third.
constexpr float kSlowFrom = 0.47F;
constexpr float kSlowUntil = 0.18F;
constexpr double kLearningSeconds = 0.7;
constexpr double kFadingSeconds = 20;

}  // namespace

Speeds SpeedsOf(const PoolView& pool) {
  std::vector<float> speeds;
  for (const HostView& host : pool.hosts) {
    if (host.usable) speeds.push_back(host.speed);
  }
  if (speeds.empty()) return {};
  const float sum = std::accumulate(speeds.begin(), speeds.end(), 0.F);
  const auto brisk = speeds.begin() + (std::ssize(speeds) - 1) / 4;
  std::nth_element(speeds.begin(), brisk, speeds.end(), std::greater());
  return {sum / static_cast<float>(speeds.size()), *brisk};
}

void Slowness::Observe(Duration period, const HostView& host, const Speeds& pool) {
  const bool measured = std::exchange(worked_, false) && host.usable;
  const double kept = std::exp(-Seconds(period) / (measured ? kLearningSeconds : kFadingSeconds));
  const float seen = measured ? std::clamp(std::log(pool.brisk / host.speed), 0.F, 2.F) : 0;
  behind_ = std::lerp(seen, behind_, static_cast<float>(kept));
  slow_ = behind_ > (slow_ ? kSlowUntil : kSlowFrom);
}

float Slowness::Outlying() const {
  const float times = slow_ ? std::exp(behind_) : 0;
  return times >= 2 ? times : 0;
}

}  // namespace tariff
