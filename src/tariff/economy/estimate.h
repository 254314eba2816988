#pragma once

#include "tariff/economy/bid.h"
#include "tariff/economy/pipeline.h"

namespace tariff {

// Bounds under which no product of value and quality overflows.
inline constexpr double kMaxValue = 1e12;
inline constexpr float kMaxQuality = 1e9F;
inline constexpr float kMinItemCostUs = 1e-4F;
inline constexpr float kMaxItemCostUs = 1e8F;

inline constexpr int kMaxFeatures = 1024;
inline constexpr size_t kMaxSurfaceBytes = 64;

// Gives `bid` the policy's mean gains and costs in place of an estimate.
void MakeBlind(const Catalog& catalog, frame::Bid& bid);

// Gives each depth that is not `offered` its parent's gain, so that it is never bought or answered at.
void OfferOnly(const Catalog& catalog, DepthSet offered, frame::Bid& bid);
// Under a rollout, offers only the depths of the bid's arm. The bid follows the pipeline's layout.
void KeepToArm(const Pipeline& pipeline, frame::Bid& bid);

// Makes `bid` blind unless its estimate is sound and follows this catalog, and brings its costs within
// bounds. A depth that was fixed in another layout no longer is, unless it is the baseline.
void Conform(const Catalog& catalog, frame::Bid& bid, std::optional<uint32_t>& fixed_depth);

// What an answer at that depth is worth to its caller, whatever an experiment has bid for it.
float TrueWorth(const frame::Bid& bid, int depth);

}  // namespace tariff
