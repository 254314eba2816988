#include "tariff/matcher/market.h"

#include <cmath>

#include "tariff/economy/meter.h"
#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// A host below this speed against its pool is ailing, and may be slower still than it knows.
constexpr float kAiling = 0.5F;
constexpr float kUsableTime = 0.95F;
// What a request takes of a host's own thread. So few as this are worth that, since they share a write.
constexpr Duration kTimeToRead{15};
constexpr size_t kFewUnread = 32;

}  // namespace

std::array<Compute, kMaxScorers> Stock::ItemCosts(const Catalog& catalog, const frame::Work& work) const {
  std::array<Compute, kMaxScorers> item_costs{};
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    item_costs[scorer] = {work.bid.item_cost_us[scorer] * 1e-3F * pace[scorer]};
  }
  return item_costs;
}

void Stock::Costs(const Catalog& catalog, const frame::Work& work, std::span<Compute> costs) const {
  catalog.Costs(ItemCosts(catalog, work), call, costs);
}

Compute Stock::BaselineCost(const Catalog& catalog, const frame::Work& work) const {
  if (const std::vector<Stage>& stages = catalog.depths()[kBaseline].stages; stages.size() == 1) {
    const auto [scorer, items] = stages.front();
    return Compute{work.bid.item_cost_us[scorer] * 1e-3F * pace[scorer]} * static_cast<float>(items) + call[scorer];
  }
  std::array<Compute, kMaxDepths> costs{};
  Costs(catalog, work, costs);
  return costs[kBaseline];
}

Compute HostView::MostCost(Duration time_left, float backlog_ms) const {
  const float usable_ms = kUsableTime * Millis(time_left);
  // A host without a backlog has allowance in hand.
  const float in_hand_ms = std::max(0.F, BucketMs(rate / lanes) - backlog_ms);
  return {speed * std::min(lanes * usable_ms, rate * (usable_ms + in_hand_ms))};
}

bool HostView::FitsBaseline(Time now, Compute cost, Duration time_left) const {
  const float doubt = speed < kAiling ? 1 / std::sqrt(speed) : 1;
  return usable && !leaving &&
         BaselineWaitMs(now) + doubt * cost.amount / (speed * lanes) <=
             kMostTimeForBaseline * Millis(time_left);
}

void HostView::Charge(Time now, Compute cost, Compute baseline_cost) {
  free_at = std::max(free_at, now) + FromMillis(cost.amount / rate);
  const Duration baseline = FromMillis(baseline_cost.amount / rate);
  baselines_done_at = std::max(baselines_done_at, now) + baseline;
  baselines_paid_at = std::max(baselines_paid_at, now) + baseline;
}

void HostView::NoteUnread(Time now, size_t requests) {
  flooded = requests > kFewUnread;
  if (flooded) free_at = std::max(free_at, now + kTimeToRead * static_cast<int64_t>(requests - kFewUnread));
}

}  // namespace tariff
