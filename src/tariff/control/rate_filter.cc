#include "tariff/control/rate_filter.h"

#include <algorithm>
#include <cmath>

namespace tariff {
namespace {

constexpr double kMemorySeconds = 2.5;
// A jump is seldom over when it is first seen. So the memory starts below nothing, and grows at half speed.
constexpr double kFirstMemorySeconds = -0.25;
constexpr double kGrowth = 0.5;
constexpr double kDeviations = 3.3;
constexpr double kReportSeconds = 0.5;
constexpr double kShortestReportSeconds = 0.15;
// A jump is believed once it has added or taken this many seconds' worth of requests, or has outlasted a
// report.
constexpr double kDoubtedSeconds = 0.08;
constexpr double kLongestDoubtSeconds = 0.7;

}  // namespace

double RateFilter::Weigh(const Reading& reading, double mean, double seconds) {
  memory_seconds_ = HasJumped(reading, mean, seconds) ? kFirstMemorySeconds
                                                      : std::min(memory_seconds_ + kGrowth * seconds,
                                                                 std::max(0.0, kMemorySeconds - seconds));
  return memory_seconds_ > 0 ? seconds / (memory_seconds_ + seconds) : 1;
}

bool RateFilter::HasJumped(const Reading& reading, double mean, double seconds) {
  const double variance = std::max(reading.variance, mean / kReportSeconds) +
                          mean / std::max(memory_seconds_, kReportSeconds / 2);
  const double gap = reading.rate - mean;
  const bool off = std::abs(gap) > kDeviations * std::sqrt(variance);
  if (!off || gap * off_seconds_ < 0) off_seconds_ = 0;
  if (!off) return false;
  off_seconds_ += std::copysign(seconds, gap);
  const double lasted = std::max(std::abs(off_seconds_), kShortestReportSeconds);
  return lasted * std::abs(gap) >= kDoubtedSeconds * mean || lasted >= kLongestDoubtSeconds;
}

}  // namespace tariff
