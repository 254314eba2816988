#include "tariff/economy/message_estimate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/economy/demand.h"
#include "tariff/economy/estimate.h"

namespace tariff {

frame::Bid BidOf(const wire::Work& work) {
  frame::Bid bid{.layout = work.layout(), .value = work.value(), .blind = work.blind()};
  if (work.has_study()) bid.study.Edit() = work.study();
  bid.model = work.study().model();
  if (work.study().has_propensity()) bid.propensity = work.study().propensity();
  bid.gain.assign(work.gain().begin(), work.gain().end());
  bid.item_cost_us.assign(work.item_cost_us().begin(), work.item_cost_us().end());
  return bid;
}

uint32_t SegmentOf(const Catalog& catalog, const wire::Work& work, Duration deadline) {
  return SegmentOf(catalog, BidOf(work), Duration(work.entry_time_left_us()), deadline);
}

void DemandCurves::Add(DemandKey key, const Catalog& catalog, const wire::Work& work, float weight) {
  Add(key, catalog, BidOf(work), Duration(work.entry_time_left_us() - work.margin_us()), weight);
}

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

std::optional<int> PinnedDepth(const Pipeline& pipeline, const wire::Work& work) {
  if (!pipeline.staged() || pipeline.pinned_depth()) return pipeline.pinned_depth();
  return pipeline.arm(work.study().candidate() && !pipeline.arm(true).on_trial).fixed_depth;
}

std::optional<int> AssignedDepth(const Pipeline& pipeline, const wire::Work& work) {
  const wire::Study& study = work.study();
  if (study.holdout() && !pipeline.pinned_depth()) {
    const std::optional<int> depth = pipeline.catalog().FindDepth(pipeline.learning().holdout_depth());
    // Nobody can outbid a baseline.
    return depth && depth != kBaseline && Has(pipeline.SeenBy(study.candidate()).enabled(), *depth)
               ? depth
               : std::nullopt;
  }
  if (!pipeline.staged() || !study.has_explored_depth()) return std::nullopt;
  // Its gateway names no depth if the caller's estimate leaves the trial's out.
  const Arm& arm = pipeline.arm(study.candidate());
  const bool named = arm.fixed_depth && std::cmp_equal(*arm.fixed_depth, study.explored_depth());
  return arm.on_trial && named ? arm.fixed_depth : std::nullopt;
}

}  // namespace tariff
