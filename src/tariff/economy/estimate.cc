#include "tariff/economy/estimate.h"

#include <algorithm>
#include <cmath>

namespace tariff {

void MakeBlind(const Catalog& catalog, frame::Bid& bid) {
  bid.layout = catalog.layout();
  bid.blind = true;
  bid.gain.clear();
  bid.item_cost_us.clear();
  for (const Depth& depth : catalog.depths()) bid.gain.push_back(depth.blind_gain);
  for (const Scorer& scorer : catalog.scorers()) bid.item_cost_us.push_back(scorer.item_cost_us);
}

void OfferOnly(const Catalog& catalog, DepthSet offered, frame::Bid& bid) {
  if (~offered == 0 || std::ssize(bid.gain) != catalog.depth_count()) return;
  for (const int depth : catalog.parents_first()) {
    if (!Has(offered, depth)) bid.gain[depth] = bid.gain[catalog.depths()[depth].parent];
  }
  bid.study.Edit().set_partial(true);
}

void KeepToArm(const Pipeline& pipeline, frame::Bid& bid) {
  if (!pipeline.staged()) return;
  const Catalog& catalog = pipeline.catalog();
  const Arm& arm = pipeline.arm(bid.study->candidate());
  DepthSet offered = arm.catalog.enabled() | ~catalog.enabled();
  if (arm.fixed_depth && !arm.on_trial) {
    offered = DepthSet{1} << kBaseline;
    for (int depth = *arm.fixed_depth; depth != kBaseline; depth = catalog.depths()[depth].parent)
      offered |= DepthSet{1} << depth;
  }
  OfferOnly(catalog, offered, bid);
}

float TrueWorth(const frame::Bid& bid, int depth) {
  const auto& kept = bid.study->true_worth();
  if (!kept.empty()) return depth < kept.size() ? kept[depth] : 0;
  return depth < std::ssize(bid.gain) ? bid.value * bid.gain[depth] : 0;
}

void Conform(const Catalog& catalog, frame::Bid& bid, std::optional<uint32_t>& fixed_depth) {
  if (!(bid.value >= 0 && bid.value <= 2 * kMaxValue)) bid.value = 0;
  bool sound = bid.layout == catalog.layout() && std::ssize(bid.gain) == catalog.depth_count() &&
               std::ssize(bid.item_cost_us) == catalog.scorer_count();
  // Counts, so that the compiler checks several at once. Neither test passes a NaN.
  int wild_gains = 0;
  int wild_costs = 0;
  for (const float gain : bid.gain) wild_gains += std::abs(gain) <= 1000 * kMaxQuality ? 0 : 1;
  for (const float cost : bid.item_cost_us)
    wild_costs += cost >= kMinItemCostUs && cost <= kMaxItemCostUs ? 0 : 1;
  sound &= wild_gains == 0;
  if (sound && wild_costs == 0) return;
  for (const float cost : bid.item_cost_us) sound &= cost > 0 && std::isfinite(cost);
  if (bid.layout != catalog.layout() && fixed_depth != kBaseline) fixed_depth.reset();
  if (!sound) MakeBlind(catalog, bid);
  for (float& cost : bid.item_cost_us) cost = std::clamp(cost, kMinItemCostUs, kMaxItemCostUs);
}

}  // namespace tariff
