#include "tariff/control/pace_memory.h"

#include <cmath>

namespace tariff {
namespace {

// A class that was ten times slower is tried again after about three of these.
constexpr double kHalfLifeSeconds = 10;
// With less than this part of an even allowance, most of a class's hosts rest.
constexpr double kLittle = 0.5;
// Smaller differences may be chance, and the price of being wrong about them is small.
constexpr float kSlower = 1.1F;

}  // namespace

void PaceMemory::Temper(Time now, const Snapshot& snapshot, Supply& supply) {
  const wire::Policy& policy = snapshot.policy();
  if (std::exchange(layout_, snapshot.catalog().layout()) != snapshot.catalog().layout()) paces_.clear();
  const auto kept =
      static_cast<float>(std::exp2(-Seconds(now - std::exchange(tempered_at_, now)) / kHalfLifeSeconds));
  std::vector<double> granted(supply.sellers.size());
  for (const Lot& lot : supply.lots) granted[lot.seller] += lot.live_lanes * lot.allowance;
  const auto old = std::exchange(paces_, {});
  const LaneTotals& shares = snapshot.budget_shares();
  for (size_t index = 0; index < supply.sellers.size(); ++index) {
    Seller& seller = supply.sellers[index];
    if (seller.live_lanes == 0 || !IsDivided(policy, shares, seller.region)) continue;
    const std::pair key(policy.regions(seller.region).name(), policy.classes(seller.hardware).name());
    const double even = seller.live_lanes * std::min(shares.regions[seller.region], shares.fleet);
    if (const auto known = old.find(key); known != old.end() && granted[index] < kLittle * even) {
      for (int scorer = 0; scorer < snapshot.catalog().scorer_count(); ++scorer) {
        const float slower = known->second[scorer] / seller.pace[scorer];
        if (slower > kSlower) seller.pace[scorer] *= std::pow(slower, kept);
      }
    }
    paces_[key] = seller.pace;
  }
}

}  // namespace tariff
