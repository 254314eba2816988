#pragma once

#include <string>

#include "tariff/economy/pipeline.h"
#include "tariff/v1/ranking.pb.h"

// What a depth is called in an answer to one of a rollout's users. Only the host knows which version ran, so
// it names the depth. Between nodes, a bare name is that of the joint table.
// One that ends in kCandidateSuffix is already the user's own.
namespace tariff {

// For the host.
void MarkCandidatesNames(const Pipeline& pipeline, v1::Answer& answer);
// For routers. `pipeline` is null if the product has been removed.
std::string CandidatesName(const Pipeline* pipeline, std::string sent);
void UseCandidatesNames(const Pipeline* pipeline, v1::Answer& answer);

}  // namespace tariff
