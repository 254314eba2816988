#include "tariff/host/handoff.h"

#include <algorithm>
#include <cmath>

#include "tariff/mesh/silence.h"

namespace tariff {

bool MayResume(const Pipeline& pipeline, Version version, const frame::Work& work) {
  const wire::Resume& resume = work.tail->resume();
  return resume.layout() == pipeline.id() && resume.head() < pipeline.splits().heads().size() &&
         Version{resume.version()} <= version && !work.bid.study->judge();
}

DepthSet DepthsOfLeg(const Pipeline& pipeline, ScorerSet held, DepthSet excluded, Duration time_left,
                     frame::Work& work) {
  const Splits& splits = pipeline.splits();
  if (work.tail->has_resume())
    return splits.Finished(splits.heads()[work.tail->resume().head()], held) & pipeline.catalog().enabled();
  DepthSet depths = pipeline.catalog().DepthsWith(held);
  if (!work.terms.handoff || work.terms.handoff->worth.size() != splits.heads().size() ||
      work.bid.study->judge()) {
    work.terms.handoff.reset();
    return depths;
  }
  frame::Handoff& handoff = *work.terms.handoff;
  // Work that was delayed on its way keeps some time for its own stages.
  const Duration spare = time_left - Rhythm::For(pipeline.deadline()).patience;
  handoff.reserved = std::max(std::min(spare, handoff.reserved), Duration::zero());
  for (size_t index = 0; index < handoff.worth.size(); ++index) {
    const Splits::Head& head = splits.heads()[index];
    const bool leads_on =
        (splits.Finished(head, ~ScorerSet{0}) & pipeline.catalog().enabled() & ~excluded) != 0;
    if (!Holds(held, head.scorers) || !leads_on || !std::isfinite(handoff.worth[index]))
      handoff.worth[index] = 0;
    if (handoff.worth[index] > 0) depths |= DepthSet{1} << head.depth;
  }
  return depths;
}

}  // namespace tariff
