#include "tariff/economy/arms.h"

#include <algorithm>

namespace tariff {

using Policy = wire::Policy;

bool SameStages(const Policy::Depth& a, const Policy::Depth& b) {
  return std::ranges::equal(a.stages(), b.stages(), [](const Policy::Stage& x, const Policy::Stage& y) {
    return x.scorer() == y.scorer() && x.items() == y.items();
  });
}

Policy::Product JointTable(const Policy::Product& stable) {
  Policy::Product joint = stable;
  joint.clear_rollout();
  if (!IsUnderWay(stable.rollout())) return joint;
  const Policy::Product& candidate = stable.rollout().candidate();
  for (const Policy::Scorer& scorer : candidate.scorers()) {
    const auto same = std::ranges::find(*joint.mutable_scorers(), scorer.name(), &Policy::Scorer::name);
    if (same == joint.mutable_scorers()->end()) {
      *joint.add_scorers() = scorer;
    } else if (!scorer.disabled()) {
      same->set_disabled(false);
    }
  }
  bool pinned_alike = false;
  for (const Policy::Depth& depth : candidate.depths()) {
    const auto same =
        std::ranges::find_if(stable.depths(), [&](const auto& other) { return SameStages(depth, other); });
    if (same != stable.depths().end()) {
      pinned_alike |= depth.name() == candidate.pinned_depth() && same->name() == stable.pinned_depth();
      continue;
    }
    Policy::Depth& added = *joint.add_depths() = depth;
    added.set_quality(depth.quality() - candidate.depths(kBaseline).quality() +
                      stable.depths(kBaseline).quality());
    if (std::ranges::count(stable.depths(), depth.name(), &Policy::Depth::name) > 0)
      added.mutable_name()->append(kCandidateSuffix);
  }
  if (!pinned_alike || IsTrial(stable.rollout())) joint.clear_pinned_depth();
  return joint;
}

}  // namespace tariff
