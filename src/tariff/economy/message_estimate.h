#pragma once

#include <optional>

#include "tariff/economy/bid.h"
#include "tariff/economy/pipeline.h"

// For code that still holds a `wire::Work`. These go with the last of it.
namespace tariff {

frame::Bid BidOf(const wire::Work& work);
void MakeBlind(const Catalog& catalog, wire::Work& work);
void OfferOnly(const Catalog& catalog, DepthSet offered, wire::Work& work);
void KeepToArm(const Pipeline& pipeline, wire::Work& work);
void Conform(const Catalog& catalog, wire::Work& work);
float TrueWorth(const wire::Work& work, int depth);
std::optional<int> PinnedDepth(const Pipeline& pipeline, const wire::Work& work);
std::optional<int> AssignedDepth(const Pipeline& pipeline, const wire::Work& work);

}  // namespace tariff
