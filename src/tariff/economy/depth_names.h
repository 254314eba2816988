#pragma once

#include <string_view>

#include "tariff/economy/pipeline.h"
#include "tariff/v1/ranking.pb.h"

// What a depth is called in an answer to one of a rollout's users. Only the host knows which version ran, so
// it names the depth, and marks that name with kCandidateSuffix. A router may have another rollout by then,
// so it only takes the mark off.
namespace tariff {

// For the host.
void MarkCandidatesNames(const Pipeline& pipeline, v1::Answer& answer);
// For routers.
std::string_view Unmarked(std::string_view name);
void UnmarkNames(v1::Answer& answer);

}  // namespace tariff
