#pragma once

#include "tariff/economy/pipeline.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Bounds under which no product of value and quality overflows.
inline constexpr double kMaxValue = 1e12;
inline constexpr float kMaxQuality = 1e9F;
inline constexpr float kMinItemCostUs = 1e-4F;
inline constexpr float kMaxItemCostUs = 1e8F;

inline constexpr int kMaxFeatures = 1024;
inline constexpr size_t kMaxSurfaceBytes = 64;

// Gives `work` the policy's mean gains and costs in place of an estimate.
void MakeBlind(const Catalog& catalog, wire::Work& work);

// Gives each depth that is not `offered` its parent's gain, so that it is never bought or answered at.
void OfferOnly(const Catalog& catalog, DepthSet offered, wire::Work& work);
// Under a rollout, offers only the depths of the work's arm. The work follows the pipeline's layout.
void KeepToArm(const Pipeline& pipeline, wire::Work& work);

// Makes `work` blind unless its estimate is sound and follows this catalog, and brings its costs within
// bounds.
void Conform(const Catalog& catalog, wire::Work& work);

// What an answer at that depth is worth to its caller, whatever an experiment has bid for it.
float TrueWorth(const wire::Work& work, int depth);

}  // namespace tariff
