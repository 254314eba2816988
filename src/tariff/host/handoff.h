#pragma once

#include "tariff/economy/pipeline.h"
#include "tariff/frame/types.h"

// What a host checks of a handoff before it makes a job of it.
namespace tariff {

// Whether work that has a `resume` can go on under this version.
bool MayResume(const Pipeline& pipeline, Version version, const frame::Work& work);

// The depths that a host with these scorers may aim for, of the catalog with heads. It takes from the work's
// `handoff` whatever the host cannot keep to.
// A head is not sold if it leads only to depths that the ranking has `excluded`.
DepthSet DepthsOfLeg(const Pipeline& pipeline, ScorerSet held, DepthSet excluded, Duration time_left,
                     frame::Work& work);

}  // namespace tariff
