#include "tariff/gateway/shed_share.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace tariff {
namespace {

constexpr size_t kRemembered = 64;
constexpr float kLeast = 1e-6F;
// Some always come, to show where the caller stands.
constexpr float kMost = 0.95F;

}  // namespace

void ShedShare::Add(Time now, const v1::RankRequest& request, float rank) {
  if (latest_.size() < kRemembered) latest_.emplace_back();
  latest_[count_++ % kRemembered] = {now, std::hash<std::string>()(request.surface()), request.value(), rank};
}

float ShedShare::Of(Time now, float shed) const {
  if (shed == 0) return 0;
  auto fresh = latest_ | std::views::filter([&](const Entry& entry) { return now - entry.at < kWindow; });
  // Surfaces may stand in another order than their values. Then the caller must stop short of any that
  // passes.
  const bool mixed = std::ranges::adjacent_find(fresh, std::not_equal_to(), &Entry::surface) != fresh.end();
  double passes = std::numeric_limits<double>::infinity();
  float all = 0;
  for (const Entry& entry : fresh) {
    ++all;
    if (mixed && entry.rank >= shed) passes = std::min(passes, entry.value);
  }
  const auto refused = std::ranges::count_if(
      fresh, [&](const Entry& entry) { return entry.rank < shed && entry.value < passes; });
  return std::clamp(static_cast<float>(refused) / std::max(all, 1.F), kLeast, kMost);
}

}  // namespace tariff
