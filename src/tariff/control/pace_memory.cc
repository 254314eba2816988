#include "tariff/control/pace_memory.h"

#include <cmath>
#include <utility>

#include "tariff/control/sellers.h"

namespace tariff {
namespace {

// A probe has room for this many baselines a second in each cell, which is two or more between reports.
constexpr double kProbeBaselines = 5;
// But it takes at most this share of its region's part of the budgets.
constexpr double kMostProbed = 0.05;
// A quicker pace of baselines is believed once it has held for three reports.
constexpr Duration kProof = std::chrono::milliseconds(1500);
// A probe seldom runs the other scorers. One that was ten times slower is tried after about three of these.
constexpr double kHalfLifeSeconds = 10;
// With less than this part of an even allowance, most of a class's hosts rest.
constexpr double kLittle = 0.5;
// Smaller differences may be chance, and the price of being wrong about them is small.
constexpr float kSlower = 1.1F;

// The allowance that the budgets would give each lane of the region alike.
double EvenAllowance(const Snapshot& snapshot, int region) {
  return std::min(snapshot.budget_shares().regions[region], snapshot.budget_shares().fleet);
}

}  // namespace

void PaceMemory::Temper(Time now, const Snapshot& snapshot, Supply& supply) {
  const wire::Policy& policy = snapshot.policy();
  const auto kept =
      static_cast<float>(std::exp2(-Seconds(now - std::exchange(tempered_at_, now)) / kHalfLifeSeconds));
  std::vector<double> granted(supply.sellers.size());
  for (const Lot& lot : supply.lots) granted[lot.seller] += lot.live_lanes * lot.allowance;
  const auto old = std::exchange(beliefs_, {});
  for (size_t index = 0; index < supply.sellers.size(); ++index) {
    Seller& seller = supply.sellers[index];
    if (seller.live_lanes == 0 || !IsDivided(policy, snapshot.budget_shares(), seller.region)) continue;
    const bool little = granted[index] < kLittle * seller.live_lanes * EvenAllowance(snapshot, seller.region);
    for (Wares& wares : seller.wares) {
      const Pipeline& pipeline = *snapshot.pipelines().all()[wares.product];
      const std::tuple key(policy.regions(seller.region).name(), policy.classes(seller.hardware).name(),
                           seller.pools.empty() ? PoolKey{} : seller.pools.front().key, pipeline.id());
      Belief& belief = beliefs_[key] = {wares.pace, now};
      if (const auto known = old.find(key); little && known != old.end())
        Temper(now, pipeline.catalog(), known->second, kept, belief);
      wares.pace = belief.pace;
    }
  }
}

void PaceMemory::Temper(Time now, const Catalog& catalog, const Belief& before, float kept, Belief& belief) {
  const int base = catalog.depths()[kBaseline].stages.front().scorer;
  const std::array<float, kMaxScorers> reported = belief.pace;
  if (before.pace[base] > kSlower * reported[base] && now < before.confirmed_at + kProof) {
    belief.pace[base] = before.pace[base];
    belief.confirmed_at = before.confirmed_at;
  }
  // Baselines measure a host as a whole, and the other scorers count against them.
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    const float ratio = reported[scorer] / reported[base];
    const float slower = before.pace[scorer] / before.pace[base] / ratio;
    belief.pace[scorer] = belief.pace[base] * ratio * (slower > kSlower ? std::pow(slower, kept) : 1);
  }
}

void KeepProbes(const Snapshot& snapshot, Supply& supply) {
  std::vector<double> budgets(supply.budgets.regions.size());
  for (const Seller& seller : supply.sellers)
    budgets[seller.region] += seller.live_lanes * EvenAllowance(snapshot, seller.region);
  for (Lot& lot : supply.lots) {
    const Seller& seller = supply.sellers[lot.seller];
    if (!lot.closable || Slowness(snapshot, seller) <= kSlower) continue;
    const double lanes = std::min(lot.feeders * lot.for_baselines * kProbeBaselines / kUsefulBaselines,
                                  kMostProbed * budgets[seller.region]);
    lot.closable = false;
    lot.least = std::min(lot.least, lanes / lot.live_lanes);
  }
}

}  // namespace tariff
