#include "tariff/host/handoff.h"

#include <algorithm>
#include <cmath>

#include "tariff/mesh/silence.h"

namespace tariff {

bool MayResume(const Pipeline& pipeline, Version version, const wire::Work& work) {
  const wire::Resume& resume = work.resume();
  return resume.layout() == pipeline.id() && resume.head() < pipeline.splits().heads().size() &&
         Version{resume.version()} <= version && !work.study().judge();
}

DepthSet DepthsOfLeg(const Pipeline& pipeline, ScorerSet held, DepthSet excluded, Duration time_left,
                     wire::Work& work) {
  const Splits& splits = pipeline.splits();
  if (work.has_resume())
    return splits.Finished(splits.heads()[work.resume().head()], held) & pipeline.catalog().enabled();
  DepthSet depths = pipeline.catalog().DepthsWith(held);
  if (work.handoff().worth_size() != std::ssize(splits.heads()) || work.study().judge()) {
    work.clear_handoff();
    return depths;
  }
  wire::Handoff& handoff = *work.mutable_handoff();
  // Work that was delayed on its way keeps some time for its own stages.
  const Duration spare = time_left - Rhythm::For(pipeline.deadline()).patience;
  handoff.set_reserved_us(std::clamp(spare, {}, Duration(handoff.reserved_us())).count());
  for (int index = 0; index < handoff.worth_size(); ++index) {
    const Splits::Head& head = splits.heads()[index];
    const bool leads_on =
        (splits.Finished(head, ~ScorerSet{0}) & pipeline.catalog().enabled() & ~excluded) != 0;
    if (!Holds(held, head.scorers) || !leads_on || !std::isfinite(handoff.worth(index)))
      handoff.set_worth(index, 0);
    if (handoff.worth(index) > 0) depths |= DepthSet{1} << head.depth;
  }
  return depths;
}

}  // namespace tariff
