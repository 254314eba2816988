#include "tariff/gateway/shed_share.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

namespace tariff {
namespace {

constexpr size_t kRemembered = 64;
// In standard errors.
constexpr float kChance = 2;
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
  if (refused == 0) return kLeast;
  // So few requests give only a rough share. For a caller like the others, the gateway's own is the better
  // one.
  const float own = static_cast<float>(refused) / all;
  return std::abs(own - shed) < kChance * std::sqrt(shed * (1 - shed) / all) ? shed : std::min(own, kMost);
}

}  // namespace tariff
