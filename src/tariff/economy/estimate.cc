#include "tariff/economy/estimate.h"

#include <algorithm>
#include <cmath>

namespace tariff {

void MakeBlind(const Catalog& catalog, wire::Work& work) {
  work.set_layout(catalog.layout());
  work.set_blind(true);
  work.clear_gain();
  work.clear_item_cost_us();
  for (const Depth& depth : catalog.depths()) work.add_gain(depth.blind_gain);
  for (const Scorer& scorer : catalog.scorers()) work.add_item_cost_us(scorer.item_cost_us);
}

void OfferOnly(const Catalog& catalog, DepthSet offered, wire::Work& work) {
  if (~offered == 0 || work.gain_size() != catalog.depth_count()) return;
  for (const int depth : catalog.parents_first()) {
    if (!Has(offered, depth)) work.set_gain(depth, work.gain(catalog.depths()[depth].parent));
  }
  work.mutable_study()->set_partial(true);
}

void KeepToArm(const Pipeline& pipeline, wire::Work& work) {
  if (!pipeline.staged()) return;
  const Catalog& catalog = pipeline.catalog();
  const Arm& arm = pipeline.arm(work.study().candidate());
  DepthSet offered = arm.catalog.enabled() | ~catalog.enabled();
  if (arm.fixed_depth && !arm.on_trial) {
    offered = DepthSet{1} << kBaseline;
    for (int depth = *arm.fixed_depth; depth != kBaseline; depth = catalog.depths()[depth].parent)
      offered |= DepthSet{1} << depth;
  }
  OfferOnly(catalog, offered, work);
}

float TrueWorth(const wire::Work& work, int depth) {
  const auto& kept = work.study().true_worth();
  if (!kept.empty()) return depth < kept.size() ? kept[depth] : 0;
  return depth < work.gain_size() ? work.value() * work.gain(depth) : 0;
}

void Conform(const Catalog& catalog, wire::Work& work) {
  if (!(work.value() >= 0 && work.value() <= 2 * kMaxValue)) work.set_value(0);
  bool sound = work.layout() == catalog.layout() && work.gain_size() == catalog.depth_count() &&
               work.item_cost_us_size() == catalog.scorer_count();
  for (const float gain : work.gain()) sound &= std::abs(gain) <= 1000 * kMaxQuality;
  for (const float cost : work.item_cost_us()) sound &= cost > 0 && std::isfinite(cost);
  if (work.layout() != catalog.layout() && work.fixed_depth() != kBaseline) work.clear_fixed_depth();
  if (!sound) MakeBlind(catalog, work);
  for (float& cost : *work.mutable_item_cost_us()) cost = std::clamp(cost, kMinItemCostUs, kMaxItemCostUs);
}

}  // namespace tariff
