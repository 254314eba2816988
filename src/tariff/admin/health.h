#pragma once

#include <span>

#include "tariff/admin/survey.h"

namespace tariff {

// Sets `health` and `health_detail`, from the rest of `status` and the surveys that it was made of.
void JudgeHealth(std::span<const RegionSurvey> surveys, wire::FleetStatus& status);

}  // namespace tariff
