#include "tariff/gateway/shed_share.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "tariff/economy/estimate.h"
#include "tariff/economy/stable_hash.h"

namespace tariff {
namespace {

constexpr size_t kRemembered = 64;
constexpr size_t kMostKinds = 32;
// In standard errors.
constexpr float kChance = 2;
constexpr float kLeast = 1e-6F;
// Some always come, to show where the caller stands.
constexpr float kMost = 0.95F;

}  // namespace

void ShedShare::Add(Time now, const v1::RankRequest& request, float rank) {
  uint64_t hash = 0;
  Absorb(hash, request.product());
  Absorb(hash, request.surface());
  const Entry entry{now, hash, request.value(), rank};
  all_.Add(entry);
  std::erase_if(kinds_, [&](const auto& kind) { return now - kind.second.at() >= kWindow; });
  if (request.surface().size() > kMaxSurfaceBytes) return;
  std::pair kind(request.product(), request.surface());
  if (kinds_.size() < kMostKinds || kinds_.contains(kind)) kinds_[std::move(kind)].Add(entry);
}

float ShedShare::Of(Time now, float shed) const { return all_.Share(now, shed); }

std::optional<v1::ShedShares> ShedShare::ByKind(Time now, float shed) const {
  if (shed == 0 || kinds_.empty()) return std::nullopt;
  v1::ShedShares shares;
  for (const auto& [kind, latest] : kinds_) {
    const float share = latest.Share(now, shed);
    if (share <= kLeast) continue;
    v1::ShedShares::Kind& told = *shares.add_kinds();
    told.set_product(kind.first);
    told.set_surface(kind.second);
    told.set_share(share);
  }
  return shares;
}

void ShedShare::Latest::Add(const Entry& entry) {
  if (entries_.size() < kRemembered) entries_.emplace_back();
  entries_[count_++ % kRemembered] = entry;
}

float ShedShare::Latest::Share(Time now, float shed) const {
  if (shed == 0) return 0;
  auto fresh = entries_ | std::views::filter([&](const Entry& entry) { return now - entry.at < kWindow; });
  // Kinds may stand in another order than their values. Then the caller must stop short of any that
  // passes.
  const bool mixed = std::ranges::adjacent_find(fresh, std::not_equal_to(), &Entry::kind) != fresh.end();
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
