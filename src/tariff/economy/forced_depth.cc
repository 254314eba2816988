#include "tariff/economy/forced_depth.h"

#include <utility>

namespace tariff {

std::optional<int> PinnedDepth(const Pipeline& pipeline, const frame::Bid& bid) {
  if (!pipeline.staged() || pipeline.pinned_depth()) return pipeline.pinned_depth();
  return pipeline.arm(bid.study->candidate() && !pipeline.arm(true).on_trial).fixed_depth;
}

std::optional<int> HoldoutDepth(const Pipeline& pipeline, bool candidate) {
  return pipeline.SeenBy(candidate).FindDepth(pipeline.learning().holdout_depth());
}

std::optional<int> AssignedDepth(const Pipeline& pipeline, const frame::Bid& bid) {
  const wire::Study& study = *bid.study;
  if (study.holdout() && !pipeline.pinned_depth()) {
    const std::optional<int> depth = HoldoutDepth(pipeline, study.candidate());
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
